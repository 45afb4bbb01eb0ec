// What the user's groups know of their keys and homes. A stolen device may have a key, or a home, of which neither this
// device nor any vault has heard.

import type { Hash, Key } from "../wire/state.js";
import type { User } from "./directory.js";
import { Blocked, causes, OverQuota, Refused, Unreachable } from "./errors.js";
import { Group } from "./group.js";

/** Groups that are asked at once. */
const GROUPS_AT_ONCE = 64;
/** How far an authority is believed that the user's key has moved on. A liar could use the numbers up. */
const NUMBERS_BELIEVED = 1024;
/** Stands for the home of a roster that can be read only by way of another. */
const UNSEEN_HOME = "00".repeat(32);

export interface Poll {
  /** The number of the latest key. */
  readonly highest: number;
  /** The groups that have answered, and the home that each is known to name. */
  readonly homes: ReadonlyMap<Hash, Key | null>;
  readonly silent: ReadonlyMap<Hash, unknown>;
}

/** Asks `groups`, when the key with the number `known` is the latest so far. It takes the phrase. */
export async function poll(user: User, groups: readonly Group[], known: number): Promise<Poll> {
  const found = { highest: known, homes: new Map<Hash, Key | null>(), silent: new Map<Hash, unknown>() };
  // A group that shows no row is no sign of a move.
  const own = user.home?.server ?? null;
  const ask = async (group: Group) => {
    const later = await group.laterKey(user.timeLimitMs);
    found.homes.set(group.id, null);
    if (later !== null && (later <= user.key.keys.number || later > known + NUMBERS_BELIEVED)) return;
    found.highest = Math.max(found.highest, later ?? 0);
    const key = later ? user.key.replacement(later - 1) : user.key;
    // A copy reads it, so that the application misses no news that comes with the answer.
    const { streams } = await Group.restore({ ...user, key }, group.save()).snapshot();
    found.homes.set(group.id, streams[0] ? streams[0].member.profile.home : own);
  };
  const fail = (id: Hash, error: unknown) => {
    // Only a key that is news counts against a quota.
    if (error instanceof OverQuota) found.homes.set(id, null);
    else if (error instanceof Unreachable && causes(error.errors).some(isWrongHome)) found.homes.set(id, UNSEEN_HOME);
    else if (error instanceof Blocked && found.homes.has(id)) found.homes.set(id, own);
    else if (!(error instanceof Blocked && error.block.what === "DeletedGroup")) found.silent.set(id, error);
  };
  await each(groups, (group) => ask(group).catch((error: unknown) => fail(group.id, error)));
  return found;
}

function isWrongHome(cause: unknown): boolean {
  return cause instanceof Refused && cause.refusal === "WrongHome";
}

export async function each<T>(groups: readonly Group[], call: (group: Group) => Promise<T>): Promise<T[]> {
  const [results, left] = [new Array<T>(groups.length), groups.entries()];
  const work = async () => {
    for (const [at, group] of left) results[at] = await call(group);
  };
  await Promise.all(Array.from({ length: GROUPS_AT_ONCE }, work));
  return results;
}
