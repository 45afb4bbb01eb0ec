// The page skips comings and goings, and still names everyone rightly.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cluster, join, newcomer, sees } from "./stage.js";

test("names follow renames and purges, although joins are not shown", async (context) => {
  const link = await cluster.found("Named", "full");
  await cluster.as("finch", "join", link, "--as", "Finch");
  await cluster.as("finch", "send", "Named", "early");
  const page = await newcomer(context);
  await join(page, link);
  await sees(page, ".message .who", "Finch");
  assert.equal(await page.locator(".event", { hasText: "Finch" }).count(), 0);

  const { position } = await cluster.as("finch", "name", "Named", "Rude");
  await sees(page, ".message .who", "Rude");
  await cluster.owner("purge", "Named", `${position}`);
  await sees(page, ".message .who", "someone");
  assert.doesNotMatch(await page.locator("body").innerText(), /Rude/);
});
