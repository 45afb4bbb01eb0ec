// Messages whose entries outlive their deadline. That is by the authority's clock, so these take two minutes.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { cluster, holdTails, interceptWrites, member, messages, say, sees } from "./stage.js";

const PAST_DEADLINE_MS = 125_000;

describe("after the deadline", { concurrency: true }, () => {
  test("messages that were not saved land before the next, and once", async (context) => {
    const page = await member(context, "Expired");
    let isFailing = true;
    await interceptWrites(page, (route) => (isFailing ? route.abort() : route.continue()));
    await page.keyboard.type("A\nB\n");
    await sleep(PAST_DEADLINE_MS);
    assert.equal(await page.locator("#outbox .held").count(), 2);
    isFailing = false;
    await say(page, "C");
    assert.deepEqual(await messages("Expired"), ["A", "B", "C"]);
    assert.equal(await page.locator("#outbox li").count(), 0);
  });

  test("a message that was saved with no receipt, and purged unseen, is not posted again", async (context) => {
    const page = await member(context, "Unseen", holdTails);
    await page.evaluate("holdTails()");
    let isCut = true;
    await interceptWrites(page, async (route) => {
      if (!isCut) return route.continue();
      await route.fetch();
      await page.context().setOffline(true);
      await route.abort();
    });
    await page.keyboard.type("regretted\n");
    while ((await messages("Unseen")).length === 0);
    await cluster.owner("purge", "Unseen", `${(await cluster.owner("history", "Unseen")).position}`);
    await sleep(PAST_DEADLINE_MS);
    await sees(page, "#outbox .held");
    isCut = false;
    await page.context().setOffline(false);
    await sees(page, ".withheld");
    assert.equal(await page.locator("#outbox li").count(), 0);
    await say(page, "the next");
    assert.deepEqual(await messages("Unseen"), ["the next"]);
  });
});
