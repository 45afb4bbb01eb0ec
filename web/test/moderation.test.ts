// What a moderator does shows on open pages.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, SecretKey, WebTransport } from "guildhall";
import { cluster, join, member, newcomer, press, say, sees } from "./stage.js";

test("a member and a moderator are told as a timeout begins, is lifted and expires", async (context) => {
  const [moderator, guest] = [await member(context, "Court"), await newcomer(context)];
  await cluster.owner("role", "Court", "Wren", "moderator");
  await join(guest, (await cluster.owner("invite", "create", "Court")).link, "Tam");
  await sees(guest, "#check-tail.passed");
  const told = async (own: string, others: RegExp) => {
    await sees(guest, "#notice", own);
    await sees(moderator, "#notice", others);
  };
  await cluster.owner("timeout", "Court", "Tam", "1h");
  await told("You are timed out until", /Tam.* is timed out until/);
  await cluster.owner("timeout", "Court", "Tam", "off");
  await told("Your timeout is over", /No other member is timed out/);
  await cluster.owner("timeout", "Court", "Tam", "1h");
  await told("You are timed out until", /Tam.* is timed out until/);
  await cluster.owner("timeout", "Court", "Tam", "5s");
  await told("Your timeout is over", /No other member is timed out/);
});

test("the buttons follow the user's role in a group whose list is a sample", async (context) => {
  const page = await member(context, "Large");
  const { link } = await cluster.owner("invite", "create", "Large");
  const enter = async () =>
    (await new Client({ key: new SecretKey(), transport: new WebTransport() }).join(link)).session.close();
  await Promise.all(Array.from({ length: 40 }, enter));
  await sees(page, "#subtitle", "42 members");
  await page.reload();
  await sees(page, "#members", "2 others");
  await cluster.owner("role", "Large", "Wren", "moderator");
  await sees(page, "#new-channel");
  await cluster.owner("role", "Large", "Wren", "member");
  await page.locator("#new-channel").waitFor({ state: "hidden" });
});

test("a moderator is offered nothing that must fail, and a lockdown stays in view", async (context) => {
  const page = await member(context, "Ranked");
  await cluster.owner("role", "Ranked", "Wren", "moderator");
  await cluster.owner("send", "Ranked", "from the owner");
  await page.getByRole("button", { name: "New channel" }).click();
  const name = page.getByLabel("Name", { exact: true });
  await name.fill("é".repeat(101));
  assert.match(await name.evaluate((it: HTMLInputElement) => it.validationMessage), /at most 200 bytes/);
  await press(page, "Not now");
  await sees(page, ".message .author", "Olga");
  await page.locator(".message", { hasText: "from the owner" }).hover();
  assert.equal(await page.getByRole("button", { name: "Time out" }).count(), 0);
  await press(page, "Lock this group down").then(() => press(page, "Lock down"));
  await sees(page, "#subtitle", "Locked down");
});

test("a ban takes the channels off the list", async (context) => {
  const page = await member(context, "Barred");
  await cluster.owner("channel", "create", "Barred", "news");
  await press(page, "news").then(() => say(page, "spam"));
  await cluster.owner("ban", "Barred", "Wren");
  await sees(page, "#notice", "banned");
  assert.equal(await page.locator("#channels button").count(), 0);
});
