// A newer backup after an older one brings back commits that cursors have passed, whichever process hears of it first.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Requester } from "../src/client/requester.js";
import { type Client, type Group, parseHint, textOf } from "../src/index.js";
import { device, joining, repeatAll, said, shown } from "./devices.js";
import { cluster } from "./running.js";

async function news(group: Group): Promise<string[]> {
  const texts: string[] = [];
  for await (const event of await group.resume()) {
    if (event.kind === "Commits") texts.push(...event.commits.flatMap((it) => textOf(it)?.text ?? []));
    if (event.kind === "CaughtUp") break;
  }
  await group.persist();
  return texts;
}

async function founder(context: TestContext, handle: string): Promise<Group> {
  const found = (client: Client) =>
    client.register(handle).then(() => client.found(parseHint(cluster.ember), "Guild", "Full"));
  return (await device(context, found, { home: parseHint(cluster.hearth) })).start();
}

const hear = (group: Group) => group.snapshot().then(() => group.persist());

test("two processes on one store", { timeout: 300_000 }, async (context: TestContext) => {
  const owner = await founder(context, "shared");
  const pair = async () => {
    const { start } = await device(context, joining(await owner.invite()));
    return { start, reader: await start(), script: await start() };
  };
  const [late, early, idle] = [await pair(), await pair(), await pair()];
  const older = await cluster.backUpEmber();
  await owner.sendText(owner.id, "kept");
  const newer = await cluster.backUpEmber();
  await older().then(() => owner.sendText(owner.id, "lost"));
  for (const { reader } of [late, early, idle]) assert.deepEqual(await news(reader), ["lost"]);
  await hear(idle.script);
  await newer().then(() => owner.sendText(owner.id, "later"));

  await context.test("the reader goes back by what the script has stored", async () => {
    await late.start().then(hear);
    await late.reader.persist();
    assert.deepEqual(await news(late.reader), ["kept", "later"]);
  });
  await context.test("a script that missed the first loss sets the stored cursor back", async () => {
    await hear(early.script);
    assert.deepEqual(await early.start().then(news), ["kept", "later"]);
  });
  await context.test("and a script sets it back only once", async () => {
    await hear(idle.script);
    assert.deepEqual(await idle.start().then(news), ["kept", "later"]);
    await idle.script.persist();
    assert.deepEqual(await idle.start().then(news), []);
  });
});

test("what a later copy has below a cursor or a marker", { timeout: 300_000 }, async (context) => {
  const owner = await founder(context, "below");
  const guest = async () => device(context, joining(await owner.invite()));
  const [reader, marker] = [await guest(), await guest()];
  const older = await cluster.backUpEmber();
  await owner.sendText(owner.id, "kept");
  await reader.start().then(news);
  const newer = await cluster.backUpEmber();
  await older().then(() => reader.start().then(hear));
  const [{ position: start }, group] = [await owner.sendText(owner.id, "between"), await marker.start()];
  const inbox = marker.client.inbox([group]);
  context.after(() => inbox.close());
  inbox.markRead(group.id, (await group.read(group.id, { kind: "From", start, count: 1 })).page[0] ?? assert.fail());
  await newer().then(() => reader.start().then(hear));

  await context.test("is told before it is delivered again", async () => {
    for await (const event of await (await reader.start()).resume())
      if (event.kind === "Lost") return assert.equal(event.start, (await shown(owner))[0]?.position);
  });
  await context.test("is unread", async () => {
    await owner.snapshot();
    for await (const { count, loss } of inbox) if (loss === owner.chain?.current.loss) return assert.equal(count, 1);
  });
});

test("a retraction finds a text whose repeat landed with no receipt", { timeout: 300_000 }, async (context) => {
  const [owner, { submit }] = [await founder(context, "unreceipted"), Requester.prototype];
  const guest = async (text: string) => ({ text, ...(await device(context, joining(await owner.invite()))) });
  const [byRepeat, byFirst] = [await guest("by its repeat"), await guest("by its first place")];
  const retract = async ({ text, start }: typeof byFirst) => {
    const [group, texts] = [await start(), await shown(owner)];
    await group.retract(owner.id, texts.find((it) => it.text === text)?.position ?? assert.fail());
    await group.persist();
  };
  const empty = await cluster.backUpEmber();
  for (const { text, start } of [byRepeat, byFirst])
    await start().then((group) => group.sendText(owner.id, text).then(() => group.persist()));
  const first = await cluster.backUpEmber();
  await empty();
  for (const { start } of [byRepeat, byFirst]) {
    const doomed = await start();
    const crash = function (this: Requester, ...all: Parameters<typeof submit>) {
      doomed.life.updates = 0;
      return submit.apply(this, all);
    };
    context.mock.method(Requester.prototype, "submit", crash, { times: 1 });
    await assert.rejects(repeatAll(doomed), /crashed/);
  }
  const repeated = await cluster.backUpEmber();
  await retract(byRepeat).then(() => first());
  await byRepeat.start().then(repeatAll);
  const before = await said(owner);
  await retract(byFirst).then(() => repeated());
  await byFirst.start().then(repeatAll);
  assert.deepEqual([before, await said(owner)], [[byFirst.text], [byRepeat.text]]);
});
