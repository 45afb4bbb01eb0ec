// Positions, which are never used twice, and the dense indexes behind them.
//
// Trees, headers, heads, state and windows on the wire count a stream's commits by index, with no gaps. After a loss an
// index is used again. So whatever outlasts a tenure names a position: the index, plus 2^40 times the loss number of the
// tenure that made the commit. Until a loss the two are the same.

import type { Index, Position } from "../wire/numbers.js";

const INDEX_MAX = 2n ** 40n - 1n;

export interface Range<Unit extends bigint = Position> {
  readonly start: Unit;
  readonly end: Unit;
}

/** The index of the commit at `position`. */
export function indexOf(position: Position): Index {
  return position & INDEX_MAX;
}

/** The loss number of the tenure that made the commit at `position`. */
export function lossOf(position: Position): number {
  return Number(position >> 40n);
}

/** The position of a commit that `tenure` makes at `index`. */
export function positionIn(tenure: { readonly loss: number }, index: Index): Position {
  return (BigInt(tenure.loss) << 40n) + index;
}

const baseOf = (position: Position) => position - indexOf(position);
const ascends = (values: readonly bigint[]) => values.every((value, at) => value > (values[at - 1] ?? -1n));

/** Which position each index of one stream has. */
export class Numbering {
  /** That of a stream with no loss. */
  static readonly PLAIN = new Numbering([], 0n);

  constructor(
    /** The stream's `settings.losses`. */
    readonly losses: readonly Position[],
    /** What is added to the indexes after the last of those. */
    readonly base: bigint,
  ) {}

  /** Whether a stream of `size` commits can have it. */
  fits(size: bigint): boolean {
    return ascends([...this.losses.map(baseOf), this.base]) && ascends([0n, ...this.losses.map(indexOf), size]);
  }

  /** The runs of positions that have survived, ascending. The last has no end. */
  private runs(): Range[] {
    const ends = [...this.losses, this.base + INDEX_MAX];
    return ends.map((end, at) => ({ start: baseOf(end) + indexOf(ends[at - 1] ?? 0n), end }));
  }

  /** The position of the commit at `index`, or of the one that will be there. A position stays as it is. */
  position(index: Index): Position {
    if (index > INDEX_MAX) return BigInt(index);
    return baseOf(this.losses.find((lost) => index < indexOf(lost)) ?? this.base) + index;
  }

  /** The index of the first commit at or after `position`. For a lost one, that is a loss slot's. */
  index(position: Position): Index {
    const run = this.runs().find(({ end }) => position < end);
    return run ? indexOf(position > run.start ? position : run.start) : BigInt(position);
  }

  /** Whether the stream has a commit at `position`, or may come to. */
  has(position: Position): boolean {
    return this.runs().some(({ start, end }) => start <= position && position < end);
  }

  /** The parts of a range that are not lost. */
  survivors({ start, end }: Range): Range[] {
    return this.runs()
      .map((run) => ({ start: run.start > start ? run.start : start, end: run.end < end ? run.end : end }))
      .filter((part) => part.start < part.end);
  }

  /** `position`, or if that is lost, that of its loss slot. */
  renumbered(position: Position): Position {
    return this.position(this.index(position));
  }

  /** The position after the last commit before `position` that is not lost. */
  keptBefore(position: Position): Position {
    return this.survivors({ start: 0n, end: position }).at(-1)?.end ?? 0n;
  }

  /**
   * What a reader must drop whose cursor was at `end`, and is now at `next`. They may have been shown more than any
   * cursor says, since they can crash before they save it.
   */
  lostSince(next: Position, end: Position): Range[] {
    const holes = this.losses.map((start) => ({ start, end: this.position(indexOf(start)) }));
    if (next === end && baseOf(end) <= this.base) return holes.filter((hole) => hole.end > next);
    // They have read on another branch, and all from here on comes again.
    const [slot, last] = [holes.at(-1)?.end ?? 0n, end | INDEX_MAX];
    return [{ start: this.keptBefore(next), end: slot > last ? slot : last }];
  }

  /** The first index to which `other` gives another position, if they differ. */
  parting(other: Numbering): Index | null {
    const indexes = [0n, ...this.losses, ...other.losses].map(indexOf).sort((one, next) => Number(one - next));
    return indexes.find((index) => this.position(index) !== other.position(index)) ?? null;
  }
}
