import assert from "node:assert/strict";
import { test } from "node:test";
import { Receipts } from "../src/client/receipts.js";
import { headNamedBy } from "../src/rules/tip.js";
import { Tree } from "../src/rules/tree.js";
import type { Head, Header } from "../src/wire/entries.js";
import { type Hash, ZERO } from "../src/wire/state.js";

/** The positions kept after receipts for 0..5, whose trees have `leaf` for each earlier id. */
function kept(leaf: (head: Head) => Hash): bigint[] {
  const receipts = new Receipts();
  const same = { stream: ZERO, tenure: 0, time: 0, class: "Message", state: ZERO, author: ZERO, entry: ZERO } as const;
  let [tree, previous] = [Tree.EMPTY, ZERO];
  receipts.trees.set(ZERO, tree);
  for (let position = 0n; position < 5n; position++) {
    const header: Header = { ...same, position, previous, tree: tree.root(), messages: position + 1n };
    const head = headNamedBy(header);
    receipts.receive(header, { ...head, tenure: 0 });
    [tree, previous] = [tree.push(leaf(head)), head.id];
  }
  return receipts.all().map(({ position }) => position);
}

test("a receipt stands for those before it only if its tree holds them", () => {
  assert.deepEqual(
    kept(({ id }) => id),
    [4n],
  );
  assert.deepEqual(
    kept(({ id, position }) => (position === 2n ? ZERO : id)),
    [2n, 3n, 4n],
  );
});
