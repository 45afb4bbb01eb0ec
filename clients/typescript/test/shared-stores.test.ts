// Processes that share a store keep each other's follows, unfollows and rewinds, through jumps and losses.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { Losses } from "../src/client/losses.js";
import {
  Client,
  createChannel,
  type Group,
  type Hash,
  listChannels,
  parseLink,
  retractAll,
  SecretKey,
  type Text,
  textOf,
} from "../src/index.js";
import type { Chain } from "../src/verify/chain.js";
import { ZERO } from "../src/wire/state.js";
import { device, joining, repeatAll, said } from "./devices.js";
import { pinned as transport } from "./resident.js";
import { startServers } from "./servers.js";

const limit = { timeout: 300_000 };
const servers = startServers();
after(() => servers.stop());
let sites = 0;

/** A server of its own, and a group there with a moderator. */
async function scene() {
  const name = `Shared${sites++}`;
  const site = await servers.serve(name.toLowerCase(), 3);
  const link = await servers.found(name, site.hint);
  const key = new SecretKey();
  const moe = await joining(link)(new Client({ key, transport }));
  await servers.owner("role", name, key.public, "moderator");
  /** The result restores the server as it is now, and reopens its group. */
  const backUp = async () => {
    const restore = await site.backUp();
    return () => restore().then(site.reopenAnyway);
  };
  return { site, link, moe, backUp };
}

/** Keeps what it is given, and drops what it is told to. */
class App {
  private readonly kept = new Map<string, Text>();

  async read(group: Group): Promise<Hash[]> {
    const removed = [];
    for await (const event of await group.resume()) {
      if (event.kind === "CaughtUp") break;
      if (event.kind === "StreamRemoved") removed.push(event.stream);
      for (const [text, { stream, position }] of event.kind === "Lost" ? this.kept : [])
        if (event.kind === "Lost" && event.stream === stream && event.start <= position && position < event.end)
          this.kept.delete(text);
      for (const text of event.kind === "Commits" ? event.commits.flatMap((it) => textOf(it) ?? []) : [])
        this.kept.set(text.text, text);
    }
    await group.persist();
    return removed;
  }

  textsOf(stream: Hash): string[] {
    return [...this.kept.values()].flatMap((it) => (it.stream === stream ? it.text : [])).sort();
  }
}

test("each process keeps the other's follows and unfollows", limit, async (context) => {
  const { link, moe } = await scene();
  const [news, { start }, app] = [
    await createChannel(moe, "news", "Full"),
    await device(context, joining(link)),
    new App(),
  ];
  const [reader, sender] = [await start(), await start()];
  reader.followChannel(news);
  await app.read(reader);
  await sender.sendText(sender.id, "hello");
  assert.deepEqual(await app.read(sender), []);
  assert.deepEqual([...(await start()).followed], [news]);

  sender.unfollowChannel(news);
  await sender.persist();
  await moe.sendText(news, "read while unfollowed");
  await app.read(reader);
  const next = await start();
  assert.deepEqual([[...next.followed], await app.read(next)], [[], []]);
  next.followChannel(news);
  await app.read(next);
  assert.deepEqual([...(await start()).followed], [news]);
});

test("a process that has only written undoes no rewind", limit, async (context) => {
  const { link, moe, backUp } = await scene();
  const [news, { start }, app] = [
    await createChannel(moe, "news", "Full"),
    await device(context, joining(link)),
    new App(),
  ];
  await moe.sendText(news, "saved");
  const first = await start();
  first.followChannel(news);
  await app.read(first);
  first.unfollowChannel(news);
  await first.persist();
  const sender = await start();
  await (await backUp())();
  await app.read(await start());
  await sender.sendText(sender.id, "hello");
  await sender.persist();
  const last = await start();
  last.followChannel(news);
  await app.read(last);
  assert.deepEqual(app.textsOf(news), ["saved"]);
});

test("a first session's place is stored before it is returned", limit, async (context) => {
  const { link, moe } = await scene();
  const { start } = await device(context, async (client) => {
    const group = await joining(link)(client);
    group.clearCursors();
    return group;
  });
  (await (await start()).resume({ screen: 0 })).close();
  await moe.sendText(moe.id, "!command");
  await Promise.all(Array.from({ length: 60 }, (_, count) => moe.sendText(moe.id, `chat ${count}`)));
  const app = new App();
  await app.read(await start());
  assert.equal(app.textsOf(moe.id)[0], "!command");
});

