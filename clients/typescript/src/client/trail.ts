// What a reader remembers of the way that a cursor has come, so that it can follow a loss which changes the user's
// membership. `docs/spec/protocol.md` has the rules, and `vectors/trails.json` holds both clients to them.

import { firstPosition, lossOf, type Numbering, type Range } from "../rules/positions.js";
import type { Chain } from "../verify/chain.js";
import { type Infer, list, pair, struct, u32, u64 } from "../wire/bcs.js";
import type { Position } from "../wire/numbers.js";
import { Cursor, smaller } from "./progress.js";

const DATES_MAX = 32;
const RISES_MAX = 32;

/** The number of each of a chain's losses, and the time before which its copy has everything. */
export type Copies = readonly (readonly [number, number])[];

export function copiesOf({ tenures }: Chain): Copies {
  return tenures.flatMap(({ loss, copied }) => (copied === null ? [] : [[loss, copied] as const]));
}

export const SavedTrail = struct({
  /** How often something has been taken out, which no merge may put back. */
  edition: u32,
  /** The number of the last loss that the application has been told of. */
  loss: u32,
  /** Where the cursor began. */
  start: u64,
  /** The positions and times of some delivered commits, ascending. Recent ones lie closer together. */
  dates: list(pair(u64, u32)),
  /** Each floor that has raised the cursor, and the cursor before that. Ascending. */
  rises: list(pair(u64, Cursor)),
});
export type SavedTrail = Infer<typeof SavedTrail>;
type Dated = readonly [bigint, number];
type Rise = readonly [bigint, Cursor];

const firstOf = (loss: number) => firstPosition({ loss });

/** That of one stream. */
export class Trail implements SavedTrail {
  edition: number;
  loss: number;
  start: Position;
  dates: Dated[];
  readonly rises: Rise[];

  constructor({
    edition = 0,
    loss,
    start,
    dates = [],
    rises = [],
  }: Pick<SavedTrail, "loss" | "start"> & Partial<SavedTrail>) {
    [this.edition, this.loss, this.start, this.dates, this.rises] = [edition, loss, start, [...dates], [...rises]];
  }

  noteDelivery(position: Position, time: number): void {
    this.start = smaller(this.start, position);
    const at = this.dates.findLastIndex(([dated]) => dated <= position);
    const last = this.dates[at];
    if (last?.[0] === position) return;
    if (last?.[1] === time && lossOf(last[0]) === lossOf(position)) this.dates[at] = [position, time];
    else this.dates.splice(at + 1, 0, [position, time]);
    if (this.dates.length > DATES_MAX) this.dates.splice(this.leastTelling(), 1);
  }

  /** The date whose neighbours lie closest together for their age. */
  private leastTelling(): number {
    const newest = this.dates.at(-1)?.[1] ?? 0;
    const gaps = this.dates.slice(2).map(([late, until], at) => {
      const [early, since] = this.dates[at] as Dated;
      const gap = Math.floor((Math.abs(until - since) * 2 ** 16) / (Math.abs(newest - since) + 1));
      return lossOf(early) === lossOf(late) ? gap : gap + 2 ** 48;
    });
    return gaps.indexOf(Math.min(...gaps)) + 1;
  }

  noteRise(floor: Position, { commits, messages }: Cursor): void {
    const order = ([other, it]: Rise) => other - floor || it.commits - commits || it.messages - messages;
    if (this.rises.some((it) => order(it) === 0n)) return;
    this.rises.splice(this.rises.findLastIndex((it) => order(it) < 0n) + 1, 0, [floor, { commits, messages }]);
    const [oldest, next] = this.rises;
    // The stay between the oldest two would then come twice, which beats a gap.
    if (oldest && next && this.rises.length > RISES_MAX) this.rises.splice(0, 2, [next[0], oldest[1]]);
  }

  /** Undoes the rises above `floor`, and gives the lowest. */
  fallTo(floor: Position): Rise | undefined {
    const [lowest] = this.rises.splice(this.rises.findLastIndex(([risen]) => risen <= floor) + 1);
    if (lowest) this.edition++;
    return lowest;
  }

  /** The position after the last that was delivered. */
  get end(): bigint {
    return (this.dates.at(-1)?.[0] ?? -1n) + 1n;
  }

  /** A process that has slept through losses must not rank below one that was told of only some. */
  private settle(loss: number): void {
    [this.loss, this.edition] = [loss, Math.max(this.edition + 1, loss * 2 ** 16)];
  }

  private hasMet({ start, end }: Range): boolean {
    return this.dates.some(([position]) => start <= position && position < end);
  }

  /**
   * Follows the losses up to `loss` in a stream that the user is in. Gives what was delivered before the stream's first
   * position or beyond its last loss number, where it has no hole to show.
   */
  settleShown(loss: number, numbering: Numbering): Range[] {
    const lost = [
      { start: 0n, end: numbering.position(0n) },
      { start: firstOf(loss + 1), end: firstOf(lossOf(this.dates.at(-1)?.[0] ?? 0n) + 1) },
    ].filter((part) => this.hasMet(part));
    this.dates = this.dates.filter(([position]) => numbering.has(position));
    this.settle(loss);
    return lost;
  }

  /**
   * The same for a stream that the user is out of, of which the authority says nothing. Gives all that follows the last
   * date which `copies` are sure to have.
   */
  settleUnseen(copies: Copies): Range | undefined {
    const has = (loss: number) => loss === 0 || copies.some(([number]) => number === loss);
    const settled = has(this.loss) ? this.loss : 0;
    const isKept = ([position, time]: Dated) =>
      has(lossOf(position)) &&
      copies.every(([loss, copied]) => loss <= Math.max(lossOf(position), settled) || time < copied);
    const first = this.dates.findIndex((it) => !isKept(it));
    const last = first < 0 ? undefined : this.dates.splice(first).at(-1);
    this.settle(copies.at(-1)?.[0] ?? 0);
    const kept = this.dates.at(-1);
    return last && { start: kept ? kept[0] + 1n : this.start, end: firstOf(lossOf(last[0]) + 1) };
  }

  /** With what another process has noted. */
  merged(other: SavedTrail): Trail {
    const lead = other.edition - this.edition || other.loss - this.loss;
    if (lead !== 0) return lead > 0 ? new Trail(other) : this;
    this.start = smaller(this.start, other.start);
    for (const date of other.dates) this.noteDelivery(...date);
    for (const rise of other.rises) this.noteRise(...rise);
    return this;
  }
}
