// Channels against real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  archiveChannel,
  Client,
  createChannel,
  type Event,
  type Group,
  type Hash,
  listChannels,
  purgeAuthors,
  renameChannel,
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
