// The way back into one of several groups.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, join, member, newcomer, sees } from "./stage.js";

test("groups are listed by name", async (context) => {
  const page = await newcomer(context);
  for (const name of ["Round 10", "archers", "Zebras", "Round 9"]) {
    await page.goto("about:blank");
    await join(page, await cluster.found(name));
    await sees(page, "#title", name);
  }
  await page.goto(new URL(cluster.web).origin);
  await sees(page, "#groups");
  assert.deepEqual(await page.locator("#groups bdi").allTextContents(), ["archers", "Round 9", "Round 10", "Zebras"]);
});

test("the page is not blank while no server answers", async (context) => {
  const page = await member(context, "Slow");
  assert.ok(await page.locator("#opening").isHidden());
  await page.route("**/v1/client", () => {});
  await page.reload();
  await sees(page, "#opening", "has not answered yet");
});

test("a bad link's error goes once another is pasted", async (context) => {
  const [link, page] = [await cluster.found("Pasted"), await newcomer(context)];
  await page.goto(new URL(cluster.web).origin);
  await page.getByLabel("Invite link").fill("guildhall:nonsense");
  await page.getByLabel("Your name").fill("Wren");
  await page.getByRole("button", { name: "Join" }).click();
  await sees(page, "#problem p");
  await page.getByLabel("Invite link").fill(link);
  assert.equal(await page.locator("#problem").textContent(), "");
});
