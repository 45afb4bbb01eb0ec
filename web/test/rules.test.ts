// What the page says of a stream's rules.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, member, press, say, sees } from "./stage.js";

test("a post that a rule refuses says why, and can be sent again once the rule is lifted", async (context) => {
  const page = await member(context, "Quiet");
  await cluster.owner("settings", "Quiet", "--posting", "moderators");
  await sees(page, "body", "let only moderators post");
  await page.getByLabel("Message").fill("hello");
  await page.keyboard.press("Enter");
  await sees(page, ".failed", "Only moderators can post here.");
  await cluster.owner("settings", "Quiet", "--posting", "members");
  await page.getByRole("button", { name: "Send again" }).click();
  await sees(page, ".text", "hello");
});

test("a post that slow mode refuses says how long to wait", async (context) => {
  const page = await member(context, "Slowed");
  await cluster.owner("settings", "Slowed", "--slow", "900s");
  await sees(page, "body", "900 seconds between posts");
  await say(page, "first");
  await page.getByLabel("Message").fill("second");
  await page.keyboard.press("Enter");
  await sees(page, ".failed", "wait 900 seconds after your last post");
});

test("a topic that was purged is not quoted as empty", async (context) => {
  const page = await member(context, "Unsaid");
  const { position } = await cluster.owner("settings", "Unsaid", "--topic", "abuse");
  await cluster.owner("purge", "Unsaid", `${position}`);
  await page.reload();
  await sees(page, ".timeline li", "changed the topic");
});

test("a moderator locks the group down, and lifts that", async (context) => {
  const page = await member(context, "Raided");
  assert.equal(await page.getByRole("button", { name: "Lock this group down" }).count(), 0);
  await cluster.owner("role", "Raided", "Wren", "moderator");
  await press(page, "Lock this group down");
  await press(page, "Lock down");
  await sees(page, "#lockdown", "Lift the lockdown");
  assert.match(JSON.stringify(await cluster.owner("settings", "Raided")), /"locked":true/);
  await press(page, "Lift the lockdown");
  await press(page, "Lift");
  await sees(page, "#lockdown", "Lock this group down");
  assert.match(JSON.stringify(await cluster.owner("settings", "Raided")), /"locked":false/);
});
