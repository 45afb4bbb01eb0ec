// Channels against real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  archiveChannel,
  Client,
  clearAuthors,
  createChannel,
  type Event,
  type Group,
  type Hash,
  listChannels,
  purgeAuthors,
  renameChannel,
  retractAll,
  SecretKey,
  type Session,
  textOf,
} from "../src/index.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";

async function join(link: string, name: string) {
  const key = new SecretKey();
  const client = new Client({ key, transport: pinned, name });
  const { group, session } = await client.join(link);
  session.close();
  return { client, group, key: key.public };
}

async function moderated(name: string) {
  const link = await cluster.found(name);
  const { group } = await join(link, "moe");
  await cluster.owner("role", name, "moe", "moderator");
  return { link, moe: group };
}

async function texts(group: Group, stream: Hash): Promise<string[]> {
  const all = [];
  for await (const page of group.pages(stream)) all.push(...page.flatMap((commit) => textOf(commit)?.text ?? []));
  return all;
}

/** Reads on until `isLast`, and gives the texts on the way. */
async function until(session: Session, isLast: (event: Event, texts: string[]) => boolean): Promise<string[]> {
  const [events, all] = [session[Symbol.asyncIterator](), [] as string[]];
  for (;;) {
    const { value, done } = await events.next();
    assert.ok(!done && value.kind !== "Reconnecting", value?.cause);
    if (value.kind === "Commits") all.push(...value.commits.flatMap((commit) => textOf(commit)?.text ?? []));
    if (isLast(value, all)) return all;
  }
}

const has = (text: string) => (_: Event, all: string[]) => all.includes(text);

test("a member lists channels and reads each from their floor, also after a purge", { timeout: 120_000 }, async () => {
  const { link, moe } = await moderated("Listed");
  const [news, help] = [await createChannel(moe, "news", "Full"), await createChannel(moe, "help", "SinceJoin")];
  for (const channel of [news, help]) await moe.sendText(channel, "early");
  const [bob, eve] = [await join(link, "bob"), await join(link, "eve")];
  assert.deepEqual(await texts(bob.group, help), []);
  for (const channel of [news, help]) await eve.group.sendText(channel, "spam");
  assert.deepEqual([await texts(bob.group, news), await texts(bob.group, help)], [["early", "spam"], ["spam"]]);

  assert.equal(await purgeAuthors(moe, moe.id, new Set([eve.key])), 3);
  assert.deepEqual([await texts(bob.group, news), await texts(bob.group, help)], [["early"], []]);
  await assert.rejects(createChannel(bob.group, "mine", "Full"), { refusal: "NotAllowed" });
  await renameChannel(moe, help, "attic");
  await archiveChannel(moe, help);
  await assert.rejects(bob.group.sendText(help, "late"), /archived/);
  const rows = [...(await listChannels(bob.group))].map(([id, { name, is_archived }]) => [id, name, is_archived]);
  assert.deepEqual(rows, [
    [news, "news", false],
    [help, "attic", true],
  ]);
});

for (const mode of ["Full", "Messages"] as const)
  test(`a ${mode} session follows channels through a restore, until a ban`, { timeout: 120_000 }, async () => {
    const { link, moe } = await moderated(`Followed${mode}`);
    const [news, help] = [await createChannel(moe, "news", "Full"), await createChannel(moe, "help", "SinceJoin")];
    for (const channel of [news, help]) await moe.sendText(channel, "early");
    const bob = await join(link, "bob");
    let session = await bob.group.resume({ mode });
    await until(session, ({ kind }) => kind === "CaughtUp");
    for (const channel of [news, help]) bob.group.followChannel(channel);
    assert.deepEqual(await until(session, ({ kind }) => kind === "CaughtUp"), ["early"]);
    await moe.sendText(help, "live");
    assert.deepEqual(await until(session, has("live")), ["live"]);
    bob.group.unfollowChannel(news);
    await until(session, (event) => event.kind === "StreamRemoved" && event.stream === news);
    await until(session, ({ kind }) => kind === "CaughtUp");
    session.close();

    await moe.sendText(news, "unfollowed");
    await moe.sendText(help, "while away");
    const restored = bob.client.restore(bob.group.save());
    assert.deepEqual([...restored.followed], [help]);
    session = await restored.resume({ mode });
    assert.deepEqual(await until(session, ({ kind }) => kind === "CaughtUp"), ["while away"]);
    await moe.write(moe.id, { kind: "Ban", user: bob.key });
    await moe.sendText(help, "secret");
    assert.deepEqual(await until(session, (event) => event.kind === "StreamRemoved" && event.stream === help), []);
  });

test("each channel has its own mode, and a change of the list is told", { timeout: 120_000 }, async () => {
  const { link, moe } = await moderated("Moded");
  const [news, quiet] = [await createChannel(moe, "news", "Full"), await createChannel(moe, "quiet", "Full")];
  const { group } = await join(link, "bob");
  group.followChannel(news);
  group.followChannel(quiet, "Heads");
  const session = await group.resume();
  await until(session, ({ kind }) => assert.notEqual(kind, "Channels") ?? kind === "CaughtUp");
  const { position } = await moe.sendText(quiet, "only counted");
  const isCounted = (event: Event) => event.kind === "Commits" && event.stream === quiet && event.end > position;
  assert.deepEqual(await until(session, isCounted), []);
  await moe.sendText(news, "read");
  assert.deepEqual(await until(session, has("read")), ["read"]);
  group.followChannel(quiet, "Messages");
  assert.deepEqual(await until(session, ({ kind }) => kind === "CaughtUp"), ["only counted"]);

  await renameChannel(moe, news, "olds");
  await until(session, ({ kind }) => kind === "Channels");
  assert.equal((await listChannels(group)).get(news)?.name, "olds");
  session.close();
});

