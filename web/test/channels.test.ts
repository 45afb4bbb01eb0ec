// Channels on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { frozen } from "../../clients/typescript/test/cluster.js";
import { cluster, join, member, messages, newcomer, press, say, sees, type } from "./stage.js";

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

test("a channel that is followed again shows its messages", async (context) => {
  const page = await member(context, "Again");
  await cluster.owner("channel", "create", "Again", "news");
  await press(page, "news").then(() => say(page, "before"));
  await press(page, "Stop following this channel");
  await page.locator(".timeline").nth(1).waitFor({ state: "detached" });
  await press(page, "news");
  await sees(page, ".text", "before");
});

test("a tab lists nothing that another has posted in a channel", async (context) => {
  const first = await member(context, "Tabs");
  await cluster.owner("channel", "create", "Tabs", "news");
  const second = await first.context().newPage();
  await second.goto(first.url());
  await press(second, "news");
  for (let round = 0; round < 10; round++)
    await Promise.all([say(first, `wide ${round}`), say(second, `news ${round}`)]);
  await say(first, "last");
  await first.locator("#outbox li").first().waitFor({ state: "detached" });
});

test("a channel that is first opened in an outage has its title, and queues a message", async (context) => {
  const page = await member(context, "Down");
  await cluster.owner("channel", "create", "Down", "news");
  await sees(page, "#channels", "news");
  await frozen(cluster.emberProcesses, async () => {
    await press(page, "news");
    await type(page, "queued");
    await sees(page, "#outbox li", /queued.*news/);
    assert.equal(await page.locator("#title").textContent(), "news");
  });
  await sees(page, ".text", "queued");
  assert.deepEqual(await messages("Down/news"), ["queued"]);
});

test("a channel with nothing above the floor says so, and what comes next is new", async (context) => {
  const [link, page] = [await cluster.found("Late"), await newcomer(context)];
  await cluster.owner("channel", "create", "Late", "news", "--history", "since-join");
  await cluster.owner("send", "Late/news", "before the join");
  await join(page, link);
  await press(page, "news");
  await sees(page, ".floor", "not yours to read");
  await press(page, "Late");
  for (const text of ["first", "second"]) await cluster.owner("send", "Late/news", text);
  await sees(page, "#channels .unread", "2");
  await page.locator("#channels button").click();
  await sees(page, ".message:has(.new)", "first");
});

test("a phone's strip scrolls to the chosen channel", async (context) => {
  const [link, page] = [
    await cluster.found("Strip"),
    await newcomer(context, { viewport: { width: 360, height: 640 } }),
  ];
  for (const name of ["announcements", "introductions", "the last of all"])
    await cluster.owner("channel", "create", "Strip", name);
  await join(page, link);
  await press(page, "the last of all").then(() => say(page, "here"));
  await page.reload();
  await sees(page, "#title", "the last of all");
  const box = await page.locator('#channels [aria-current="true"]').boundingBox();
  assert.ok(box && box.x + box.width <= 360, JSON.stringify(box));
});
