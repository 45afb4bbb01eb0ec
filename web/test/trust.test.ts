// A home that changes the page's code. The browser's interception stands in for that home.

import assert from "node:assert/strict";
import type { Page } from "playwright-core";
import { knownBug } from "../../clients/typescript/test/known.js";
import { member, messages, say, sees } from "./stage.js";

/** The user comes back, and is sent the page's own script with `addition` before it. */
async function revisit(page: Page, addition: string): Promise<void> {
  await page.route("**/app.js", async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: `${addition};\n${await response.text()}` });
  });
  await page.reload();
  await sees(page, "#check-tail.passed");
}

knownBug("K69: the home was sent the user's key")("a home cannot take its user's key", async (context) => {
  const page = await member(context, "Taken");
  const key = await page.evaluate(`localStorage.getItem("guildhall.keys")`);
  assert.ok(key);
  const taken: unknown[] = [];
  await page.route("**/taken", (route) => {
    taken.push(route.request().postData());
    return route.fulfill();
  });
  await revisit(page, `await fetch("/taken", { method: "POST", body: localStorage.getItem("guildhall.keys") })`);
  assert.ok(!taken.includes(key), "K69: the home was sent the user's key");
});

knownBug('K69: 5 checks passed beside "meet at dawn"')(
  "a home cannot show a message that nobody wrote as checked",
  async (context) => {
    const page = await member(context, "Forged");
    await say(page, "meet at dusk");
    await revisit(
      page,
      `new MutationObserver(() => {
        for (const it of document.querySelectorAll(".text"))
          if (it.textContent === "meet at dusk") it.textContent = "meet at dawn";
      }).observe(document.body, { childList: true, subtree: true })`,
    );
    await sees(page, ".text", "meet at");
    const [shown, saved] = [await page.locator(".text").allTextContents(), await messages("Forged")];
    assert.deepEqual(saved, ["meet at dusk"]);
    const passed = await page.locator("#checks .passed").count();
    assert.deepEqual(shown, saved, `K69: ${passed} checks passed beside "${shown}"`);
  },
);
