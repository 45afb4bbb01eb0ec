// The user's receipts, kept until each is shown to be part of the history that they follow.
//
// A receipt comes with no proof of descent, and a later head says nothing about it either. Only a verified commit at
// its position does. A tail or a gap usually brings that commit, and otherwise it is read. Every other head that
// nothing links to the held one is kept the same way: a listing's, and one of two calls at once.

import type { Head } from "../wire/entries.js";
import type { Window } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";

/** With this many unchecked in a stream, a write there first checks the oldest. */
export const RECEIPTS_MAX = 32;
/** Receipts within this many positions share one read. */
const WINDOW_SLOTS = 200n;

export class Receipts {
  /** Each stream's unchecked receipts, by ascending position. */
  private readonly streams = new Map<Hash, readonly Head[]>();

  of(stream: Hash): readonly Head[] {
    return this.streams.get(stream) ?? [];
  }

  all(): Head[] {
    return [...this.streams.values()].flat();
  }

  /** Takes the place of the receipt `previous` that it links to, since checking this one will check both. */
  add(receipt: Head, previous?: Hash): void {
    const others = this.of(receipt.stream).filter(({ id }) => id !== receipt.id && id !== previous);
    this.streams.set(
      receipt.stream,
      [...others, receipt].sort((one, other) => Number(one.position - other.position)),
    );
  }

  /** Drops the receipts of `stream` that are `done` with. */
  remove(stream: Hash, done: (receipt: Head) => boolean): void {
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
