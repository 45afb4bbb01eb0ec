// The user's receipts, kept until each is shown to be part of the history that they follow.
//
// A receipt comes with no proof of descent, and a later head says nothing about it either. Only a verified commit at
// its position does. A tail or a gap usually brings that commit, and otherwise it is read. Every other head that
// nothing links to the held one is kept the same way: a listing's, and one of two calls at once.
//
// That the user has left a stream, or has a floor above a head, is only the authority's word. Such a head is *hidden*:
// it cannot be checked, and nothing up to it is shown. It stays here, and is checked before any answer is believed that
// shows its position again.

import { LIMITS } from "../rules/limits.js";
import type { Tree } from "../rules/tree.js";
import { type Infer, struct, u32, u64 } from "../wire/bcs.js";
import type { Header } from "../wire/entries.js";
import type { Statement } from "../wire/frames.js";
import type { Window } from "../wire/requests.js";
import { Hash, type Signed } from "../wire/state.js";

/** With this many unchecked in a stream, a write there first checks the oldest. */
export const RECEIPTS_MAX = 32;
/** Receipts within this many positions share one read. */
const WINDOW_SLOTS = 200n;
/** The floor in a stream that the user has left. */
export const LEFT = 2n ** 64n - 1n;

/** A head or a receipt, and the tenure that signed it. */
export const Held = struct({ stream: Hash, position: u64, id: Hash, tenure: u32 });
export type Held = Infer<typeof Held> & {
  /** It answers a write of this client. Only the user decides how many of those there are. */
  readonly isOwn?: boolean;
  /** What proves it to others, while there is room for that. */
  statement?: Signed<Statement> | undefined;
};

export class Receipts {
  /** Each stream's unchecked receipts, by ascending position. */
  private readonly streams = new Map<Hash, readonly Held[]>();
  /** The last floor heard of, where it hides any. It only spares reads, so it is not saved. */
  private readonly floors = new Map<Hash, bigint>();
  /** The tree that a snapshot last showed, grown by the receipts that followed it with no gap. It is not saved either. */
  readonly trees = new Map<Hash, Tree>();
  /** The last receipts that a later one stood for. A request repeats unanswered entries, so they come again. */
  private superseded: Hash[] = [];

  of(stream: Hash): readonly Held[] {
    return this.streams.get(stream) ?? [];
  }

  all(): Held[] {
    return [...this.streams.values()].flat();
  }

  clear(): void {
    for (const kept of [this.streams, this.floors, this.trees]) kept.clear();
  }

  add(receipt: Held): void {
    if (this.of(receipt.stream).some(({ id, isOwn }) => isOwn && id === receipt.id && !receipt.isOwn)) return;
    const others = this.of(receipt.stream).filter(({ id }) => id !== receipt.id);
    this.streams.set(
      receipt.stream,
      [...others, receipt].sort((one, other) => Number(one.position - other.position)),
    );
    // The user may have come back.
    if (receipt.position < this.floor(receipt.stream)) this.setFloor(receipt.stream, receipt.position);
  }

  /** Keeps the `receipt` for `header`, unless a later one stands for it. */
  receive(header: Header, receipt: Held): void {
    if (this.superseded.includes(receipt.id)) return;
    this.removeAncestors(header);
    this.add(receipt);
  }

  /**
   * Drops the receipts just before `header` that its tree is known to hold, since checking `header` will check them.
   * Its `previous` would not do: pages are proven by the tree.
   */
  private removeAncestors({ stream, position, tree: root }: Header): void {
    const known = this.trees.get(stream);
    if (!known) return;
    const run = this.within(stream, known.size, position);
    if (known.size + BigInt(run.length) !== position) return;
    const tree = run.reduce((grown, { id }) => grown.push(id), known);
    if (tree.root() !== root) return;
    this.remove(stream, (receipt) => run.includes(receipt));
    this.trees.set(stream, tree);
    this.superseded = [...this.superseded, ...run.map(({ id }) => id)].slice(-LIMITS.entries);
  }

  /** Drops the receipts of `stream` that are `done` with. */
  remove(stream: Hash, done: (receipt: Held) => boolean): void {
    const kept = this.of(stream).filter((receipt) => !done(receipt));
    if (kept.length > 0) this.streams.set(stream, kept);
    else for (const map of [this.streams, this.floors]) map.delete(stream);
  }

  /** Below this, the receipts of `stream` are hidden. */
  floor(stream: Hash): bigint {
    return this.floors.get(stream) ?? 0n;
  }

  /** Notes the floor that the authority gives `stream`. */
  setFloor(stream: Hash, floor: bigint): void {
    if (floor === LEFT) this.trees.delete(stream);
    if (this.within(stream, 0n, floor).length > 0) this.floors.set(stream, floor);
    else this.floors.delete(stream);
  }

  /** Each stream's hidden heads, in the order in which the streams were first hidden. */
  hidden(): Held[][] {
    return [...this.floors].map(([stream, floor]) => this.within(stream, 0n, floor));
  }

  /** The receipts of `stream` in `start..end`. */
  within(stream: Hash, start: bigint, end: bigint): Held[] {
    return this.of(stream).filter(({ position }) => start <= position && position < end);
  }

  /** A window that starts at the oldest receipt in `from..end`. */
  oldestWindow(stream: Hash, from: bigint, end: bigint): Window | null {
    const positions = this.within(stream, from, end).map(({ position }) => position);
    const [start = 0n] = positions;
    const last = positions.findLast((position) => position < start + WINDOW_SLOTS);
    return last === undefined ? null : { kind: "From", start, count: Number(last - start) + 1 };
  }
}
