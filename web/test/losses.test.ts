// The page while its group's server is restored from a backup.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, member, messages, say, sees } from "./stage.js";

test("a lost message leaves the timeline, and its author is offered to send it again", async (context) => {
  const page = await member(context, "Restored");
  await say(page, "kept");
  const restore = await cluster.backUpEmber();
  await say(page, "taken");
  await restore();
  await sees(page, "#lost", "taken");
  await say(page, "later");
  assert.deepEqual(await page.locator(".text").allTextContents(), ["kept", "later"]);

  await page.reload();
  await page.getByRole("button", { name: "Send again" }).click();
  await sees(page, ".text", "taken");
  await page.locator("#lost").waitFor({ state: "hidden" });
  await sees(page, "#check-tail.passed");
  assert.deepEqual(await messages("Restored"), ["kept", "later", "taken"]);
  assert.equal(await page.locator("#problem").textContent(), "");
});

test("the page waits out a hold, and keeps a draft through it", async (context) => {
  const page = await member(context, "Held");
  const restore = await cluster.backUpEmber();
  await say(page, "taken");
  await page.getByLabel("Message").fill("half a thought");
  await restore(() => sees(page, "#check-tail", /stopped/i));
  await sees(page, "#lost", "taken");
  await sees(page, "#check-tail.passed");
  assert.equal(await page.getByLabel("Message").inputValue(), "half a thought");
});
