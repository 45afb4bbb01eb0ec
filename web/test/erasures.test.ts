// Text that was retracted or purged stays away after a loss, and nothing that the user sent goes missing unsaid.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Page } from "playwright-core";
import { cluster, interceptWrites, join, member, messages, newcomer, press, say, sees } from "./stage.js";

async function retract(page: Page, text: string): Promise<void> {
  await page.locator(".message", { hasText: text }).hover();
  await press(page, "Retract");
}

async function comesTo(group: string, texts: readonly string[]): Promise<void> {
  for (const end = Date.now() + 90_000; Date.now() < end && `${await messages(group)}` !== `${texts}`; )
    await setTimeout(200);
  assert.deepEqual(await messages(group), texts);
}

test("one loss, and then a later backup", async (context) => {
  const [away, offline] = [await member(context, "Offscreen"), await member(context, "Offline")];
  const [author, maker, busy] = [
    await member(context, "Purged"),
    await member(context, "Made"),
    await member(context, "Busy"),
  ];
  await say(away, "regretted");
  const older = await cluster.backUpEmber();
  await say(offline, "my address");
  const newer = await cluster.backUpEmber();

  await retract(away, "regretted").then(() => sees(away, ".timeline", "provably removed"));
  await say(away, "taken");
  await join(away, cluster.web);
  await sees(away, "#check-tail.passed");
  await interceptWrites(offline, (route) => route.abort());
  await retract(offline, "my address");
  await say(author, "abuse");
  const [bookmark, { position }] = [author.url(), (await cluster.lines("owner", "history", "Purged")).at(-1)];
  await author.goto("about:blank");
  await cluster.owner("purge", "Purged", `${position}`);
  await press(maker, "+ New circle");
  await maker.getByLabel("Name", { exact: true }).fill("Plans");
  await press(maker, "Create").then(() => sees(maker, "#title", "Plans"));
  await say(maker, "in the circle");
  const many = Array.from({ length: 40 }, (_, number) => `${number}`);
  await busy.keyboard.type(`${many.join("\n")}\n`);
  await comesTo("Busy", many);
  await older();
  await offline.unrouteAll();

  await context.test(
    "a group that is not on screen repeats its retraction, and is marked until it is opened",
    async () => {
      await comesTo("Offscreen", []);
      await sees(away, "#others li", /Offscreen.*gone on from a copy/);
      await away.locator("#others a", { hasText: "Offscreen" }).click();
      await sees(away, "#notice", "gone on from a copy");
      await sees(away, "#outbox .failed", /taken.*has lost this/);
    },
  );
  await context.test("a purged message that its author sends again is purged again", async () => {
    await cluster.owner("lost", "Purged", "--repeat");
    await author.goto(bookmark);
    await press(author, "Send again").then(() => sees(author, ".text", "abuse"));
    await cluster.owner("lost");
    await sees(author, ".timeline", "provably removed");
  });
  await context.test("a message in a lost circle is called lost, and nobody removed", async () => {
    await sees(maker, "#outbox .failed", /in the circle.*server has lost this/);
  });
  await context.test("one press sends all lost messages again", async () => {
    await sees(busy, "#unsent", "40 messages");
    await press(busy, "Send all again");
    await comesTo("Busy", many);
    await busy.locator("#unsent").waitFor({ state: "hidden" });
  });
  await context.test("a retraction that found nothing takes the text that the later backup brings", async () => {
    await sees(offline, "#notice", "gone on from a copy");
    await offline.locator("#outbox li").waitFor({ state: "detached" });
    await newer();
    await sees(offline, ".timeline", "provably removed");
    await comesTo("Offline", []);
  });
});

test("the refusal of a long message is in view", async (context) => {
  const page = await newcomer(context, { viewport: { width: 360, height: 640 } });
  await join(page, await cluster.found("Quiet"));
  await sees(page, "#title", "Quiet");
  await cluster.owner("settings", "Quiet", "--posting", "moderators");
  await page.getByLabel("Message").fill("many words ".repeat(60));
  await page.getByLabel("Message").press("Enter");
  await sees(page, "#outbox .failed", "nly moderators");
  const [refusal, list] = [
    await page.locator("#outbox small").boundingBox(),
    await page.locator("#outbox").boundingBox(),
  ];
  assert.ok(refusal && list && refusal.y + refusal.height <= list.y + list.height + 1, JSON.stringify([refusal, list]));
});

test("a message lands whose tab is closed before the database has it", async (context) => {
  const page = await member(context, "Hasty");
  const bookmark = page.url();
  // A transaction that never ends holds up the page's own, as a slow disk would.
  await page.evaluate(`new Promise((resolve) => {
    indexedDB.open("guildhall").onsuccess = ({ target }) => {
      const store = target.result.transaction("groups", "readwrite").objectStore("groups");
      const hold = () => resolve(void (store.count().onsuccess = hold));
      hold();
    };
  })`);
  await page.keyboard.type("one\ntwo\n");
  const next = await page.context().newPage();
  await page.close();
  await next.goto(bookmark);
  await sees(next, ".text", "two");
  assert.deepEqual(await messages("Hasty"), ["one", "two"]);
});
