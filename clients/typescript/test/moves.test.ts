// Servers change their addresses and members their homes, and nobody loses the way to a group.

import assert from "node:assert/strict";
import { test } from "node:test";
import { readSaved } from "../src/client/saved.js";
import { SecretKey } from "../src/index.js";
import type { Frame } from "../src/wire/frames.js";
import { type Answer, cardAt, chainFrame, framed, scene, signedAnswer, sleep } from "./scene.js";

const home = { server: new SecretKey().public, addresses: ["h:0"] };

test("a member with no home learns new addresses while they write", async (context) => {
  const first = cardAt(["a:0", "a:1"], 1n);
  let card = first;
  const answer: Answer = (_, it) => [
    framed(signedAnswer(it), { vouches: [], chain: { skipped: 1, records: [], card } }),
  ];
  const { group, settled, write, located } = await scene(context, answer, {}, () => chainFrame(0, first));
  await settled(write(1));
  assert.deepEqual(
    located.map(({ address }) => address),
    ["s1"],
  );
  card = cardAt(["a:0", "b:1"], 2n);
  await settled(write(2));
  assert.deepEqual(group.card?.value.hint.addresses, ["a:0", "b:1"]);
});

test("a saved group names the home, which may not be the user's next time", async (context) => {
  const { group } = await scene(context, () => null, { home });
  assert.deepEqual(readSaved(group.save()).hints.at(-1), home);
});

test("new addresses serve each of a client's groups at that server", async (context) => {
  let card = cardAt(["a:0", "a:1"], 1n);
  const source = (): Frame => chainFrame(0, card);
  const { client, group, settled, write } = await scene(context, (_, it) => signedAnswer(it), {}, source);
  const saved = group.save();
  card = cardAt(["a:0", "b:1"], 2n);
  await settled(sleep(3000).then(() => write(1).then(() => sleep(100))));
  for (const { card } of [group, client.restore(saved)]) assert.deepEqual(card?.value.hint.addresses, ["a:0", "b:1"]);
});
