// Positions, which are never used twice, and the dense indexes behind them.
//
// Trees, headers, heads, state and windows on the wire count a stream's commits by index, with no gaps. After a loss an
// index is used again. So whatever outlasts a tenure names a position: the index, plus 2^40 times the loss number of the
// tenure that made the commit, plus what the stream has jumped under that number. Until a loss or a jump the two are the same.

import type { Index, Position } from "../wire/numbers.js";
import { JUMPS_MAX, type Jumps, LISTED_JUMPS_MAX } from "../wire/state.js";

const INDEX_MAX = 2n ** 40n - 1n;
/** One jump passes over this many positions at least, and fewer than three times as many. */
const JUMP_LEAST = 2n ** 28n;

export interface Range<Unit extends bigint = Position> {
  readonly start: Unit;
  readonly end: Unit;
}

/** How far `position` is from the first of its loss number. It is 0 only for a stream's first commit. */
export function withinLoss(position: Position): bigint {
  return position & INDEX_MAX;
}

/** The loss number of the tenure that made the commit at `position`. */
export function lossOf(position: Position): number {
  return Number(position >> 40n);
}

/** The first position under the loss number of `tenure`. */
export function firstPosition(tenure: { readonly loss: number }): Position {
  return BigInt(tenure.loss) << 40n;
}

/** The index of the commit at `position`, or just after the commit before it. Of any other position it says nothing. */
export function indexOf(jumps: Jumps, position: Position): Index {
  const last = jumps.findLast((it) => it.position <= position);
  return last && baseOf(last.position) === baseOf(position)
    ? last.index + (position - last.position)
    : withinLoss(position);
}

/** The position of a commit that `tenure` makes at `index`. */
export function positionIn(jumps: Jumps, tenure: { readonly loss: number }, index: Index): Position {
  return positionFrom(jumps, firstPosition(tenure), index);
}

function positionFrom(jumps: Jumps, base: bigint, index: Index): Position {
  const last = jumps.findLast((it) => it.index <= index);
  return last && baseOf(last.position) === base ? last.position + (index - last.index) : base + index;
}

/** Whether the next commit, which `tenure` makes at `index`, may jump to `position`. */
export function admitsJump(jumps: Jumps, tenure: { readonly loss: number }, index: Index, position: Position): boolean {
  const sinceLoss = jumps.filter((it) => baseOf(it.position) === baseOf(position));
  const hasRoom = jumps.length < LISTED_JUMPS_MAX && sinceLoss.length < JUMPS_MAX;
  return hasRoom && isJump(positionIn(jumps, tenure, index), position);
}

function isJump(from: Position, to: Position): boolean {
  return baseOf(from) === baseOf(to) && JUMP_LEAST <= to - from && to - from < 3n * JUMP_LEAST;
}

const baseOf = (position: Position) => position - withinLoss(position);
const ascends = (values: readonly bigint[]) => values.every((value, at) => value > (values[at - 1] ?? -1n));

/** Consecutive positions, and the index of the first. */
type Run = Range & { readonly index: Index };

/** Which position each index of one stream has. */
export class Numbering {
  /** That of a stream with no loss or jump. */
  static readonly PLAIN = new Numbering([], 0n);

  constructor(
    /** The stream's `settings.losses`. */
    readonly losses: readonly Position[],
    /** The first position of the last loss number. */
    readonly base: bigint,
    /** The stream's `settings.jumps`. */
    readonly jumps: Jumps = [],
  ) {}

  /** Whether a stream of `size` commits can have it. */
  fits(size: bigint): boolean {
    const [{ losses, base, jumps }, runs] = [this, this.runs()];
    const follows = ({ start }: Run, at: number) => {
      const end = runs[at]?.end ?? 0n;
      return isJump(end, start) || (baseOf(end) < baseOf(start) && losses.includes(end));
    };
    return (
      ascends([...losses.map(baseOf), base]) &&
      ascends(jumps.map(({ position }) => position)) &&
      runs.length === 1 + losses.length + jumps.length &&
      ascends([...runs.map(({ index }) => index), size]) &&
      runs.slice(1).every(follows)
    );
  }

  /** Whether each position is its index. */
  get isPlain(): boolean {
    return this.base === 0n && this.jumps.length === 0;
  }

