// One gesture does one thing, whatever comes to lie under the pointer between its two clicks.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { cluster, holdTails, interceptWrites, member, messages, press, say, sees } from "./stage.js";

/** A double click on a page that is quick enough to have `settled` between the two. */
async function doubleClick(page: Page, target: Locator, settled: () => Promise<unknown>): Promise<void> {
  await target.hover();
  for (const clickCount of [1, 2]) {
    await page.mouse.down({ clickCount });
    await page.mouse.up({ clickCount });
    if (clickCount === 1) await settled();
  }
}

for (const answer of ["Accept", "Decline"]) {
  test(`a double click on ${answer} answers one offer`, async (context) => {
    const page = await member(context, answer);
    for (const circle of ["One", "Two"]) {
      await cluster.owner("circle", "create", answer, circle);
      await cluster.owner("add", `${answer}/${circle}`, "Wren");
    }
    const second = page.locator("#offers li").nth(1);
    await second.waitFor();
    let writes = 0;
    await interceptWrites(page, (route) => {
      writes++;
      return route.continue();
    });
    await doubleClick(page, page.locator("#offers").getByRole("button", { name: answer }).first(), () =>
      second.waitFor({ state: "detached" }),
    );
    await say(page, "the second write");
    // An acceptance first asks for its turn.
    assert.deepEqual([writes, await page.locator("#offers li").count()], [answer === "Accept" ? 3 : 2, 1]);
  });
}

test("a double click on Discard drops one message", async (context) => {
  const page = await member(context, "Discarding", (page) => page.clock.install());
  await interceptWrites(page, async (route) => {
    await page.clock.fastForward(5000);
    await route.abort();
  });
  await page.keyboard.type("keep\ndrop\n");
  const second = page.locator("#outbox .held").nth(1);
  await second.waitFor();
  await doubleClick(page, second.getByRole("button", { name: "Discard" }), () => second.waitFor({ state: "detached" }));
  assert.deepEqual(await page.locator("#outbox .unsent").allTextContents(), ["keep"]);
});

test("Retract commits once, however it is pressed before the purge shows", async (context) => {
  const page = await member(context, "Retracting", holdTails);
  await say(page, "a mistake");
  await page.evaluate("holdTails()");
  const retract = page.locator(".retract");
  const answered = page.waitForEvent("response");
  await retract.dblclick();
  await page.keyboard.press("Enter");
  await answered;
  await page.getByLabel("Message").fill("the next");
  await page.getByLabel("Message").press("Enter");
  while ((await messages("Retracting")).length === 0);
  await retract.click({ force: true });
  await page.evaluate("releaseTails()");
  await say(page, "the last");
  assert.equal(await page.locator(".event", { hasText: "retracted" }).count(), 1);
});

test("typing goes on after a click on Send", async (context) => {
  const page = await member(context, "Clicking");
  await page.keyboard.type("one");
  await press(page, "Send");
  await page.keyboard.type("two\n");
  await sees(page, ".text", "two");
  assert.deepEqual(await messages("Clicking"), ["one", "two"]);
});
