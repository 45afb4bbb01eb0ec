// Read markers. `docs/protocol.md` has their rules, and `vectors/markers.json` holds both clients to them.

import { fixed, type Infer, struct, u32, u64 } from "../wire/bcs.js";

/** `stream` is the first 8 bytes of its id, `next` the first unread position, and `time` that of the last commit read. */
export const Marker = struct({ stream: fixed(8), next: u64, time: u32 });
export type Marker = Infer<typeof Marker>;

/** The furthest of each stream, latest first. */
export function mergeMarkers(...lists: (readonly Marker[])[]): Marker[] {
  const ascending = lists.flat().sort((one, other) => Number(one.next - other.next) || one.time - other.time);
  const furthest = new Map(ascending.map((marker) => [marker.stream, marker]));
  return [...furthest.values()].sort((one, other) => other.time - one.time || (one.stream < other.stream ? -1 : 1));
}
