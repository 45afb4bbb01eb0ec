// The outbox's decisions. `docs/protocol.md` has them, and `vectors/outbox.json` holds both clients to them.

import type { Refusal } from "../../wire/frames.js";

/** The deadline of an entry of which no signed copy can land. */
export const UNSIGNED = 0;

/**
 * `Keep` sends the same bytes again, `Sign` signs them anew, and `Fail` leaves the item to the application. `Renew` signs
 * for the present epoch with the same deadline, so no epoch has two signings that can land, even if it comes back.
 */
export type Step = "Keep" | "Sign" | "Renew" | "Fail";

/** The entry `isStale` if it names another epoch than the chain's. */
export function afterRefusal(refusal: Refusal, isStale: boolean): Step {
  if (refusal === "StaleChain" && isStale) return "Renew";
  if (refusal === "DeadlinePassed" || refusal === "Unsettled") return "Keep";
  return refusal === "DeadlineTooFar" ? "Sign" : "Fail";
}

/** For an entry that is not in its stream at the signed `time`. `isWhole` if the user could read all where it might be. */
export function afterSearch(deadline: number, time: number, isWhole: boolean): Step {
  if (time <= deadline) return "Keep";
  return isWhole ? "Sign" : "Fail";
}

/** How many of a stream's waiting entries go together. On the same terms, none can land once an earlier one no longer can. */
export function batchLength(terms: readonly (readonly [deadline: number, epoch: number | null])[]): number {
  const other = terms.findIndex(([deadline, epoch]) => deadline !== terms[0]?.[0] || epoch !== terms[0][1]);
  return other < 0 ? terms.length : other;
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
