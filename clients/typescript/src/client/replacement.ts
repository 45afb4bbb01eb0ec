// Replacing a key in all the user's groups, and knowing whether those were all.

import { KeyError, type Keyring } from "../rules/keyring.js";
import type { Phrase } from "../rules/phrase.js";
import type { Note } from "../wire/keys.js";
import type { Hint } from "../wire/records.js";
import type { Hash, Key } from "../wire/state.js";
import type { User } from "./directory.js";
import { Blocked, Refused } from "./errors.js";
import type { Group } from "./group.js";
import { each, poll } from "./poll.js";
import {
  closeVault,
  deposit,
  groupsOf,
  type Home,
  isUnreadRoster,
  type Lists,
  noteOf,
  noteOfHome,
  relist,
  type Survey,
  survey,
  UNREAD_ROSTER,
} from "./vault.js";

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
  /** The groups that are to name the client's home, if the user may have left that on another device. */
  readonly namedIn: readonly Hash[] | null;
}

interface Next extends Replacing {
  readonly keyring: Keyring;
  readonly formerHomes: readonly Hint[];
  readonly groups: readonly Group[];
  readonly notes: readonly Note[];
}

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
  const { highest, homes, silent } = await poll(user, groups, known);
  const homeAt = (server: Key) => found.homes.find(({ link }) => link.server === server);
  // The new key takes these out of the rosters, so from now on the vaults must name them.
  const unread = [...new Set(homes.values())].flatMap((server) =>
    server && !homeAt(server) ? [{ server, addresses: [] }] : [],
  );
  const formerHomes = [...user.formerHomes, ...unread].filter(
    (hint) => !isUnreadRoster(hint) && (!isAllListed || homeAt(hint.server)?.held),
  );
  // An earlier key may have taken one out already. A roster that still names a home has lost none.
  const mayBeCleared = !isAllListed && found.hasUnreadRoster && [...homes.values()].includes(null);
  const mayClear = !isAllListed && silent.size > 0 && (Boolean(user.home) || found.hasUnreadRoster);
  if (mayBeCleared || mayClear) formerHomes.push(UNREAD_ROSTER);
  const keyring = key.replacement(highest);
  const answering = groups.filter(({ id }) => homes.has(id));
  const refusals = await lodgeKey({ ...user, key: keyring, formerHomes }, found, answering);
  const failures = [...found.homes.map(({ error }) => error), ...silent.values()];
  if (refusals) throw refusals[0] ?? failures[0] ?? new KeyError("NobodyToTell");
  const mayHaveMoved = mayBeCleared || hasMissedAMove(user, found, isAllListed);
  const named = [...homes].filter(([id, home]) => home === user.home?.server || !(mayHaveMoved || silent.has(id)));
  const namedIn = mayHaveMoved || mayClear ? named.map(([id]) => id) : null;
  const doubt = doubtOf(user, found, isAllListed) ?? (mayBeCleared ? new KeyError("PartialList") : null);
  return { keyring, formerHomes, groups, notes: found.notes, isAllListed, doubt, silent, namedIn };
}

/**
 * Has the homes take the user's certificate, and `groups` too unless the client's own home does. A key follows from its
 * number, so no device may hold one that a later replacement would not hear of. If nobody takes it, this says why.
 */
async function lodgeKey(user: User, found: Survey, groups: readonly Group[]): Promise<unknown[] | null> {
  const refusals: unknown[] = [];
  const isTaken = (call: Promise<unknown>) =>
    call.then(
      () => true,
      (error: unknown) => void refusals.push(error),
    );
  const held = found.homes.filter((home) => home.held);
  const taken = await Promise.all(held.map(({ link }) => isTaken(closeVault(user, link))));
  const present = async (group: Group) => {
    if ((await group.laterKey(user.timeLimitMs)) !== null) throw new Refused("WrongKey");
  };
  if (!taken[0] || held[0]?.link.server !== user.home?.server)
    taken.push(...(await each(groupsOf(user, groups, []), (group) => isTaken(present(group)))));
  return taken.includes(true) ? null : refusals;
}

/**
 * Whether the user has a home of which this device did not know when it got its own. A page can call no other, and may
 * reach its groups only through that one.
 */
function hasMissedAMove({ home, formerHomes }: User, found: Survey, isAllListed: boolean): boolean {
  const known = [home?.server, ...formerHomes.map(({ server }) => server)];
  const kept = found.homes.filter(({ link, held }) => held || (!isAllListed && link.addresses.length > 0));
  return kept.some(({ link }) => !known.includes(link.server));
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
    group
      .announceKeys(replacing !== null && (replacing.namedIn?.includes(group.id) ?? true))
      .catch((error: unknown) => untold.set(group.id, error));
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
  const kept = found.homes.filter(
    ({ link, hint, held }) => held || !isAllListed || (link.addresses.length === 0 && hint?.addresses.length),
  );
  const homes = kept.flatMap(({ hint }) => (hint ? [noteOfHome(hint)] : []));
  homes.push(...user.formerHomes.filter(isUnreadRoster).map(noteOfHome));
  const relistAt = async ({ link, held }: Home) => {
    if (!held) return;
    const isOwn = link.server === user.home?.server;
    const added = isOwn ? [...found.notes, ...groups.map(noteOf)] : [];
    const notes = [...held.notes, ...added].filter(
      (note) => note.kind !== "Home" || !(isAllListed || isUnreadRoster(note.value)),
    );
    const lists: Lists = {
      ...condensed([...notes, ...homes], link.server),
      gap: !isAllListed && held.vault.gap ? "Unlisted" : null,
    };
    await relist(user, phrase, link, held.vault, lists).catch((error: unknown) => {
      // A former home that blocks has taken the certificate and shown its list, and no device can add to that.
      if (isOwn || !(error instanceof Blocked)) throw error;
    });
  };
  await Promise.all(found.homes.map(relistAt));
}

/** The first handle and the last word on each group and on each home but `own`, and the groups' ids. */
function condensed(notes: readonly Note[], own: Key): Omit<Lists, "gap"> {
  const [homes, groups] = [new Map<Key, Note>(), new Map<Hash, Note>()];
  for (const note of notes) {
    if (note.kind === "Home" && note.value.server !== own) homes.set(note.value.server, note);
    if (note.kind === "Group" && (note.hints.length > 0 || !groups.has(note.id))) groups.set(note.id, note);
  }
  const handle = notes.filter(({ kind }) => kind === "Handle").slice(0, 1);
  return { notes: [...handle, ...homes.values(), ...groups.values()], named: [...groups.keys()] };
}
