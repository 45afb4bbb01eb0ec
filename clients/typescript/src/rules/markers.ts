// Read markers. `docs/spec/protocol.md` has their rules, and `vectors/markers.json` holds both clients to them.

import { decode, encode, fixed, type Infer, struct, u32, u64 } from "../wire/bcs.js";

/** How many a home keeps, and how many a device does for one group. The latest stay. */
const SHARED_MAX = 200;
const KEPT_MAX = 2048;
const ROW_BYTES = 20;

/** `stream` is the first 8 bytes of its id, `next` the first unread position, and `time` that of the last commit read. */
export const Marker = struct({ stream: fixed(8), next: u64, time: u32 });
export type Marker = Infer<typeof Marker>;

/** The furthest of each stream, latest first. */
export function mergeMarkers(...lists: (readonly Marker[])[]): Marker[] {
  const ascending = lists.flat().sort((one, other) => Number(one.next - other.next) || one.time - other.time);
  const furthest = new Map(ascending.map((marker) => [marker.stream, marker]));
  return [...furthest.values()]
    .sort((one, other) => other.time - one.time || (one.stream < other.stream ? -1 : 1))
    .slice(0, KEPT_MAX);
}

export function prefixOf(stream: string): string {
  return stream.slice(0, 16);
}

/** What a home that has `held` should have, given a device's `own`, if that is anything else. */
export function sharedWith(held: readonly Marker[], own: readonly Marker[]): Marker[] | null {
  const both = mergeMarkers(own, held).slice(0, SHARED_MAX);
  return both.every((marker) => held.includes(marker)) ? null : both;
}

/** The size is the same for any number, so it shows no circle. */
export function padMarkers(markers: readonly Marker[]): Uint8Array {
  const padded = new Uint8Array(SHARED_MAX * ROW_BYTES);
  for (const [row, marker] of markers.entries()) padded.set(encode(Marker, marker), row * ROW_BYTES);
  return padded;
}

export function unpadMarkers(padded: Uint8Array): Marker[] {
  const read = (_: unknown, row: number) => decode(Marker, padded.subarray(row * ROW_BYTES, (row + 1) * ROW_BYTES));
  return Array.from({ length: SHARED_MAX }, read).filter(({ next }) => next > 0n);
}
