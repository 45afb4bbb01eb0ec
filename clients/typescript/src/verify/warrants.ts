// Whatever hides content comes with its warrant: the signed entries that gave the right to hide it.

import { check } from "../lie.js";
import { isChannel } from "../rules/channels.js";
import { circleOf, earliest, markedPolicy, removedBy, tightensHistory } from "../rules/entry.js";
import { LIMITS } from "../rules/limits.js";
import { erasesMuch, needsOwner } from "../rules/moderation.js";
import type { Addressed, Entry } from "../wire/entries.js";
import type { Hash, Key, Member, Policy } from "../wire/state.js";
import type { Chain } from "./chain.js";

/** Only the tenure signs a circle's succession, so it comes with grounds that members have signed. */
type Ground = `${"Invited" | "Joined" | "Gone"} ${Key}`;
type Right = `${"Owner" | "Moderator" | "Eraser"} ${Key}` | `Retention ${number}` | "Floor" | "Unguarded" | Ground;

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

/** Only an entry that gives some right, or a ground, can be part of a warrant. */
export function grants({ author, content }: Entry): Right[] {
  if (content.kind === "Create") return content.history === "Full" ? owning(author) : [...owning(author), "Floor"];
  if (content.kind === "PassOwnership") return owning(content.user);
  if (content.kind === "SetRole") return content.role === "Moderator" ? [`Moderator ${content.user}`] : [];
  const set = content.kind === "Set" ? content.value : null;
  if (set?.kind === "RetentionS" && set.value !== null) return [`Retention ${set.value}`];
  if (set?.kind === "Rule") return set.value.kind === "Guarded" && !set.value.value ? ["Unguarded"] : [];
  return tightensHistory(content) ? ["Floor"] : [];
}

/** The ground for a succession that an entry gives, and the right that it then rests on. */
function groundOf({ author, content }: Entry): [Ground, Right | null] | null {
  const moderator: Right = `Moderator ${author}`;
  if (content.kind === "Invite") return [`Invited ${content.key}`, moderator];
  if (content.kind === "Offer") return [`Invited ${content.user}`, moderator];
  if (content.kind === "Join") return [`Joined ${author}`, `Invited ${content.invite}`];
  if (content.kind === "Leave") return [`Gone ${author}`, null];
  return content.kind === "Kick" || content.kind === "Ban" ? [`Gone ${content.user}`, moderator] : null;
}

/**
 * Whether the entry gives floors, and can have been committed before the member joined. The times count too, or the
 * authority could show them a past in which their join came later.
 */
function floors(entry: Entry, { joined, joined_at }: Member): boolean {
  return grants(entry).includes("Floor") && earliest(entry) < joined && entry.deadline <= joined_at + LIMITS.deadlineS;
}

function firstPolicy({ group, records: [genesis] }: Chain, stream: Hash): Policy | null {
  const salt = genesis?.kind === "Genesis" ? genesis.charter.value.salt : "";
  return markedPolicy(stream === group ? salt : stream);
}

/** The rights that the chain and `entries` give in `stream`, beside those `ofGroup`. */
function rightsGiven(chain: Chain, stream: Hash, entries: readonly Entry[], ofGroup?: ReadonlySet<Right>): Set<Right> {
  const [{ group, records, tenures }, isCircle] = [chain, stream !== chain.group && !isChannel(stream)];
  const isMarked = firstPolicy(chain, stream) !== null;
  const later = records.flatMap((record) => (record.kind === "Owner" ? [record.change.value.owner] : []));
  // A loss may bring its owner from another branch.
  const held = new Set<Right>(isCircle ? [] : [...tenures.map(({ owner }) => owner), ...later].flatMap(owning));
  if (isChannel(stream)) for (const right of ofGroup ?? []) held.add(right);
  else if (!isMarked) held.add("Unguarded");
  const tenureKeys = new Set(tenures.map(({ key }) => key));
  // Once an owner has gone, that stays so.
  let isVacated = false;
  const isAllowed = (entry: Entry) => {
    const [{ author, content }, ground] = [entry, groundOf(entry)];
    if (ground) return ground[1] === null || held.has(ground[1]);
    if (content.kind === "Create") return isCircle ? circleOf(group, entry) === stream : author === tenures[0]?.owner;
    if (has(held, needs(entry))) return true;
    if (content.kind !== "PassOwnership" || !isCircle || !tenureKeys.has(author)) return false;
    return !isMarked || (isVacated && (held.has(`Invited ${content.user}`) || held.has(`Joined ${content.user}`)));
  };
  for (const entry of entries) {
    const ground = groundOf(entry);
    const given = ground ? [ground[0]] : grants(entry);
    check(given.length > 0 && isAllowed(entry), "Warrant");
    for (const right of given) held.add(right);
    const user = entry.content.kind === "PassOwnership" ? entry.content.user : (removedBy(entry) ?? entry.author);
    isVacated ||= held.has(`Owner ${user}`) && [held, ofGroup].some((rights) => rights?.has(`Gone ${user}`));
  }
  return held;
}

/** All before a marked circle's creation, or a channel's first retention, are of the group-wide stream. */
function firstOwn(stream: Hash, isMarkedCircle: boolean, warrants: readonly Entry[]): number {
  if (isChannel(stream)) {
    const found = warrants.findIndex(({ content }) => content.kind === "Set" && content.value.kind === "RetentionS");
    return found < 0 ? warrants.length : found;
  }
  return isMarkedCircle
    ? Math.max(
        0,
        warrants.findIndex(({ content }) => content.kind === "Create"),
      )
    : 0;
}

/**
 * Checks all but the signatures of `warrants`, and returns each with the stream that it must be signed for. A tail's
 * frame is for every `reader`, so that is null.
 */
export function checkWarrants(
  chain: Chain,
  stream: Hash,
  reader: Member | null,
  commits: readonly { readonly entry: Entry | null }[],
  warrants: readonly Entry[],
): Addressed[] {
  const [isCircle, first] = [stream !== chain.group && !isChannel(stream), firstPolicy(chain, stream)];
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
  if (needed.length === 0 && warrants.length === 0) return [];

  const own = firstOwn(stream, isCircle && first !== null, warrants);
  const ofGroup = own > 0 || isChannel(stream) ? rightsGiven(chain, chain.group, warrants.slice(0, own)) : undefined;
  const held = rightsGiven(chain, stream, warrants.slice(own), ofGroup);
  check(
    needed.every((right) => has(held, right)),
    "Warrant",
  );
  return warrants.map((entry, index) => ({ stream: index < own ? chain.group : stream, entry }));
}
