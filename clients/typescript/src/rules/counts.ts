// A header's `messages`. Its low 40 bits count messages and purges. The high 24 count the purges of format 3 again.

import type { Entry } from "../wire/entries.js";
import { FORMAT_3 } from "../wire/state.js";
import { classOf } from "./entry.js";

/** After a slot with `entry`, or a withheld one. */
export function countsAfter(counts: bigint, entry: Entry | null): bigint {
  const slotClass = entry ? classOf(entry.content) : "Message";
  if (slotClass !== "Message" && slotClass !== "Purge") return counts;
  const isCountedAgain = slotClass === "Purge" && entry && entry.version >= FORMAT_3;
  return BigInt.asUintN(64, counts + 1n + (isCountedAgain ? 1n << 40n : 0n));
}

/** Messages and purges. */
export function countOfAll(counts: bigint): bigint {
  return BigInt.asUintN(40, counts);
}

/** Rises with each message, and never falls. */
export function countLessPurges(counts: bigint): bigint {
  return countOfAll(counts) - (counts >> 40n);
}
