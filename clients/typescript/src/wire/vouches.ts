// The formats of what a reader wants stapled to an answer, and of what it gets. Both travel as additions.

import { type Infer, list, option, pair, struct, u32, u64 } from "./bcs.js";
import { ChainPart } from "./records.js";
import { Hash, Key, Signature } from "./state.js";

export const STAPLES_ADDITION = 1;
export const WANTED_VOUCHES_MAX = 16;

/** At `time`, each record under `root` was the last that `witness` knew of its group. */
export const Vouch = struct({ witness: Key, time: u32, root: Hash });

export const Staple = struct({ witness: Key, time: u32, record: Hash, path: list(Hash, 24), signature: Signature });
export type Staple = Infer<typeof Staple>;

/** `held` is how many records the reader has, and the serial of its card of the authority. */
export const Wanted = struct({ witnesses: list(Key, WANTED_VOUCHES_MAX), held: option(pair(u32, u64)) });
export type Wanted = Infer<typeof Wanted>;

export const Staples = struct({ vouches: list(Staple, WANTED_VOUCHES_MAX), chain: option(ChainPart) });
export type Staples = Infer<typeof Staples>;
