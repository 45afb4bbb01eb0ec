// Servers change their addresses and members their homes, and nobody loses the way to a group.

import assert from "node:assert/strict";
import { test } from "node:test";
import { readSaved } from "../src/client/saved.js";
import { SecretKey } from "../src/index.js";
import type { Frame } from "../src/wire/frames.js";
import { cardAt, chainFrame, scene, signedAnswer, sleep } from "./scene.js";

const home = { server: new SecretKey().public, addresses: ["h:0"] };

test("a member with no home learns new addresses while they write", async (context) => {
  let card = cardAt(["a:0", "a:1"], 1n);
  const source = (): Frame => chainFrame(0, card);
  const { group, settled, write, located } = await scene(context, (_, it) => signedAnswer(it), {}, source);
  await settled(write(1));
  assert.deepEqual(
    located.map(({ address }) => address),
    ["s1"],
  );
  card = cardAt(["a:0", "b:1"], 2n);
  await settled(sleep(3000).then(() => write(2).then(() => sleep(100))));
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
