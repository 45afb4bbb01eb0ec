// The page on a small screen that is worked by touch.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { cluster, enterCircle, interceptWrites, join, newcomer, say, sees } from "./stage.js";

const PHONE = {
  viewport: { width: 360, height: 380 },
  hasTouch: true,
  isMobile: true,
  locale: "en-GB",
  timezoneId: "UTC",
};

async function phone(context: TestContext, group: string, name?: string): Promise<Page> {
  const page = await newcomer(context, PHONE);
  await join(page, await cluster.found(group), name);
  await sees(page, "#details.passed");
  return page;
}

/** How much of the first such element's height no edge or scrolling hides. */
function heightInView(page: Page, selector: string): Promise<number> {
  return page.evaluate(`new Promise((resolve) =>
    new IntersectionObserver(([seen]) => resolve(seen.intersectionRect.width > 40 ? seen.intersectionRect.height : 0))
      .observe(document.querySelector("${selector}")))`);
}

test("circles and messages stay in view beside long names and four banners, which can be closed", async (context) => {
  const group = "W".repeat(64);
  const page = await phone(context, group);
  await cluster.owner("settings", group, "--topic", "a long topic ".repeat(70));
  for (const circle of ["One", "Two", "Kept"]) await enterCircle(page, group, circle);
  for (const circle of ["One", "Two"]) await cluster.owner("kick", `${group}/${circle}`, "Wren");
  await cluster.owner("handoff", group, cluster.frost);
  await page.locator("#streams .wide").tap();
  await say(page, "in view");
  await page.locator(".banner").nth(3).waitFor();
  for (const part of ["#streams .circle", ".text", "#draft"]) assert.ok((await heightInView(page, part)) > 20, part);
  assert.ok((await heightInView(page, "#timelines")) > 120);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), 360);

  const close = page.locator(".banner").getByRole("button", { name: "Close" }).first();
  for (let pairs = 0; pairs < 2; pairs++) {
    await close.press("Enter");
    // Two taps in a row are a double click.
    await page.waitForTimeout(600);
    await close.tap();
  }
  assert.equal(await page.locator(".banner").count(), 0);
  await page.getByRole("button", { name: "Details" }).tap();
  await sees(page, "#topic", "a long topic");
  await sees(page, "#check-tail.passed");
});

test("messages show their day, once for each", async (context) => {
  const page = await phone(context, "Dated");
  await say(page, "first");
  await say(page, "second");
  const stamps = await page
    .locator(".stamp")
    .evaluateAll((all) => all.map((it) => it.getAttribute("title")?.split(",")[0]));
  const format = new Intl.DateTimeFormat("en-GB", { dateStyle: "long", timeZone: "UTC" });
  const days = (await page.locator(".day:visible").allTextContents()).map((day) => day.replace(/^\D+/, ""));
  assert.deepEqual(
    days,
    [...new Set(stamps)].map((day) => format.format(new Date(`${day} UTC`))),
  );
});

test("the newest of twelve waiting messages is in view", async (context) => {
  const page = await phone(context, "Waiting");
  await interceptWrites(page, async () => {});
  await page.keyboard.type("more\n".repeat(12));
  await page.locator("#outbox li").nth(11).waitFor();
  assert.ok((await heightInView(page, "#outbox li:last-child")) > 30);
  assert.ok((await heightInView(page, "#draft")) > 30);
});
