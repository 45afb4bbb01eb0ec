// An open page shows what its group has now, and forgets none of the user's wishes, after purges, outages and losses.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Page } from "playwright-core";
import { cluster, enterCircle, interceptWrites, member, messages, press, say, sees } from "./stage.js";

async function retract(page: Page, text: string): Promise<void> {
  await page.locator(".message", { hasText: text }).hover();
  await press(page, "Retract");
}

const leave = (page: Page, what: string) => press(page, `Leave this ${what}`).then(() => press(page, "Leave"));

test("a purged topic goes from an open page, and one in use stays", async (context) => {
  const page = await member(context, "Topical");
  const set = async (topic: string) => (await cluster.owner("settings", "Topical", "--topic", topic)).position;
  const [first, last] = [await set("abuse"), await set("finals")];
  await sees(page, ".timeline", "finals");
  await cluster.owner("purge", "Topical", `${first}-${last}`);
  await page.locator(".timeline li", { hasText: "abuse" }).waitFor({ state: "detached" });
  await sees(page, ".timeline", "finals");
});

test("a leave overtakes no retraction", async (context) => {
  const page = await member(context, "Slow");
  await say(page, "my address");
  await interceptWrites(page, (route) => setTimeout(1000).then(() => route.continue().catch(() => {})));
  await page.context().setOffline(true);
  await page.getByLabel("Message").fill("goodbye");
  await page.getByLabel("Message").press("Enter");
  await sees(page, "#outbox .held");
  await retract(page, "my address");
  await leave(page, "group");
  await page.context().setOffline(false);
  await sees(page, "#notice", "no longer a member");
  assert.deepEqual(await messages("Slow"), ["goodbye"]);
});

test("an older backup, and then a newer", async (context) => {
  const [reader, gone] = [await member(context, "Twice"), await member(context, "Left")];
  const mover = await member(context, "Moved");
  await enterCircle(mover, "Moved", "Red");
  await cluster.owner("circle", "create", "Moved", "Blue");
  await say(gone, "my address");
  const { position } = await cluster.owner("send", "Twice", "purged");
  const [older, bookmark] = [await cluster.backUpEmber(), reader.url()];

  await reader.goto("about:blank");
  await cluster.owner("send", "Twice", "kept");
  await cluster.owner("purge", "Twice", `${position}`);
  const newer = await cluster.backUpEmber();
  await retract(gone, "my address").then(() => sees(gone, ".timeline", "provably removed"));
  await leave(gone, "group").then(() => sees(gone, "#notice", "no longer a member"));
  await cluster.owner("add", "Moved/Blue", "Wren");
  await press(mover, "Accept").then(() => sees(mover, "#streams", "Blue"));
  await mover.locator("#streams").getByRole("button", { name: "Red" }).click();
  await leave(mover, "circle").then(() => sees(mover, "#notice", "no longer in"));
  await older();
  await reader.goto(bookmark).then(() => sees(reader, ".text", "purged"));
  await newer().then(() => cluster.owner("send", "Twice", "later"));

  await context.test("an open page shows what the newer brings back", async () => {
    await sees(reader, ".text", "later");
    assert.deepEqual(await reader.locator(".text").allTextContents(), ["kept", "later"]);
  });
  await context.test("sending again goes on past a refusal", async () => {
    await sees(mover, "#lost", "your leaving");
    await sees(mover, "#streams", "Red");
    await press(mover, "Send again");
    await mover.locator("#streams").getByRole("button", { name: "Red" }).waitFor({ state: "detached" });
    await sees(mover, "#lost", "1 commit of yours: your entry");
  });
  await context.test("a lost leave is told, and the retraction before it repeated", async () => {
    await gone.goto(new URL(cluster.web).origin);
    await sees(gone, "#groups", /Left.*a member again/);
    while ((await messages("Left")).length > 0) await setTimeout(100);
    await gone.locator("#groups a").click();
    await sees(gone, "#lost", "your leaving");
  });
});
