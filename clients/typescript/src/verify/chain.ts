import { check, Lie } from "../lie.js";
import { hash } from "../rules/hashes.js";
import { signatureHolds, signedBy } from "../rules/keys.js";
import { fits, LIMITS } from "../rules/limits.js";
import { isValidHint } from "../rules/link.js";
import { encode } from "../wire/bcs.js";
import { Evidence } from "../wire/frames.js";
import type { Card, ChainPart, ChainRecord } from "../wire/records.js";
import { type Hash, type Key, RECORD_VERSION, type Signed } from "../wire/state.js";
import { type Verified, verified } from "./verified.js";

/** One server's term as the authority. `key` signs its statements. */
export interface Tenure {
  readonly number: number;
  readonly server: Key;
  readonly key: Key;
  /** The hash of the record that began it. Only this names it: a dishonest predecessor can make another with the same
   * number, and even with the same key. */
  readonly record: Hash;
}

/** A second branch of a chain, with the proof that `signer` signed both where they part. */
export interface Rival {
  readonly chain: Chain;
  readonly signer: Tenure;
  readonly evidence: Uint8Array;
}

/** The signatures of one record, to be checked once every link has been. */
type Signatures = () => boolean;

/** A group's authority chain. One exists only if all its records verified, and it never changes. */
export class Chain {
  private constructor(
    readonly group: Hash,
    readonly records: readonly ChainRecord[],
    readonly owner: Key,
    readonly tenures: readonly Tenure[],
    readonly current: Tenure,
    /** Of each record. */
    private readonly hashes: readonly Hash[],
  ) {}

  static verify(group: Hash, records: readonly ChainRecord[]): Chain {
    check(records.length <= LIMITS.records, "Chain.TooLong");
    const [genesis, ...later] = records;
    check(genesis?.kind === "Genesis" && hash.record(genesis) === group, "Chain.Genesis");
    const { charter, key, signature } = genesis;
    const { version, owner, server } = charter.value;
    check(version === RECORD_VERSION, "Chain.Version");
    const first = { number: 0, server, key, record: group };
    return new Chain(group, [genesis], owner, [first], first, [group]).extend(later, [
      () => signedBy(owner, hash.charter, charter) && signatureHolds(server, hash.founding([charter, key]), signature),
    ]);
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

  /** This chain and then `records`, if they verify. */
  followedBy(records: readonly ChainRecord[]): Chain | null {
    try {
      return Chain.merge(this.group, this, { skipped: this.records.length, records });
    } catch (error) {
      if (error instanceof Lie) return null;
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
    const evidence = encode(Evidence, { kind: "Branches", group: this.group, records: shared.records, first, second });
    return { chain, signer: shared.current, evidence };
  }

  /** The index of the first record in which `part` differs from this chain. */
  private fork({ skipped, records }: Omit<ChainPart, "card">): number | null {
    const overlap = this.hashes.slice(skipped, skipped + records.length);
    const at = records.slice(0, overlap.length).findIndex((record, index) => hash.record(record) !== overlap[index]);
    return at < 0 ? null : skipped + at;
  }

  /** The first `count` records, which need no second check of their signatures. */
  private upTo(count: number): Chain {
    const genesis = Chain.verify(this.group, this.records.slice(0, 1));
    return this.records.slice(1, count).reduce((before, record) => before.link(record, []), genesis);
  }

  private extend(records: readonly ChainRecord[], signatures: Signatures[]): Chain {
    const chain = records.reduce<Chain>((before, record) => before.link(record, signatures), this);
    check(
      signatures.every((hold) => hold()),
      "Chain.Signature",
    );
    return chain;
  }

  private link(record: ChainRecord, signatures: Signatures[]): Chain {
    check(record.kind !== "Genesis", "Chain.Link");
    const named = record.kind === "Handoff" ? record.succession.value.order.value : record.change.value;
    check(named.group === this.group && named.previous === this.last, "Chain.Link");
    let { owner, current, tenures } = this;
    const digest = hash.record(record);
    if (record.kind === "Handoff") {
      const { succession, release } = record;
      const { order, key } = succession.value;
      check(order.value.tenure === tenures.length, "Chain.Link");
      current = { number: tenures.length, server: order.value.server, key, record: digest };
      tenures = [...tenures, current];
      signatures.push(
        () =>
          signedBy(this.owner, hash.order, order) &&
          signedBy(order.value.server, hash.succession, succession) &&
          signatureHolds(this.current.key, hash.release(succession), release),
      );
    } else {
      const { change, witness } = record;
      owner = change.value.owner;
      signatures.push(
        () =>
          signedBy(this.owner, hash.ownerChange, change) &&
          signatureHolds(this.current.key, hash.witness(change), witness),
      );
    }
    check(named.version === RECORD_VERSION, "Chain.Version");
    return new Chain(this.group, [...this.records, record], owner, tenures, current, [...this.hashes, digest]);
  }
}

/** The card, if it is within the limits and signed by the server that it names. */
export function verifyCard(card: Signed<Card>): Verified<Signed<Card>> | null {
  const { hint, name, web } = card.value;
  const within = isValidHint(hint) && fits(name, LIMITS.labelBytes) && fits(web ?? "", LIMITS.addressBytes);
  return within && signedBy(hint.server, hash.card, card) ? verified(card) : null;
}
