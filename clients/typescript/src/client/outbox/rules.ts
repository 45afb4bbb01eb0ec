// The outbox's decisions. `docs/protocol.md` has them, and `vectors/outbox.json` holds both clients to them.

import type { Refusal } from "../../wire/frames.js";

/** The deadline of an entry of which no signed copy can land. */
export const UNSIGNED = 0;

/** `Keep` sends the same bytes again, `Sign` signs them anew, and `Fail` leaves the item to the application. */
export type Step = "Keep" | "Sign" | "Fail";

export function afterRefusal(refusal: Refusal): Step {
  if (refusal === "DeadlinePassed" || refusal === "Unsettled") return "Keep";
  return refusal === "DeadlineTooFar" ? "Sign" : "Fail";
}

/** For an entry that is not in its stream at the signed `time`. `isWhole` if the user could read all where it might be. */
export function afterSearch(deadline: number, time: number, isWhole: boolean): Step {
  if (time <= deadline) return "Keep";
  return isWhole ? "Sign" : "Fail";
}

/** How many of a stream's waiting entries go together. With one deadline, none can land after an earlier one has expired. */
export function batchLength(deadlines: readonly number[]): number {
  const other = deadlines.findIndex((deadline) => deadline !== deadlines[0]);
  return other < 0 ? deadlines.length : other;
}

export interface Version {
  readonly isDiscarded: boolean;
  readonly signings: number;
  readonly changes: number;
}

/** Whether a process keeps its own version of an item. A tie goes to the stored one, whose bytes may have left. */
export function outranks(ours: Version, stored: Version): boolean {
  const discards = Number(ours.isDiscarded) - Number(stored.isDiscarded);
  return (discards || ours.signings - stored.signings || ours.changes - stored.changes) > 0;
}
