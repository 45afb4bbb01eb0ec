// What a purge cannot take: lasting text, and the positions that a declared loss has not left.

import type { Range } from "../rules/positions.js";
import { hasLastingText } from "../rules/text.js";
import type { Position } from "../wire/numbers.js";
import type { Hash } from "../wire/state.js";
import type { ReadingParts } from "./parts.js";
import { never } from "./timing.js";

const READS_AT_ONCE = 8;

/** `purge` sent nothing, since a position that it names singly has text that would stay. */
export class NotPurged extends Error {
  override readonly name = "NotPurged";

  constructor(readonly position: Position) {
    super(
      `nothing was purged: position ${position} holds an application key, or a name or a topic from 0.4.0 or before, which no purge can take`,
    );
  }
}

export async function refuseLasting({ reader }: ReadingParts, stream: Hash, ranges: readonly Range[]): Promise<void> {
  const singles = ranges.filter(({ start, end }) => end === start + 1n).map(({ start }) => start);
  while (singles.length > 0) {
    const some = singles.splice(0, READS_AT_ONCE);
    const views = await Promise.all(
      some.map((start) => reader.read(stream, { kind: "From", start, count: 1 }, never())),
    ).catch(() => null);
    // A purge is also the remedy for history that cannot be read.
    if (!views) return;
    for (const { position, entry } of views.flatMap(({ page }) => page))
      if (some.includes(position) && entry && hasLastingText(entry)) throw new NotPurged(position);
  }
}

/**
 * What takes the parts of `ranges` that the last snapshot of `stream` did not show to be lost, and no more. A range that
 * is cut down to one position would also take a name that is in use.
 */
export async function survivors(parts: ReadingParts, stream: Hash, ranges: readonly Range[]): Promise<Range[]> {
  const [numbering, kept] = [parts.requester.losses.numbering(stream), [] as Range[]];
  for (const range of ranges) {
    for (const part of numbering.survivors(range)) {
      const isNarrowed = part.end - part.start === 1n && range.end - range.start > 1n;
      if (!(isNarrowed && (await mayBeInUse(parts, stream, part.start)))) kept.push(part);
    }
  }
  return kept;
}

async function mayBeInUse({ reader }: ReadingParts, stream: Hash, position: Position): Promise<boolean> {
  const {
    page: [commit],
    state,
    member,
  } = await reader.read(stream, { kind: "From", start: position, count: 1 }, never());
  if (commit?.position !== position) return position < member.floor;
  if (!commit.entry?.annex.covers.some(Boolean)) return false;
  const { author, content } = commit.entry;
  if (content.kind === "Channel") {
    for await (const { rows } of reader.list(stream, "Channels", never()))
      if (rows.some(([, { naming }]) => naming?.position === commit.index)) return true;
    return false;
  }
  const row = (await reader.members(stream, [author], never())).get(author);
  return row?.naming?.position === position || state.settings.namings.some((it) => it?.position === commit.index);
}
