// Which part of a stream a page is to hold.

import type { Index } from "../wire/numbers.js";
import type { Window } from "../wire/requests.js";
import { LIMITS } from "./limits.js";
import type { Range } from "./positions.js";

/** Beyond any head. */
export const NO_END = 2n ** 64n - 1n;

export function newest(count: number): Window {
  return { kind: "Before", end: NO_END, count };
}

export function newestMessages(count: number): Window {
  return { kind: "MessagesBefore", start: 0n, end: NO_END, count };
}

/** Whether its near end is its start. */
export function isForwards({ kind }: Window): boolean {
  return kind === "From" || kind === "MessagesFrom";
}

/** Whether it counts messages, so that its page may have skips. */
export function skips({ kind }: Window): boolean {
  return kind === "MessagesFrom" || kind === "MessagesBefore";
}

/** Whether those skips may pass over purges. */
export function skipsPurges({ kind }: Window): boolean {
  return kind === "MessagesBefore";
}

/** With each of its bounds put through `change`. */
export function mapBounds(window: Window, change: (position: bigint) => bigint): Window {
  const started = "start" in window ? { ...window, start: change(window.start) } : window;
  return "end" in started ? { ...started, end: change(started.end) } : started;
}

/** The indexes that a window's page lies in, in a stream that is readable in `floor..size`. */
export function windowRange(window: Window, floor: Index, size: Index): Range<Index> {
  const clamp = (position: bigint) => (position < floor ? floor : position > size ? size : position);
  const [within, count] = [mapBounds(window, clamp), BigInt(Math.min(window.count, LIMITS.slots))];
  if (within.kind === "From") return { start: within.start, end: clamp(within.start + count) };
  if (within.kind === "Before") return { start: clamp(within.end - count), end: within.end };
  const near = isForwards(window) ? within.start : within.end;
  return count === 0n || within.end < within.start ? { start: near, end: near } : within;
}

/** What is left of a screen of messages after so many `slots` that are no purges, of which so many are `messages`. */
export function leftAfter(window: Window, slots: number, messages: number): number {
  const count = Math.min(window.count, LIMITS.slots);
  return slots - messages >= count + LIMITS.pageOthers ? 0 : Math.max(count - messages, 0);
}
