// Who may do what in a stream: the rules that its moderators and its owner set.

import type { Content, Entry } from "../wire/entries.js";
import type { Refusal } from "../wire/frames.js";
import { FORMAT_3, type Role, type Rules } from "../wire/state.js";
import { removedBy } from "./entry.js";
import { LIMITS } from "./limits.js";

const FIELDS = {
  ReadOnly: "read_only",
  SlowS: "slow_s",
  NoCircles: "no_circles",
  Guarded: "guarded",
  Heir: "heir",
  Closed: "closed",
  Locked: "locked",
  Previewed: "previewed",
} as const;

/** The same object, unless `entry` may change them. */
export function rulesAfter(rules: Rules, entry: Entry): Rules {
  const { content, version } = entry;
  if (content.kind === "Create") return { ...rules, guarded: version >= FORMAT_3 };
  if (content.kind === "Set" && content.value.kind === "Rule") {
    const { kind, value } = content.value.value;
    return { ...rules, [FIELDS[kind]]: value };
  }
  const lapses = rules.heir && (content.kind === "PassOwnership" || removedBy(entry) === rules.heir);
  return lapses ? { ...rules, heir: null } : rules;
}

/** Whether it adds a text, a member, a circle or a way in. */
function adds(content: Content): boolean {
  if (content.kind === "Channel") return content.value.kind !== "Archive";
  if (content.kind !== "Set")
    return ["Message", "Create", "Join", "SetName", "SetProfile", "Invite", "Offer", "Accept"].includes(content.kind);
  const { kind, value } = content.value;
  return kind === "Name" || kind === "Topic" || (kind === "Key" && value !== null);
}

/** Whether a guarded stream keeps it to the owner. */
export function erasesMuch(content: Content): boolean {
  if (content.kind !== "Purge") return content.kind === "Set" && content.value.kind === "RetentionS";
  return content.ranges.reduce((sum, { start, end }) => sum + end - start, 0n) > LIMITS.purgePositions;
}

/** Whether any stream keeps it to the owner. */
export function needsOwner(content: Content): boolean {
  if (content.kind !== "Set") return ["SetRole", "PassOwnership", "KeepInvite"].includes(content.kind);
  return content.value.kind === "Rule" && ["Guarded", "Heir", "Closed", "Previewed"].includes(content.value.value.kind);
}

/** What `rules` say to `content` from an author of `role`, leaving out how often it may come. */
export function refusalBy(rules: Rules, content: Content, role: Role): Refusal | null {
  if (rules.closed && adds(content)) return "GroupClosed";
  if (rules.locked && role === "Member" && adds(content)) return "Locked";
  if (rules.read_only && role === "Member" && content.kind === "Message") return "ReadOnly";
  return rules.guarded && role !== "Owner" && erasesMuch(content) ? "Guarded" : null;
}

/** Whether it is a message, or holds its author's name and no other text, in a form that can go. */
export function isAuthorsText({ content: { kind }, annex }: Entry): boolean {
  return kind === "Message" || (["Join", "SetName", "SetProfile"].includes(kind) && annex.covers[0]?.kind === "Salt");
}

/**
 * Purges of a moderator's size for ascending positions, each with whether it holds a message. A name is named singly, so
 * that it goes although it is in use. The newest come first, since a guarded stream may refuse the oldest.
 */
export function purgesOf(texts: readonly (readonly [bigint, boolean])[]): Content[] {
  return lastFirst(texts, LIMITS.purgePositions).flatMap((some) => {
    const all: { start: bigint; end: bigint }[] = [];
    for (const [at, [start, isMessage]] of some.entries()) {
      const last = all.at(-1);
      if (last?.end === start && isMessage && some[at - 1]?.[1]) last.end++;
      else all.push({ start, end: start + 1n });
    }
    return lastFirst(all, LIMITS.purgeRanges).map((ranges): Content => ({ kind: "Purge", ranges }));
  });
}

function lastFirst<T>(items: readonly T[], size: number): T[][] {
  const chunk = (_: unknown, at: number) =>
    items.slice(Math.max(0, items.length - (at + 1) * size), items.length - at * size);
  return Array.from({ length: Math.ceil(items.length / size) }, chunk);
}
