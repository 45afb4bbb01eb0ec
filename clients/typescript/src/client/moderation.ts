// Clearing up after many people at once. Who came by an invite and who wrote what are read from verified history.

import { removedBy } from "../rules/entry.js";
import { LIMITS } from "../rules/limits.js";
import { isAuthorsText, purgesOf } from "../rules/moderation.js";
import { hasLastingText } from "../rules/text.js";
import type { Addressed, Content, Entry } from "../wire/entries.js";
import type { Hash, Key } from "../wire/state.js";
import { allStreams, listChannels } from "./channels.js";
import { positionAt } from "./dated.js";
import { errorForEntry, Refused } from "./errors.js";
import type { Group } from "./group.js";

/** Bans are committed four at a time, so a full request of them would be long in answering. */
const REQUEST_ENTRIES = 64;
/** A group may have a thousand channels, most of them short. */
const STREAMS_AT_ONCE = 4;
const NO_SLOTS = { kind: "From", start: 0n, count: 0 } as const;

/** Everyone who has joined `stream` by one invite since a time by the authority's clock, unless they now have a role there. */
export interface Raid {
  readonly stream: Hash;
  readonly invite: Key;
  readonly since: number;
  readonly spared?: ReadonlySet<Key>;
}

/** Whom `clearRaid` would take for raiders. It finds no join below the user's floor. */
export async function raiders(group: Group, raid: Raid): Promise<Map<Key, { name: string; isBanned: boolean }>> {
  const [found, trusted] = [new Map<Key, { name: string; isBanned: boolean }>(), new Set<Key | null>()];
  const isOwner = raid.stream === group.id && (await group.read(group.id, NO_SLOTS)).member.role === "Owner";
  for await (const [, entry] of scan(group, raid.stream, raid.since)) {
    const { author, content } = entry;
    trusted.delete(removedBy(entry));
    if (content.kind === "Join" && content.invite === raid.invite)
      found.set(author, { name: content.profile.name, isBanned: false });
    const judged = (content.kind === "Ban" || content.kind === "Unban") && found.get(content.user);
    // A moderator's ban leaves a raider's circles waiting, so the owner bans them again.
    const counts = !isOwner || author === group.chain?.owner;
    if (judged) judged.isBanned = content.kind === "Ban" && (counts || judged.isBanned);
    if (content.kind === "SetRole" && content.role === "Member") trusted.delete(content.user);
    else if (content.kind === "SetRole" || content.kind === "PassOwnership") trusted.add(content.user);
  }
  return new Map([...found].filter(([user]) => !trusted.has(user) && !raid.spared?.has(user)));
}

/**
 * Pauses the invite, bans its raiders, and purges their messages and names since that time. For a raid on the group it
 * also purges in every channel, and in each of the user's circles but the `unmoderated`. It goes on past a refusal, and names the raiders
 * who are `unbanned`, the streams that are `unpurged`, and the commits whose text is `lasting`.
 * After an error it can be repeated.
 */
export async function clearRaid(
  group: Group,
  raid: Raid,
): Promise<{
  banned: number;
  purged: number;
  unmoderated: Hash[];
  unbanned: Key[];
  unpurged: Hash[];
  lasting: [Hash, bigint][];
}> {
  await group.write(raid.stream, { kind: "PauseInvite", key: raid.invite, is_paused: true }).catch((error: unknown) => {
    // Only a moderator is told that it is gone, and it then admits nobody.
    if (!(error instanceof Refused && error.refusal === "NoSuchTarget")) throw error;
  });
  const found = await raiders(group, raid);
  const bans = [...found].flatMap(([user, { isBanned }]): Content[] => (isBanned ? [] : [{ kind: "Ban", user }]));
  const [unbanned, unpurged] = [[] as Key[], new Set<Hash>()];
  await writeAll(group, raid.stream, bans, (ban) => ban.kind === "Ban" && unbanned.push(ban.user));
  // They wrote until they were banned, so the history is read again.
  const [authors, cleared] = [
    new Set(found.keys()),
    { banned: bans.length - unbanned.length, purged: 0, unmoderated: [] as Hash[], lasting: [] as [Hash, bigint][] },
  ];
  const moderated: Hash[] = [];
  for (const [stream, role] of await allStreams(group))
    if (raid.stream === group.id || raid.stream === stream)
      (role === "Member" ? cleared.unmoderated : moderated).push(stream);
  const clear = (stream: Hash) => purgeTexts(group, stream, authors, raid.since, () => unpurged.add(stream));
  for (const { count, lasting } of await inFews(moderated, clear))
    [cleared.purged, cleared.lasting] = [cleared.purged + count, [...cleared.lasting, ...lasting]];
  return { ...cleared, unbanned, unpurged: [...unpurged] };
}

