// The page when what it has saved or shows is behind: the tail, another tab, or a server that has lost something.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { readSaved, writeSaved } from "../../clients/typescript/src/client/saved.js";
import { decodeMessage, encode } from "../../clients/typescript/src/wire/bcs.js";
import { Frame } from "../../clients/typescript/src/wire/frames.js";
import { Request } from "../../clients/typescript/src/wire/requests.js";
import { cluster, enterCircle, holdTails, member, messages, sees } from "./stage.js";

async function stored(page: Page) {
  const [name, text] = await page.evaluate(
    () => Object.entries(localStorage).find(([it]) => it.includes("group")) ?? [],
  );
  const kept = JSON.parse(text);
  return { name, kept, saved: readSaved(kept.saved) };
}

/** Stores a head far beyond the group's, as another tab might. */
async function storeLaterHead(page: Page): Promise<string> {
  const [{ name, kept, saved }, id] = [await stored(page), "ab".repeat(32)];
  const heads = saved.heads.map((head) => ({ ...head, position: 1000n, id }));
  const text = JSON.stringify({ ...kept, saved: writeSaved({ ...saved, heads }) });
  await page.evaluate(([name = "", text = ""]) => localStorage.setItem(name, text), [name, text]);
  await cluster.owner("send", kept.id, "news");
  await page.waitForFunction(([name = "", text]) => localStorage.getItem(name) !== text, [name, text]);
  return id;
}

test("a message in another stream costs no layout, no new list and no save of its own", async (context) => {
  const page = await member(context, "Busy");
  await enterCircle(page, "Busy", "Inner");
  await sees(page, "#check-tail.passed");
  await page.evaluate(`{
    window.costs = { saves: 0, layouts: 0, lists: 0 };
    const setItem = Storage.prototype.setItem;
    Storage.prototype.setItem = function (...call) { costs.saves++; setItem.apply(this, call); };
    Object.defineProperty(document.querySelector(".timeline[hidden]"), "scrollHeight", { get: () => 0 * costs.layouts++ });
    new MutationObserver(() => costs.lists++).observe(document.querySelector("#streams"), { childList: true });
  }`);
  const began = performance.now();
  let head = 0;
  for (let sent = 0; sent < 20; sent++) head = (await cluster.owner("send", "Busy", "more")).position;
  await sees(page, "#streams .unread", "20");
  const { saves, ...others } = await page.evaluate<{ saves: number }>("costs");
  assert.deepEqual(others, { layouts: 0, lists: 0 });
  assert.ok(saves <= 2 + (performance.now() - began) / 1000, `${saves} saves`);
  while (!(await stored(page)).saved.heads.some(({ position }) => position === BigInt(head)))
    assert.ok(performance.now() - began < 120_000, "the last head was never saved");
});

test("the tail is not green while it brings old commits", async (context) => {
  const page = await member(context, "Backlog", holdTails);
  await page.evaluate("holdTails()");
  await cluster.owner("send", "Backlog", "old");
  await page.evaluate(`{
    const now = performance.now.bind(performance);
    performance.now = () => now() + 7000;
    new MutationObserver(() => {
      window.shownUnder ??= document.querySelector("#check-tail").className;
    }).observe(document.querySelector(".timeline ol"), { childList: true });
    releaseTails();
  }`);
  await sees(page, ".text", "old");
  assert.equal(await page.evaluate("shownUnder"), "running");
  await sees(page, "#check-tail.passed");
});

test("a tab that is behind keeps the later heads that another has stored", async (context) => {
  const page = await member(context, "Tabs");
  const later = await storeLaterHead(page);
  const { heads, receipts } = (await stored(page)).saved;
  assert.ok([...heads, ...receipts].some(({ id }) => id === later));
});

test("a server that has lost verified commits is named as that, and is sent no message", async (context) => {
  const page = await member(context, "Lost");
  await storeLaterHead(page);
  await page.evaluate(`dispatchEvent(new Event("online"))`);
  await sees(page, "#outage", "no longer shows the history");
  await page.keyboard.type("into the void\n");
  await sees(page, "#problem", "Nothing is sent");
  assert.equal(await page.getByLabel("Message").inputValue(), "into the void");
  assert.deepEqual(await messages("Lost"), ["news"]);
});

test("an open page registers again at a home that has lost its account", async (context) => {
  const page = await member(context, "Forgotten");
  const frame = encode(Frame, { kind: "Problem", value: { kind: "NotRegistered" } });
  const body = Buffer.concat([Buffer.alloc(4), frame]);
  body.writeUInt32LE(frame.length);
  let isLost = true;
  await page.route("**/v1/client", (route) => {
    // As if the authority had no web address.
    if (new URL(route.request().url()).origin !== new URL(cluster.web).origin) return route.abort();
    isLost &&=
      decodeMessage(Request, route.request().postDataBuffer()?.subarray(1) ?? assert.fail()).kind !== "Register";
    return isLost ? route.fulfill({ body }) : route.continue();
  });
  await page.evaluate(`dispatchEvent(new Event("online"))`);
  await cluster.owner("send", "Forgotten", "afterwards");
  await sees(page, ".text", "afterwards");
  assert.equal(isLost, false);
});
