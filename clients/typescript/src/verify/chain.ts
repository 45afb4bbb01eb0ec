import { check } from "../lie.js";
import { hash } from "../rules/hashes.js";
import { signatureHolds, signedBy } from "../rules/keys.js";
import { fits, LIMITS } from "../rules/limits.js";
import { isValidHint } from "../rules/link.js";
import type { Card, ChainPart, ChainRecord } from "../wire/records.js";
import { type Hash, type Key, RECORD_VERSION, type Signed } from "../wire/state.js";
import { type Verified, verified } from "./verified.js";

/** One server's term as the authority. `key` signs its statements. */
export interface Tenure {
  readonly number: number;
  readonly server: Key;
  readonly key: Key;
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
    private readonly lastHash: Hash,
  ) {}

  static verify(group: Hash, records: readonly ChainRecord[]): Chain {
    check(records.length <= LIMITS.records, "Chain.TooLong");
    const [genesis, ...later] = records;
    check(genesis?.kind === "Genesis" && hash.record(genesis) === group, "Chain.Genesis");
    const { charter, key, signature } = genesis;
    const { version, owner, server } = charter.value;
    check(version === RECORD_VERSION, "Chain.Version");
    const first = { number: 0, server, key };
    return new Chain(group, [genesis], owner, [first], first, group).extend(later, [
      () => signedBy(owner, hash.charter, charter) && signatureHolds(server, hash.founding([charter, key]), signature),
    ]);
  }

  /** The longer of a reader's chain, if there is one, and what a server sent. */
  static merge(group: Hash, held: Chain | null, { skipped, records }: Omit<ChainPart, "card">): Chain {
    check(skipped <= (held?.records.length ?? 0), "Chain.Link");
    if (!held) return Chain.verify(group, records);
    check(skipped + records.length <= LIMITS.records, "Chain.TooLong");
    const overlap = held.records.slice(skipped, skipped + records.length);
    const sent = records.slice(0, overlap.length).map(hash.record);
    check(
      overlap.every((record, index) => hash.record(record) === sent[index]),
      "Chain.Conflict",
    );
    return held.extend(records.slice(overlap.length), []);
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
    check(named.group === this.group && named.previous === this.lastHash, "Chain.Link");
    let { owner, current, tenures } = this;
    if (record.kind === "Handoff") {
      const { succession, release } = record;
      const { order, key } = succession.value;
      check(order.value.tenure === tenures.length, "Chain.Link");
      current = { number: tenures.length, server: order.value.server, key };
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
    return new Chain(this.group, [...this.records, record], owner, tenures, current, hash.record(record));
  }
}

/** The card, if it is within the limits and signed by the server that it names. */
export function verifyCard(card: Signed<Card>): Verified<Signed<Card>> | null {
  const { hint, name, web } = card.value;
  const within = isValidHint(hint) && fits(name, LIMITS.labelBytes) && fits(web ?? "", LIMITS.addressBytes);
  return within && signedBy(hint.server, hash.card, card) ? verified(card) : null;
}
