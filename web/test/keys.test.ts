// The recovery phrase: saving it, restoring from it in another browser, and replacing the key.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { cluster, member, messages, newcomer, say, sees } from "./stage.js";

async function press(page: Page, name: string): Promise<void> {
  await page.getByRole("button", { name, exact: true }).click();
}

async function enterPhrase(page: Page, phrase: string, action: string): Promise<void> {
  await page.getByRole("textbox", { name: "Recovery phrase" }).fill(phrase);
  await press(page, action);
}

/** From the dialog that shows the words. */
async function save(page: Page): Promise<string> {
  const phrase = await page.locator("#keys ol").innerText();
  await press(page, "I have written them down");
  await enterPhrase(page, "not the words", "Check");
  await sees(page, "#keys p", "this has 3");
  await enterPhrase(page, phrase, "Check");
  await page.locator("#reminder").waitFor({ state: "hidden" });
  assert.ok(!String(await page.evaluate("JSON.stringify(localStorage)")).includes(phrase.replaceAll("\n", " ")));
  return phrase;
}

async function restore(page: Page, phrase: string, group: string): Promise<void> {
  await page.goto(new URL(cluster.web).origin);
  await press(page, "Been here before? Restore from your phrase");
  await enterPhrase(page, phrase.toUpperCase(), "Restore");
  await page.getByRole("link", { name: `Return to ${group}` }).click();
  await sees(page, "#check-tail.passed");
}

test("a phrase that was saved brings its user to another browser, which shuts the first out", async (context) => {
  const phone = await member(context, "Kept");
  await press(phone, "Save your recovery phrase");
  const [phrase, laptop] = [await save(phone), await newcomer(context)];
  await restore(laptop, phrase, "Kept");
  await say(laptop, "from the laptop");

  await press(laptop, "Your key");
  await enterPhrase(laptop, phrase, "Replace my key");
  await sees(phone, "#problem", "has been replaced");
  await laptop.locator("#keys").waitFor({ state: "hidden" });
  await sees(laptop, "#check-tail.passed");
  await say(laptop, "under a new key");
  assert.ok(
    (await cluster.lines("owner", "history", "Kept")).some(({ kind, number }) => kind === "certify" && number > 0),
  );
  assert.equal(await phone.getByText("under a new key").count(), 0);

  await restore(phone, phrase, "Kept");
  await say(phone, "back again");
  assert.deepEqual(await messages("Kept"), ["from the laptop", "under a new key", "back again"]);
});

test("a user of an earlier release is asked to add a phrase, and no restore takes their place", async (context) => {
  const earlier = (page: Page) => page.addInitScript(`localStorage.setItem("guildhall.key", "${"07".repeat(32)}")`);
  const page = await member(context, "Earlier", earlier);
  await press(page, "Add a recovery phrase");
  await press(page, "Make the phrase");
  const phrase = await save(page);
  await restore(await newcomer(context), phrase, "Earlier");

  const other = await member(context, "Other");
  await other.goto(new URL(cluster.web).origin);
  await press(other, "Been here before? Restore from your phrase");
  await enterPhrase(other, phrase, "Restore");
  await sees(other, "#keys p", "holds another member");
});
