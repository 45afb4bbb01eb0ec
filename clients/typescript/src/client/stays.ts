// Finding a stay in a circle that began and ended while nothing read. The roster names only the latest admission, so
// earlier ones are looked for in the stream.

import { removedBy } from "../rules/entry.js";
import { admitterOf } from "../verify/slots.js";
import type { StreamView } from "../verify/snapshot.js";
import type { Window } from "../wire/requests.js";
import type { Key } from "../wire/state.js";

/** Most searches end within the first page, so pages begin short and double. */
const PAGE_SLOTS = { first: 32, most: 1000 };

/** Where the first of the user's stays that had not ended before `looked` begins. The view's page has its newest commits. */
export async function firstAdmission(
  view: StreamView,
  user: Key,
  looked: number,
  read: (window: Window) => Promise<StreamView>,
): Promise<bigint> {
  const { floor, joined } = view.member;
  let [first, end, isInside] = [joined, joined, false];
  // An outsider can be banned too, so a ban does not prove a stay.
  let isSure = false;
  let page = view.page.filter(({ position }) => position < joined);
  for (let count = PAGE_SLOTS.first; ; count = Math.min(2 * count, PAGE_SLOTS.most)) {
    for (const commit of page.reverse()) {
      if (!(isInside && isSure) && commit.header.time < looked) return first;
      end = commit.position;
      if (admitterOf(commit, user)) [first, isInside] = [end, false];
      else if (commit.entry && removedBy(commit.entry) === user)
        [isInside, isSure] = [true, commit.entry.content.kind !== "Ban"];
    }
    page =
      end > floor ? (await read({ kind: "Before", end, count })).page.filter(({ position }) => position < end) : [];
    // A stay may have begun below the floor. With nothing there, it was an outsider's ban.
    if (page.length === 0) return isInside && end > 0n ? end : first;
  }
}
