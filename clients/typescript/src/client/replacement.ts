// Replacing a key in all the user's groups, and knowing whether those were all.

import { KeyError, type Keyring } from "../rules/keyring.js";
import type { Phrase } from "../rules/phrase.js";
import type { Note } from "../wire/keys.js";
import type { Hash, Key } from "../wire/state.js";
import type { User } from "./directory.js";
import { Blocked, OverQuota } from "./errors.js";
import type { Group } from "./group.js";
import { deposit, groupsOf, type Home, type Lists, noteOf, noteOfHome, relist, type Survey, survey } from "./vault.js";

/** What `announceKeys` could not do. A key is replaced everywhere only if it is empty. */
export interface Untold {
  /**
   * Why a home lacks the certificate, why the user may have further groups, or why a group may have had this very key
   * before. A replacement must then be made again.
   */
  readonly home: unknown;
  /** In these an earlier key may still work. The announcement can be repeated. */
  readonly groups: ReadonlyMap<Hash, unknown>;
}

/** What was known when a client's key was chosen. */
export interface Replacing {
  /** The user has said that no group is missing. */
  readonly isAllListed: boolean;
  /** Why the stolen device may have the very same key. */
  readonly doubt: unknown;
  /** The groups that did not say which key they had. */
  readonly silent: ReadonlyMap<Hash, unknown>;
}

interface Next extends Replacing {
  readonly keyring: Keyring;
  readonly groups: readonly Group[];
  readonly notes: readonly Note[];
}

/** How far an authority is believed that the user's key has moved on. A liar could use the numbers up. */
const NUMBERS_BELIEVED = 1024;

/** The key that replaces all others, with `given` and then any other groups that the user's homes list. */
export async function nextKey(user: User, given: readonly Group[], isAllListed: boolean): Promise<Next> {
  const { key } = user;
  if (!key.phrase) throw new KeyError("NeedsPhrase");
  // A key must be replaced even while the home is down.
  const found = await survey(user, key.phrase, false);
  const [groups, known] = [
    groupsOf(user, given, found.notes),
    Math.max(found.latest?.keys.number ?? 0, key.keys.number),
  ];
  // The stolen device may have a key of which neither this one nor a home has heard.
  const silent = new Map<Hash, unknown>();
  const ask = async (group: Group) => {
    try {
      return [(await group.laterKey(user.timeLimitMs)) ?? 0];
    } catch (error) {
      // Only a key that is news counts against a quota.
      if (error instanceof OverQuota) return [0];
      if (!(error instanceof Blocked && error.block.what === "DeletedGroup")) silent.set(group.id, error);
      return [];
    }
  };
  const told = (await each(groups, ask)).flat();
  const keyring = key.replacement(Math.max(known, ...told.filter((number) => number - known <= NUMBERS_BELIEVED)));
  const isBlind = told.length === 0 && !found.latest;
  const failures = [...found.homes.map(({ error }) => error), ...silent.values()];
  if (isBlind && failures.length > 0) throw failures[0];
  const doubt = doubtOf(user, found, isAllListed && !isBlind);
  return { keyring, groups, notes: found.notes, isAllListed, doubt, silent };
}

/** Why the vaults may not show all the user's groups, or their latest key. */
function doubtOf({ home, mayLackGroups }: User, { homes, hasMore }: Survey, isAllListed: boolean): unknown {
  const failed = homes.find(({ link, held }) => !held && (!isAllListed || link.server === home?.server));
  const isPartial = hasMore || homes.some(({ held }) => held?.vault.gap) || (!home && mayLackGroups);
  return failed?.error ?? (isPartial && !isAllListed ? new KeyError("PartialList") : null);
}

/** See `Client.announceKeys`. */
export async function announce(user: User, groups: readonly Group[], replacing: Replacing | null): Promise<Untold> {
  const [ids, untold, { phrase }] = [groups.map(({ id }) => id), new Map<Hash, unknown>(), user.key];
  const tell = (group: Group) =>
    group.announceKeys(replacing !== null).catch((error: unknown) => untold.set(group.id, error));
  const atHomes = async () => {
    if (!replacing || !phrase) return deposit(user, groups.map(noteOf), ids).then(() => null);
    const found = await survey(user, phrase, true);
    const others = groupsOf(user, [], found.notes).filter(({ id }) => !ids.includes(id));
    const relisted = relistAll(user, phrase, found, groups, replacing.isAllListed).catch((error: unknown) => error);
    const [error] = await Promise.all([relisted, each(others, tell)]);
    return doubtOf(user, found, replacing.isAllListed) ?? error ?? replacing.doubt;
  };
  const [home] = await Promise.all([atHomes().catch((error: unknown) => error), each(groups, tell)]);
  // A group admits a key that it has long had just as it does a new one.
  const late = [...(replacing?.silent ?? [])].find(([id]) => !untold.has(id));
  return { home: home ?? late?.[1] ?? null, groups: untold };
}

/**
 * Leaves one note of each thing in each vault, under the new key. Another home than the client's may be a thief's, and
 * so hears of no group that it did not list.
 */
async function relistAll(
  user: User,
  phrase: Phrase,
  found: Survey,
  groups: readonly Group[],
  isAllListed: boolean,
): Promise<void> {
  // The user gives up only a home that was called, and a page can call none but its own.
  const kept = found.homes.filter(({ link, held }) => held || !isAllListed || link.addresses.length === 0);
  const homes = kept.flatMap(({ hint }) => (hint ? [noteOfHome(hint)] : []));
  const relistAt = async ({ link, held }: Home) => {
    if (!held) return;
    const isOwn = link.server === user.home?.server;
    const added = isOwn ? [...found.notes, ...groups.map(noteOf)] : [];
    const notes = [...held.notes, ...added].filter(({ kind }) => !isAllListed || kind !== "Home");
    const lists = { ...condensed([...notes, ...homes], link.server), hasGap: !isAllListed && held.vault.gap !== null };
    await relist(user, phrase, link, held.vault, lists).catch((error: unknown) => {
      // A former home that blocks has taken the certificate and shown its list, and no device can add to that.
      if (isOwn || !(error instanceof Blocked)) throw error;
    });
  };
  await Promise.all(found.homes.map(relistAt));
}

/** The first handle and the last word on each group and on each home but `own`, and the groups' ids. */
function condensed(notes: readonly Note[], own: Key): Omit<Lists, "hasGap"> {
  const [homes, groups] = [new Map<Key, Note>(), new Map<Hash, Note>()];
  for (const note of notes) {
    if (note.kind === "Home" && note.value.server !== own) homes.set(note.value.server, note);
    if (note.kind === "Group" && (note.hints.length > 0 || !groups.has(note.id))) groups.set(note.id, note);
  }
  const handle = notes.filter(({ kind }) => kind === "Handle").slice(0, 1);
  return { notes: [...handle, ...homes.values(), ...groups.values()], named: [...groups.keys()] };
}

/** Groups that are asked at once. */
const GROUPS_AT_ONCE = 64;

async function each<T>(groups: readonly Group[], call: (group: Group) => Promise<T>): Promise<T[]> {
  const [results, left] = [new Array<T>(groups.length), groups.entries()];
  const work = async () => {
    for (const [at, group] of left) results[at] = await call(group);
  };
  await Promise.all(Array.from({ length: GROUPS_AT_ONCE }, work));
  return results;
}
