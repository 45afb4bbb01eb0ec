// The kinds of write that the record tells apart.

import { takesTurn, tightensHistory } from "../../rules/entry.js";
import type { Content, Entry } from "../../wire/entries.js";

/** How far ahead deadlines lie: well inside the authority's 300 s, whichever way the estimate of its time errs. */
export const LIFETIME_S = 120;

/** Each has its own room in the record. The loss of a `Removal` shows something to someone, so later writes wait until it is dealt with. */
export function kindOf({ kind }: Content): "Message" | "Removal" | "Other" {
  if (kind === "Message") return kind;
  return ["Ban", "Kick", "Purge", "Retract", "Revoke"].includes(kind) ? "Removal" : "Other";
}

/** Whether lost removals go first. They do not hold up what their author needs to make them. */
export function followsRemovals(content: Content): boolean {
  return kindOf(content) !== "Removal" && !["Join", "Accept", "SetHome"].includes(content.kind);
}

/** The same bytes make the same circle again, and the others are signed for the stream as it is. */
export function mayNameEpoch(content: Content): boolean {
  return !takesTurn(content) && !tightensHistory(content) && content.kind !== "Create";
}

/** The epoch that an entry is signed for. No other takes it. */
export function epochOf({ content, annex }: Entry): number | null {
  return takesTurn(content) || content.kind === "Create" ? null : annex.turn;
}