test("a bot reads a channel that was lost and made again", limit, async (context) => {
  const { link, moe, backUp } = await scene();
  const [bot, restore] = [await (await device(context, joining(link))).start(), await backUp()];
  const session = await bot.resume();
  context.after(() => session.close());
  const texts = session.texts({ inAllChannels: true })[Symbol.asyncIterator]();
  const next = async () => (await texts.next()).value?.text;
  const news = await createChannel(moe, "news", "Full");
  await servers.owner("send", `Shared${sites - 1}/news`, "lost");
  assert.equal(await next(), "lost");
  await restore();
  await servers.owner("send", `Shared${sites - 1}`, "reopened");
  assert.equal(await next(), "reopened");
  const again = next();
  await repeatAll(moe);
  await moe.sendText(news, "again");
  assert.equal(await again, "again");
});

test("retracting all drops a text whose channel is lost, and a lost return is repeated", limit, async (context) => {
  const { link, moe, backUp } = await scene();
  const { client, start } = await device(context, joining(link));
  const [group, restore] = [await start(), await backUp()];
  await group.leave(group.id);
  (await group.join(parseLink(link))).close();
  await group.sendText(await createChannel(moe, "news", "Full"), "regretted");
  await restore();
  await retractAll(group, group.id);
  await group.setName("Robert");
  await repeatAll(moe);
  await repeatAll(group);
  const [news] = (await listChannels(moe)).keys();
  assert.deepEqual(await said(group, news), []);
  assert.ok(await moe.member(moe.id, client.keyring.public));
});

test("a stored head is placed by the jumps that were stored with it", () => {
  const jumped = (position: bigint) => ({
    numberings: [[ZERO, { losses: [], base: 0n, jumps: [{ index: 2n, position }] }]] as const,
    aside: [],
  });
  const [losses, chain] = [new Losses(), { tenures: [{ record: ZERO, loss: 0 }] } as unknown as Chain];
  losses.merge(null, jumped(1n << 29n));
  losses.setAside(chain, [{ stream: ZERO, position: 3n, id: ZERO, tenure: 0 }], [], jumped(1n << 28n));
  assert.equal(losses.saved().aside[0]?.[0].position, (1n << 28n) + 1n);
});

test("what 0.7.0 saved follows the channels that it had read", () => {
  const read = (name: string) =>
    readFileSync(new URL(`../../../fixtures/follows-0.7.0/${name}`, import.meta.url), "utf8");
  const client = new Client({ key: new SecretKey(), transport });
  const group = client.restore(read("typescript.txt"));
  for (const it of [group, client.restore(group.save())])
    assert.deepEqual([...it.followed], [read("followed.txt").trim()]);
});

for (const seed of [1, 2])
  test(`two processes in a mix of follows, jumps and losses: seed ${seed}`, limit, async (context) => {
    let state = seed * 7919;
    const below = (count: number) => {
      state = (state * 48_271) % 2_147_483_647;
      return state % count;
    };
    const { site, link, moe, backUp } = await scene();
    const channels = [await createChannel(moe, "one", "Full"), await createChannel(moe, "two", "SinceJoin")];
    const [{ start }, app, followed] = [await device(context, joining(link)), new App(), new Set(channels)];
    const first = await start();
    for (const channel of channels) first.followChannel(channel);
    await app.read(first);
    const processes = [first, await start()];
    let restore = await backUp();
    for (let step = 0; step < 60; step++) {
      const [at, channel] = [below(2), channels[below(2)] as Hash];
      const group = processes[at] as Group;
      const choose = async (follows: boolean) => {
        group[follows ? "followChannel" : "unfollowChannel"](channel);
        followed[follows ? "add" : "delete"](channel);
        await group.persist();
      };
      const post = () => servers.owner("send", `Shared${sites - 1}/${channel}`, `text ${step}`);
      const often = [post, post, () => choose(true), () => choose(false), () => app.read(group), () => app.read(group)];
      const acts: (() => Promise<unknown>)[] = [
        ...often,
        () => group.sendText(group.id, `own ${step}`).then(() => group.persist()),
        async () => processes.splice(at, 1, await start()),
      ];
      if (step % 20 === 6) await site.kill().then(site.start);
      else if (step % 20 === 10) restore = await backUp();
      else if (step % 20 === 15) await restore();
      else await acts[below(acts.length)]?.();
      assert.deepEqual(new Set((await start()).followed), followed, `step ${step}`);
    }
    const last = await start();
    for (const channel of channels) last.followChannel(channel);
    await app.read(last);
    for (const channel of channels) assert.deepEqual(app.textsOf(channel), (await said(last, channel)).sort());
  });
