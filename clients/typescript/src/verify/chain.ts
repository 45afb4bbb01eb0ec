import { check, Lie, Outdated } from "../lie.js";
import { hash } from "../rules/hashes.js";
import { type Claim, claimBy, signatureHolds } from "../rules/keys.js";
import { checkUnderstood, laterProvision } from "../rules/later.js";
import { fits, LIMITS } from "../rules/limits.js";
import { isValidHint } from "../rules/link.js";
import { encode } from "../wire/bcs.js";
import { Evidence } from "../wire/evidence.js";
import { isCritical } from "../wire/extensions.js";
import type { Card, CarriedBranch, ChainPart, ChainRecord, Overruling } from "../wire/records.js";
import { type Hash, type Key, RECORD_VERSION, type Signed } from "../wire/state.js";
import type { ChainView, Contest, Provisions, Tenure } from "./chain-view.js";
import { isWeak, overrulingOf, type Signatures, settlementOf, stepOf } from "./records.js";
import { admitsSettlement, leaves, recordsOf, roomForBranches } from "./settlement.js";
import { type Verified, verified } from "./verified.js";

export type { Contest, Tenure };

/** The version of a charter that also gives the standing order. */
export const STANDING_CHARTER_VERSION = 2;

/** A second branch of a chain, with the proof that `signer` signed both where they part. There is none if
 * either has a loss there. */
export interface Rival {
  readonly chain: Chain;
  readonly signer: Tenure;
  readonly evidence: Uint8Array | null;
}

/** A group's authority chain. One exists only if all its records verified, and it never changes. */
export class Chain implements ChainView {
  private constructor(
    readonly group: Hash,
    readonly records: readonly ChainRecord[],
    readonly owner: Key,
    readonly provisions: Provisions,
    readonly tenures: readonly Tenure[],
    readonly current: Tenure,
    /** Of each record. */
    readonly hashes: readonly Hash[],
  ) {}

  static verify(group: Hash, records: readonly ChainRecord[]): Chain {
    check(records.length <= LIMITS.records, "Chain.TooLong");
    const signatures: Signatures[] = [];
    return Chain.begin(group, records[0], signatures).extend(records.slice(1), signatures);
  }

  private static begin(group: Hash, genesis: ChainRecord | undefined, signatures: Signatures[]): Chain {
    check(genesis?.kind === "Genesis" && hash.record(genesis) === group, "Chain.Genesis");
    const { charter, key, signature } = genesis;
    const { version, owner, server } = charter.value;
    const provisions = { owner_key: owner, has_standing_order: version === STANDING_CHARTER_VERSION, standby: null };
    check(version === RECORD_VERSION || provisions.has_standing_order, "Chain.Version");
    const first = { number: 0, server, key, owner, record: group, loss: 0, copied: null };
    signatures.push(() => [claimBy(owner, hash.charter, charter), [server, hash.founding([charter, key]), signature]]);
    return new Chain(group, [genesis], owner, provisions, [first], first, [group]);
  }

  /** The signatures that `merge` would check. It throws if the records do not link. */
  static claimsIn(group: Hash, held: Chain | null, { skipped, records }: Omit<ChainPart, "card">): Claim[] {
    check(skipped + records.length <= LIMITS.records, "Chain.TooLong");
    const signatures: Signatures[] = [];
    const start = held ?? Chain.begin(group, records[0], signatures);
    records.slice(start.records.length - skipped).reduce((before, record) => before.link(record, signatures), start);
    return signatures.flatMap((claims) => claims());
  }

  /** The longer of a reader's chain, if there is one, and what a server sent. */
  static merge(group: Hash, held: Chain | null, { skipped, records }: Omit<ChainPart, "card">): Chain {
    check(skipped <= (held?.records.length ?? 0), "Chain.Link");
    if (!held) return Chain.verify(group, records);
    check(skipped + records.length <= LIMITS.records, "Chain.TooLong");
    check(held.fork({ skipped, records }) === null, "Chain.Conflict");
    return held.extend(records.slice(held.records.length - skipped), []);
  }

