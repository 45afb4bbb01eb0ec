// What is on screen is so, and stays so.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { decodeMessage } from "../../clients/typescript/src/wire/bcs.js";
import { Request } from "../../clients/typescript/src/wire/requests.js";
import { cluster, enterCircle, member, press, sees } from "./stage.js";

const listed = (page: Page) => page.locator("#members bdi").allTextContents();

test("the tail is not green while a write is unanswered, nor once it has failed", async (context) => {
  const page = await member(context, "Silent", (page) => page.clock.install());
  await page.route("**/v1/client", () => {});
  await page.keyboard.type("anyone there?\n");
  await sees(page, "#outbox .waiting");
  assert.equal(await page.locator("#check-tail").getAttribute("class"), "running");
  while ((await page.locator("#outbox .held").count()) === 0) await page.clock.runFor(1000);
  assert.equal(await page.locator("#check-tail").getAttribute("class"), "running");
});

test("the members that are listed are those of the stream on screen", async (context) => {
  const page = await member(context, "Three");
  await cluster.as("third", "join", (await cluster.owner("invite", "create", "Three")).link, "--as", "Tam");
  await enterCircle(page, "Three", "Two");
  await sees(page, "#subtitle", "Circle of 2");
  await sees(page, "#members li", "Wren");
  assert.deepEqual(await listed(page), ["Olga", "Wren"]);
  await cluster.owner("add", "Three/Two", "Tam");
  await cluster.as("third", "accept", "Three/Two");
  await sees(page, "#members li", "Tam");
  await cluster.owner("kick", "Three", "Tam");
  await sees(page, "#subtitle", "Circle of 2");
  // The count comes with the tail, and the list by a request after it.
  await page.locator("#members li", { hasText: "Tam" }).waitFor({ state: "detached" });
  assert.deepEqual(await listed(page), ["Olga", "Wren"]);
});

test("the list follows new messages while a draft grows", async (context) => {
  const page = await member(context, "Growing");
  await cluster.owner("send", "Growing", "filler\n".repeat(80));
  await sees(page, ".text", "filler");
  await page.getByLabel("Message").fill("line\n".repeat(8));
  await cluster.owner("send", "Growing", "the newest");
  await sees(page, ".text", "the newest");
  const belowPx = await page.locator(".timeline").evaluate((it) => it.scrollHeight - it.scrollTop - it.clientHeight);
  assert.ok(belowPx < 2, `${belowPx}`);
});

test("a reader who has scrolled up is left there", async (context) => {
  const page = await member(context, "Reading");
  await cluster.owner("send", "Reading", "filler\n".repeat(80));
  await sees(page, ".text", "filler");
  const timeline = page.locator(".timeline");
  await timeline.evaluate((it) => it.scrollTo(0, 0));
  await cluster.owner("send", "Reading", "the newest");
  await sees(page, ".text", "the newest");
  assert.equal(await timeline.evaluate((it) => it.scrollTop), 0);
});

test("members and offers that could not be listed at first come by themselves", async (context) => {
  const page = await member(context, "Patchy", (page) => page.clock.install());
  await cluster.owner("circle", "create", "Patchy", "Offered");
  await cluster.owner("add", "Patchy/Offered", "Wren");
  const failed = new Set<string>();
  let isFailing = true;
  await page.route("**/v1/client", (route) => {
    const request = decodeMessage(Request, route.request().postDataBuffer()?.subarray(1) ?? assert.fail());
    const relayed = request.kind === "ViaHome" && request.request.kind === "Ask" ? request.request.ask : null;
    const kind = (request.kind === "Ask" ? request.value : relayed)?.value.operation.kind ?? "";
    if (!isFailing || !["List", "Offers"].includes(kind)) return route.continue();
    failed.add(kind);
    return route.abort();
  });
  await page.reload();
  while (failed.size < 2) await page.waitForTimeout(20);
  for (let second = 0; second < 24; second++) await page.clock.runFor(1000);
  isFailing = false;
  await sees(page, "#members li", /Olga.*owner/);
  await sees(page, "#offers li", "Offered");
});

test("a removal's banners go on a return, and a handoff's replaces no other", async (context) => {
  const page = await member(context, "Banners");
  await enterCircle(page, "Banners", "Inner");
  await cluster.owner("kick", "Banners/Inner", "Wren");
  await sees(page, "#notice", "no longer in Inner");
  await page.getByLabel("Message").fill("too late");
  await page.keyboard.press("Enter");
  await sees(page, "#problem", "not a member here");
  await cluster.owner("handoff", "Banners", cluster.frost);
  await sees(page, "#notice", "handed to");
  assert.match((await page.locator("#notice").textContent()) ?? "", /no longer in Inner/);
  await cluster.owner("add", "Banners/Inner", "Wren");
  await page.getByRole("button", { name: "Accept" }).click();
  await sees(page, "#streams button", "Inner");
  assert.doesNotMatch((await page.locator("main").innerText()) ?? "", /no longer in|not a member here/);
});

test("a member who was removed while away is told so, and gets the form", async (context) => {
  const page = await member(context, "Removing");
  const bookmark = page.url();
  await page.goto("about:blank");
  await cluster.owner("kick", "Removing", "Wren");
  await page.goto(bookmark);
  await sees(page, "#problem", "not a member");
  assert.ok(await page.getByLabel("Invite link").isVisible());
  assert.equal(await page.locator("#checks .failed, #groups a").count(), 0);
});

test("a ban is called a ban, and no return is offered", async (context) => {
  const page = await member(context, "Banning");
  await cluster.owner("ban", "Banning", "Wren");
  await sees(page, "#notice", "You have been banned");
  await page.reload();
  await sees(page, "#problem", "You are banned");
  assert.ok(await page.getByLabel("Invite link").isVisible());
  assert.equal(await page.locator("#checks .failed, #groups a").count(), 0);
});

test("the error of a circle that the user was removed from goes with the circle", async (context) => {
  const page = await member(context, "Kicking");
  await enterCircle(page, "Kicking", "Inner");
  await cluster.owner("kick", "Kicking/Inner", "Wren");
  await sees(page, "#notice", "no longer in Inner");
  await page.getByLabel("Message").pressSequentially("too late\n");
  await sees(page, "#problem", "not a member here");
  await press(page, "Kicking");
  assert.equal(await page.locator("#problem").textContent(), "");
});

test("a renewal is called a new key, and no handoff", async (context) => {
  const page = await member(context, "Renewing");
  await cluster.owner("handoff", "Renewing", "--renew");
  await sees(page, "#notice", /ember.*has a new key/);
  await sees(page, ".event", /ember.*took a new key/);
  assert.doesNotMatch(await page.locator("main").innerText(), /handed|Handoff/);
});

test("a reload outlasts a failure to learn who the home is", async (context) => {
  const page = await member(context, "Flaky");
  await page.route("**/v1/server", (route) => route.abort(), { times: 1 });
  await page.reload();
  await sees(page, "#problem", "keeps trying");
  await sees(page, "#check-tail.passed");
  assert.equal(await page.locator("#problem").textContent(), "");
});
