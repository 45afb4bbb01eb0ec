// How a stream's unread messages are counted. `vectors/unread.json` holds both clients to this.

import { countLessPurges } from "../../rules/counts.js";
import type { Numbering, Range } from "../../rules/positions.js";
import { larger } from "../progress.js";

/** The positions from the marker on, and after the user's admission at the index `joined`. */
export function unreadRange(numbering: Numbering, marker: bigint, joined: bigint, size: bigint): Range {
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
