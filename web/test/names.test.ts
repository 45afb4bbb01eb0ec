// The page skips comings and goings, and still names everyone rightly.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { cluster, join, member, newcomer, press, say, sees } from "./stage.js";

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

test("a name goes that is purged after its member was banned", async (context) => {
  const [link, page] = [await cluster.found("Banished", "full"), await newcomer(context)];
  await join(page, link);
  await sees(page, "#check-tail.passed");
  await cluster.as("lout", "join", link, "--as", "Lout");
  const { position } = await cluster.as("lout", "send", "Banished", "hello");
  await sees(page, ".message .who", "Lout");
  await cluster.owner("ban", "Banished", "Lout");
  await cluster.owner("purge", "Banished", `${position - 1}`);
  await sees(page, ".message .who", "someone");
});

test("authors are named in a group too large to list, and after they have left, until that name is purged", async (context) => {
  const [link, transport] = [await cluster.found("Large", "full"), new PinnedTransport()];
  context.after(() => transport.close());
  const names = Array.from({ length: 48 }, (_, at) => `user ${at}`);
  await Promise.all(
    names.map(async (name) => {
      const { group, session } = await new Client({ key: new SecretKey(), transport, name }).join(link, { screen: 0 });
      session.close();
      await group.sendText(group.id, name);
    }),
  );
  await cluster.as("leaver", "join", link, "--as", "Gone");
  const { position } = await cluster.as("leaver", "send", "Large", "Gone");
  await cluster.as("leaver", "leave", "Large");
  const page = await newcomer(context);
  await join(page, link);
  await sees(page, ".message .former", "Gone");
  assert.deepEqual(await page.locator(".message bdi").allTextContents(), await page.locator(".text").allTextContents());
  assert.equal(await page.locator(".text").count(), 49);
  await cluster.owner("purge", "Large", `${position - 1}`);
  await sees(page, ".message .former", "someone");
});

test("no name looks blank, and no text is turned around", async (context) => {
  const [page, link] = [await newcomer(context), await cluster.found("Unseen")];
  for (const blank of ["   ", "\u200b\u2060\u3164"]) {
    await join(page, link, blank);
    assert.equal(await page.getByLabel("Your name").evaluate((it: HTMLInputElement) => it.validity.valid), false);
  }
  await join(page, link);
  await sees(page, "#check-tail.passed");
  await cluster.as("blank", "join", link, "--as", "\u200b\u2060");
  await cluster.as("blank", "send", "Unseen", "open \u202egnp.exe");
  await sees(page, "#members li", "someone");
  await sees(page, ".message .who", "someone");
  assert.equal(await page.locator(".text").textContent(), "open gnp.exe");
});

test("no name of a member, a circle or the group is markup or turns text around, anywhere", async (context) => {
  const name = "<img src=x>\u202egnp.exe";
  const link = await cluster.found(name, "full");
  await cluster.as("turner", "join", link, "--as", name);
  await cluster.as("turner", "send", name, "hello");
  const page = await newcomer(context);
  await join(page, link);
  await sees(page, ".message .who", "<img src=x>");
  await press(page, "+ New circle");
  await page.keyboard.insertText(`in ${name}`);
  await press(page, "Create");
  await sees(page, "#title", "in <img src=x>gnp.exe");
  assert.doesNotMatch(await page.content(), /\p{Bidi_Control}/u);
});

test("a member who opens an invite again is asked for no name, and can change theirs", async (context) => {
  const page = await member(context, "Again");
  await page.goto("about:blank");
  await page.goto(`${new URL(cluster.web).origin}/#${(await cluster.owner("invite", "create", "Again")).link}`);
  await sees(page, "#greeting", "in this group already");
  assert.ok(await page.getByLabel("Your name").isHidden());
  await press(page, "Join");
  await say(page, "hello");
  await press(page, "Your account");
  await page.getByLabel("Your name in this group").fill("Robin");
  await press(page, "Save");
  await sees(page, ".message .who", "Robin");
  await sees(page, "#me", "Robin");
});

test("an offer on an open page loses its circle's purged name", async (context) => {
  const page = await member(context, "Offering");
  await cluster.owner("circle", "create", "Offering", "Slur");
  await cluster.owner("add", "Offering/Slur", "Wren");
  await sees(page, "#offers", "Slur");
  await cluster.owner("purge", "Offering/Slur", "0");
  await page.locator("#offers li", { hasText: "Slur" }).waitFor({ state: "detached" });
});
