// The recovery phrase: saving it, restoring from it in another browser, and replacing the key.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { Page } from "playwright-core";
import { decodeMessage } from "../../clients/typescript/src/wire/bcs.js";
import { Request } from "../../clients/typescript/src/wire/requests.js";
import { startServers } from "../../clients/typescript/test/servers.js";
import { cluster, enterCircle, join, member, messages, newcomer, press, say, sees } from "./stage.js";

async function enterPhrase(page: Page, phrase: string, action: string): Promise<void> {
  await page.getByRole("textbox", { name: "Recovery phrase" }).fill(phrase);
  await press(page, action);
}

/** From the dialog that shows the words. */
async function save(page: Page): Promise<string> {
  const phrase = await page.locator("#dialog ol").innerText();
  await press(page, "I have written them down");
  await enterPhrase(page, "not the words", "Check");
  await sees(page, "#dialog p", "this has 3");
  await enterPhrase(page, phrase, "Check");
  await page.locator("#reminder").waitFor({ state: "hidden" });
  assert.ok(!String(await page.evaluate("JSON.stringify(localStorage)")).includes(phrase.replaceAll("\n", " ")));
  return phrase;
}

async function restore(page: Page, phrase: string, group: string, site = cluster.web, warning = ""): Promise<void> {
  await page.goto(new URL(site).origin);
  await press(page, "Been here before? Restore from your phrase");
  // A browser that knew the group shows its link already, and the reload would cancel a click on that.
  await Promise.all([page.waitForEvent("load"), enterPhrase(page, phrase.toUpperCase(), "Restore")]);
  if (warning) await sees(page, "#key-news", warning);
  await page.getByRole("link", { name: `Return to ${group}` }).click();
  await sees(page, "#check-tail.passed");
}

test("a phrase that was saved brings its user to another browser, which shuts the first out", async (context) => {
  const phone = await member(context, "Kept");
  await press(phone, "Save your recovery phrase");
  const [phrase, laptop] = [await save(phone), await newcomer(context)];
  await restore(laptop, phrase, "Kept");
  await say(laptop, "from the laptop");

  const witness = await newcomer(context);
  await join(witness, (await cluster.owner("invite", "create", "Kept")).link, "Tam");
  await sees(witness, "#members li", "Wren");
  await say(phone, "perhaps a thief's");
  await sees(witness, ".text", "a thief's");
  assert.equal(await witness.locator(".tag:visible").count(), 0);

  await press(laptop, "Your account");
  await press(laptop, "Your key");
  await enterPhrase(laptop, phrase, "Replace my key");
  await sees(phone, "#problem", "has been replaced");
  await laptop.locator("#dialog").waitFor({ state: "hidden" });
  await sees(laptop, "#check-tail.passed");
  await say(laptop, "under a new key");
  assert.ok(
    (await cluster.lines("owner", "history", "Kept")).some(({ kind, number }) => kind === "certify" && number > 0),
  );
  assert.equal(await phone.getByText("under a new key").count(), 0);

  await sees(witness, "#notice", /Wren.*has replaced their key/);
  await sees(witness, "#members li", /Wren.*new key/);
  await sees(witness, ".text", "under a new key");
  assert.deepEqual(await witness.locator(".message .tag").allTextContents(), ["earlier key", ""]);

  await restore(phone, phrase, "Kept");
  await say(phone, "back again");
  assert.deepEqual(await messages("Kept"), ["from the laptop", "perhaps a thief's", "under a new key", "back again"]);
});

test("a second tab takes on a key that the first has replaced", async (context) => {
  const page = await member(context, "Tabs");
  await press(page, "Save your recovery phrase");
  const [phrase, second] = [await save(page), await page.context().newPage()];
  await second.goto(page.url());
  await sees(second, "#check-tail.passed");
  await press(page, "Your account");
  await press(page, "Your key");
  await Promise.all([page.waitForEvent("load"), enterPhrase(page, phrase, "Replace my key")]);
  await sees(second, "#check-tail.passed");
  await say(second, "from the second tab");
  await sees(page, ".text", "from the second tab");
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
  await sees(other, "#dialog p", "holds another member");
});

async function replace(page: Page, phrase: string): Promise<void> {
  await Promise.all([page.waitForEvent("load"), enterPhrase(page, phrase, "Replace my key")]);
  await sees(page, "#check-tail.passed");
}

