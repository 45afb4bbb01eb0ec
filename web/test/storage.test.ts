// What outlasts a killed browser, a reload beside another tab, and a proxy's notice.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, enterCircle, join, member, messages, newcomer, say, sees } from "./stage.js";

test("a browser that had written nothing of localStorage keeps its key and its groups", async (context) => {
  const page = await member(context, "Killed");
  await say(page, "before");
  const bookmark = page.url();
  await page.goto(new URL("icon.svg", bookmark).href);
  await page.evaluate("localStorage.clear()");
  await page.goto(new URL(bookmark).origin);
  await page.getByRole("link", { name: "Return to Killed" }).click({ timeout: 20_000 });
  await say(page, "after");
  const authors = (await cluster.lines("owner", "history", "Killed")).flatMap((it) => (it.text ? it.author : []));
  assert.deepEqual(authors, [authors[0], authors[0]]);
});

test("a reload shows the tab's own stream, whichever another tab has opened", async (context) => {
  const page = await member(context, "Tabbed");
  await enterCircle(page, "Tabbed", "Inner");
  const second = await page.context().newPage();
  await second.goto(page.url());
  await second.locator("#streams").getByRole("button").first().click();
  await say(second, "for everyone");
  await page.reload();
  await sees(page, "#check-tail.passed");
  await say(page, "for the circle");
  assert.deepEqual(await messages("Tabbed"), ["for everyone"]);
});

test("a join outlasts a proxy's notice that has the status 200", async (context) => {
  const [page, link] = [await newcomer(context), await cluster.found("Notice")];
  await page.route("**/v1/client", (route) => route.fulfill({ contentType: "text/html", body: "<title>Back soon" }));
  await join(page, link);
  await sees(page, "#problem", /./);
  assert.match(await page.locator("#problem").innerText(), /keeps trying/);
  await page.unrouteAll();
  await say(page, "in at last");
});
