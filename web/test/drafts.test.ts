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
    await sees(page, "#title", "Hidden");
    assert.equal(await page.getByLabel("Message").inputValue(), "for the circle only");
    await page.getByRole("button", { name: group }).click();
    assert.equal(await page.getByLabel("Message").inputValue(), "");
    await page.getByLabel("Message").press("Enter");
    await say(page, "for everyone");
    assert.deepEqual(await messages(group), ["for everyone"]);
  });
}

test("a reload during an outage shows the messages that wait", async (context) => {
  const page = await member(context, "Waiting");
  await page.route("**/v1/client", (route) => route.abort());
  await page.getByLabel("Message").fill("in a while");
  await page.getByLabel("Message").press("Enter");
  await sees(page, "#outbox .held", "in a while");
  await page.reload();
  await sees(page, "#problem", "in a while");
  await page.unrouteAll();
  await sees(page, ".text", "in a while");
  assert.deepEqual([await messages("Waiting"), await page.getByLabel("Message").inputValue()], [["in a while"], ""]);
});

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
