// What a write decides, and which later commit decides otherwise. `vectors/outbox.json` holds both clients to these rules.

import { takesTurn, tightensHistory } from "../../rules/entry.js";
import { indexOf } from "../../rules/positions.js";
import type { Content, Entry, Setting } from "../../wire/entries.js";

/** How far ahead deadlines lie: well inside the authority's 300 s, whichever way the estimate of its time errs. */
export const LIFETIME_S = 120;
/** The digits of a decision's salt that hold its first deadline. Random ones read as far ahead. */
const STAMP_DIGITS = 12;

/** Each has its own room in the record. The loss of a `Removal` shows something to someone, so it is repeated unasked. */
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
  return takesTurn(content) ? null : annex.turn;
}

/** Has the salt of a decision show when it was first made, whenever it lands. */
export function stamped(salt: string, content: Content, deadline: number): string {
  if (content.kind === "Message") return salt;
  return deadline.toString(16).padStart(STAMP_DIGITS, "0") + salt.slice(STAMP_DIGITS);
}

/** Whether the commit at `position` was decided after the one that landed `first`. After a loss it may be the repeat of an earlier decision. */
export function isLater(position: bigint, salt: string, first: { position: bigint; time: number }): boolean {
  const hasSameLoss = position - indexOf(position) === first.position - indexOf(first.position);
  const stamp = Number.parseInt(salt.slice(0, STAMP_DIGITS), 16);
  return position > first.position && (hasSameLoss || stamp >= first.time + LIFETIME_S);
}

type Decision = Pick<Entry, "author" | "content">;

/** Whether committing the earlier decision again would undo the later. */
export function overrules({ author: by, content: later }: Decision, { author, content: earlier }: Decision): boolean {
  const is = (...kinds: Content["kind"][]) => kinds.includes(later.kind);
  const [user, key] = ["user" in later && later.user, "key" in later && later.key];
  const endsRight = is("Leave") ? by === author : (is("Kick", "Ban") || isDemotion(later)) && user === author;
  if (endsRight && (earlier.kind === "Invite" || earlier.kind === "Offer")) return true;
  switch (earlier.kind) {
    case "Ban":
      return is("Unban") && user === earlier.user;
    case "Unban":
      return is("Ban", "Unban") && user === earlier.user;
    case "Kick":
      if (is("Join", "Accept")) return by === earlier.user;
      return (
        (is("Offer", "PassOwnership") || (later.kind === "SetRole" && later.role === "Moderator")) &&
        user === earlier.user
      );
    case "Offer":
      if (is("Revoke")) return key === earlier.user;
      return is("Decline", "Leave") ? by === earlier.user : is("Kick", "Ban") && user === earlier.user;
    case "SetRole":
      return (
        (is("SetRole", "PassOwnership") || (earlier.role === "Moderator" && is("Kick", "Ban"))) && user === earlier.user
      );
    case "Revoke":
      return (is("Invite") && key === earlier.key) || (is("Offer") && user === earlier.key);
    case "Invite":
    case "PauseInvite":
    case "RateInvite":
      return is(earlier.kind, "Revoke") && key === earlier.key;
    case "Set":
      return later.kind === "Set" && subjectOf(later.value) === subjectOf(earlier.value);
    case "SetName":
    case "SetHome":
      return is(earlier.kind, "SetProfile", "Join") && by === author;
    case "SetProfile":
      return is("SetName", "SetHome", "SetProfile", "Join") && by === author;
    case "Leave":
      return is("Join", "Accept") && by === author;
    case "Create":
      return is("Leave") && by === author;
    case "Decline":
      return is("Offer") && user === author;
    default:
      return false;
  }
}

/**
 * Whether `earlier` has ended something that `later`, which overrules it, does not give back: a member's role, circles and
 * floor, a moderator's links, or the past for newcomers. So if a loss takes both, both are repeated in their order,
 * and such a kick no longer goes first or unasked.
 */
export function outlasts(earlier: Content, later: Content): boolean {
  return (earlier.kind === "Kick" || isDemotion(earlier) || tightensHistory(earlier)) && later.kind !== "PassOwnership";
}

function isDemotion(content: Content): boolean {
  return content.kind === "SetRole" && content.role === "Member";
}

function subjectOf(setting: Setting): string {
  if (setting.kind === "Key") return `Key ${setting.name}`;
  return setting.kind === "Rule" ? `Rule ${setting.value.kind}` : setting.kind;
}
