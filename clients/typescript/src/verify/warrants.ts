// Whatever hides content comes with its warrant: the signed entries that gave the right to hide it.

import { check } from "../lie.js";
import { circleOf, earliest, markedPolicy, tightensHistory } from "../rules/entry.js";
import { LIMITS } from "../rules/limits.js";
import { erasesMuch, needsOwner } from "../rules/moderation.js";
import type { Entry } from "../wire/entries.js";
import type { Hash, Key, Member } from "../wire/state.js";
import type { Chain } from "./chain.js";
import type { Linked } from "./slots.js";

type Right = `Owner ${Key}` | `Moderator ${Key}` | `Retention ${number}` | "Floor" | `Eraser ${Key}` | "Unguarded";

const owning = (user: Key): Right[] => [`Owner ${user}`, `Moderator ${user}`];

/** The right that an entry rests on, if it hides content or gives a right. */
export function needs({ author, content }: Entry): Right | null {
  if (content.kind === "Expire") return `Retention ${content.retention_s}`;
  if (erasesMuch(content)) return `Eraser ${author}`;
  if (needsOwner(content)) return `Owner ${author}`;
  return content.kind === "Purge" || content.kind === "Set" ? `Moderator ${author}` : null;
}

/** No entry makes an eraser. An owner is one, and so is a moderator once the stream has been unguarded. */
function has(held: ReadonlySet<string | null>, right: Right | null): boolean {
  if (!right?.startsWith("Eraser")) return held.has(right);
  const is = (role: string) => held.has(right.replace("Eraser", role));
  return is("Owner") || (is("Moderator") && held.has("Unguarded"));
}

/** Only an entry that gives some right can be part of a warrant. */
export function grants({ author, content }: Entry): Right[] {
  if (content.kind === "Create") return content.history === "Full" ? owning(author) : [...owning(author), "Floor"];
  if (content.kind === "PassOwnership") return owning(content.user);
  if (content.kind === "SetRole") return content.role === "Moderator" ? [`Moderator ${content.user}`] : [];
  const set = content.kind === "Set" ? content.value : null;
  if (set?.kind === "RetentionS" && set.value !== null) return [`Retention ${set.value}`];
  if (set?.kind === "Rule") return set.value.kind === "Guarded" && !set.value.value ? ["Unguarded"] : [];
  return tightensHistory(content) ? ["Floor"] : [];
}

/**
 * Whether the entry gives floors, and can have been committed before the member joined. The times count too, or the
 * authority could show them a past in which their join came later.
 */
function floors(entry: Entry, { joined, joined_at }: Member): boolean {
  return grants(entry).includes("Floor") && earliest(entry) < joined && entry.deadline <= joined_at + LIMITS.deadlineS;
}

/** Checks all but the signatures of `warrants`. A tail's frame is for every `reader`, so that is null. */
export function checkWarrants(
  chain: Chain,
  stream: Hash,
  reader: Member | null,
  commits: readonly Linked[],
  warrants: readonly Entry[],
): void {
  const [{ group, records, tenures }, isCircle] = [chain, stream !== chain.group];
  const charter = records[0]?.kind === "Genesis" ? records[0].charter.value : null;
  const first = markedPolicy(isCircle ? stream : (charter?.salt ?? ""));
  // An unmarked circle's creation holds its first name, so it is shown only to those who may read it.
  const purges = !isCircle || first !== null || reader?.floor === 0n ? commits : [];
  const needed = purges.flatMap(({ entry }) =>
    entry?.content.kind === "Purge" || entry?.content.kind === "Expire" ? [needs(entry)] : [],
  );
  if (reader?.floor && first === "Full")
    check(
      warrants.some((entry) => floors(entry, reader)),
      "Warrant",
    );
  if (needed.length === 0 && warrants.length === 0) return;

  const later = records.flatMap((record) => (record.kind === "Owner" ? [record.change.value.owner] : []));
  const held = new Set<Right | null>(isCircle || !charter ? [] : [charter.owner, ...later].flatMap(owning));
  if (first === null) held.add("Unguarded");
  const tenureKeys = new Set(tenures.map(({ key }) => key));
  for (const entry of warrants) {
    const [{ author, content }, given] = [entry, grants(entry)];
    const isFirst = () => (isCircle ? circleOf(group, entry) === stream : author === charter?.owner);
    // The tenure names a circle's heir, and nothing that a reader is shown can belie that.
    const isHeir = content.kind === "PassOwnership" && isCircle && tenureKeys.has(author);
    check(given.length > 0 && (content.kind === "Create" ? isFirst() : isHeir || has(held, needs(entry))), "Warrant");
    for (const right of given) held.add(right);
  }
  check(
    needed.every((right) => has(held, right)),
    "Warrant",
  );
}
