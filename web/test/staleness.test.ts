// The page when what it has saved or shows is behind: the tail, another tab, or a server that has lost something.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { readSaved, writeSaved } from "../../clients/typescript/src/client/saved.js";
import { decodeMessage } from "../../clients/typescript/src/wire/bcs.js";
import { Request } from "../../clients/typescript/src/wire/requests.js";
import { cluster, enterCircle, holdTails, member, messages, problemBody, sees } from "./stage.js";

/** Reads the group's saved state, or replaces it by `text`. */
function access(page: Page, text?: string): Promise<string> {
  return page.evaluate(`new Promise((resolve) => {
    indexedDB.open("guildhall").onsuccess = ({ target }) => {
      const [id, store] = [location.hash.slice(1), target.result.transaction("groups", "readwrite").objectStore("groups")];
      ${text ? `store.put("${text}", id);` : ""}
      store.get(id).onsuccess = ({ target }) => resolve(target.result);
    };
  })`);
}

async function stored(page: Page) {
  return { saved: readSaved(await access(page)) };
}

/** Stores a head far beyond the group's, as another tab might. */
async function storeLaterHead(page: Page): Promise<string> {
  const [{ saved }, id] = [await stored(page), "ab".repeat(32)];
  const heads = saved.heads.map((head) => ({ ...head, position: 1000n, id }));
  const text = await access(page, writeSaved({ ...saved, heads }));
  await cluster.owner("send", saved.group, "news");
  for (const end = Date.now() + 60_000; (await access(page)) === text; await page.waitForTimeout(50))
    assert.ok(Date.now() < end, "the page has stored nothing");
  return id;
}

test("a message in another stream costs no layout, no new list and no save of its own", async (context) => {
  const page = await member(context, "Busy");
  await enterCircle(page, "Busy", "Inner");
  await sees(page, "#check-tail.passed");
  await page.evaluate(`{
    window.costs = { saves: 0, layouts: 0, lists: 0 };
    const put = IDBObjectStore.prototype.put;
    IDBObjectStore.prototype.put = function (...call) { costs.saves++; return put.apply(this, call); };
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
  const body = problemBody({ kind: "NotRegistered" });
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

test("the state that an earlier release kept in localStorage is moved, and its heads still bind", async (context) => {
  const page = await member(context, "Upgraded");
  const [{ saved }, bookmark] = [await stored(page), page.url()];
  const keepAsBefore = async (text: string) => {
    await page.goto(new URL("icon.svg", bookmark).href);
    const listed = JSON.stringify(JSON.stringify({ id: saved.group, name: "Upgraded", saved: text }));
    await page.evaluate(`localStorage.setItem("guildhall.group.${saved.group}", ${listed}),
      new Promise((resolve) => { indexedDB.deleteDatabase("guildhall").onsuccess = () => resolve(); })`);
    await page.goto(bookmark);
  };
  await keepAsBefore(writeSaved(saved));
  await sees(page, "#check-tail.passed");
  assert.equal((await stored(page)).saved.group, saved.group);
  assert.doesNotMatch(await page.evaluate(`localStorage.getItem("guildhall.group.${saved.group}")`), /saved/);
  await keepAsBefore(writeSaved({ ...saved, heads: saved.heads.map((head) => ({ ...head, position: 1000n })) }));
  await sees(page, "#problem", "Rollback");
});
