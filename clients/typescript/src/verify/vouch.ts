import { hash } from "../rules/hashes.js";
import type { Claim } from "../rules/keys.js";
import type { Staple } from "../wire/vouches.js";
import type { Chain } from "./chain.js";

/** What must hold for a staple to show that its witness knew nothing beyond `chain`. Null if the chain lacks its record. */
export function claimOf({ witness, time, record, path, signature }: Staple, chain: Chain): Claim | null {
  // The lower hash goes first, so a path needs no directions.
  const parent = (one: string, other: string) => hash.vouchNode(one < other ? [one, other] : [other, one]);
  const root = path.reduce(parent, hash.vouchLeaf(record));
  return chain.has(record) ? [witness, hash.vouch({ witness, time, root }), signature] : null;
}
