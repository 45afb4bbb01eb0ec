// Coming back after messages have arrived.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { cluster, enterCircle, holdTails, member, newcomer, press, sees } from "./stage.js";

/** Someone joins by `link`, and posts "news 0" and so on in its last stream. */
async function post(context: TestContext, link: string, count: number): Promise<void> {
  const transport = new PinnedTransport();
  context.after(() => transport.close());
  const { group, session } = await new Client({ key: new SecretKey(), transport, name: "Tam" }).join(link);
  session.close();
  const stream = session.snapshot.streams.at(-1)?.state.head.stream ?? assert.fail();
  await Promise.all(Array.from({ length: count }, (_, at) => group.sendText(stream, `news ${at}`)));
}

test("a return shows the stream that was open, a count and a line, and another device shares what was read", async (context) => {
  const page = await member(context, "Away");
  await enterCircle(page, "Away", "Inner");
  const bookmark = page.url();
  const { origins } = await page.context().storageState({ indexedDB: true });
  await page.goto("about:blank");
  await post(context, (await cluster.owner("invite", "create", "Away", "--with", "Inner")).link, 130);

  const laptop = await newcomer(context, { storageState: { cookies: [], origins } });
  for (const device of [laptop, page]) {
    await device.goto(bookmark);
    await sees(device, "#title", "Inner");
    await sees(device, ".message:has(.new)", "news 0");
    await sees(device, "#streams .unread", "130");
    const [line, list] = [await device.locator(".new").boundingBox(), await device.locator("#timelines").boundingBox()];
    assert.ok(line && list && line.y >= list.y && line.y < list.y + 50);
    if (device === laptop) await press(laptop, "Away");
  }
  await page.locator(".timeline:visible").evaluate((it) => it.scrollTo(0, it.scrollHeight));
  await page.locator(".unread").waitFor({ state: "detached" });
  await page.evaluate(`document.dispatchEvent(new Event("visibilitychange"))`);
  await laptop.locator(".unread").waitFor({ state: "detached" });
});

test("after a long gap the newest messages come first, and each shows once", async (context) => {
  const page = await member(context, "Asleep", holdTails);
  // If the posting is slow, the page gives its silent tail up, and must get no other.
  await page.route("**/v1/client", (route) => route.abort());
  await page.evaluate("holdTails()");
  await post(context, (await cluster.owner("invite", "create", "Asleep")).link, 3000);
  await page.evaluate(`new MutationObserver(() => {
    const texts = [...document.querySelectorAll(".text")].map((it) => it.textContent);
    window.first ??= texts.find((it) => it === "news 1000" || it === "news 2999");
  }).observe(document.querySelector(".timeline ol"), { childList: true })`);
  await page.unroute("**/v1/client");
  await page.evaluate(`dispatchEvent(new Event("online"))`);
  await sees(page, ".text", "news 2999");
  await sees(page, "#check-tail.passed");
  assert.equal(await page.evaluate("first"), "news 2999");
  await page.locator(".older").click();
  await sees(page, ".text", "news 2850");
  const shown = await page.locator(".text").allTextContents();
  assert.deepEqual(
    shown,
    Array.from({ length: 150 }, (_, at) => `news ${2850 + at}`),
  );
});

test("no line is drawn if the first unread message is further back than the page loads", async (context) => {
  const page = await member(context, "Flooded");
  const bookmark = page.url();
  await page.goto("about:blank");
  await post(context, (await cluster.owner("invite", "create", "Flooded")).link, 1100);
  await page.goto(bookmark);
  await sees(page, ".text", /^news 50$/);
  assert.equal(await page.locator(".new").count(), 0);
});
