// Channels, purges and a moderator's commits through one restore.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { cluster, enterCircle, join, member, messages, newcomer, press, say, sees, type } from "./stage.js";

async function purge(place: string, text: string): Promise<void> {
  const { position } = (await cluster.lines("owner", "history", place)).find((it) => it.text === text);
  await cluster.owner("purge", place, `${position}`);
}

const pressIn = (page: Page, row: string, text: string, name: string) =>
  page.locator(row, { hasText: text }).getByRole("button", { name }).click();

test("one restore", async (context) => {
  const [poster, leaver, author, moderator] = await Promise.all([
    member(context, "Posted"),
    member(context, "Left"),
    member(context, "Resent"),
    member(context, "Ruled"),
  ]);
  const [witness, watcher] = [await newcomer(context), await newcomer(context)];
  await join(witness, (await cluster.owner("invite", "create", "Resent")).link, "Tam");
  await join(watcher, (await cluster.owner("invite", "create", "Ruled")).link, "Tam");
  await say(watcher, "spam");
  await sees(witness, "#check-tail.passed");
  await cluster.owner("role", "Ruled", "Wren", "moderator");
  await cluster.owner("channel", "create", "Posted", "news");
  await enterCircle(leaver, "Left", "Red");
  const restore = await cluster.backUpEmber();

  await say(poster, "harmless");
  await press(poster, "news").then(() => say(poster, "in public"));
  await press(poster, "Stop following this channel");
  await sees(poster, "#channels .quiet", "news");
  await say(leaver, "regretted");
  await press(leaver, "Leave this circle").then(() => press(leaver, "Leave"));
  await sees(leaver, "#notice", "no longer in");
  await purge("Left/Red", "regretted");
  await press(leaver, "Left").then(() => say(leaver, "harmless"));
  await say(author, "abuse").then(() => sees(witness, ".text", "abuse"));
  const bookmark = author.url();
  await author.goto("about:blank");
  await purge("Resent", "abuse").then(() => sees(witness, ".withheld"));

  await moderator.locator(".message", { hasText: "spam" }).hover();
  await press(moderator, "Time out").then(() => press(moderator, "Save"));
  await moderator.getByRole("button", { name: "New channel" }).click();
  await moderator.getByLabel("Name", { exact: true }).fill("help");
  await press(moderator, "Create").then(() => sees(moderator, ".timeline", "This channel began"));
  await press(watcher, "help").then(() => sees(watcher, ".timeline", /This channel began|not yours to read/));
  await press(moderator, "Lock this group down").then(() => press(moderator, "Lock down"));
  await sees(moderator, "#lockdown", "Lift the lockdown");
  await restore();

  await context.test("a lost post in a channel that is not followed names it, and lands there", async () => {
    await sees(poster, "#outbox .failed", /in public.*To .?news/);
    await pressIn(poster, "#outbox li", "in public", "Send again");
    await poster.locator("#outbox li", { hasText: "in public" }).waitFor({ state: "detached" });
    assert.deepEqual(await messages("Posted/news"), ["in public"]);
  });
  await context.test("a text whose purge the page could not have seen is not sent with the rest", async () => {
    await sees(leaver, "#unsent", "2 messages");
    await press(leaver, "Send all again");
    await sees(leaver, ".text", "harmless");
    await say(leaver, "later");
    assert.deepEqual(await messages("Left/Red"), []);
    await sees(leaver, "#outbox .failed", /regretted.*may have been removed/);
  });
  await context.test("a purged text that its author sends again is hidden from one who saw the purge", async () => {
    await author.goto(bookmark);
    await press(author, "Send again").then(() => sees(author, ".text", "abuse"));
    await say(author, "later").then(() => sees(witness, ".text", "later"));
    assert.deepEqual(await witness.locator(".text").allTextContents(), ["later"]);
  });
  await context.test("a lost channel keeps its title, and what is written there is kept", async () => {
    await watcher.locator("#channels button").waitFor({ state: "detached" });
    await type(watcher, "anyone?");
    await sees(watcher, "#outbox .failed", /anyone\?.*To .?help.*channel was not there/);
    await sees(watcher, "#title", "help");
  });
  await context.test("a moderator's lost commits are named, and repeated one by one", async () => {
    await sees(moderator, "#lost", /timeout of .*Tam.*10 minutes.*the channel .?help.*locked the group down/);
    await moderator.getByText("Choose one by one").click();
    await pressIn(moderator, "#lost li", "the channel", "Repeat");
    await sees(moderator, "#lost", "2 commits");
    assert.match(JSON.stringify(await cluster.owner("settings", "Ruled")), /"locked":false/);
  });
  await context.test("a channel that is made again opens", async () => {
    await press(watcher, "help");
    await say(watcher, "here again");
  });
});

test("a channel that is younger than a restart does not tell of it", async (context) => {
  const page = await member(context, "Young");
  await cluster.crashEmber();
  await cluster.owner("channel", "create", "Young", "news", "--history", "full");
  await press(page, "news").then(() => say(page, "first"));
  assert.doesNotMatch(await page.locator(".timeline:visible").innerText(), /restarted/);
});

test("K2809: a topic whose purge was lost stays hidden, which is expected to fail", async (context) => {
  const page = await member(context, "Topical");
  const { position } = await cluster.owner("settings", "Topical", "--topic", "abuse");
  await cluster.owner("settings", "Topical", "--topic", "chess");
  await sees(page, ".timeline li", "chess");
  const restore = await cluster.backUpEmber();
  await cluster.owner("purge", "Topical", `${position}`);
  await sees(page, ".timeline li", "changed the topic");
  await restore();
  await sees(page, "#notice", "gone on from a copy");
  await page.reload();
  await sees(page, ".timeline li", "chess");
  const shown = await page.locator(".timeline").innerText();
  assert.throws(() => assert.doesNotMatch(shown, /abuse/), "K2809 is fixed, so remove this mark");
});