  /** Whether it is `earlier`, but for any later jumps. */
  continues({ base, losses, jumps }: Numbering): boolean {
    return (
      this.base === base &&
      `${this.losses}` === `${losses}` &&
      jumps.every(({ index, position }, at) => this.jumps[at]?.index === index && this.jumps[at].position === position)
    );
  }

  /** Without the jumps that it has made since its last loss, from `index` on. */
  before(index: Index): Numbering {
    const kept = this.jumps.filter((it) => it.index < index || it.position < this.base);
    return new Numbering(this.losses, this.base, kept);
  }

  /** Ascending. The last has no end. */
  private runs(): Run[] {
    const { losses, jumps } = this;
    const starts = [...losses.map(baseOf), this.base].flatMap((base, at) => {
      const index = indexOf(jumps, losses[at - 1] ?? 0n);
      return [{ index, position: base + index }, ...jumps.filter(({ position }) => baseOf(position) === base)];
    });
    return starts.map(({ index, position: start }, at) => {
      const next = starts[at + 1];
      return { index, start, end: next ? start + (next.index - index) : this.base + INDEX_MAX };
    });
  }

  /** The position of the commit at `index`, or of the one that will be there unless that jumps. */
  position(index: Index): Position {
    if (index > INDEX_MAX) return BigInt(index);
    const { losses, jumps } = this;
    return positionFrom(jumps, baseOf(losses.find((lost) => index < indexOf(jumps, lost)) ?? this.base), index);
  }

  /** The index of the first commit at or after `position`. In a hole, that is a loss's or a jump's. */
  index(position: Position): Index {
    const run = this.runs().find(({ end }) => position < end);
    return run ? run.index + (position > run.start ? position - run.start : 0n) : BigInt(position);
  }

  /** Whether the stream has a commit at `position`, or may come to. */
  has(position: Position): boolean {
    return this.runs().some(({ start, end }) => start <= position && position < end);
  }

  /** The parts of a range that are in no hole. */
  survivors({ start, end }: Range): Range[] {
    return this.runs()
      .map((run) => ({ start: run.start > start ? run.start : start, end: run.end < end ? run.end : end }))
      .filter((part) => part.start < part.end);
  }

  /** `position`, or if that is in a hole, that of the commit after it. */
  renumbered(position: Position): Position {
    return this.position(this.index(position));
  }

  /** The position after the last commit before `position` that is not lost. */
  keptBefore(position: Position): Position {
    return this.survivors({ start: 0n, end: position }).at(-1)?.end ?? 0n;
  }

  /**
   * What a reader must drop whose cursor was at `end`, and is now at `next`. They may have been shown more than any
   * cursor says, since they can crash before they save it. What a jump has passed over counts only once a loss has
   * followed, since most often nothing was there.
   */
  lostSince(next: Position, end: Position): Range[] {
    const holes = this.runs()
      .map((run, at, runs) => ({ start: run.end, end: runs[at + 1]?.start ?? 0n }))
      .filter(({ start }) => start < this.base);
    if (next === end && baseOf(end) <= this.base) return holes.filter((hole) => hole.end > next);
    // They have read on another branch, and all from here on comes again.
    const [slot, last] = [holes.at(-1)?.end ?? 0n, end | INDEX_MAX];
    return [{ start: this.keptBefore(next), end: slot > last ? slot : last }];
  }

  /** The first index to which `other` gives another position, if they differ. */
  parting(other: Numbering): Index | null {
    const indexes = [...this.runs(), ...other.runs()].map(({ index }) => index).sort((one, next) => Number(one - next));
    return indexes.find((index) => this.position(index) !== other.position(index)) ?? null;
  }

  /**
   * The first commit that a cursor under `old` may have passed over. A new loss or jump lies beyond every cursor, but a
   * later copy, or a branch that wins, can bring commits back. It is the lower of that index's two positions, so that
   * the cursor lies before a hole there, which is still to be told.
   */
  broughtBack(old: Numbering): Position | null {
    const index = old.parting(this);
    if (index === null || old.continues(this) || old.runs().every((run) => run.index < index)) return null;
    const [was, is] = [old.position(index), this.position(index)];
    if (baseOf(is) > old.base) return null;
    return is > was ? old.position(index) : is;
  }
}
