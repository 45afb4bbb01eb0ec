// What waits to be sent outlasts an outage, the page, and a second tab.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, interceptWrites, member, messages, problemBody, say, sees } from "./stage.js";

test("a retraction that is made offline is marked, and lands by itself after its time limit", async (context) => {
  const page = await member(context, "Regretting", (page) => page.clock.install());
  await say(page, "a mistake");
  await page.context().setOffline(true);
  await page.locator(".retract").click();
  await sees(page, "#outbox li", "Retract: a mistake");
  while (!(await page.locator("#outbox .held").count())) await page.clock.runFor(1000);
  await page.context().setOffline(false);
  await sees(page, ".withheld");
  assert.doesNotMatch(await page.locator("main").innerText(), /a mistake/);
  assert.equal(await page.locator("#problem").textContent(), "");
});

test("messages that wait when the page is closed land once and in order, though two tabs find them", async (context) => {
  const page = await member(context, "Closing");
  const [bookmark, texts] = [page.url(), ["one", "two", "three"]];
  await page.context().setOffline(true);
  await page.keyboard.type(`${texts.join("\n")}\n`);
  await sees(page, "#outbox .held", "three");
  await page.goto("about:blank");
  await page.context().setOffline(false);
  const tabs = [page, await page.context().newPage()];
  await Promise.all(tabs.map((tab) => tab.goto(bookmark)));
  for (const [at, tab] of tabs.entries()) {
    await sees(tab, ".text", "three");
    await say(tab, `tab ${at}`);
    assert.equal(await tab.locator("#outbox li").count(), 0);
  }
  assert.deepEqual(await messages("Closing"), [...texts, "tab 0", "tab 1"]);
});

test("an operator's blocks are told in their own words, as text", async (context) => {
  const page = await member(context, "Blocking");
  const key = (await page.locator("#me code").getAttribute("title")) ?? "";
  await cluster.admin("ember", "group", "block", "Blocking", "--reason", "<b>spam");
  await sees(page, "#problem", /operator has blocked.*group.*<b>spam/);
  await page.reload();
  await sees(page, "#problem", /operator has blocked.*group.*<b>spam/);
  await cluster.admin("ember", "group", "unblock", "Blocking");
  await cluster.admin("hearth", "account", "block", key, "--reason", "rude");
  await page.reload();
  await sees(page, "#problem", /operator has blocked.*rude/);
});

test("a message that is over a quota says so, and goes once there is room", async (context) => {
  const page = await member(context, "Rationed");
  const body = problemBody({ kind: "OverQuota", value: { kind: "Bytes", retry_after_s: 7 } });
  let isOver = true;
  await interceptWrites(page, (route) =>
    isOver ? route.fulfill({ body, headers: { "access-control-allow-origin": "*" } }) : route.continue(),
  );
  await page.keyboard.type("too much\n");
  await sees(page, "#outbox .held", /written all that you may.*7 s/);
  isOver = false;
  await sees(page, ".text", "too much");
});

test("the page goes on sending after the browser has closed its database", async (context) => {
  const page = await member(context, "Reopened");
  await say(page, "before");
  const control = await page.context().newCDPSession(page);
  await control.send("Storage.clearDataForOrigin", { origin: new URL(page.url()).origin, storageTypes: "indexeddb" });
  await say(page, "after");
  assert.deepEqual(await messages("Reopened"), ["before", "after"]);
});
