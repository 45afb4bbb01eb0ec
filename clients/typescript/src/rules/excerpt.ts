// A statement signs a Merkle root of its heads, so that one head can be kept and shown without the others.

import type { Head } from "../wire/entries.js";
import type { Statement } from "../wire/frames.js";
import { type Signed, ZERO } from "../wire/state.js";
import { headLevels } from "./hashes.js";

/** For each of several heads, a statement of that head alone. The signature holds for it if it was made over the root. */
export function excerpts({ value, signature }: Signed<Statement>): (head: Head) => Signed<Statement> | undefined {
  const below = headLevels(value.heads).slice(0, -1);
  const places = new Map(value.heads.map(({ id }, index) => [id, index]));
  return ({ id }) => {
    const index = places.get(id);
    if (index === undefined || below.length === 0) return undefined;
    const siblings = below.map((level, depth) => level[(index >> depth) ^ 1] ?? ZERO);
    const verdicts = [...value.verdicts, { kind: "Among", index, siblings } as const];
    return { value: { ...value, heads: value.heads.slice(index, index + 1), verdicts }, signature };
  };
}
