// What a client keeps so that it can follow a declared loss: how each stream is numbered, and the heads from before it.

import { firstPosition, indexOf, Numbering, positionIn } from "../rules/positions.js";
import type { Chain } from "../verify/chain.js";
import type { StreamState } from "../verify/snapshot.js";
import { offsetOf } from "../verify/statement.js";
import { type Codec, type Infer, list, pair, struct, u64 } from "../wire/bcs.js";
import type { Index, Position } from "../wire/numbers.js";
import { Hash, Jumps } from "../wire/state.js";
import { Held } from "./receipts.js";

/** The most heads that are kept aside. The oldest make way. */
const ASIDE_MAX = 4096;

/** Where a commit was. A position alone does not tell branches with one loss number apart, so `record` names its tenure. */
const Place = struct({ record: Hash, position: u64 });
type Place = Infer<typeof Place>;

const Runs = struct({ losses: list(u64), base: u64 });

/** An odd base says that jumps follow, which releases before 0.7.0 did not have. */
export const SavedNumbering: Codec<Pick<Numbering, "losses" | "base" | "jumps">> = {
  read(reader) {
    const { losses, base } = Runs.read(reader);
    return { losses, base: base & ~1n, jumps: base & 1n ? Jumps.read(reader) : [] };
  },
  write(writer, { losses, base, jumps }) {
    Runs.write(writer, { losses, base: base + BigInt(jumps.length > 0) });
    if (jumps.length > 0) Jumps.write(writer, jumps);
  },
};
export const numberingOf = ({ losses, base, jumps }: Infer<typeof SavedNumbering>) =>
  new Numbering(losses, base, jumps);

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
  /** As each stream's last snapshot or tail had it, unless that is plain. */
  private readonly numberings = new Map<Hash, Numbering>();
  /** The jumps that were found false in this run, by stream and position, each with the true position there. */
  private readonly undone = new Map<`${Hash} ${Position}`, Position>();
  /** The hash of the settings from which each was last taken in this run. */
  readonly numbered = new Map<Hash, Hash>();
  /**
   * Heads that a loss may have taken. Each binds again once a snapshot shows that it did not, so one that is lost
   * stays, in case its branch wins after all.
   */
  private aside: (readonly [Place, Held])[] = [];

  numbering(stream: Hash): Numbering {
    return this.numberings.get(stream) ?? Numbering.PLAIN;
  }

  /** The index of the commit at `position`, unless that follows a jump that is not known yet. */
  indexOf(stream: Hash, position: Position): Index {
    return indexOf(this.numbering(stream).jumps, position);
  }

  /** The position of what `tenure` has committed at `index`. After a jump that is not known yet, it lies in its hole. */
  positionOf(
    tenure: { readonly loss: number },
    { stream, position: index }: Pick<Held, "stream" | "position">,
  ): Position {
    return positionIn(this.numbering(stream).jumps, tenure, index);
  }

  /**
   * Takes heads that tenures of `chain` have signed out of use. Only the `proven` are sure to be of the history that the
   * numberings are of. Any other that follows a jump, and is no receipt, lies in that jump's hole, and so never binds again.
   * Heads from a store go by the numberings that were `saved` with them.
   */
  setAside(chain: Chain, proven: readonly Held[], others: Iterable<Held>, saved?: SavedLosses): void {
    const numberings = saved ? new Map(saved.numberings) : this.numberings;
    for (const [at, head] of [...proven, ...others].entries()) {
      const [tenure, offset] = [chain.tenures[head.tenure], head.statement ? offsetOf(head.statement, head.id) : 0n];
      if (!tenure) continue;
      const position =
        at < proven.length
          ? positionIn(numberings.get(head.stream)?.jumps ?? [], tenure, head.position)
          : firstPosition(tenure) + head.position + offset;
      this.aside.push([{ record: tenure.record, position }, head]);
    }
    this.aside = this.aside.slice(-ASIDE_MAX);
  }

  /** Takes a verified numbering. Gives the heads that have survived, and from where `stream` must be delivered again. */
  follow(chain: Chain, { tip, numbering: next }: StreamState): { survivors: Held[]; rewind: bigint | null } {
    const [{ stream }, old] = [tip, this.numbering(tip.stream)];
    this.numbered.set(stream, tip.roots.settings);
    // A snapshot may have been overtaken by one that shows a later jump.
    const isOvertaken = old.continues(next) && (old.parting(next) ?? tip.tree.size) >= tip.tree.size;
    const survivors = this.aside.filter(([place, head]) => head.stream === stream && isIn(place, chain, next));
    if (survivors.length > 0) this.aside = this.aside.filter((it) => !survivors.includes(it));
    return { survivors: survivors.map(([, head]) => head), rewind: isOvertaken ? null : this.renumber(stream, next) };
  }

  /** Takes the numbering of a tail that has met a jump, unless it has been overtaken. */
  followJump(stream: Hash, next: Numbering): void {
    if (next.continues(this.numbering(stream))) this.renumber(stream, next);
  }

  private renumber(stream: Hash, next: Numbering): bigint | null {
    const old = this.numbering(stream);
    if (!next.isPlain) this.numberings.set(stream, next);
    else this.numberings.delete(stream);
    const undone = old.continues(next) ? old.jumps[next.jumps.length] : undefined;
    if (!undone) return next.broughtBack(old);
    this.undone.set(`${stream} ${undone.position}`, next.position(undone.index));
    return next.position(undone.index);
  }

  /** Drops what a false history has said of the positions from `index` on. Gives the position of that index. */
  giveUp(stream: Hash, index: Index): Position {
    this.renumber(stream, this.numbering(stream).before(index));
    return this.numbering(stream).position(index);
  }

  saved(): SavedLosses {
    return { numberings: [...this.numberings], aside: this.aside };
  }

  /** Takes on what was saved, beyond what is known here. Gives where the cursors of each side must go back to. */
  merge(chain: Chain | null, { numberings, aside }: SavedLosses): Rewinds {
    const saved = new Map(numberings.map(([stream, it]) => [stream, numberingOf(it)]));
    const rewinds: Rewinds = { ours: new Map(), theirs: new Map() };
    const present = chain && firstPosition(chain.current);
    for (const stream of new Set([...saved.keys(), ...this.numberings.keys()])) {
      const [ours, theirs] = [this.numbering(stream), saved.get(stream) ?? Numbering.PLAIN];
      const later = theirs.continues(ours) ? theirs.jumps[ours.jumps.length] : undefined;
      const back = later && this.undone.get(`${stream} ${later.position}`);
      if (back !== undefined) {
        rewinds.theirs.set(stream, back);
        continue;
      }
      const isNews =
        theirs.continues(ours) || (ours.base !== present && (theirs.base === present || theirs.base > ours.base));
      const position = isNews ? this.renumber(stream, theirs) : ours.broughtBack(theirs);
      if (position !== null) rewinds[isNews ? "ours" : "theirs"].set(stream, position);
    }
    const ids = new Set(this.aside.map(([, { id }]) => id));
    this.aside = [...this.aside, ...aside.filter(([, { id }]) => !ids.has(id))].slice(-ASIDE_MAX);
    return rewinds;
  }
}

function isIn({ record, position }: Place, chain: Chain, numbering: Numbering): boolean {
  return chain.has(record) && numbering.has(position);
}
