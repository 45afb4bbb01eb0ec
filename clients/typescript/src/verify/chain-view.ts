// What the rules for records, settlements and disputes read of a chain. `Chain` verifies by those rules.

import type { ChainRecord } from "../wire/records.js";
import type { Hash, Key } from "../wire/state.js";

/** One server's term as the authority. `key` signs its statements. */
export interface Tenure {
  readonly number: number;
  readonly server: Key;
  readonly key: Key;
  /** The group's owner when it began. */
  readonly owner: Key;
  /** The hash of the record that began it. Only this names it: a dishonest predecessor can make another with the same
   * number, and even with the same key. */
  readonly record: Hash;
  /** The latest loss number up to this tenure, or 0. */
  readonly loss: number;
  /** If it began with a loss, the time of the copy that it went on from. */
  readonly copied: number | null;
}

/** How another chain of the same group compares with one's own. */
export type Contest = "Known" | "Longer" | "Wins" | "Loses" | "Undecided";

/** What a chain's owners have provided for. */
export interface Provisions {
  /** The key that signs for the owner in the chain: their first, or their recovery key. */
  readonly owner_key: Key;
  /** Whether the last tenure's server may declare a loss by itself, while there is no standby. */
  readonly has_standing_order: boolean;
  /** The server that keeps a copy, from which the owner can have the group rescued. */
  readonly standby: Key | null;
}

/** A chain as far as it has been linked. See `Chain`. */
export interface ChainView {
  readonly group: Hash;
  readonly records: readonly ChainRecord[];
  readonly hashes: readonly Hash[];
  readonly owner: Key;
  readonly provisions: Provisions;
  readonly tenures: readonly Tenure[];
  readonly current: Tenure;
  readonly last: Hash;
  readonly lastStrong: Hash;
  has(record: Hash): boolean;
  partsFrom(other: ChainView): number | null;
  contest(other: ChainView): Contest;
}
