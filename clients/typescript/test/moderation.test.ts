// Rules, raids and retractions against real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, clearRaid, type Group, parseLink, type Rule, retractAll, SecretKey } from "../src/index.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";

async function join(link: string, name: string, key = new SecretKey()): Promise<Group> {
  const { group, session } = await new Client({ key, transport: pinned, name }).join(link);
  session.close();
  return group;
}

async function moderated(name: string) {
  const link = await cluster.found(name);
  const key = new SecretKey();
  const moe = await join(link, "moe", key);
  await cluster.owner("role", name, "moe", "moderator");
  return { link, moe, moesKey: key.public, invite: new SecretKey(parseLink(link).invites[0]?.[1]).public };
}

/** The messages and names that the user can read. */
async function texts(group: Group): Promise<string[]> {
  const all = [];
  for await (const page of group.pages(group.id))
    for (const content of page.map(({ entry }) => entry?.content)) {
      if (content?.kind === "Message") all.push(new TextDecoder().decode(content.body));
      if (content?.kind === "Join" && content.profile.name) all.push(content.profile.name);
    }
  return all;
}

test("each rule refuses in clear words", { timeout: 120_000 }, async () => {
  const { link, moe, invite } = await moderated("Ruled");
  const [bob, { id }] = [await join(link, "bob"), moe];
  const set = (value: Rule) => moe.write(id, { kind: "Set", value: { kind: "Rule", value } });
  await set({ kind: "SlowS", value: 3600 });
  await bob.sendText(id, "once");
  await assert.rejects(bob.sendText(id, "twice"), /slow mode is on/);
  await bob.write(id, { kind: "SetName", value: "once" });
  await assert.rejects(bob.write(id, { kind: "SetName", value: "twice" }), { refusal: "SlowMode" });
  await set({ kind: "ReadOnly", value: true });
  await assert.rejects(bob.sendText(id, "scam"), /only moderators can post/);
  await assert.rejects(moe.write(id, { kind: "Set", value: { kind: "RetentionS", value: 1 } }), /only the owner/);
  await moe.write(id, { kind: "RateInvite", key: invite, per_minute: 1 });
  await join(link, "cyd");
  await assert.rejects(join(link, "dee"), /try again in a minute/);
  await cluster.owner("group", "close", "Ruled");
  await assert.rejects(moe.sendText(id, "late"), /owner has closed it/);
});

test("a moderator clears a raid, and a member retracts all after a return", { timeout: 120_000 }, async () => {
  const { link, moe, invite } = await moderated("Raided");
  const [eve, mal, { id }] = [await join(link, "eve"), await join(link, "mal"), moe];
  const body = new TextEncoder().encode("text");
  const post = (user: Group) => user.sign(id, { kind: "Message", content_type: "text/plain", body });
  // More ranges than one purge has, and more positions than a moderator's.
  for (let round = 0; round < 7; round++)
    await moe.submit(await Promise.all(Array.from({ length: 80 }, () => [eve, mal, moe].map(post)).flat()));
  await eve.write(id, { kind: "Leave" });
  const raid = { stream: id, invite, since: 1 };
  assert.deepEqual(await clearRaid(moe, raid), {
    banned: 2,
    purged: 1122,
    unmoderated: [],
    unbanned: [],
    unpurged: [],
    lasting: [],
    // Others may have come by the link before Moe did.
    unseen: [id],
  });
  assert.deepEqual(await texts(moe), ["moe", ...Array(560).fill("text")]);
  await assert.rejects(join(link, "late"), /the invite is paused/);

  await moe.write(id, { kind: "PauseInvite", key: invite, is_paused: false });
  const bob = await join(link, "bob");
  await moe.sendText(id, "below the next floor");
  await cluster.owner("settings", "Raided", "--history", "since-join");
  await moe.write(id, { kind: "Leave" });
  (await moe.join(parseLink(link))).close();
  assert.equal(await retractAll(moe, id), 563);
  assert.deepEqual(await texts(bob), ["bob"]);
});

test("an owner bans again, and once, whom a moderator has cleared out", { timeout: 60_000 }, async () => {
  const { link, moe, invite } = await moderated("Twice");
  const [heir, raid] = [await join(link, "heir"), { stream: moe.id, invite, since: 1 }];
  await join(link, "eve");
  await cluster.owner("owner", "Twice", "heir");
  const banned = async (user: Group) => (await clearRaid(user, raid)).banned;
  assert.deepEqual([await banned(moe), await banned(heir), await banned(heir), await banned(moe)], [1, 1, 0, 0]);
});

test("a ban that is refused keeps no raider's message from being purged", { timeout: 60_000 }, async () => {
  const [{ link, moe, moesKey, invite }, evesKey] = [await moderated("Den"), new SecretKey()];
  const [eve, mal] = [await join(link, "eve", evesKey), await join(link, "mal")];
  const den = await eve.createCircle("Den");
  await eve.add(den, moesKey);
  await moe.accept(den);
  for (const raider of [eve, mal]) await raider.sendText(moe.id, "spam");
  const { banned, purged, unbanned } = await clearRaid(moe, { stream: moe.id, invite, since: 1 });
  assert.deepEqual([banned, purged, unbanned], [1, 4, [evesKey.public]]);
});

test("a link of one use admits one person, although it is cut apart", { timeout: 60_000 }, async () => {
  const { link, moe } = await moderated("Cut");
  const [bob, circle] = [await join(link, "bob"), await moe.createCircle("Council")];
  const whole = parseLink(await moe.invite([moe.id, circle], { uses: 1 }));
  (await bob.join({ ...whole, invites: whole.invites.slice(1) })).close();
  await assert.rejects(join(await moe.link(whole.invites.slice(0, 1)), "cy"), { refusal: "InviteInvalid" });
});

test("no purge leaves an application key unsaid", { timeout: 60_000 }, async () => {
  const { link, moe, invite } = await moderated("Keyed");
  const [mal, { id }] = [await join(link, "mal"), moe];
  const set = (by: Group, name: string) => by.set(id, { kind: "Key", name, value: new Uint8Array(1) });
  await moe.set(id, { kind: "KeysOpen", value: true });
  const { position } = await set(mal, "abuse");
  for (const author of [mal, moe]) await set(author, "mended");
  await assert.rejects(moe.purge(id, [{ start: position, end: position + 1n }]), { name: "NotPurged", position });
  const { lasting } = await clearRaid(moe, { stream: id, invite, since: 1 });
  assert.deepEqual(
    lasting.map(([, at]) => at),
    [position, position + 1n],
  );
  assert.deepEqual([...new Map((await moe.snapshot()).streams[0]?.state.settings.keys).keys()], ["mended"]);
});