/** Purges the messages and names of `authors` from the time `since` and the user's floor on, and says how many. It removes the application keys that they set last. For the group-wide stream it does so in every channel too. */
export async function purgeAuthors(group: Group, stream: Hash, authors: ReadonlySet<Key>, since = 0): Promise<number> {
  const cleared = await inFews(await withChannels(group, stream), (each) => purgeTexts(group, each, authors, since));
  return cleared.reduce((sum, { count }) => sum + count, 0);
}

/** `stream`, and every channel if it is the group-wide one. */
async function withChannels(group: Group, stream: Hash): Promise<Hash[]> {
  return [stream, ...(stream === group.id ? (await listChannels(group)).keys() : [])];
}

/** It ends with the first few streams among which one fails, once all of those have ended. */
async function inFews<T>(streams: readonly Hash[], clear: (stream: Hash) => Promise<T>): Promise<T[]> {
  const all: T[] = [];
  for (let at = 0; at < streams.length; at += STREAMS_AT_ONCE) {
    const some = streams.slice(at, at + STREAMS_AT_ONCE).map(clear);
    await Promise.allSettled(some);
    all.push(...(await Promise.all(some)));
  }
  return all;
}

async function purgeTexts(
  group: Group,
  stream: Hash,
  authors: ReadonlySet<Key>,
  since: number,
  beyondRights?: () => void,
): Promise<{ count: number; lasting: [Hash, bigint][] }> {
  const [texts, lasting, keys] = [[] as [bigint, boolean][], [] as [Hash, bigint][], new Set<string>()];
  for await (const [position, entry] of scan(group, stream, since)) {
    const [{ content }, isTheirs] = [entry, authors.has(entry.author)];
    if (isTheirs && isAuthorsText(entry)) texts.push([position, content.kind === "Message"]);
    else if (isTheirs && hasLastingText(entry)) lasting.push([stream, position]);
    if (content.kind !== "Set" || content.value.kind !== "Key") continue;
    if (isTheirs && content.value.value) keys.add(content.value.name);
    else keys.delete(content.value.name);
  }
  let count = texts.length;
  const leaveOut = (purge: Content) => {
    if (purge.kind === "Purge") for (const { start, end } of purge.ranges) count -= Number(end - start);
    beyondRights?.();
  };
  const unsettings = [...keys].map((name): Content => ({ kind: "Set", value: { kind: "Key", name, value: null } }));
  await writeAll(group, stream, [...purgesOf(texts), ...unsettings], beyondRights && leaveOut);
  return { count, lasting };
}

/** Retracts all the user's messages and names in `stream`, also those of earlier stays, and says how many. For the group-wide stream it does so in every channel too. */
export async function retractAll(group: Group, stream: Hash): Promise<number> {
  // Also those that a loss has taken, before anything can fail.
  group.withdrawTexts(stream);
  const counts = await inFews(await withChannels(group, stream), (each) => retractIn(group, each));
  return counts.reduce((sum, count) => sum + count, 0);
}

async function retractIn(group: Group, stream: Hash): Promise<number> {
  const [{ state, numbering }, retractions] = [await group.read(stream, NO_SLOTS), [] as Content[]];
  for (let from = 0n; from <= state.head.position; from += BigInt(LIMITS.ownSlots))
    for (const [index, salt_hash] of await group.own(stream, from))
      retractions.push({ kind: "Retract", position: numbering.position(index), salt_hash });
  await writeAll(group, stream, retractions);
  return retractions.length;
}

async function* scan(group: Group, stream: Hash, since: number): AsyncGenerator<[bigint, Entry], void> {
  const start = await positionAt(await group.read(stream, NO_SLOTS), since, (window) => group.read(stream, window));
  for await (const page of group.pages(stream, start))
    for (const { position, entry } of page) if (entry) yield [position, entry];
}

/** With `beyondRights` it goes on past those that only someone of a higher role may write. */
async function writeAll(
  group: Group,
  stream: Hash,
  contents: readonly Content[],
  beyondRights?: (content: Content) => void,
): Promise<void> {
  for (let done = 0; done < contents.length; done += REQUEST_ENTRIES) {
    const entries = await Promise.all(contents.slice(done, done + REQUEST_ENTRIES).map((it) => group.sign(stream, it)));
    for (const [at, result] of (await group.submit(entries)).entries()) {
      const sent = entries[at] as Addressed;
      if (beyondRights && (result === "Guarded" || result === "NotAllowed")) beyondRights(sent.entry.content);
      else if (typeof result === "string") throw errorForEntry(sent, result);
    }
  }
}
