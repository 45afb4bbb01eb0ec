// A sent message stays in view, and the tail is green only while the page has no reason to doubt it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { frozen } from "../../clients/typescript/test/cluster.js";
import { cluster, holdTails, member, messages, say, sees } from "./stage.js";

test("a saved message stays until the tail shows it, and the tail is not green meanwhile", async (context) => {
  const page = await member(context, "Behind", holdTails);
  await page.evaluate("holdTails()");
  await page.keyboard.type("still here\n");
  await sees(page, "#outbox .saved", "still here");
  await sees(page, "#check-tail.running");
  await page.evaluate("releaseTails()");
  await sees(page, ".text", "still here");
  await sees(page, "#check-tail.passed");
  assert.equal(await page.locator("#outbox li").count(), 0);
});

test("a saved message that is purged before the tail shows it leaves the outbox", async (context) => {
  const page = await member(context, "Purged", holdTails);
  await page.evaluate("holdTails()");
  await page.keyboard.type("short-lived\n");
  await sees(page, "#outbox .saved");
  const { position } = await cluster.owner("history", "Purged");
  await cluster.owner("purge", "Purged", `${position}`);
  await page.evaluate(`dispatchEvent(new Event("online")), releaseTails()`);
  await sees(page, ".withheld");
  await sees(page, "#check-tail.passed");
  assert.equal(await page.locator("#outbox li").count(), 0);
});

test("a saved message that the user may no longer read stays, and says so", async (context) => {
  const page = await member(context, "Ousted", holdTails);
  await cluster.owner("circle", "create", "Ousted", "Inner");
  await cluster.owner("add", "Ousted/Inner", "Wren");
  await page.getByRole("button", { name: "Accept" }).click();
  await page.getByRole("button", { name: "Inner" }).click();
  await say(page, "hello");
  await page.evaluate("holdTails()");
  await page.keyboard.type("last words\n");
  await sees(page, "#outbox .saved");
  await cluster.owner("kick", "Ousted/Inner", "Wren");
  await page.evaluate(`dispatchEvent(new Event("online")), releaseTails()`);
  await sees(page, "#outbox li", /last words.*Saved in Inner, where you can no longer read it/);
  await sees(page, "#check-tail.passed");
});

test("a sent message is scrolled into view, also after a tall draft", async (context) => {
  const page = await member(context, "Tall", holdTails);
  await cluster.owner("send", "Tall", "filler\n".repeat(80));
  await sees(page, ".text", "filler");
  await page.evaluate("holdTails()");
  await page.getByLabel("Message").fill(`${"line\n".repeat(12)}the end`);
  await page.getByLabel("Message").press("Enter");
  while ((await messages("Tall")).length < 2);
  await page.locator(".timeline").evaluate((timeline) => timeline.scrollTo(0, 0));
  await page.evaluate("releaseTails()");
  await sees(page, ".text", "the end");
  const belowPx = await page.locator(".timeline").evaluate((it) => it.scrollHeight - it.scrollTop - it.clientHeight);
  assert.ok(belowPx < 2, `${belowPx}`);
});

test("the tail is not green while the browser is offline, or while it is opened again", async (context) => {
  const page = await member(context, "Doubting");
  const state = () => page.locator("#check-tail").getAttribute("class");
  await page.context().setOffline(true);
  await page.waitForFunction("!navigator.onLine");
  assert.equal(await state(), "running");
  await page.context().setOffline(false);
  await sees(page, "#check-tail.passed");
  await frozen(cluster.emberProcesses, async () => {
    await page.evaluate(`document.dispatchEvent(new Event("visibilitychange"))`);
    assert.equal(await state(), "running");
  });
  await sees(page, "#check-tail.passed");
});
