import type { Codec } from "../wire/bcs.js";
import { type Hash, type Key, type Token, ZERO } from "../wire/state.js";
import { hash } from "./hashes.js";

export type Row<V> = readonly [Key, V];

export const LAST_PATH: Hash = "ff".repeat(32);

function pathNumber(path: Hash): bigint {
  return BigInt(`0x${path}`);
}

export function pathAfter(path: Hash): Hash | null {
  return path === LAST_PATH ? null : (pathNumber(path) + 1n).toString(16).padStart(64, "0");
}

/** Every row whose path is from `first` to `last`, or is one of a list. Null if the proof fails. */
export function provenRows<V>(
  value: Codec<V>,
  tokens: readonly Token<V>[],
  root: Hash,
  paths: { first: Hash; last: Hash } | Hash[],
  hashed = (row: V) => row,
): Row<V>[] | null {
  const ranges = Array.isArray(paths) ? paths.map((path) => ({ first: path, last: path })) : [paths];
  const all = ranges.map(({ first, last }) => [pathNumber(first), pathNumber(last)] as const);
  const meeting = (wanted: typeof all, low: bigint, high: bigint) =>
    wanted.filter(([first, last]) => low <= last && high >= first);
  const leafHash = hash.mapLeaf(value);
  const rows: Row<V>[] = [];
  let used = 0;

  // The region halves at each level, so this goes at most 256 deep.
  function node(low: bigint, high: bigint, above: typeof all): Hash | null {
    const token = tokens[used++];
    if (!token) return null;
    const wanted = meeting(above, low, high);
    switch (token.kind) {
      case "Empty":
        return ZERO;
      case "Pruned":
        return wanted.length > 0 ? null : token.value;
      case "Leaf": {
        const path = pathNumber(hash.mapPath(token.key));
        if (path < low || path > high) return null;
        if (meeting(wanted, path, path).length > 0) rows.push([token.key, token.value]);
        return leafHash([token.key, hashed(token.value)]);
      }
      case "Branch": {
        if (low === high) return null;
        const middle = (low + high) / 2n;
        const left = node(low, middle, wanted);
        const right = left && node(middle + 1n, high, wanted);
        return left && right && hash.mapBranch([left, right]);
      }
    }
  }

  return node(0n, pathNumber(LAST_PATH), all) === root && used === tokens.length ? rows : null;
}