const NEWEST = { kind: "Before", end: 2n ** 53n, count: 1 } as const;
const post = (group: Group, stream: Hash, text: string, count: number) =>
  Promise.all(Array.from({ length: count }, () => group.sendText(stream, text)));

test("texts begin at the join in a channel that is followed late", { timeout: 240_000 }, async () => {
  const { link, moe } = await moderated("Late");
  const [news, help] = [await createChannel(moe, "news", "Full"), await createChannel(moe, "help", "SinceJoin")];
  for (const channel of [news, help]) await post(moe, channel, "before the bot", 60);
  // Time counts in seconds, so the join must be in a later one.
  const timeOf = async (stream: Hash) => (await moe.read(stream, NEWEST)).page[0]?.header.time ?? assert.fail();
  for (const time = await timeOf(news); (await timeOf(moe.id)) <= time; await setTimeout(200))
    await moe.sendText(moe.id, "wait");
  const { group } = await join(link, "bot");
  for (const channel of [news, help]) await post(moe, channel, "!command", 70);
  for (const [channel, mode] of [
    [news, "Full"],
    [help, "Messages"],
  ] as const) {
    await moe.sendText(channel, "end");
    if (mode === "Full") group.followChannel(channel);
    const [session, seen] = [await group.resume({ mode }), [] as string[]];
    group.followChannel(channel);
    for await (const { stream, text } of session.texts())
      if (stream === channel && seen.push(text) && text === "end") break;
    assert.deepEqual(seen, [...Array(70).fill("!command"), "end"]);
  }
});

test("texts of all channels include one that is made meanwhile, or while the bot is away", {
  timeout: 240_000,
}, async () => {
  const { link, moe } = await moderated("Every");
  const { group } = await join(link, "bot");
  const commanded = async () => {
    const channel = await createChannel(moe, "new", "Full");
    await post(moe, channel, "!command", 70);
    await moe.sendText(channel, "end");
  };
  for (let run = 0; run < 2; run++) {
    await commanded();
    const seen: string[] = [];
    for await (const { text } of (await group.resume()).texts({ inAllChannels: true })) {
      if (seen.push(text) === 142) break;
      if (text === "end") await commanded();
    }
    const each = [...Array(70).fill("!command"), "end"];
    assert.deepEqual(seen, [...each, ...each]);
    // The last text does not count as handled, since no next one was asked for.
    for await (const event of await group.resume()) if (event.kind === "CaughtUp") break;
  }
});

test("retracting all in the group covers its channels", { timeout: 120_000 }, async () => {
  const { link, moe } = await moderated("Regret");
  const [news, { group }] = [await createChannel(moe, "news", "Full"), await join(link, "bob")];
  await Promise.all([group.sendText(group.id, "mine"), group.sendText(news, "mine"), moe.sendText(news, "hers")]);
  assert.equal(await retractAll(group, group.id), 3, "two messages and a name");
  assert.deepEqual(await texts(moe, news), ["hers"]);
});

test("a channel that is followed while a session opens is in it", { timeout: 120_000 }, async () => {
  const { link, moe } = await moderated("Racing");
  const [news, { group }] = [await createChannel(moe, "news", "Full"), await join(link, "bob")];
  await moe.sendText(news, "early");
  const opening = group.resume();
  group.followChannel(news);
  const session = await opening;
  await until(session, has("early"));
  session.close();
});

test("an inbox counts a newly followed channel at once, and from the join", { timeout: 120_000 }, async (context) => {
  const { link, moe } = await moderated("Counted");
  const news = await createChannel(moe, "news", "Full");
  await post(moe, news, "before the join", 5);
  const timeOf = async (stream: Hash) => (await moe.read(stream, NEWEST)).page[0]?.header.time ?? assert.fail();
  for (const time = await timeOf(news); (await timeOf(moe.id)) <= time; await setTimeout(200))
    await moe.sendText(moe.id, "wait");
  const { client, group } = await join(link, "bob");
  await post(moe, news, "after it", 3);
  const inbox = client.inbox([group]);
  context.after(() => inbox.close());
  for await (const { stream, count } of inbox) {
    if (stream === news) return assert.equal(count, 3);
    group.followChannel(news);
  }
  assert.fail("the inbox has ended");
});

test("no circle is said to be made under the id of a message", { timeout: 120_000 }, async (context) => {
  const { outbox, id } = (await moderated("Reused")).moe;
  context.after(() => outbox.close());
  await outbox.addText("id", id, "public");
  await assert.rejects(outbox.createCircle("id", "private"), RangeError);
});

test("a clean-up names the channel whose spam may lie below the floor", { timeout: 120_000 }, async () => {
  const { link, moe } = await moderated("Floored");
  const chat = await createChannel(moe, "chat", "SinceJoin");
  const spammer = async (name: string) => {
    const { group, key } = await join(link, name);
    await group.sendText(chat, "spam");
    return new Set([key]);
  };
  const [early, { group: max }, late] = [await spammer("eve"), await join(link, "max"), await spammer("mal")];
  await cluster.owner("role", "Floored", "max", "moderator");
  assert.deepEqual(await clearAuthors(max, chat, early), { purged: 0, lasting: [], unseen: [chat] });
  assert.deepEqual(await clearAuthors(max, chat, late), { purged: 1, lasting: [], unseen: [] });
  assert.deepEqual((await clearAuthors(moe, moe.id, early)).unseen, []);
});
