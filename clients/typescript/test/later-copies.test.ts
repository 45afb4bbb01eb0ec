// A newer backup after an older one brings back commits that cursors have passed, whichever process hears of it first.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { type Client, type Group, parseHint, textOf } from "../src/index.js";
import { device, joining } from "./devices.js";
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

const hear = (group: Group) => group.snapshot().then(() => group.persist());

test("two processes on one store", { timeout: 300_000 }, async (context: TestContext) => {
  const found = (client: Client) =>
    client.register("founder").then(() => client.found(parseHint(cluster.ember), "Guild", "Full"));
  const owner = await (await device(context, found, { home: parseHint(cluster.hearth) })).start();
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
