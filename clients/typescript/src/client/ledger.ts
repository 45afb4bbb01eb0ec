// What the authority has signed lately, to catch it signing something else.

import { Lie } from "../lie.js";
import { Recent } from "../recent.js";
import { headNamedBy } from "../rules/tip.js";
import type { Chain } from "../verify/chain.js";
import { verifyEvidence } from "../verify/evidence.js";
import { Hindsight } from "../verify/hindsight.js";
import { contradicts, pastsShownIn } from "../verify/past.js";
import type { Seal } from "../verify/seal.js";
import { type Commit, headOfCommit } from "../verify/slots.js";
import { headersIn, type VerifiedStatement, vouched } from "../verify/statement.js";
import { encode } from "../wire/bcs.js";
import type { Head } from "../wire/entries.js";
import { Evidence, type Precedents } from "../wire/evidence.js";
import type { Frame, Statement } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Hash, Signed } from "../wire/state.js";
import { Forked } from "./errors.js";
import { type Held, Receipts } from "./receipts.js";

const HEADS_MAX = 4096;

/** Receipts, pages and the tail are each verified alone. This is where they meet. */
export class Ledger {
  readonly receipts = new Receipts();
  /** Is told of a statement whose head has met a rival. */
  contradicted: (statement: Signed<Statement>) => void = () => {};
  /**
   * Circles of which a former authority showed another history, each with the first position in dispute. It may have
   * begun after the handoff, or the present authority may have erased its past and called it new. So the heads are kept
   * and the circle is set aside, as if the user had left it. That is not saved: another run finds it out again.
   */
  readonly disputed = new Map<Hash, bigint>();
  hindsight = new Hindsight();
  /** That a signed head has a past without a head that is held, and who signed the two. */
  proof: { readonly evidence: Uint8Array; readonly tenures: readonly number[] } | null = null;
  /** That an answer has a shorter stream than was signed before it. */
  rollback: Uint8Array | null = null;
  private readonly heads = new Recent<string, { id: Hash; signer: number; statement: VerifiedStatement | null }>();

  /** Throws `Forked` if the statement, or a commit under it, contradicts what came before. */
  record(chain: Chain, statement: VerifiedStatement, commits: readonly Commit[] = []): void {
    const { tenure } = statement.value;
    for (const head of vouched(statement)) this.note(chain, head, tenure, statement);
    for (const commit of commits) this.note(chain, headOfCommit(commit), tenure, null);
    this.heads.trim(HEADS_MAX);
  }

  /** Keeps the receipts in the answer to a write. */
  receive(statement: VerifiedStatement): void {
    const { tenure } = statement.value;
    for (const header of headersIn(statement.value))
      this.receipts.receive(header, { ...headNamedBy(header), tenure, isOwn: true, statement });
  }

  /** Evidence that `head` lies beyond `seal`, if it does and its statement is still here. */
  beyondSeal({ group, records }: Chain, head: Held, { stream, position, entry }: Seal): Uint8Array | null {
    const statement = head.statement ?? this.heads.get(`${stream} ${head.position}`)?.statement;
    if (!statement || !entry || head.stream !== stream || head.position <= position) return null;
    return encode(Evidence, { kind: "BeyondSeal", group, records, statement, seal: { stream, entry } });
  }

  /**
   * Looks in a snapshot that may be unverified for proof against the `held` heads or the receipts. That against the
   * latest tenure's is best, since it may have one signer.
   */
  keepProof(chain: Chain, held: ReadonlyMap<Hash, Held>, frame: Frame): void {
    if (frame.kind !== "Snapshot") return;
    const [{ group, records }, second] = [chain, frame.statement];
    const found = second.value.heads.flatMap(({ stream }, index) => {
      const [part, kept] = [frame.streams[index], [held.get(stream) ?? [], this.receipts.of(stream)].flat()];
      return (part ? pastsShownIn(chain, stream, part) : []).flatMap((past) =>
        kept.flatMap((old) => (old.statement && contradicts(past, old) ? [{ first: old.statement, past }] : [])),
      );
    });
    for (const { first, past } of found.sort((one, other) => other.first.value.tenure - one.first.value.tenure)) {
      const proof = proven({ kind: "OtherPast", group, records, first, second, past });
      this.proof = proof ?? this.proof;
      if (proof) return;
    }
  }

  /** Looks in the answer to `ask` for proof that it takes back one of the heads that were `named` in that. */
  keepRollback(
    { group, records }: Chain,
    named: readonly Held[],
    asked: { ask: Ask; precedents: Precedents },
    frame: Frame,
  ): void {
    if (frame.kind !== "Snapshot") return;
    for (const first of new Set(named.flatMap(({ statement }) => statement ?? [])))
      this.rollback ??=
        proven({ kind: "Rollback", group, records, first, second: frame.statement, ...asked })?.evidence ?? null;
  }

  /** Forgets all that was signed, since after a loss an index is used again. */
  clear(): void {
    this.hindsight = new Hindsight();
    for (const kept of [this.heads, this.disputed, this.receipts]) kept.clear();
  }

  /** Drops what `tenure` signed of `stream`. */
  forget(stream: Hash, tenure: number): void {
    this.hindsight = new Hindsight();
    this.receipts.remove(stream, (receipt) => receipt.tenure === tenure);
    for (const [name, { signer }] of this.heads)
      if (name.startsWith(stream) && signer === tenure) this.heads.delete(name);
  }

  private note({ group, records }: Chain, head: Head, signer: number, second: VerifiedStatement | null): void {
    const { stream, position, id } = head;
    if (this.disputed.has(stream)) return;
    const name = `${stream} ${position}`;
    const earlier = this.heads.get(name);
    const first = earlier?.statement;
    const forked = (first?: Signed<Statement> | null) => {
      if (first) this.contradicted(first);
      return new Forked(first && second ? encode(Evidence, { kind: "Fork", group, records, first, second }) : null);
    };
    if (earlier && earlier.id !== id) throw forked(first);
    const kept = this.receipts.of(stream).find((kept) => kept.position === position && kept.id !== id);
    if (kept) throw forked(kept.statement);
    if (!first) this.heads.set(name, { id, signer, statement: second });
  }
}

function proven(claim: Evidence): Ledger["proof"] {
  const evidence = encode(Evidence, claim);
  try {
    return { evidence, tenures: verifyEvidence(evidence).tenures };
  } catch (error) {
    if (error instanceof Lie) return null;
    throw error;
  }
}

/** The furthest of each stream that has its statement. */
export function furthest(held: readonly Held[]): Held[] {
  const signed = held.filter(({ statement }) => statement).sort((one, other) => Number(one.position - other.position));
  return [...new Map(signed.map((head) => [head.stream, head])).values()];
}
