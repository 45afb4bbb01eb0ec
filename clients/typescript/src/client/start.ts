// Where a session starts a stream. `docs/spec/protocol.md` has the rule, and `vectors/starts.json` holds both clients to it.

import { withinLoss } from "../rules/positions.js";
import type { Position } from "../wire/numbers.js";
import { type Cursor, capped, cursorAt, type Progress, raised, smaller } from "./progress.js";

/** The user's place in a stream, by a snapshot. `end` is the position after the head. */
export interface Admission {
  readonly floor: Position;
  /** Where their first stay began, or the floor if that is later. */
  readonly first: bigint;
  readonly joined: bigint;
  readonly end: Position;
}

export interface Start {
  /** `Returned` is after a rejoin that leaves a hole, and `Entered` for a new stream of a group that has been read. */
  readonly kind: "First" | "Continued" | "Returned" | "Entered";
  readonly cursor: Cursor;
}

/** `screen` is where the first screen begins. */
export function startOf(
  { floor, first, joined, end }: Admission,
  progress: Progress,
  isResumed: boolean,
  screen: bigint,
): Start {
  if (progress && !progress.isLeft) {
    // A cursor at 0 has delivered nothing that a hole could follow.
    const isHole = withinLoss(progress.commits) > 0n && progress.commits < floor;
    return { kind: isHole ? "Returned" : "Continued", cursor: capped(raised(progress, floor), end) };
  }
  if (progress)
    return { kind: "Entered", cursor: progress.messages > end ? cursorAt(joined) : raised(progress, floor) };
  if (isResumed) return { kind: "Entered", cursor: cursorAt(smaller(screen, first)) };
  return { kind: "First", cursor: cursorAt(screen) };
}
