// The two ways to name a commit. `rules/positions.ts` turns one into the other.

import { type Codec, u64 } from "./bcs.js";

declare const unit: unique symbol;

/** The number of commits before one in its stream. Signed headers, heads and rows have these. After a loss one is used again. */
export type Index = bigint & { readonly [unit]?: "Index" };
/** A commit's lasting name, which every call of this library takes and gives. No `Index` passes for one. */
export type Position = bigint & { readonly [unit]?: "Position" };

export const Index: Codec<Index> = u64;
export const Position: Codec<Position> = u64;
