// A former authority goes on answering, and a hint knows better. Against mock servers in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { signEntry } from "../src/rules/entry.js";
import { type Answer, chainFrame, home, id, scene, signedAnswer, sleep } from "./scene.js";

/** Each server signs for its own tenure, and the home for the one that it is asked for. */
function tenureOf(...[address, request]: Parameters<Answer>): 0 | 1 {
  return address[0] === "s" || (request.kind === "ViaHome" && request.lookup.value.tenure > 0) ? 1 : 0;
}

const answer: Answer = (address, request) => signedAnswer(request, tenureOf(address, request));

for (const [way, options, freshMs] of [
  ["direct", {}, 10_000],
  ["through a home that has missed it too", { home }, 600_000],
] as const) {
  test(`a member who missed a handoff gets no receipt of the former authority, ${way}`, async (context) => {
    let hasMoved = false;
    // The hint is slower than the former authority, and its first replica is frozen.
    const source: Answer = (address) =>
      address[0] !== "s" || !hasMoved ? chainFrame(0) : address === "s1" ? null : [200, chainFrame(1)];
    const { write, settled, asked, located } = await scene(context, answer, options, source);
    // The last request is the one that got the receipt.
    const tenure = async (position: number) => {
      assert.ok(Array.isArray(await settled(write(position))));
      const { address, request } = asked.at(-1) ?? assert.fail();
      return tenureOf(address, request);
    };
    assert.deepEqual([await tenure(1), await tenure(2), located.length], [0, 0, 1]);
    hasMoved = true;
    context.mock.timers.tick(freshMs);
    assert.equal(await tenure(3), 1);
  });
}

test("a silent hint costs one second, once", async (context) => {
  const { write, settled } = await scene(context, answer, {}, (address) => (address[0] === "s" ? null : chainFrame(0)));
  for (const [position, expectedMs] of [1000, 0, 0, 0].entries()) {
    const began = Date.now();
    assert.ok(Array.isArray(await settled(write(position))));
    assert.equal(Date.now() - began, expectedMs);
    await settled(sleep(7000));
  }
});

test("a hint that was silent in the last run costs the next run nothing", async (context) => {
  const source: Answer = (address) => (address[0] === "s" ? null : chainFrame(0));
  const { key, transport, group, write, settled } = await scene(context, answer, {}, source);
  assert.ok(Array.isArray(await settled(write(1))));
  // Long enough for the question to the hint to end in silence.
  await settled(sleep(11_000));
  const restored = new Client({ key, transport }).restore(group.save());
  const entry = signEntry(key, id, id, { kind: "Message", content_type: "", body: Uint8Array.of(2) }, 0);
  const began = Date.now();
  assert.ok(Array.isArray(await settled(restored.submit([entry]))));
  const waitedMs = Date.now() - began;
  assert.equal(waitedMs, 0, `the next run waited ${waitedMs} ms`);
});

test("two short silences an hour apart are not taken for a long one", async (context) => {
  let isBack = false;
  const source: Answer = (address) => (address[0] !== "s" ? chainFrame(0) : isBack ? [200, chainFrame(1)] : null);
  const { key, transport, group, write, settled } = await scene(context, answer, {}, source);
  assert.ok(Array.isArray(await settled(write(1))));
  let restored = group;
  for (const gapMs of [3_600_000, 90_000]) {
    restored = new Client({ key, transport }).restore(restored.save());
    await settled(sleep(11_000));
    context.mock.timers.tick(gapMs);
    isBack = gapMs === 90_000;
    const entry = signEntry(key, id, id, { kind: "Message", content_type: "", body: Uint8Array.of(isBack ? 3 : 2) }, 0);
    assert.ok(Array.isArray(await settled(restored.submit([entry]))));
  }
  assert.equal(restored.chain?.current.number, 1);
});

test("a later run waits again for a hint that was silent, and hears of a handoff", async (context) => {
  let isBack = false;
  const source: Answer = (address) => (address[0] !== "s" ? chainFrame(0) : isBack ? [200, chainFrame(1)] : null);
  const { key, transport, group, write, settled } = await scene(context, answer, {}, source);
  assert.ok(Array.isArray(await settled(write(1))));
  const restored = new Client({ key, transport }).restore(group.save());
  await settled(sleep(30_000));
  isBack = true;
  const entry = signEntry(key, id, id, { kind: "Message", content_type: "", body: Uint8Array.of(2) }, 0);
  assert.ok(Array.isArray(await settled(restored.submit([entry]))));
  assert.equal(restored.chain?.current.number, 1);
});
