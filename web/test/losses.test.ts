// The page while its group's server is restored from a backup.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { launchIn } from "./browser.js";
import { cluster, join, member, messages, newcomer, press, say, sees } from "./stage.js";

async function resent(group: string, texts: readonly string[]): Promise<void> {
  for (const end = Date.now() + 60_000; Date.now() < end && (await messages(group)).length < texts.length; );
  assert.deepEqual(await messages(group), texts);
}

test("a lost message and a lost change of name are offered, and land once", async (context) => {
  const page = await member(context, "Restored");
  await say(page, "kept");
  const restore = await cluster.backUpEmber();
  await say(page, "taken");
  await press(page, "Your account");
  await page.getByLabel("Your name in this group").fill("Robin");
  await press(page, "Save");
  await sees(page, "#members", "Robin");
  await restore();
  await sees(page, "#lost", "1 commit of yours: a change of name");
  await sees(page, "#members", "Wren");
  await sees(page, "#outbox .failed", /taken.*has lost this/);
  await page.locator("#outbox").getByRole("button", { name: "Send again" }).click();
  await resent("Restored", ["kept", "taken"]);
  await say(page, "later");
  assert.deepEqual(await page.locator(".text").allTextContents(), ["kept", "taken", "later"]);

  await page.reload();
  await press(page, "Send again");
  await sees(page, "#members", "Robin");
  await page.locator("#lost").waitFor({ state: "hidden" });
  await sees(page, "#check-tail.passed");
  assert.deepEqual(await messages("Restored"), ["kept", "taken", "later"]);
  assert.equal(await page.locator("#problem").textContent(), "");
});

test("a join that the page can no longer look for is not called lost for certain", async (context) => {
  const [link, page] = [await cluster.found("Unsure"), await newcomer(context)];
  const restore = await cluster.backUpEmber();
  await join(page, link);
  await sees(page, "#check-tail.passed");
  await restore();
  await sees(page, "#lost", "may have lost 1 commit of yours: your join");
});

test("a loss that was declared while the page was closed is told at the next visit, once", async (context) => {
  const page = await member(context, "Away");
  const [bookmark, restore] = [page.url(), await cluster.backUpEmber()];
  await cluster.owner("send", "Away", "taken");
  await sees(page, ".text", "taken");
  await page.goto("about:blank");
  await restore();
  await cluster.owner("send", "Away", "later");
  await page.goto(bookmark);
  await sees(page, "#notice", "gone on from a copy");
  await page.reload();
  await sees(page, ".text", "later");
  assert.deepEqual(await page.locator(".text, #notice p").allTextContents(), ["later"]);
});

test("a loss that took nothing is told too, but not to a later newcomer", async (context) => {
  const page = await member(context, "Unharmed");
  await say(page, "kept");
  await (await cluster.backUpEmber())();
  await cluster.owner("send", "Unharmed", "later");
  await sees(page, ".text", "later");
  await sees(page, "#notice", "gone on from a copy");
  const late = await newcomer(context);
  await join(late, cluster.web);
  await sees(late, "#check-tail.passed");
  await late.reload();
  await sees(late, "#check-tail.passed");
  assert.equal(await late.locator("#notice").textContent(), "");
});

test("the page waits out a hold, and keeps a draft through it", async (context) => {
  const page = await member(context, "Held");
  const restore = await cluster.backUpEmber();
  await say(page, "taken");
  await page.getByLabel("Message").fill("half a thought");
  await restore(() => sees(page, "#check-tail", /stopped/i));
  await sees(page, "#notice", "gone on from a copy");
  await sees(page, "#check-tail.passed");
  assert.equal(await page.getByLabel("Message").inputValue(), "half a thought");
  await press(page, "Send again");
  await resent("Held", ["taken"]);
});

test("a message that was purged while the browser was shut is named, and no tab posts it again", async (context) => {
  const profile = mkdtempSync(`${tmpdir()}/guildhall-browser-`);
  let browser = await launchIn(profile);
  context.after(() => browser.close().then(() => rmSync(profile, { recursive: true })));
  const first = await browser.newPage();
  await join(first, await cluster.found("Purged"));
  await sees(first, "#check-tail.passed");
  const [bookmark, restore] = [first.url(), await cluster.backUpEmber()];
  for (const text of ["regretted", "harmless"]) await say(first, text);
  await browser.close();
  const { position } = (await cluster.lines("owner", "history", "Purged")).find(({ text }) => text === "regretted");
  await cluster.owner("purge", "Purged", `${position}`);
  await restore();

  browser = await launchIn(profile);
  const [hidden, seen] = [await browser.newPage(), await browser.newPage()];
  await hidden.addInitScript(
    `Object.defineProperties(document, { hidden: { value: true }, visibilityState: { value: "hidden" } })`,
  );
  await Promise.all([hidden, seen].map((tab) => tab.goto(bookmark)));
  for (const tab of [hidden, seen]) await sees(tab, "#outbox .failed", /regretted.*has lost this/);
  await seen.locator("#outbox li", { hasText: "regretted" }).getByRole("button", { name: "Discard" }).click();
  await seen.locator("#outbox .failed", { hasText: "harmless" }).getByRole("button", { name: "Send again" }).click();
  await say(seen, "later");
  assert.deepEqual(await messages("Purged"), ["harmless", "later"]);
});
