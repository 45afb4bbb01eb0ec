// The page while real servers are frozen.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { frozen } from "../../clients/typescript/test/cluster.js";
import { cluster, interceptWrites, join, member, messages, newcomer, say, sees } from "./stage.js";

/** Lets the page's clock run ten times as fast until it `sees` that. */
async function hurryUntil(page: Page, selector: string, text: string): Promise<void> {
  for (let passedMs = 0; !(await page.locator(selector, { hasText: text }).count()); passedMs += 500) {
    assert.ok(passedMs < 60_000, `the page never said "${text}"`);
    await page.clock.runFor(500);
    await page.waitForTimeout(50);
  }
}

test("a message that is sent while the home is frozen stays in view until the tail has moved", async (context) => {
  const page = await member(context, "Frozen");
  await page.waitForTimeout(1500);
  await page.evaluate(`new MutationObserver(() => {
    const isShown = document.querySelector("#hall").textContent.includes("past the home");
    window.hasVanished ||= window.wasShown && !isShown;
    window.wasShown ||= isShown;
  }).observe(document.body, { subtree: true, childList: true })`);
  page.setDefaultTimeout(15_000);
  await frozen([cluster.hearthProcess], () => say(page, "past the home"));
  await sees(page, "#check-tail.passed");
  assert.equal(await page.evaluate("hasVanished"), false);
});

test("a page that is opened during a long outage comes in by itself, by an invite and on a return", async (context) => {
  const [page, link] = [await newcomer(context), await cluster.found("Closed")];
  await page.clock.install();
  for (const visit of [() => join(page, link), () => page.reload()]) {
    await frozen(cluster.emberProcesses, async () => {
      await visit();
      await hurryUntil(page, "#problem", "keeps trying");
    });
    await sees(page, "#check-tail.passed");
    assert.equal(await page.locator("#problem").textContent(), "");
  }
});

test("fifty messages that are typed across an outage land in order", async (context) => {
  const page = await member(context, "Fifty");
  const texts = [...Array(50).keys()].map(String);
  const type = (some: string[]) => page.keyboard.type(`${some.join("\n")}\n`);
  await type(texts.slice(0, 10));
  await frozen(cluster.emberProcesses, () => type(texts.slice(10, 40)));
  await type(texts.slice(40));
  await sees(page, ".text", "49");
  assert.deepEqual(await messages("Fifty"), texts);
});

test("a message that has run out of time is not overtaken by the next", async (context) => {
  const page = await member(context, "Overtaking", (page) => page.clock.install());
  let isFailing = true;
  await interceptWrites(page, async (route) => {
    if (!isFailing) return route.continue();
    await page.clock.fastForward(5000);
    await route.abort();
  });
  await page.keyboard.type("first\n");
  await sees(page, "#outbox .held");
  isFailing = false;
  await say(page, "second");
  assert.deepEqual(await messages("Overtaking"), ["first", "second"]);
});

test("a newcomer joins, writes and comes back while their home takes calls and answers none", async (context) => {
  const [page, link] = [await newcomer(context), await cluster.found("Around")];
  await page.route(`${new URL(cluster.web).origin}/v1/client`, () => {});
  await join(page, link);
  await say(page, "around the home");
  await page.reload();
  await sees(page, ".text", "around the home");
});
