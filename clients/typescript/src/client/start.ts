// Where a session starts a stream. `docs/protocol.md` has the rule, and `vectors/starts.json` holds both clients to it.

import { type Cursor, capped, cursorAt, larger, raised, smaller } from "./cursors.js";

/** The user's place in a stream, by a snapshot. `end` is the position after the head. */
export interface Admission {
  readonly floor: bigint;
  readonly joined: bigint;
  readonly end: bigint;
}

export interface Start {
  /** `Returned` is after a rejoin that leaves a hole, and `Entered` for a new stream of a group that has been read. */
  readonly kind: "First" | "Continued" | "Returned" | "Entered";
  readonly cursor: Cursor;
}

/** `screen` is where the first screen begins, and `left` is where the cursor was when a removal dropped it. */
export function startOf(
  { floor, joined, end }: Admission,
  cursor: Cursor | undefined,
  isResumed: boolean,
  screen: bigint,
  left: bigint | undefined,
): Start {
  if (cursor) {
    // A cursor at 0 has delivered nothing that a hole could follow.
    const isHole = cursor.commits > 0n && cursor.commits < floor;
    return { kind: isHole ? "Returned" : "Continued", cursor: capped(raised(cursor, floor), end) };
  }
  if (left !== undefined) return { kind: "Entered", cursor: cursorAt(larger(smaller(left, joined), floor)) };
  if (isResumed) return { kind: "Entered", cursor: cursorAt(smaller(screen, joined)) };
  return { kind: "First", cursor: cursorAt(screen) };
}
