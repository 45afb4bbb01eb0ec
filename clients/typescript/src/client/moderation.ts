// Clearing up after many people at once. Who came by an invite and who wrote what are read from verified history.

import { isChannel } from "../rules/channels.js";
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
  const { start } = await startOf(group, raid.stream, raid.since);
  for await (const [, entry] of scan(group, raid.stream, start)) {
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
 * who are `unbanned`, the streams that are `unpurged` or partly `unseen`, and the commits whose text is `lasting`.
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
  unseen: Hash[];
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
  const [authors, moderated, unmoderated] = [new Set(found.keys()), [] as Hash[], [] as Hash[]];
  for (const [stream, role] of await allStreams(group))
    if (raid.stream === group.id || raid.stream === stream) (role === "Member" ? unmoderated : moderated).push(stream);
  const cleared = await clearStreams(group, moderated, authors, raid.since, (stream) => unpurged.add(stream));
  for (const circle of unmoderated)
    if ((await tracesOf(group, circle, authors, raid.since)).texts.length > 0) unpurged.add(circle);
  // Raiders whose joins are hidden were not found at all.
  if (!cleared.unseen.includes(raid.stream) && (await startOf(group, raid.stream, raid.since)).isCut)
    cleared.unseen.push(raid.stream);
  return { ...cleared, banned: bans.length - unbanned.length, unmoderated, unbanned, unpurged: [...unpurged] };
}

/** Purges the messages and names of `authors` from the time `since` and the user's floor on, and says how many. It removes the application keys that they set last. For the group-wide stream it does so in every channel too. */
export async function purgeAuthors(group: Group, stream: Hash, authors: ReadonlySet<Key>, since = 0): Promise<number> {
  return (await clearAuthors(group, stream, authors, since)).purged;
}

/** The same, and it names the commits whose text is `lasting`, and the streams where more may lie `unseen` below the user's floor. */
export async function clearAuthors(
  group: Group,
  stream: Hash,
  authors: ReadonlySet<Key>,
  since = 0,
): Promise<{ purged: number; lasting: [Hash, bigint][]; unseen: Hash[] }> {
  return clearStreams(group, await withChannels(group, stream), authors, since);
}

async function clearStreams(
  group: Group,
  streams: readonly Hash[],
  authors: ReadonlySet<Key>,
  since: number,
  beyondRights?: (stream: Hash) => void,
): ReturnType<typeof clearAuthors> {
  const all = await inFews(streams, async (stream) => {
    const traces = await tracesOf(group, stream, authors, since);
    let count = traces.texts.length;
    const leaveOut = (purge: Content) => {
      if (purge.kind === "Purge") for (const { start, end } of purge.ranges) count -= Number(end - start);
      beyondRights?.(stream);
    };
    await writeAll(group, stream, [...purgesOf(traces.texts), ...traces.unsettings], beyondRights && leaveOut);
    return { ...traces, stream, count };
  });
  let unseen = all.filter(({ isCut, areNewer }) => isCut && !areNewer).map(({ stream }) => stream);
  // People enter a channel by entering the group.
  if (unseen.some(isChannel)) {
    const wide = all.find(({ stream }) => stream === group.id) ?? (await tracesOf(group, group.id, authors, since));
    if (wide.areNewer) unseen = unseen.filter((stream) => !isChannel(stream));
  }
  const purged = all.reduce((sum, { count }) => sum + count, 0);
  return { purged, lasting: all.flatMap(({ lasting }) => lasting), unseen };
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

/** What `authors` have left in `stream`. They `areNewer` if all first entered it after the user last did. */
async function tracesOf(group: Group, stream: Hash, authors: ReadonlySet<Key>, since: number) {
  const [{ start, isCut, joined }, newer] = [await startOf(group, stream, since), new Set<Key>()];
  const [texts, lasting, keys] = [[] as [bigint, boolean][], [] as [Hash, bigint][], new Set<string>()];
  for await (const [position, entry] of scan(group, stream, start)) {
    const [{ content }, isTheirs] = [entry, authors.has(entry.author)];
    if (position === joined) newer.clear();
    else if (isTheirs && entry.annex.turn === 0 && (content.kind === "Join" || content.kind === "Accept"))
      newer.add(entry.author);
    if (isTheirs && isAuthorsText(entry)) texts.push([position, content.kind === "Message"]);
    else if (isTheirs && hasLastingText(entry)) lasting.push([stream, position]);
    if (content.kind !== "Set" || content.value.kind !== "Key") continue;
    if (isTheirs && content.value.value) keys.add(content.value.name);
    else keys.delete(content.value.name);
  }
  const unsettings = [...keys].map((name): Content => ({ kind: "Set", value: { kind: "Key", name, value: null } }));
  return { texts, lasting, unsettings, isCut, areNewer: newer.size === authors.size };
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

/** Where to read from to see all `since` that time, which `isCut` if some may lie below the user's floor, and where they `joined`. */
async function startOf(group: Group, stream: Hash, since: number) {
  const view = await group.read(stream, NO_SLOTS);
  const { floor, joined, joined_at } = view.storedMember;
  const start = await positionAt(view, since, (window) => group.read(stream, window));
  // A channel's first commit is the authority's.
  const hidesAny = floor > (isChannel(stream) ? 1n : 0n) && since <= Math.min(joined_at, view.state.tip.time);
  return {
    start,
    isCut: hidesAny && start === view.numbering.position(floor),
    joined: view.numbering.position(joined),
  };
}

async function* scan(group: Group, stream: Hash, start: bigint): AsyncGenerator<[bigint, Entry], void> {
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
