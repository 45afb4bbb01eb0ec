// What a client keeps so that it can follow a declared loss: how each stream is numbered, and the heads from before it.

import { Numbering, positionIn } from "../rules/positions.js";
import type { Chain } from "../verify/chain.js";
import { type Infer, list, pair, struct, u64 } from "../wire/bcs.js";
import { Hash } from "../wire/state.js";
import { smaller } from "./progress.js";
import { Held } from "./receipts.js";

/** The most heads that are kept aside. The oldest make way. */
const ASIDE_MAX = 4096;

/** Where a commit was. A position alone does not tell branches with one loss number apart, so `record` names its tenure. */
const Place = struct({ record: Hash, position: u64 });
type Place = Infer<typeof Place>;

export const SavedNumbering = struct({ losses: list(u64), base: u64 });
export const numberingOf = ({ losses, base }: Infer<typeof SavedNumbering>) => new Numbering(losses, base);

export const SavedLosses = struct({
  numberings: list(pair(Hash, SavedNumbering)),
  aside: list(pair(Place, Held)),
});
export type SavedLosses = Infer<typeof SavedLosses>;

/** Where each side of a merge must deliver its streams again from, since the other's numbering stands. */
export type Rewinds = Record<"ours" | "theirs", Map<Hash, bigint>>;

/** Whether the change from `old` to `next` brings a loss, or leaves a branch that has one. */
export function crossesLoss(old: Chain, next: Chain): boolean {
  return (old.current.loss > 0 || next.current.loss > 0) && !next.continues(old.current.record);
}

export class Losses {
  /** As each stream's last snapshot had it, unless that is plain. */
  private readonly numberings = new Map<Hash, Numbering>();
  /**
   * Heads that a loss may have taken. Each binds again once a snapshot shows that it did not, so one that is lost
   * stays, in case its branch wins after all.
   */
  private aside: (readonly [Place, Held])[] = [];

  numbering(stream: Hash): Numbering {
    return this.numberings.get(stream) ?? Numbering.PLAIN;
  }

  /** Takes `heads`, which tenures of `chain` have signed, out of use. */
  setAside(chain: Chain, heads: readonly Held[]): void {
    for (const head of heads) {
      const tenure = chain.tenures[head.tenure];
      if (tenure) this.aside.push([{ record: tenure.record, position: positionIn(tenure, head.position) }, head]);
    }
    this.aside = this.aside.slice(-ASIDE_MAX);
  }

  /** Takes a verified numbering. Gives the heads that have survived, and from where `stream` must be delivered again. */
  follow(chain: Chain, stream: Hash, next: Numbering): { survivors: Held[]; rewind: bigint | null } {
    const survivors = this.aside.filter(([place, head]) => head.stream === stream && isIn(place, chain, next));
    if (survivors.length > 0) this.aside = this.aside.filter((it) => !survivors.includes(it));
    return { survivors: survivors.map(([, head]) => head), rewind: this.renumber(stream, next) };
  }

  private renumber(stream: Hash, next: Numbering): bigint | null {
    const old = this.numbering(stream);
    if (next.base > 0n) this.numberings.set(stream, next);
    else this.numberings.delete(stream);
    return broughtBack(old, next);
  }

  saved(): SavedLosses {
    return { numberings: [...this.numberings], aside: this.aside };
  }

  /** Takes on what was saved, beyond what is known here. Gives where the cursors of each side must go back to. */
  merge(chain: Chain | null, { numberings, aside }: SavedLosses): Rewinds {
    const saved = new Map(numberings.map(([stream, it]) => [stream, numberingOf(it)]));
    const rewinds: Rewinds = { ours: new Map(), theirs: new Map() };
    const present = chain && positionIn(chain.current, 0n);
    for (const stream of new Set([...saved.keys(), ...this.numberings.keys()])) {
      const [ours, theirs] = [this.numbering(stream), saved.get(stream) ?? Numbering.PLAIN];
      const isNews = ours.base !== present && (theirs.base === present || theirs.base > ours.base);
      const position = isNews ? this.renumber(stream, theirs) : broughtBack(theirs, ours);
      if (position !== null) rewinds[isNews ? "ours" : "theirs"].set(stream, position);
    }
    const ids = new Set(this.aside.map(([, { id }]) => id));
    this.aside = [...this.aside, ...aside.filter(([, { id }]) => !ids.has(id))].slice(-ASIDE_MAX);
    return rewinds;
  }
}

/**
 * The first commit that a cursor under `old` may have passed over. A new loss lies beyond every cursor, but a later copy,
 * or a branch that wins, can bring commits back. It is the lower of that index's two positions, so that the cursor lies
 * before a hole there, which is still to be told.
 */
function broughtBack(old: Numbering, next: Numbering): bigint | null {
  const index = old.parting(next);
  if (index === null || next.position(index) - index > old.base) return null;
  return smaller(old.position(index), next.position(index));
}

function isIn({ record, position }: Place, chain: Chain, numbering: Numbering): boolean {
  return chain.has(record) && numbering.has(position);
}
