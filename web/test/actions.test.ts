// Making a circle, inviting to it, and leaving.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, join, member, newcomer, press, say, sees } from "./stage.js";

test("a moderator makes a circle and invites a newcomer, who later leaves", async (context) => {
  const page = await member(context, "Acting");
  assert.ok(await page.locator("#make-invite").isHidden());
  await cluster.owner("role", "Acting", "Wren", "moderator");
  await sees(page, "#make-invite");
  await press(page, "+ New circle");
  await page.getByLabel("Name", { exact: true }).fill("Crew");
  await press(page, "Create");
  await sees(page, "#title", "Crew");
  await press(page, "Invite");
  await press(page, "Make a link");

  const guest = await newcomer(context);
  await join(guest, await page.locator("#dialog textarea").inputValue(), "Tam");
  await press(guest, "Crew");
  await say(guest, "thanks");
  await sees(page, ".text", "thanks");
  await press(guest, "Leave this circle");
  await press(guest, "Leave");
  await sees(page, "#subtitle", "Circle of 1 member");
  await press(guest, "Acting");
  await cluster.owner("settings", "Acting", "--circles", "moderators");
  await guest.locator("#new-circle").waitFor({ state: "hidden" });
  await press(guest, "Leave this group");
  await press(guest, "Leave");
  await sees(guest, "#notice", "no longer a member");
});