  /** The hash of the last record, which names the whole chain. */
  get last(): Hash {
    return this.hashes.at(-1) ?? this.group;
  }

  has(record: Hash): boolean {
    return this.hashes.includes(record);
  }

  /** Whether it has the tenure that `record` began, and no loss after it. If so, all its commits are still the group's. */
  continues(record: Hash): boolean {
    return this.tenures.findLast((tenure) => tenure.record === record)?.loss === this.current.loss;
  }

  /** Names the tenures since the last loss. An entry that takes no turn may name this in its place, and lands in no other. */
  get epoch(): number {
    const first = this.tenures.find(({ loss }) => loss === this.current.loss) ?? this.current;
    return Number.parseInt(first.record.slice(0, 8), 16);
  }

  /** This chain and then `records`, if they verify. */
  followedBy(records: readonly ChainRecord[]): Chain | null {
    try {
      return Chain.merge(this.group, this, { skipped: this.records.length, records });
    } catch (error) {
      if (error instanceof Lie || error instanceof Outdated) return null;
      throw error;
    }
  }

  /** The branch that `part` is the end of, if it verifies and is a rival of this one. */
  rival(part: Omit<ChainPart, "card">): Rival | null {
    const fork = this.fork(part);
    if (!fork) return null;
    const rest = part.records.slice(fork - part.skipped);
    const [first, second] = [this.records[fork], rest[0]];
    const shared = this.upTo(fork);
    const chain = shared.followedBy(rest);
    if (!chain || !first || !second) return null;
    if (first.kind === "Loss" || second.kind === "Loss") return { chain, signer: shared.current, evidence: null };
    const evidence = encode(Evidence, { kind: "Branches", group: this.group, records: shared.records, first, second });
    return { chain, signer: shared.current, evidence };
  }

  /**
   * Compares `other` with this chain, from where they part. A branch is weak if all its records from there are. Lengths
   * do not count, and a strong one loses only by its own owner's word: else a former owner and a former server could
   * seize the group.
   */
  contest(other: Chain): Contest {
    const fork = this.partsFrom(other);
    if (fork === null) return other.records.length > this.records.length ? "Longer" : "Known";
    const [ours, theirs] = [this, other].map((chain) => chain.records.slice(fork).every(isWeak));
    if (!ours && other.overrules(this, fork)) return "Wins";
    if (!ours) return theirs || this.overrules(other, fork) ? "Loses" : "Undecided";
    const lead = other.current.loss - this.current.loss;
    return !theirs || lead > 0 || (lead === 0 && other.last > this.last) ? "Wins" : "Loses";
  }

  /** The index of the first record in which this chain and `other` differ. */
  partsFrom(other: Chain): number | null {
    const fork = this.hashes.findIndex((ours, index) => ours !== (other.hashes[index] ?? ours));
    return fork < 0 ? null : fork;
  }

  /** The hash of the last record that an owner has signed. */
  get lastStrong(): Hash {
    return this.hashes[this.records.map(isWeak).lastIndexOf(false)] ?? this.group;
  }

  /** Whether the owner of `rival` has left it for this branch, and signed nothing there since. */
  private overrules(rival: Chain, fork: number): boolean {
    const { lastStrong } = rival;
    const hasSettled = (record: ChainRecord, at: number) => {
      const settlement = at >= fork && settlementOf(record);
      return settlement && leaves(settlement, rival, () => this.upTo(at + 1));
    };
    return (
      leftBy(this.records.slice(fork)).some((it) => hash.record(it) === lastStrong) || this.records.some(hasSettled)
    );
  }

