// A history that is merely shorter leaves evidence too.

import assert from "node:assert/strict";
import { test } from "node:test";
import { verifyEvidence } from "../src/index.js";
import { Forger, puppet, text } from "./forger.js";

test("the first answer that takes a head back is evidence, also after a restart", async () => {
  const forger = new Forger();
  const [group, shorter] = [forger.group(), forger.wide.copy()];
  forger.wide.write(puppet, text("taken back"));
  await group.snapshot();
  forger.streams = [shorter];
  const restored = forger.client.restore(group.save());
  await assert.rejects(group.snapshot());
  await assert.rejects(restored.read(group.id, { kind: "From", start: 0n, count: 1 }));
  for (const { evidence } of [group, restored]) {
    const { position, tenures } = verifyEvidence(evidence ?? assert.fail("no evidence"));
    assert.deepEqual([position, tenures], [1n, [0, 0]]);
  }
});
