// Previews, passes and timeouts on the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseLink } from "guildhall";
import { cluster, join, member, newcomer, press, say, sees } from "./stage.js";

const LOOK = "Look at the group first";
const pageAt = (link: string) => `${new URL(cluster.web).origin}/#${link}`;

test("a link shows its group before a join, and says so if it is dead", async (context) => {
  const link = await cluster.found("Porch");
  await cluster.owner("settings", "Porch", "--preview", "true", "--topic", "<b>Knights</b> welcome");
  const page = await newcomer(context);
  const called = new Set<string>();
  page.on("request", (request) => called.add(new URL(request.url()).origin));
  await page.goto(pageAt(link));
  await sees(page, "#preview", LOOK);
  assert.deepEqual([...called], [new URL(cluster.web).origin]);
  await press(page, LOOK);
  await sees(page, "#preview h2", "Porch");
  await sees(page, "#preview p", "<b>Knights</b> welcome");
  await sees(page, "#preview small", "1 member");
  await join(page, link);
  await sees(page, "#subtitle", "Group of 2 members");

  // The authority's own page needs no button.
  const [local, there] = [await newcomer(context), `${new URL(parseLink(link).web ?? "").origin}/#${link}`];
  await local.goto(there);
  await sees(local, "#preview small", "2 members");

  await cluster.owner("invite", "revoke", "Porch", link);
  const late = await newcomer(context);
  await late.goto(there);
  await sees(late, "#problem", "This invite has expired");
});

test("a pass admits its own browser once, and no other", async (context) => {
  const page = await member(context, "Lobby");
  const [link, roster] = [await cluster.found("Club"), await cluster.lines("owner", "roster", "Lobby")];
  const pass = (await cluster.owner("invite", "pass", roster.at(-1).user, link)).link;
  const other = await newcomer(context);
  await other.goto(pageAt(pass));
  await press(other, LOOK);
  await sees(other, "#problem", "for another key");
  await join(page, pass);
  await sees(page, "#title", "Club");
  await cluster.owner("kick", "Club", "Wren");
  await sees(page, "#notice", "no longer a member");
  await page.goto(pageAt(pass));
  await sees(page, "#problem", "This pass is used");
});

test("a newcomer is shown their key, and first joins by a pass for it", async (context) => {
  const [link, page] = [await cluster.found("Gated"), await newcomer(context)];
  await page.goto(new URL(cluster.web).origin);
  await page.getByText("Asked for your public key?").click();
  const user = await page.locator("#welcome").getByLabel("Your public key").inputValue();
  await join(page, (await cluster.owner("invite", "pass", user, link)).link);
  await sees(page, "#title", "Gated");
  assert.equal((await cluster.lines("owner", "roster", "Gated")).at(-1).user, user);
  await press(page, "Your account");
  assert.equal(await page.locator("#dialog").getByLabel("Your public key").inputValue(), user);
});

test("an owner makes a lasting link with a preview, and times out whoever comes by it", async (context) => {
  const page = await member(context, "Court");
  await cluster.owner("owner", "Court", "Wren");
  await press(page, "Invite");
  await page.getByLabel("All links show").check();
  await page.getByLabel("This one lasts").check();
  await press(page, "Make a link");
  const [guest, link] = [await newcomer(context), await page.locator("#dialog textarea").inputValue()];
  await press(page, "Not now");
  assert.equal((await cluster.lines("owner", "invite", "list", "Court")).filter(({ lasting }) => lasting).length, 1);
  await guest.goto(link);
  await press(guest, LOOK);
  await sees(guest, "#preview h2", "Court");
  await join(guest, link, "Tam");
  await say(page, "welcome");
  await say(guest, "spam");
  await guest.locator(".message", { hasText: "welcome" }).hover();
  assert.equal(await guest.getByRole("button", { name: "Time out" }).count(), 0);

  const timeOut = async (label: string) => {
    await page.locator(".message", { hasText: "spam" }).hover();
    await press(page, "Time out");
    await page.getByLabel("From now").selectOption({ label });
    await press(page, "Save");
    await page.locator("#dialog").waitFor({ state: "hidden" });
  };
  await timeOut("1 hour");
  await guest.getByLabel("Message").fill("more");
  await guest.getByLabel("Message").press("Enter");
  await sees(guest, "#outbox", "A moderator has timed you out");
  await sees(guest, "#notice", "You are timed out until");
  await timeOut("Lift it");
  await say(guest, "sorry");
});