  /**
   * Whether the next record may have `left`. Where an owner has signed here since the two parted, only her own key may,
   * or a former owner could take the group back.
   */
  private admitsOverruling(left: Overruling): boolean {
    const rival = left.records.length <= roomForBranches(this) ? this.carriedRival(left) : null;
    return (
      rival?.owner === left.owner &&
      rival.provisions.owner_key === left.owner_key &&
      rival.provisions.has_standing_order === left.has_standing_order &&
      (this.records.slice(left.shared).every(isWeak) || this.provisions.owner_key === left.owner_key)
    );
  }

  /** The chain that ends with `branch`, if it verifies and parts from this one where it says. */
  private carriedRival(branch: CarriedBranch): Chain | null {
    try {
      const [skipped, records] = [branch.shared, recordsOf(branch)];
      return skipped > 0 && this.fork({ skipped, records }) === skipped ? this.upTo(skipped).followedBy(records) : null;
    } catch (error) {
      if (error instanceof Lie || error instanceof Outdated) return null;
      throw error;
    }
  }

  /** The index of the first record in which `part` differs from this chain. */
  private fork({ skipped, records }: Omit<ChainPart, "card">): number | null {
    const overlap = this.hashes.slice(skipped, skipped + records.length);
    const at = records.slice(0, overlap.length).findIndex((record, index) => hash.record(record) !== overlap[index]);
    return at < 0 ? null : skipped + at;
  }

  /** The first `count` records, which need no second check of their signatures. */
  private upTo(count: number): Chain {
    const genesis = Chain.begin(this.group, this.records[0], []);
    return this.records.slice(1, count).reduce((before, record) => before.link(record, []), genesis);
  }

  private extend(records: readonly ChainRecord[], signatures: Signatures[]): Chain {
    // No record after one that must be understood can be checked.
    const end = records.findIndex((record) => laterProvision(record).some(isCritical)) + 1 || records.length;
    const chain = records.slice(0, end).reduce<Chain>((before, record) => {
      const left = overrulingOf(record);
      check(!left || before.admitsOverruling(left), "Chain.Link");
      const settlement = settlementOf(record);
      check(!settlement || admitsSettlement(before, settlement, (it) => before.carriedRival(it)), "Chain.Link");
      return before.link(record, signatures);
    }, this);
    check(
      signatures.every((claims) => claims().every((claim) => signatureHolds(...claim))),
      "Chain.Signature",
    );
    checkUnderstood(records.slice(0, end).flatMap(laterProvision));
    return chain;
  }

  private link(record: ChainRecord, signatures: Signatures[]): Chain {
    const { named, signatures: claims, begins, owner = this.owner, provisions } = stepOf(this, record);
    check(named.group === this.group && named.previous === this.last, "Chain.Link");
    check(named.version === RECORD_VERSION, "Chain.Version");
    signatures.push(claims);
    const digest = hash.record(record);
    const current = begins ? { ...begins, number: this.tenures.length, owner, record: digest } : this.current;
    const tenures = begins ? [...this.tenures, current] : this.tenures;
    const [records, hashes] = [
      [...this.records, record],
      [...this.hashes, digest],
    ];
    return new Chain(this.group, records, owner, provisions, tenures, current, hashes);
  }
}

/** The records that the overrulings among `records` leave, and all that those had left. */
function leftBy(records: readonly ChainRecord[]): ChainRecord[] {
  const branches = records.flatMap((record) => overrulingOf(record) ?? []).map(recordsOf);
  return branches.flatMap((left) => [...left, ...leftBy(left)]);
}

/** The card, if it is within the limits and signed by the server that it names. */
export function verifyCard(card: Signed<Card>): Verified<Signed<Card>> | null {
  const { hint, name, web } = card.value;
  const within = isValidHint(hint) && fits(name, LIMITS.labelBytes) && fits(web ?? "", LIMITS.addressBytes);
  return within && signatureHolds(...claimOfCard(card)) ? verified(card) : null;
}

export function claimOfCard(card: Signed<Card>): Claim {
  return claimBy(card.value.hint.server, hash.card, card);
}
