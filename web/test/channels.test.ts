// Channels on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, member, messages, press, say, sees } from "./stage.js";

test("a member opens, writes in and stops following channels, and a moderator makes and archives one", async (context) => {
  const page = await member(context, "League");
  await cluster.owner("channel", "create", "League", "news", "--history", "full");
  await cluster.owner("send", "League/news", "from before");
  await press(page, "news");
  await sees(page, ".text", "from before");
  await sees(page, "#subtitle", "Channel of 2 members");
  await say(page, "hello, channel");
  assert.deepEqual(await messages("League/news"), ["from before", "hello, channel"]);
  assert.equal(await page.getByRole("button", { name: "New channel" }).count(), 0);

  await press(page, "League");
  await cluster.owner("send", "League/news", "unread");
  await sees(page, "#channels .unread", "1");
  await page.reload();
  await page.locator("#channels button").click();
  await sees(page, ".text", "unread");
  await press(page, "Stop following this channel");
  await sees(page, "#title", "League");
  await sees(page, "#channels .quiet", "news");

  await cluster.owner("role", "League", "Wren", "moderator");
  await page.getByRole("button", { name: "New channel" }).click();
  await page.getByLabel("Name", { exact: true }).fill("help");
  await press(page, "Create");
  await sees(page, "#title", "help");
  await say(page, "first");
  await press(page, "Change this channel");
  await page.getByLabel("Name", { exact: true }).fill("attic");
  await page.getByLabel("Archived").check();
  await press(page, "Save");
  await sees(page, "#subtitle", "Archived channel");
  assert.deepEqual(await messages("League/attic"), ["first"]);
});
