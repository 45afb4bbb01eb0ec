// What the browser itself remembers of the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { enterCircle, member, messages, say, sees } from "./stage.js";

for (const [way, group, prepare] of [
  ["as Chromium does", "Back", "0"],
  [
    "even if it was asked not to",
    "Restored",
    `addEventListener("DOMContentLoaded", () => document.querySelector("#draft").removeAttribute("autocomplete"))`,
  ],
] as const) {
  test(`a circle's draft is not put into the group's box by a browser that restores forms, ${way}`, async (context) => {
    const page = await member(context, group, (page) => page.addInitScript(prepare));
    await enterCircle(page, group, "Hidden");
    await page.getByLabel("Message").fill("for the circle only");
    await page.getByRole("link", { name: "Guildhall" }).click();
    await sees(page, "#groups a", group);
    await page.goBack();
    await sees(page, "#check-tail.passed");
    assert.equal(await page.getByLabel("Message").inputValue(), "");
    await page.getByRole("button", { name: group }).click();
    await page.getByLabel("Message").press("Enter");
    await say(page, "for everyone");
    assert.deepEqual(await messages(group), ["for everyone"]);
  });
}

test("the browser is asked to keep the key for good", async (context) => {
  const script = "navigator.storage.persist = async () => { window.wasAsked = true; return false; }";
  const page = await member(context, "Lasting", (page) => page.addInitScript(script));
  assert.equal(await page.evaluate("window.wasAsked"), true);
});

test("undo and redo bring no text of a circle into the group's box", async (context) => {
  const page = await member(context, "Undoing");
  await enterCircle(page, "Undoing", "Hidden");
  await page.getByLabel("Message").pressSequentially("for the circle only");
  await page.keyboard.press("ControlOrMeta+A");
  await page.keyboard.press("Backspace");
  await page.getByRole("button", { name: "Undoing" }).click();
  for (const keys of ["Z", "Z", "Shift+Z", "Shift+Z"]) {
    await page.getByLabel("Message").press(`ControlOrMeta+${keys}`);
    assert.equal(await page.getByLabel("Message").inputValue(), "");
  }
  await say(page, "for everyone");
});
