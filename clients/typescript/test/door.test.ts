// Previews, passes, lasting links and timeouts against real servers.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Client, createChannel, parseHint, passFor, SecretKey } from "../src/index.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };

function user(name: string) {
  const key = new SecretKey();
  const client = new Client({ key, transport: pinned, name });
  const join = async (link: string) => {
    const { group, session } = await client.join(link);
    session.close();
    return group;
  };
  return { client, join, key: key.public };
}

test("the guide's gate admits one key, once", limit, async () => {
  const read = (path: string) => readFileSync(new URL(path, import.meta.url), "utf8");
  const source = read("../examples/gate.mjs");
  assert.ok(read("../../../docs/guide.md").includes(source));
  const library = JSON.stringify(import.meta.resolve("../src/index.ts"));
  const { gate } = await import(`data:text/javascript,${encodeURIComponent(source.replace('"guildhall"', library))}`);

  const [ada, bob, eve] = [user("ada"), user("bob"), user("eve")];
  const group = await ada.client.found(parseHint(cluster.ember), "Club", "Full");
  const link = await group.lastingInvite();
  const admit = (key: string) => gate(link, key, () => key === bob.key);
  assert.equal(await admit(eve.key), null);
  const pass = await admit(bob.key);
  await assert.rejects(eve.join(pass), { refusal: "PassInvalid" });
  await bob.join(pass);
  await group.write(group.id, { kind: "Kick", user: bob.key });
  await assert.rejects(bob.join(pass), { refusal: "PassInvalid" });
  const late = passFor(link, eve.key, (await group.time()) - 1);
  await assert.rejects(eve.join(late), { refusal: "PassInvalid" });
});

test("a preview and a timeout hold through a handoff", limit, async () => {
  const [link, bob, moe] = [await cluster.found("Porch"), user("bob"), user("moe")];
  await assert.rejects(bob.client.preview(link), { refusal: "NoPreview" });
  await cluster.owner("settings", "Porch", "--preview", "true", "--topic", "chess");
  const [bobs, moes] = [await bob.join(link), await moe.join(link)];
  await cluster.owner("role", "Porch", "moe", "moderator");
  const channel = await createChannel(moes, "news", "Full");
  const { position } = await bobs.sendText(channel, "spam");
  await moes.timeOut(bob.key, 3600);
  await cluster.owner("handoff", "Porch", cluster.frost);

  const { name, topic, members } = await user("eve").client.preview(link);
  assert.deepEqual([name, topic, Number(members)], ["Porch", "chess", 3]);
  assert.deepEqual([...(await bobs.timeouts())], [[bob.key, await bobs.timeoutOf(bob.key)]]);
  assert.equal(await bobs.timeoutOf(moe.key), null);
  for (const stream of [bobs.id, channel]) await assert.rejects(bobs.sendText(stream, "more"), /timed you out/);
  await bobs.retract(channel, position);
  await moes.liftTimeout(bob.key);
  await bobs.sendText(channel, "sorry");
});
