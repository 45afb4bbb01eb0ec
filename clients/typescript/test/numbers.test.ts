// An index does not pass for a position. The compiler checks that, in `npm run check`.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Commit, Group, Index, Position } from "../src/index.js";
import { Numbering } from "../src/rules/positions.js";

export function mistakes(group: Group, { header, index, stream, position }: Commit, numbering: Numbering): unknown[] {
  return [
    // @ts-expect-error
    group.retract(stream, header.position),
    // @ts-expect-error
    group.pages(stream, index),
    // @ts-expect-error
    numbering.position(position),
  ];
}

test("a numbering turns each into the other", () => {
  const numbering = new Numbering([3n], 1n << 40n);
  const position: Position = numbering.position(4n);
  const index: Index = numbering.index(position);
  assert.deepEqual([position, index], [(1n << 40n) + 4n, 4n]);
});
