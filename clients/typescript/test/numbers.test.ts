// An index does not pass for a position. The compiler checks that, in `npm run check`.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Commit, Group, Index, Position } from "../src/index.js";
import { admitsJump, Numbering } from "../src/rules/positions.js";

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

test("a stream that has used up its jumps has more after a loss", () => {
  const far = 1n << 28n;
  const jumps = Array.from({ length: 1024 }, (_, at) => ({
    index: BigInt(at),
    position: BigInt(at + 1) * (far + 1n) - 1n,
  }));
  assert.equal(admitsJump(jumps, { loss: 0 }, 1024n, 1024n + 1025n * far), false);
  assert.equal(admitsJump(jumps, { loss: 1 }, 1025n, (1n << 40n) + 1025n + far), true);
});
