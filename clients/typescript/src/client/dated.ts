// Finding a commit by its time.

import type { StreamView } from "../verify/snapshot.js";
import type { Position } from "../wire/numbers.js";
import type { Window } from "../wire/requests.js";

/** That of the first readable commit from `time` on, in the stream of a view. A stream's time never falls. */
export async function positionAt(
  { state, storedMember, numbering }: StreamView,
  time: number,
  read: (window: Window) => Promise<StreamView>,
): Promise<Position> {
  let [start, end] = [storedMember.floor, state.head.position + 1n];
  // Most often it is the first, or there is none.
  if (state.tip.time < time) start = end;
  for (let middle = start; time > 0 && start < end; middle = (start + end) / 2n) {
    const [commit] = (await read({ kind: "From", start: numbering.position(middle), count: 1 })).page;
    if (commit && commit.header.time < time) start = middle + 1n;
    else end = middle;
  }
  return numbering.position(start);
}
