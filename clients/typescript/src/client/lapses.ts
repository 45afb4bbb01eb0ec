// Entries whose deadline passed under their caller, as when the authority's time leaps.

import { authorHash } from "../rules/entry.js";
import { LIMITS } from "../rules/limits.js";
import { NO_END, newest } from "../rules/window.js";
import type { Addressed } from "../wire/entries.js";
import type { Hash } from "../wire/state.js";
import { LIFETIME_S } from "./record/kinds.js";
import type { GroupParts } from "./session.js";
import { never } from "./timing.js";

/** Those of the `late` entries that surely never landed. */
export async function lapsed(parts: GroupParts, late: readonly Addressed[]): Promise<Addressed[]> {
  const found: Addressed[] = [];
  for (const stream of new Set(late.map((it) => it.stream))) {
    const sought = late.filter((it) => it.stream === stream);
    found.push(...(await absent(parts, stream, sought).catch(() => [])));
  }
  return found;
}

async function absent({ reader }: GroupParts, stream: Hash, entries: readonly Addressed[]): Promise<Addressed[]> {
  const sought = new Map(entries.map((it) => [authorHash(it.entry), it]));
  const deadline = Math.min(...entries.map(({ entry }) => entry.deadline));
  for (let end = NO_END; ; ) {
    const { page } = await reader.read(stream, { kind: "Before", end, count: LIMITS.slots }, never());
    for (const { header } of page) sought.delete(header.author);
    if (!page[0] || page[0].header.time < deadline - LIMITS.deadlineS) break;
    end = page[0].position;
  }
  // Leaving and coming back since the signing would have hidden it.
  const { member } = await reader.read(stream, newest(0), never());
  return member.floor === 0n || member.joined_at < deadline - LIFETIME_S ? [...sought.values()] : [];
}
