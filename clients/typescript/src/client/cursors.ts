// How far each stream has been handed to the application.

import type { Commit } from "../verify/slots.js";
import { type Infer, struct, u64 } from "../wire/bcs.js";
import type { TailMode } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";

/**
 * Only delivery moves a cursor, so it stays before what a light tail skips. `commits` is the first commit that was not
 * delivered. Every message and purge before `messages` was, which is never less.
 */
export const Cursor = struct({ commits: u64, messages: u64 });
export type Cursor = Infer<typeof Cursor>;

/** How many streams that the user has left are remembered. The one that was left first makes way. */
const LEFT_STREAMS_MAX = 1024;

/** Each stream's cursor. */
export class Cursors extends Map<Hash, Cursor> {
  /** Whether the group has been read before, so that a stream with no cursor is a new one. It outlasts a removal. */
  isResumed = false;
  /** The last `messages` of each stream whose cursor went with the user's removal, in the order of leaving. */
  readonly left = new Map<Hash, bigint>();
  /** The authority's time when a session last had all of the user's streams, or 0 if that is not known. */
  looked = 0;

  /** Notes that the user was in the streams of `heads` at `time`, if each of them has begun. */
  look(time: number, heads: readonly { readonly stream: Hash }[]): void {
    if (time > this.looked && heads.every(({ stream }) => this.has(stream))) this.looked = time;
  }

  override set(stream: Hash, cursor: Cursor): this {
    this.isResumed = true;
    this.left.delete(stream);
    return super.set(stream, cursor);
  }

  /** Drops the cursor of a stream that the user has left. If they return, it goes on from there. */
  leave(stream: Hash): void {
    const cursor = this.get(stream);
    if (cursor) this.left.set(stream, cursor.messages);
    this.delete(stream);
    for (const first of [...this.left.keys()].slice(0, -LEFT_STREAMS_MAX)) this.left.delete(first);
  }

  /** Has `stream` delivered again from `position`. */
  rewind(stream: Hash, position: bigint): void {
    const [cursor, left] = [this.get(stream), this.left.get(stream)];
    if (cursor) this.set(stream, capped(cursor, position));
    if (left !== undefined) this.left.set(stream, smaller(left, position));
  }

  override clear(): void {
    this.isResumed = false;
    this.left.clear();
    this.looked = 0;
    super.clear();
  }
}

export function cursorAt(next: bigint): Cursor {
  return { commits: next, messages: next };
}

/** The cursor after `commits`, which is what a session in `mode` has of `start..end`. */
export function cursorAfter(
  before: Cursor,
  mode: TailMode,
  start: bigint,
  end: bigint,
  commits: readonly Commit[],
): Cursor {
  const unbrokenFrom = (first: bigint) =>
    commits.reduce((next, { position }) => (position === next ? next + 1n : next), first);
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
 * Whether the session that moved a cursor from `before` to `after` delivers `commit`. It leaves out the messages and
 * purges that came before, and whatever the cursor cannot record, which a later full session delivers.
 */
export function isDue(before: Cursor, after: Cursor, { position, header }: Commit): boolean {
  if (header.class !== "Message" && header.class !== "Purge") return position < after.commits;
  return position < after.messages && !(before.commits <= position && position < before.messages);
}

/** `cursor`, with nothing delivered from `position` on. */
export function capped({ commits, messages }: Cursor, position: bigint): Cursor {
  return { commits: smaller(commits, position), messages: smaller(messages, position) };
}

/** `cursor`, with everything before `position` passed over. */
export function raised({ commits, messages }: Cursor, position: bigint): Cursor {
  return { commits: larger(commits, position), messages: larger(messages, position) };
}

export function smaller(one: bigint, other: bigint): bigint {
  return one < other ? one : other;
}

export function larger(one: bigint, other: bigint): bigint {
  return one > other ? one : other;
}
