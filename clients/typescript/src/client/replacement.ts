// Replacing a key. It is one write at the user's home, from which their authorities pull it. The groups that the device or
// the vault lists are also told, since they may be cut off from the home.

import { KeyError, type Keyring } from "../rules/keyring.js";
import type { Phrase } from "../rules/phrase.js";
import type { Note } from "../wire/keys.js";
import type { Hint } from "../wire/records.js";
import type { Hash } from "../wire/state.js";
import type { User } from "./directory.js";
import { Refused, Unreachable } from "./errors.js";
import type { Group } from "./group.js";
import type { Link } from "./link.js";
import { each, numberByClock, poll } from "./poll.js";
import { type Home, namedHint, recall, type Survey, survey } from "./survey.js";
import {
  appendAt,
  condensed,
  deposit,
  depositAt,
  groupsOf,
  isKeyError,
  noteOf,
  noteOfHome,
  relist,
  residenceAfter,
} from "./vault.js";

/** What `announceKeys` could not do. A key is replaced everywhere only if it is empty. */
export interface Untold {
  /**
   * Why a home lacks the certificate, why the user may have groups that follow no home, or why a group may have had this
   * very key before. A replacement must then be made again.
   */
  readonly home: unknown;
  /** In these an earlier key may still work until they reach the home. The announcement can be repeated. */
  readonly groups: ReadonlyMap<Hash, unknown>;
}

/** What was known when a client's key was chosen. */
export interface Replacing {
  /** The user has said that no group is missing. */
  readonly isAllListed: boolean;
  /** Why the key may not reach every group. */
  readonly doubt: unknown;
  /** The groups that did not say which key they had. */
  readonly silent: ReadonlyMap<Hash, unknown>;
}

interface Next extends Replacing {
  readonly keyring: Keyring;
  readonly groups: readonly Group[];
  readonly notes: readonly Note[];
}

/** Begins the vault if the account has none yet. */
export async function surveyWithOwnVault(user: User): Promise<Survey> {
  const { key, home } = user;
  if (!key.phrase) throw new KeyError("NeedsPhrase");
  const found = await survey(user, key.phrase);
  if (!home || !isKeyError(found.at(home.server)?.error, "NoAccount")) return found;
  const { phrase } = key;
  return depositAt(user, home, {}).then(
    () => survey(user, phrase),
    () => found,
  );
}

/** The home that another device has moved the user to, if any. A client that cannot call it must not go on without it. */
export function laterHome(user: User, found: Survey): Hint | null {
  const home = found.moveFrom(user.home?.server)?.home ?? null;
  if (home && !found.at(home.server)?.link.addresses.length) throw new KeyError("Moved");
  return home;
}

/** The key that replaces all others, with `given` and then any other groups that the user's home lists. */
export async function nextKey(user: User, found: Survey, given: readonly Group[], isAllListed: boolean): Promise<Next> {
  const groups = groupsOf(user, given, found.notes);
  const known = Math.max(found.latest?.keys.number ?? 0, user.key.keys.number);
  const { highest, answering, silent } = await poll(user, groups, known);
  // A home that has lost a part of the list may have lost a key, which only an unlisted group has.
  const next = user.key.replacement(Math.max(highest, found.gap ? numberByClock() : 0));
  const keyring = user.home ? next.atHome(namedHint(user)) : next;
  const { isTaken, refusals, unreached } = await lodgeKey({ ...user, key: keyring }, found, answering);
  const failures = [...refusals, ...found.homes.flatMap(({ error }) => error ?? []), ...silent.values()];
  if (!isTaken) throw failures[0] ?? new KeyError("NobodyToTell");
  // Another device has done without a home, and its groups follow none.
  const isCleared = !isAllListed && found.moveFrom(user.home?.server) !== null;
  const doubt = doubtOf(user, found, isAllListed) ?? unreached ?? (isCleared ? new KeyError("PartialList") : null);
  return { keyring, groups, notes: found.notes, isAllListed, doubt, silent };
}

/**
 * Has the homes take the user's certificate, and `groups` too unless the client's own home does. A key follows from its
 * number, so no device may hold one that a later replacement would not hear of.
 */
