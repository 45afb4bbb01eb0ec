// Founding, circles, invites and a member's calls, against real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  type Call,
  Client,
  type Group,
  Keyring,
  OutcomeUnknown,
  parseHint,
  parseLink,
  SecretKey,
} from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";

const user = (name: string) => new Client({ key: Keyring.generate(), transport: pinned, name });

async function join(client: Client, link: string): Promise<Group> {
  const { group, session } = await client.join(link);
  session.close();
  return group;
}

test("a group that TypeScript founds passes the command line's audit", { timeout: 120_000 }, async () => {
  const olga = new Client({
    key: Keyring.generate(),
    transport: pinned,
    name: "Olga",
    home: parseHint(cluster.hearth),
  });
  await olga.register("founder");
  const group = await olga.found(parseHint(cluster.ember), "League", "Full");
  assert.equal(group.chain?.provisions.owner_key, olga.keyring.certificate?.recovery);
  const circle = await group.createCircle("final", "Full");
  await group.sendText(circle, "before you came");
  const link = await group.invite([circle, group.id], { uses: 1 });
  assert.deepEqual(parseLink(link).hints, [cluster.ember, cluster.hearth].map(parseHint));

  await cluster.as("guest", "join", link, "--as", "Gus");
  assert.match(JSON.stringify(await cluster.lines("guest", "history", "League/final")), /before you came/);
  await cluster.as("guest", "audit", "League");
  await assert.rejects(join(user("late"), link), { refusal: "InviteInvalid" });
  assert.equal((await group.member(group.id, olga.keyring.public))?.profile.name, "Olga");
  assert.equal(await group.member(circle, new SecretKey().public), null);
});

test("a founding whose answer was lost is finished, and not repeated", { timeout: 120_000 }, async () => {
  const [ember, bodies] = [parseHint(cluster.ember), [] as string[]];
  let isCut = true;
  async function* call(call: Call) {
    bodies.push(`${call.body}`);
    for await (const chunk of pinned.call(call)) yield isCut ? assert.fail("cut") : chunk;
  }
  const client = new Client({ key: new SecretKey(), transport: { addresses: pinned.addresses, call } });
  await assert.rejects(client.found(ember, "Once"), { name: "Unreachable" });
  const [first] = bodies.splice(0);
  isCut = false;
  const group = await client.found(ember, "Once");
  assert.equal(bodies[0], first);
  assert.notEqual((await client.found(ember, "Once")).id, group.id);

  const charter = JSON.stringify(client.charterFor(ember.server, "Full"));
  const again = async () => {
    const chartered = await client.chartered(ember, JSON.parse(charter));
    await chartered.create("Stored");
    return chartered;
  };
  const stored = await again();
  assert.equal((await again()).id, stored.id);
  const newcomer = await join(user("Bob"), await stored.invite());
  assert.equal((await newcomer.snapshot()).streams[0]?.member.floor, 0n);
  await assert.rejects(client.found(ember, "x".repeat(201)), RangeError);
});

test("a founding whose `Create` was saved unanswered is finished with that one", { timeout: 120_000 }, async () => {
  let isCut = true;
  async function* call(call: Call) {
    const isWrite = decodeMessage(Request, call.body.subarray(1)).kind === "Submit";
    for await (const chunk of pinned.call(call)) yield isCut && isWrite ? assert.fail("cut") : chunk;
  }
  const [ember, transport] = [parseHint(cluster.ember), { addresses: pinned.addresses, call }];
  const client = new Client({ key: Keyring.generate(), transport, timeLimitMs: 5000 });
  const failure = await client.found(ember, "Unanswered").catch((error: unknown) => error);
  assert.ok(failure instanceof OutcomeUnknown);
  isCut = false;
  const group = await client.found(ember, "Unanswered");
  const { page } = await group.read(group.id, { kind: "From", start: 0n, count: 1 });
  assert.equal(page[0]?.entry?.salt, failure.entries[0]?.entry.salt);
  assert.equal(group.chain?.provisions.owner_key, client.keyring.certificate?.recovery);
});

test("each of a member's and a moderator's calls has its effect", { timeout: 120_000 }, async () => {
  const [group, client] = [await user("Olga").found(parseHint(cluster.ember), "Calls"), user("Bob")];
  const [{ id }, key, link] = [group, client.keyring.public, await group.invite()];
  const [bob, circle] = [await join(client, link), await group.createCircle("inner")];
  await assert.rejects(bob.invite(), { refusal: "NotAllowed" });
  await assert.rejects(bob.invite([id, await bob.createCircle("own")]), { name: "PartlyDone" });
  await assert.rejects(group.invite([id], { validForS: Number.NaN }), RangeError);

  await group.add(circle, key);
  await bob.decline(circle);
  await assert.rejects(bob.accept(circle), { name: "Refused" });
  await group.add(circle, key);
  await bob.accept(circle);
  await group.setRole(circle, key, "Moderator");
  assert.equal((await group.member(circle, key))?.role, "Moderator");
  await bob.set(circle, { kind: "Topic", value: "plans" });
  assert.equal((await group.snapshot()).streams[1]?.state.settings.topic, "plans");
  await bob.leave(circle);
  assert.equal(await group.member(circle, key), null);

  await bob.setProfile({ name: "Rob", home: null });
  assert.equal((await group.member(id, key))?.profile.name, "Rob");
  await bob.setName("Robert");
  await bob.setHome();
  assert.deepEqual((await group.member(id, key))?.profile, { name: "Robert", home: null });
  await group.ban(id, key);
  await assert.rejects(join(client, link), { refusal: "Banned" });
  await group.unban(id, key);
  await join(client, await group.link(parseLink(link).invites));
  await group.kick(id, key);
  const invite = new SecretKey(parseLink(link).invites[0]?.[1]).public;
  await group.rateInvite(id, invite, 1);
  await join(user("first"), link);
  await assert.rejects(join(user("second"), link), { refusal: "InviteBusy" });
  await group.pauseInvite(id, invite, true);
  await assert.rejects(join(client, link), { refusal: "InvitePaused" });
  await group.revoke(id, invite);
  await assert.rejects(join(client, link), { refusal: "InviteInvalid" });
});

test("retract takes the user's own text, also below their floor, and says why not", { timeout: 120_000 }, async () => {
  const [group, client] = [await user("Olga").found(parseHint(cluster.ember), "Retractions"), user("Bob")];
  const [{ id }, link] = [group, await group.invite()];
  const before = await join(client, link);
  const [earlier, foreign] = [await before.sendText(id, "earlier"), await group.sendText(id, "Olga's")];
  await before.leave(id);
  const bob = await join(client, link);
  const [own, other] = [await bob.send(id, "image/png", Uint8Array.of(1)), await group.sendText(id, "Olga's too")];
  await assert.rejects(bob.retract(id, foreign.position), { reason: "BelowFloor" });
  await assert.rejects(bob.retract(id, other.position), { reason: "NotOwn" });
  await assert.rejects(bob.retract(id, 99n), { reason: "PastHead" });
  await assert.rejects(group.retract(id, foreign.position + 1n), { reason: "NoMessage" });
  for (const { position } of [earlier, own]) await bob.retract(id, position);
  await assert.rejects(bob.retract(id, own.position), { reason: "Withheld" });
  await group.purge(id, [{ start: other.position, end: other.position + 1n }]);
  const { page } = await group.read(id, { kind: "From", start: 0n, count: 99 });
  assert.deepEqual(
    page.flatMap((it) => (it.entry ? [] : [it.position])),
    [earlier, own, other].map((it) => it.position),
  );
});
