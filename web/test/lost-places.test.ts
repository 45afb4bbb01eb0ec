// What the page says and offers when a loss takes the user's place, or their commits that were about others.

import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { launchIn } from "./browser.js";
import { cluster, join, member, messages, newcomer, press, say, sees } from "./stage.js";

test("one loss meets four pages", { concurrency: true }, async (context) => {
  const profile = mkdtempSync(`${tmpdir()}/guildhall-browser-`);
  let browser = await launchIn(profile);
  context.after(() => browser.close().then(() => rmSync(profile, { recursive: true })));
  const [link, open, shut] = [await cluster.found("Joined"), await newcomer(context), await browser.newPage()];
  const [reader, writer] = [await member(context, "Read"), await member(context, "Written")];
  const { position } = await cluster.owner("send", "Read", "back again");
  await sees(reader, ".text", "back again");
  const restore = await cluster.backUpEmber();

  await open.addInitScript(
    `Object.defineProperties(document, { hidden: { value: true }, visibilityState: { value: "hidden" } })`,
  );
  for (const page of [open, shut]) await join(page, link).then(() => sees(page, "#check-tail.passed"));
  const bookmark = shut.url();
  await browser.close();
  await cluster.owner("purge", "Read", `${position}`);
  await sees(reader, ".timeline", "provably removed");
  await say(writer, "regretted");
  await writer.locator(".message", { hasText: "regretted" }).hover();
  await press(writer, "Retract");
  await sees(writer, ".timeline", "provably removed");
  await press(writer, "+ New circle");
  await writer.getByLabel("Name", { exact: true }).fill("Plans");
  await press(writer, "Create");
  await sees(writer, "#title", "Plans");
  await restore();

  await Promise.all([
    context.test("a hidden tab whose join was lost is let in again", async () => {
      await sees(open, "#lost", "join");
      await press(open, "Send again");
      await say(open, "still here");
    }),
    context.test("so is a browser that was shut, which is told why it is out", async () => {
      browser = await launchIn(profile);
      const page = await browser.newPage();
      await page.goto(bookmark);
      await sees(page, "#problem", "gone on from a copy");
      await page.reload();
      await press(page, "Send again");
      await say(page, "here again");
    }),
    context.test("a message whose purge was lost stays withheld, also after a reload", async () => {
      for (let visits = 0; visits < 2; visits++) {
        await sees(reader, ".withheld", "has brought it back");
        assert.doesNotMatch(await reader.locator(".timeline").innerText(), /provably removed|back again/);
        await reader.reload();
      }
    }),
    context.test("a lost circle is named, and a message that was lost with its retraction is not", async () => {
      await sees(writer, "#lost", /1 commit of yours: the circle .?Plans/);
      await writer.locator("#streams").getByRole("button", { name: "Written" }).click();
      await say(writer, "later");
      assert.deepEqual(await writer.locator("#outbox li").allTextContents(), []);
      assert.deepEqual(await messages("Written"), ["later"]);
    }),
  ]);
});
