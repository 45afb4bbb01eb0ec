// The newest screen of each long gap, ahead of all gaps.

import type { Commit } from "../verify/slots.js";
import type { StreamView } from "../verify/snapshot.js";
import type { Event } from "./events.js";
import type { Cursor } from "./progress.js";
import type { GroupReader } from "./reader.js";

/** Half of the reads that a replica takes from one user at once. */
const READS_AT_ONCE = 8;

/** A gap is long if the snapshot's page stops short of the head. */
export async function* newestOf(
  gaps: readonly { readonly view: StreamView; readonly cursor: Cursor }[],
  count: number,
  reader: GroupReader,
  signal: AbortSignal,
): AsyncGenerator<Event> {
  const reads = gaps.flatMap(({ view: { state, numbering, page }, cursor }) => {
    const [start, end] = [cursor.messages, numbering.position(state.head.position + 1n)];
    const isLong = start < end && page.at(-1)?.index !== state.head.position;
    return isLong
      ? [() => reader.read(state.head.stream, { kind: "MessagesBefore", start, end, count }, signal, true)]
      : [];
  });
  while (reads.length > 0) {
    for (const { state, page } of await Promise.all(reads.splice(0, READS_AT_ONCE).map((read) => read()))) {
      const commits: Commit[] = page.filter(({ isSkippable }) => !isSkippable);
      if (commits.length > 0) yield { kind: "Newest", stream: state.head.stream, commits };
    }
  }
}
