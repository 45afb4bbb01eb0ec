// What the user's groups know of their keys. A stolen device may have one that no home has heard of.

import type { Hash } from "../wire/state.js";
import type { User } from "./directory.js";
import { Blocked, OverQuota } from "./errors.js";
import type { Group } from "./group.js";

/** Groups that are asked at once. */
const GROUPS_AT_ONCE = 64;
/** How far an authority is believed that the user's key has moved on. A liar could use the numbers up. */
const NUMBERS_BELIEVED = 1024;
/** The start of 2020. */
const FIRST_SECOND = 1_577_836_800;

export interface Poll {
  /** The number of the latest key. */
  readonly highest: number;
  readonly answering: readonly Group[];
  readonly silent: ReadonlyMap<Hash, unknown>;
}

/** A key's number that no earlier replacement has had. A wrong clock leaves half of them. */
export function numberByClock(): number {
  return Math.min(Math.max(Math.floor(Date.now() / 1000) - FIRST_SECOND, 0), 2 ** 31);
}

/** Asks `groups`, when the key with the number `known` is the latest so far. */
export async function poll({ timeLimitMs }: User, groups: readonly Group[], known: number): Promise<Poll> {
  const believed = Math.max(known, numberByClock()) + NUMBERS_BELIEVED;
  const found = { highest: known, answering: [] as Group[], silent: new Map<Hash, unknown>() };
  await each(groups, async (group) => {
    try {
      const later = (await group.laterKey(timeLimitMs)) ?? 0;
      if (later <= believed) found.highest = Math.max(found.highest, later);
      found.answering.push(group);
    } catch (error) {
      // Only a key that is news counts against a quota.
      if (error instanceof OverQuota) found.answering.push(group);
      else if (!(error instanceof Blocked && error.block.what === "DeletedGroup")) found.silent.set(group.id, error);
    }
  });
  return found;
}

export async function each<T>(groups: readonly Group[], call: (group: Group) => Promise<T>): Promise<T[]> {
  const [results, left] = [new Array<T>(groups.length), groups.entries()];
  const work = async () => {
    for (const [at, group] of left) results[at] = await call(group);
  };
  await Promise.all(Array.from({ length: GROUPS_AT_ONCE }, work));
  return results;
}
