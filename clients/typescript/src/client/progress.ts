// How far one stream has been handed to the application, and the rules that move it. `docs/spec/protocol.md` has them, and
// `vectors/cursors.json` holds both clients to them.

import { indexOf, type Numbering } from "../rules/positions.js";
import type { Commit } from "../verify/slots.js";
import { type Infer, struct } from "../wire/bcs.js";
import { Position } from "../wire/numbers.js";
import type { TailMode } from "../wire/requests.js";
import type { Jumps } from "../wire/state.js";

/**
 * Only delivery moves a cursor, so it stays before what a light tail skips. `commits` is the first commit that was not
 * delivered. Every message and purge before `messages` was, which is never less.
 */
export const Cursor = struct({ commits: Position, messages: Position });
export type Cursor = Infer<typeof Cursor>;

/** With `isLeft` once the user's removal was told. If they return, it goes on from there. An unread stream has nothing. */
export type Progress = (Cursor & { readonly isLeft?: true }) | undefined;

export function left(cursor: Cursor): Progress {
  return { ...cursor, isLeft: true };
}

export function cursorAt(next: Position): Cursor {
  return { commits: next, messages: next };
}

/** The cursor after `commits`, which is what a session in `mode` has of `start..end`. */
export function cursorAfter(
  before: Cursor,
  mode: TailMode,
  start: Position,
  end: Position,
  commits: readonly Pick<Commit, "position">[],
  jumps: Jumps,
): Cursor {
  // A loss slot or a jump follows the commit before it, although their positions are far apart.
  const unbrokenFrom = (first: bigint) =>
    commits.reduce(
      (next, { position }) => (indexOf(jumps, position) === indexOf(jumps, next) ? position + 1n : next),
      first,
    );
  switch (mode) {
    case "Full":
      return { commits: end, messages: larger(end, before.messages) };
    case "Messages":
      return { commits: before.commits < before.messages ? before.commits : unbrokenFrom(start), messages: end };
    case "Heads": {
      const next = unbrokenFrom(before.commits);
      return { commits: next, messages: larger(next, unbrokenFrom(before.messages)) };
    }
  }
}

/**
 * The mode by which a page moves a cursor. Any page has every message, and what the very first screen skips is no more
 * owed than what lies before it.
 */
export function pageMode(mode: TailMode, isResumed: boolean): TailMode {
  return isResumed && mode !== "Full" ? "Messages" : "Full";
}

/**
 * Whether the session that moved a cursor from `before` to `after` delivers a commit. It leaves out the messages and
 * purges, which are counted, that came before, and whatever the cursor cannot record, which a later full session delivers.
 */
export function isDue(before: Cursor, after: Cursor, position: Position, isCounted: boolean): boolean {
  if (!isCounted) return position < after.commits;
  return position < after.messages && !(before.commits <= position && position < before.messages);
}

/** `cursor`, with nothing delivered from `position` on. */
export function capped({ commits, messages }: Cursor, position: Position): Cursor {
  return { commits: smaller(commits, position), messages: smaller(messages, position) };
}

/** `cursor`, with everything before `position` passed over. */
export function raised({ commits, messages }: Cursor, position: Position): Cursor {
  return { commits: larger(commits, position), messages: larger(messages, position) };
}

/** `progress`, with nothing delivered from `position` on, and only messages and purges from `commits` on. */
export function rewound(progress: Progress, position: Position, commits = position): Progress {
  return progress && { ...progress, ...capped({ ...progress, commits: smaller(progress.commits, commits) }, position) };
}

/** `progress`, with each position in a hole moved on to the commit after that. */
export function renumbered(progress: Progress, numbering: Numbering): Progress {
  return (
    progress && {
      ...progress,
      commits: numbering.renumbered(progress.commits),
      messages: numbering.renumbered(progress.messages),
    }
  );
}

/**
 * What two readers come to that have each gone their own way from `base`: the furthest, unless only one has moved, or
 * `ours` has stepped back.
 */
export function merged(base: Progress, ours: Progress, theirs: Progress): Progress {
  if (isSame(ours, base)) return theirs;
  return isSame(theirs, base) || isBehind(ours, base) ? ours : furthest(ours, theirs);
}

function isSame(one: Progress, other: Progress): boolean {
  return one?.commits === other?.commits && one?.messages === other?.messages && one?.isLeft === other?.isLeft;
}

function isBehind(ours: Progress, base: Progress): boolean {
  // A stream that was left may have been forgotten for want of room.
  if (!ours || !base) return base !== undefined && !base.isLeft;
  return ours.commits < base.commits || ours.messages < base.messages;
}

/** With all that either has delivered. Only a cursor that is past a removal outlasts it. */
function furthest(one: Progress, other: Progress): Progress {
  if (!one || !other) return one ?? other;
  const both = { commits: larger(one.commits, other.commits), messages: larger(one.messages, other.messages) };
  return [one, other].some((it) => it.isLeft && it.messages === both.messages) ? left(both) : both;
}

export function smaller(one: bigint, other: bigint): bigint {
  return one < other ? one : other;
}

export function larger(one: bigint, other: bigint): bigint {
  return one > other ? one : other;
}
