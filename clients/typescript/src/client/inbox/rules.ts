// How a stream's unread messages are counted. `vectors/unread.json` holds both clients to this.

import { countLessPurges } from "../../rules/counts.js";
import { type Marker, prefixOf } from "../../rules/markers.js";
import { lossOf, type Numbering, type Range } from "../../rules/positions.js";
import { NO_END } from "../../rules/window.js";
import type { Position } from "../../wire/numbers.js";
import type { Hash } from "../../wire/state.js";
import { larger } from "../progress.js";

/** How many of a stream's last runs between losses get a marker of their own. */
const RUNS_MARKED = 3;

/**
 * The name of one more marker of `stream`. That with `tag` 1 follows the user's last own message. That with 2 more than a
 * loss number says how far the positions with that number are read.
 */
function alias(stream: Hash, tag: number): string {
  return ((Number.parseInt(stream.slice(0, 8), 16) ^ tag) >>> 0).toString(16).padStart(8, "0") + stream.slice(8, 16);
}

export const lastOwn = (stream: Hash): string => alias(stream, 1);
/** Where the positions before `end` end, for each loss number. */
const runEnds = (numbering: Numbering, end: bigint) =>
  new Map(numbering.survivors({ start: 0n, end }).map((it) => [lossOf(it.start), it.end]));
const lossNumbers = (numbering: Numbering) => [...runEnds(numbering, NO_END).keys()];

export function nextOf(markers: readonly Marker[], name: string): bigint {
  return markers.find(({ stream }) => stream === name)?.next ?? 0n;
}

/** The names of all the markers that a count in `stream` needs. */
export function markerNames(stream: Hash, numbering: Numbering): string[] {
  return [...lossNumbers(numbering).map((it) => alias(stream, it + 2)), prefixOf(stream), lastOwn(stream)];
}

/**
 * The markers of a user who has read the commit with this `position` and `time`. A later copy can bring commits back below
 * it, so after a loss each run of positions has a marker too.
 */
export function marking(stream: Hash, numbering: Numbering, position: Position, time: number): Marker[] {
  const runs = numbering.base > 0n ? [...runEnds(numbering, position + 1n)].slice(-RUNS_MARKED) : [];
  const ofRuns = runs.map(([loss, end]) => ({ stream: alias(stream, loss + 2), next: end, time }));
  return [{ stream: prefixOf(stream), next: position + 1n, time }, ...ofRuns];
}

/** By the furthest marker whose run the stream still has. */
export function firstUnread(markers: readonly Marker[], stream: Hash, numbering: Numbering): bigint {
  const [furthest, numbers] = [nextOf(markers, prefixOf(stream)), lossNumbers(numbering)];
  if (numbers.includes(lossOf(furthest))) return furthest;
  return numbers.map((it) => nextOf(markers, alias(stream, it + 2))).reduce(larger, 0n) || furthest;
}

/**
 * The time from which a stream's commits are unread although they lie before `marker`, if there may be any. A server that
 * has gone back draws another jump, which may land below the marker of a commit that it has lost.
 */
export function unreadSince({ next, time }: Pick<Marker, "next" | "time">, numbering: Numbering): number | null {
  return time > 0 && numbering.jumps.length > 0 && !numbering.has(next - 1n) ? time + 1 : null;
}

/** The positions from the marker on, and after the user's admission at the index `joined`. */
export function unreadRange(numbering: Numbering, marker: Position, joined: bigint, size: bigint): Range {
  return { start: numbering.position(larger(numbering.index(marker), joined + 1n)), end: numbering.position(size) };
}

/** By the header of the first unread commit. */
export function messagesBefore(header: { readonly messages: bigint; readonly class: string }): bigint {
  return larger(countLessPurges(header.messages) - BigInt(header.class === "Message"), 0n);
}

/** What is left of the `messages` in `unread` without the user's `own`, some of which may be lost. */
export function ofOthers(
  messages: bigint,
  own: readonly bigint[],
  { start, end }: Range,
  numbering: Numbering,
): number {
  return Math.max(Number(messages) - own.filter((it) => start <= it && it < end && numbering.has(it)).length, 0);
}
