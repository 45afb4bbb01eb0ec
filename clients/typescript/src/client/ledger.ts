// What the authority has signed lately, to catch it signing something else.

import { headNamedBy } from "../rules/tip.js";
import type { Chain } from "../verify/chain.js";
import type { Seal } from "../verify/seal.js";
import type { Commit } from "../verify/slots.js";
import { type VerifiedStatement, vouched } from "../verify/statement.js";
import { encode } from "../wire/bcs.js";
import type { Head } from "../wire/entries.js";
import { Evidence } from "../wire/frames.js";
import type { Hash } from "../wire/state.js";
import { Forked } from "./errors.js";
import { Receipts } from "./receipts.js";

const HEADS_MAX = 4096;

/** Receipts, pages and the tail are each verified alone. This is where they meet. */
export class Ledger {
  readonly receipts = new Receipts();
  private readonly heads = new Map<string, { id: Hash; signer: number; statement: VerifiedStatement | null }>();

  /** Throws `Forked` if the statement, or a commit under it, contradicts what came before. */
  record(chain: Chain, statement: VerifiedStatement, commits: readonly Commit[] = []): void {
    const { tenure } = statement.value;
    for (const head of vouched(statement)) this.note(chain, head, tenure, statement);
    for (const commit of commits) this.note(chain, commit, tenure, null);
    for (const verdict of statement.value.verdicts) {
      if (verdict.kind !== "Committed") continue;
      this.receipts.receive(verdict.value, { ...headNamedBy(verdict.value), tenure });
    }
    for (const name of this.heads.keys()) {
      if (this.heads.size <= HEADS_MAX) break;
      this.heads.delete(name);
    }
  }

  /** Evidence that `head` lies beyond `seal`, if it does and its statement is still here. */
  beyondSeal({ group, records }: Chain, head: Head, { stream, position, entry }: Seal): Uint8Array | null {
    const statement = this.heads.get(`${stream} ${head.position}`)?.statement;
    if (!statement || !entry || head.stream !== stream || head.position <= position) return null;
    return encode(Evidence, { kind: "BeyondSeal", group, records, statement, seal: { stream, entry } });
  }

  /** Drops what `tenure` signed of `stream`. */
  forget(stream: Hash, tenure: number): void {
    this.receipts.remove(stream, (receipt) => receipt.tenure === tenure);
    for (const [name, { signer }] of this.heads)
      if (name.startsWith(stream) && signer === tenure) this.heads.delete(name);
  }

  private note({ group, records }: Chain, head: Head, signer: number, second: VerifiedStatement | null): void {
    const { stream, position, id } = head;
    const name = `${stream} ${position}`;
    const earlier = this.heads.get(name);
    const first = earlier?.statement;
    if (earlier && earlier.id !== id) {
      throw new Forked(first && second ? encode(Evidence, { kind: "Fork", group, records, first, second }) : null);
    }
    if (this.receipts.of(stream).some((kept) => kept.position === position && kept.id !== id)) throw new Forked(null);
    if (!first) this.heads.set(name, { id, signer, statement: second });
  }
}
