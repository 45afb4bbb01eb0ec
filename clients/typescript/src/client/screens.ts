// When a first screen of messages is whole.

import { leftAfter } from "../rules/window.js";
import type { Commit } from "../verify/slots.js";
import type { Window } from "../wire/requests.js";

/** How many messages a screen fetches to find some that can be read. It fetches none that it knows to be purged. */
const SEARCHED_MESSAGES_MAX = 800;
/** How many purges it reads to know that. */
export const PURGES_MAX = 1024;

const messagesOf = (page: readonly Commit[]) => page.filter(({ header }) => header.class === "Message");
const readableOf = (page: readonly Commit[]) => messagesOf(page).filter(({ entry }) => entry);

/**
 * How many more to ask for before `page`. A screen reads on while most are withheld, as after a cleared raid. A few
 * retractions must not cost each join a round trip.
 */
export function lacking(screen: Window, page: readonly Commit[]): number {
  const messages = messagesOf(page);
  if (messages.length < screen.count || 2 * readableOf(page).length >= screen.count)
    return leftAfter(screen, page.filter(({ header }) => header.class !== "Purge").length, messages.length);
  // All that lies before an expired message has expired too.
  if (page.find(({ position }) => position === messages[0]?.purge)?.entry?.content.kind === "Expire") return 0;
  return Math.max(Math.min(messages.length, SEARCHED_MESSAGES_MAX - messages.length), 0);
}

export const lastWithheld = (page: readonly Commit[]) => messagesOf(page).findLast(({ entry }) => !entry);

/** Where the run of positions begins that reaches up to `end`, and that moderators' purges among `commits` name. */
export function beforePurged(end: bigint, commits: readonly Commit[]): bigint {
  const ranges = commits.flatMap(({ entry }) => (entry?.content.kind === "Purge" ? entry.content.ranges : []));
  ranges.sort((one, other) => Number(other.end - one.end));
  return ranges.reduce((end, range) => (range.end >= end && range.start < end ? range.start : end), end);
}

/** With no more messages that can be read than `screen` asks for. */
export function trimmed(screen: Window, page: readonly Commit[]): readonly Commit[] {
  const oldest = readableOf(page).at(-screen.count);
  return oldest ? page.slice(page.indexOf(oldest)) : page;
}