async function lodgeKey(user: User, found: Survey, groups: readonly Group[]) {
  const refusals: unknown[] = [];
  const isTaken = (call: Promise<unknown>) =>
    call.then(
      () => true,
      (error: unknown) => void refusals.push(error),
    );
  const residence = residenceAfter(user, found, namedHint(user));
  const appendOrFind = (link: Link) =>
    appendAt(user, link, { residence }).catch(async (error: unknown) => {
      // A home holds its answer for silent authorities, and any answer can be lost.
      const now = error instanceof Unreachable && user.key.phrase && (await recall(user, user.key.phrase, link));
      if (!now || now.keyring.keys.number !== user.key.keys.number) throw error;
    });
  const append = ({ link, held }: Home) => held && isTaken(appendOrFind(link));
  const own = found.at(user.home?.server);
  // An authority goes by a former home's word only once the present one has it.
  const isAtOwn = own && (await append(own));
  const taken = [isAtOwn, ...(await Promise.all(found.homes.filter((it) => it !== own).map(append)))];
  const [unreached] = refusals;
  const present = async (group: Group) => {
    if ((await group.laterKey(user.timeLimitMs)) !== null) throw new Refused("WrongKey");
  };
  if (!isAtOwn) taken.push(...(await each(groupsOf(user, groups, []), (group) => isTaken(present(group)))));
  return { isTaken: taken.includes(true), refusals, unreached };
}

/** Why the user may have a group that is not listed, and follows none of the homes that were read. */
function doubtOf({ key, home, mayLackGroups }: User, { homes, hasMore, gap }: Survey, isAllListed: boolean): unknown {
  const failed = homes.find(({ link, held }) => !held && (!isAllListed || link.server === home?.server));
  // Only a bound id's rosters are sure to name the home.
  const isPartial = hasMore || gap?.kind === "Unfollowed" || (gap && !key.isBound) || (!home && mayLackGroups);
  return failed?.error ?? (isPartial && !isAllListed ? new KeyError("PartialList") : null);
}

/** See `Client.announceKeys`. */
export async function announce(user: User, groups: readonly Group[], replacing: Replacing | null): Promise<Untold> {
  const [ids, untold, { phrase }] = [new Set(groups.map(({ id }) => id)), new Map<Hash, unknown>(), user.key];
  const tell = (group: Group) =>
    group.announceKeys(replacing !== null).catch((error: unknown) => untold.set(group.id, error));
  const atHome = async () => {
    if (!replacing || !phrase) return deposit(user, groups.map(noteOf)).then(() => null);
    const found = await survey(user, phrase);
    const others = groupsOf(user, [], found.notes).filter(({ id }) => !ids.has(id));
    const relisted = relistOwn(user, phrase, found, groups, replacing.isAllListed).catch((error: unknown) => error);
    const [error] = await Promise.all([relisted, each(others, tell)]);
    return replacing.doubt ?? error;
  };
  const [home] = await Promise.all([atHome().catch((error: unknown) => error), each(groups, tell)]);
  // A group admits a key that it has long had just as it does a new one.
  const late = [...(replacing?.silent ?? [])].find(([id]) => !untold.has(id));
  return { home: home ?? late?.[1] ?? null, groups: untold };
}

/** Leaves one note of each group in the home's vault, under the new key, and of each former home that may lack that key. */
async function relistOwn(
  user: User,
  phrase: Phrase,
  found: Survey,
  groups: readonly Group[],
  isAllListed: boolean,
): Promise<void> {
  const own = found.at(user.home?.server);
  if (!own) return;
  if (!own.held) throw own.error;
  // The user gives up only a home that was called, and a page can call none but its own.
  const isKept = ({ link, hint }: Home) => !isAllListed || (link.addresses.length === 0 && hint.addresses.length > 0);
  const untold = found.homes.filter((it) => it !== own && it.held?.keyring.keys.number !== user.key.keys.number);
  const notes = [
    ...untold.filter(isKept).map(({ hint }) => noteOfHome(hint)),
    ...condensed([...found.notes, ...groups.map(noteOf)]),
  ];
  await relist(user, phrase, own.link, own.held.vault, { notes, gap: isAllListed ? null : found.gap });
}
