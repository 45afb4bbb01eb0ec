// What a lost decision had ended stays ended after the repeats, though a later one that the same loss took had reversed the
// rest of it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Group, Keyring, LostRemovals, parseLink, type Store } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

const newcomer = () => new Client({ key: Keyring.generate(), transport });

async function enter(link: string, client = newcomer()) {
  const { group, session } = await client.join(link);
  session.close();
  return { group, client, user: client.keyring.public };
}

async function repeatAll(group: Group): Promise<void> {
  await group.snapshot().catch(() => {});
  for (const lost of group.lost()) await group.repeat(lost);
}

test("repeats give no access back", { timeout: 120_000 }, async (context) => {
  const link = await cluster.found("Endings", "full");
  const moderator = async () => {
    const member = await enter(link);
    await cluster.owner("role", "Endings", member.user, "moderator");
    return member;
  };
  const [{ group }, replacing, brief] = [await moderator(), await moderator(), await moderator()];
  const [kicked, offered, pest] = [await enter(link), await enter(link), await enter(link)];
  const circle = await group.createCircle("Staff", "Full");
  await group.write(circle, { kind: "Offer", user: kicked.user });
  await kicked.group.accept(circle);
  let text = brief.group.save();
  const store: Store = {
    read: async () => text,
    update: async (change) => {
      text = change(text);
    },
  };
  const run = () => brief.client.open(store, () => assert.fail());
  const restore = await cluster.backUpEmber();

  await group.kick(group.id, kicked.user);
  (await kicked.group.join(parseLink(link))).close();
  for await (const event of await group.resume()) if (event.kind === "CaughtUp") break;
  await group.write(circle, { kind: "Offer", user: offered.user });
  await group.write(circle, { kind: "Revoke", key: offered.user });
  for (const value of ["SinceJoin", "Full"] as const)
    await group.write(circle, { kind: "Set", value: { kind: "History", value } });
  const oldLink = await replacing.group.invite();
  await (await run()).ban(group.id, pest.user);
  await restore();
  for (const each of [group, kicked.group]) await repeatAll(each);

  await context.test("a kick and a return leave a member outside the circle", async () => {
    assert.equal((await kicked.group.snapshot()).streams.length, 1);
  });
  await context.test("an offer stays withdrawn", async () => {
    assert.deepEqual(group.lost(), []);
    await assert.rejects(offered.group.accept(circle));
  });
  await context.test("a tightening still gives newcomers a floor", async () => {
    await group.write(circle, { kind: "Offer", user: brief.user });
    await brief.group.accept(circle);
    assert.ok(((await group.member(circle, brief.user))?.floor ?? 0n) > 0n);
  });
  await context.test("a new key does not sign the old one's link", async () => {
    const [heir = assert.fail()] = (await replacing.client.replacement([replacing.group])).groups;
    await heir.sendText(group.id, "a new key");
    await repeatAll(heir);
    await assert.rejects(enter(oldLink));
  });
  await context.test("a program that ended on its receipt knows of its ban", async () => {
    await assert.rejects((await run()).sendText(group.id, "later"), LostRemovals);
    await repeatAll(await run());
    await assert.rejects(pest.group.sendText(group.id, "banned"));
  });
});