test("the user's phrase is taken after the site's data was cleared under an open tab", async (context) => {
  const page = await member(context, "Cleared");
  await press(page, "Save your recovery phrase");
  const phrase = await save(page);
  await enterCircle(page, "Cleared", "Inner");
  await page.evaluate("localStorage.clear()");
  await page.locator("#streams").getByRole("button").first().click();
  await restore(page, phrase, "Cleared");
});

test("a second tab stops asking for a phrase that the first has saved", async (context) => {
  const page = await member(context, "Saved");
  const second = await page.context().newPage();
  await second.goto(page.url());
  await sees(second, "#reminder", "Save your recovery phrase");
  await press(page, "Save your recovery phrase");
  await save(page);
  await second.locator("#reminder").waitFor({ state: "hidden" });
});

/** A page whose replacement has missed the group `name`, and the phrase. */
async function missing(context: TestContext, name: string): Promise<[Page, string]> {
  const page = await member(context, name);
  const down = Buffer.from(new URL(page.url()).hash.slice(1), "hex");
  await join(page, await cluster.found(`Beside ${name}`));
  await sees(page, "#check-tail.passed");
  await press(page, "Save your recovery phrase");
  const phrase = await save(page);
  await page.route("**/v1/client", (route) => {
    const body = route.request().postDataBuffer() ?? Buffer.alloc(0);
    const isAsk = () => ["ViaHome", "Ask"].includes(decodeMessage(Request, body.subarray(1)).kind);
    return body.includes(down) && isAsk() ? route.abort() : route.continue();
  });
  await press(page, "Your account");
  await press(page, "Your key");
  await replace(page, phrase);
  await sees(page, "#reminder", new RegExp(`may still work in .?${name}`));
  return [page, phrase];
}

test("a group that is gone for good holds up a replacement until the user says so", async (context) => {
  const [page, phrase] = await missing(context, "Closed");
  await press(page, "Replace it again");
  await page.getByLabel(/Closed.? is gone for good/).check();
  await replace(page, phrase);
  await sees(page, "#reminder", "Your key is replaced");
  await press(page, "OK");
  await page.locator("#reminder").waitFor({ state: "hidden" });
  await press(page, "Your account");
  await press(page, "Your key");
  assert.ok(await page.getByLabel(/Closed.? is gone for good/).isChecked());
});

test("a replacement names a group that is down, and the replacing browser goes on", async (context) => {
  const [page, phrase] = await missing(context, "Down");
  await say(page, "under the new key");
  await page.unrouteAll();
  await press(page, "Replace it again");
  await replace(page, phrase);
  await sees(page, "#reminder", "Your key is replaced");
  await press(page, "OK");
  await page.locator("#reminder").waitFor({ state: "hidden" });
});

test("a restored home's list is said to be short, and a replacement reaches the group that it lacks", async (context) => {
  const servers = startServers();
  context.after(servers.stop);
  const [home, phone, laptop] = [await servers.serve("den", 1), await newcomer(context), await newcomer(context)];
  const atHome = async (name: string) => `${home.url}/#${(await cluster.found(name)).replace(/.*#/, "")}`;
  await join(phone, await atHome("Listed"));
  await sees(phone, "#check-tail.passed");
  await press(phone, "Save your recovery phrase");
  const [phrase, goBack, forgotten] = [await save(phone), await home.backUp(), await atHome("Forgotten")];
  await join(phone, forgotten);
  await say(phone, "after the backup");
  await goBack();

  await restore(laptop, phrase, "Listed", home.url, "may not list all your groups");
  await press(laptop, "Your account");
  await press(laptop, "Your key");
  await replace(laptop, phrase);
  await sees(laptop, "#reminder", "Your key is replaced");
  await sees(phone, "#problem", "has been replaced");
});

test("a group that only the old browser had joined is listed after a replacement", async (context) => {
  const [phone, laptop] = [await member(context, "Early"), await newcomer(context)];
  await press(phone, "Save your recovery phrase");
  const phrase = await save(phone);
  await restore(laptop, phrase, "Early");
  await join(phone, await cluster.found("Late"));
  await say(phone, "only here");
  await press(laptop, "Your account");
  await press(laptop, "Your key");
  await replace(laptop, phrase);
  await sees(laptop, "#others", "Late");
});
