// Cutting a purge down to the positions that a declared loss has left.

import type { Range } from "../rules/positions.js";
import type { Hash } from "../wire/state.js";
import type { GroupParts } from "./session.js";
import { never } from "./timing.js";

/**
 * What takes the parts of `ranges` that the last snapshot of `stream` did not show to be lost, and no more. A range that
 * is cut down to one position would also take a name that is in use.
 */
export async function survivors(parts: GroupParts, stream: Hash, ranges: readonly Range[]): Promise<Range[]> {
  const [numbering, kept] = [parts.requester.losses.numbering(stream), [] as Range[]];
  for (const range of ranges) {
    for (const part of numbering.survivors(range)) {
      const isNarrowed = part.end - part.start === 1n && range.end - range.start > 1n;
      if (!(isNarrowed && (await mayBeInUse(parts, stream, part.start)))) kept.push(part);
    }
  }
  return kept;
}

async function mayBeInUse({ reader }: GroupParts, stream: Hash, position: bigint): Promise<boolean> {
  const {
    page: [commit],
    state,
    member,
  } = await reader.read(stream, { kind: "From", start: position, count: 1 }, never());
  if (commit?.position !== position) return position < member.floor;
  if (!commit.entry?.annex.covers.some(Boolean)) return false;
  const { author } = commit.entry;
  const row = (await reader.members(stream, [author], never())).get(author);
  return row?.naming?.position === position || state.settings.namings.some((it) => it?.position === commit.index);
}
