// What the page says of a stream's rules.

import { test } from "node:test";
import { cluster, member, sees } from "./stage.js";

test("a post that a rule refuses says why, and can be sent again once the rule is lifted", async (context) => {
  const page = await member(context, "Quiet");
  await cluster.owner("settings", "Quiet", "--posting", "moderators");
  await sees(page, "body", "let only moderators post");
  await page.getByLabel("Message").fill("hello");
  await page.keyboard.press("Enter");
  await sees(page, ".failed", "Only moderators can post here.");
  await cluster.owner("settings", "Quiet", "--posting", "members");
  await page.getByRole("button", { name: "Send again" }).click();
  await sees(page, ".text", "hello");
});
