// The user's receipts, kept until each is shown to be part of the history that they follow.
//
// A receipt comes with no proof of descent, and a later head says nothing about it either. Only a verified commit at
// its position does. A tail or a gap usually brings that commit, and otherwise it is read. Every other head that
// nothing links to the held one is kept the same way: a listing's, and one of two calls at once.

import { type Infer, struct, u32, u64 } from "../wire/bcs.js";
import type { Window } from "../wire/requests.js";
import { Hash } from "../wire/state.js";

/** With this many unchecked in a stream, a write there first checks the oldest. */
export const RECEIPTS_MAX = 32;
/** Receipts within this many positions share one read. */
const WINDOW_SLOTS = 200n;

/** A head or a receipt, and the tenure that signed it. */
export const Held = struct({ stream: Hash, position: u64, id: Hash, tenure: u32 });
export type Held = Infer<typeof Held>;

export class Receipts {
  /** Each stream's unchecked receipts, by ascending position. */
  private readonly streams = new Map<Hash, readonly Held[]>();

  of(stream: Hash): readonly Held[] {
    return this.streams.get(stream) ?? [];
  }

  all(): Held[] {
    return [...this.streams.values()].flat();
  }

  /** Takes the place of the receipt `previous` that it links to, since checking this one will check both. */
  add(receipt: Held, previous?: Hash): void {
    const others = this.of(receipt.stream).filter(({ id }) => id !== receipt.id && id !== previous);
    this.streams.set(
      receipt.stream,
      [...others, receipt].sort((one, other) => Number(one.position - other.position)),
    );
  }

  /** Drops the receipts of `stream` that are `done` with. */
  remove(stream: Hash, done: (receipt: Held) => boolean): void {
    const kept = this.of(stream).filter((receipt) => !done(receipt));
    if (kept.length > 0) this.streams.set(stream, kept);
    else this.streams.delete(stream);
  }

  /** A window that starts at the oldest receipt, unless that is after `last`. */
  oldestWindow(stream: Hash, last: bigint): Window | null {
    const positions = this.of(stream).map(({ position }) => position);
    const [start = 0n] = positions;
    const end = positions.findLast((position) => position <= last && position < start + WINDOW_SLOTS);
    return end === undefined ? null : { kind: "From", start, count: Number(end - start) + 1 };
  }
}
