// What to do with a write next. `docs/spec/protocol.md` has the rules, and `vectors/outbox.json` holds both clients to them.

import { encode } from "../../wire/bcs.js";
import { Content } from "../../wire/entries.js";
import type { Quota, Refusal } from "../../wire/frames.js";

/** The deadline of an entry of which no signed copy can land. */
export const UNSIGNED = 0;

/**
 * `Keep` sends the same bytes again, `Sign` signs them anew, and `Fail` leaves the item to the application. `Renew` signs
 * for the present epoch with the same deadline, so no epoch has two signings that can land, even if it comes back.
 * `Split` sends only the first half of the request.
 */
export type Step = "Keep" | "Sign" | "Renew" | "Split" | "Fail";

/** The entry `isStale` if what the refusal is about has changed since its signing: the epoch, the positions that survive, or for a repeat the user's key. */
export function afterRefusal(refusal: Refusal, isStale: boolean): Step {
  if (refusal === "StaleChain" && isStale) return "Renew";
  if (["NoSuchTarget", "WrongKey"].includes(refusal) && isStale) return "Sign";
  if (["DeadlinePassed", "Unsettled"].includes(refusal)) return "Keep";
  // The authority keeps the refusal until the deadline, however far off.
  if (refusal === "DeadlineTooFar") return "Sign";
  return refusal === "WrongTurn" ? "Sign" : "Fail";
}

/** Whether no copy of the entry has been or will be committed. */
export function isFinal(refusal: Refusal): boolean {
  return !["DeadlinePassed", "NotMember", "Unsettled"].includes(refusal);
}

/** A quota turns a whole request away, and is an item's own only if the request has no other. */
export function afterQuota(quota: Quota["kind"], entries: number): Step {
  if (entries > 1) return "Split";
  return quota === "Length" || quota === "Circles" ? "Fail" : "Keep";
}

/**
 * What the losses so far have made of a commit. A write has the last of its commits' fates in this order. The middle two
 * are for a stream that has not been shown since: `Doubtful` is later than a copy, and `Unseen` earlier than all.
 */
export const FATES = ["Lost", "Doubtful", "Unseen", "Kept"] as const;
export type Fate = (typeof FATES)[number];

/** For a commit from before the last loss. `survives` is what its stream has shown since, if it has. */
export function fateOf(hasTenure: boolean, survives: boolean | null, isAfterCopy: boolean): Fate {
  if (!hasTenure || survives === false) return "Lost";
  if (survives) return "Kept";
  return isAfterCopy ? "Doubtful" : "Unseen";
}

export function isSameContent(one: Content, other: Content | null): boolean {
  return other !== null && String(encode(Content, one)) === String(encode(Content, other));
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
