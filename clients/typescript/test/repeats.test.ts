// Each write keeps its place, and a repeat lands once, on real servers.

import assert from "node:assert/strict";
import { mock, type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Requester } from "../src/client/requester.js";
import type { GroupParts } from "../src/client/session.js";
import {
  createChannel,
  Full,
  type Group,
  hash,
  Keyring,
  LostRemovals,
  NotSent,
  OverQuota,
  parseHint,
  parseLink,
  retractAll,
  SecretKey,
  Unreachable,
} from "../src/index.js";
import { device, idle, joining, repeatAll, said, shown } from "./devices.js";
import { cluster } from "./running.js";

const limit = { timeout: 300_000 };

async function guild(context: TestContext) {
  const founder = await device(context, (client) => client.found(parseHint(cluster.ember), "Guild", "Full"));
  const owner = await founder.start();
  const link = await owner.invite();
  const guest = await device(context, joining(link));
  const say = async (text: string, by: Group = owner) => (await by.sendText(owner.id, text)).position;
  const [member, phone] = [await guest.start(), founder.client.restore(owner.save())];
  const newcomer = async () => {
    const { key, start } = await device(context, joining(link), { name: "Yan" });
    return { group: await start(), user: key.public };
  };
  return { newcomer, founder, owner, phone, link, guest, member, user: guest.key.public, id: owner.id, say };
}

/** Each pauses for the backup, and then for the loss. */
const STORIES: Record<string, (scene: Awaited<ReturnType<typeof guild>>) => AsyncGenerator<void>> = {
  async *"lost removals hold up writes that were signed with no word of the loss"({ owner, id, user, say }) {
    const secret = await say("secret");
    yield;
    await Promise.all([owner.ban(id, user), owner.retract(id, secret)]);
    yield;
    await assert.rejects(say("held"), LostRemovals);
    assert.deepEqual(await said(owner), []);
    await owner.outbox.addText("waits", id, "waits");
    while (!(owner.outbox.problem instanceof LostRemovals)) await setTimeout(20);
    await owner.outbox.discard("waits").then(() => repeatAll(owner));
    const [first] = await Promise.all([say("a"), say("b")]);
    const { page } = await owner.read(id, { kind: "From", start: first - 2n, count: 9 });
    assert.deepEqual(
      page.map(({ entry }) => entry?.content.kind),
      ["Retract", "Ban", "Message", "Message"],
    );
    assert.deepEqual(await said(owner), ["a", "b"]);
  },
  async *"no later decision of another device is undone unasked"({ owner, phone, member, link, id, user }) {
    yield;
    await Promise.all([owner.ban(id, user), owner.setName("old")]);
    yield;
    await Promise.all([phone.ban(id, user), phone.unban(id, user), phone.setName("new")]);
    (await member.join(parseLink(link))).close();
    await idle(owner);
    const [own, other] = [(await owner.snapshot()).streams, (await member.snapshot()).streams];
    assert.deepEqual([own[0]?.member.profile.name, other.length, owner.lost().length], ["new", 1, 2]);
  },
  async *"a lost message stays away once it is retracted"({ owner, phone, member, id, say }) {
    yield;
    const [one, moved] = [await say("one"), await say("moved"), await say("all", member)];
    await phone.retract(id, await say("elsewhere"));
    yield;
    await Promise.all([retractAll(member, id), assert.rejects(owner.retract(id, one))]);
    for (const group of [member, owner, phone]) await repeatAll(group);
    assert.deepEqual(await said(owner), ["moved"]);
    await owner.retract(id, moved);
    assert.deepEqual(await said(owner), []);
  },
  async *"bans crowd no message out, and a leave keeps its place behind one"({ owner, member, id, say }) {
    await Promise.all(Array.from({ length: 256 }, () => owner.ban(id, new SecretKey().public)));
    yield;
    await Promise.all([say("busy"), say("farewell", member), member.leave(id)]);
    yield;
    for (const group of [owner, member]) await repeatAll(group);
    assert.deepEqual([await said(owner), (await member.snapshot()).streams], [["busy", "farewell"], []]);
  },
  async *"a second process does not list what the first has repeated, which keeps its id"({ founder, owner, say }) {
    yield;
    await say("pay").then(() => owner.persist());
    const [second, [before]] = [await founder.start(), await shown(owner)];
    yield;
    await repeatAll(owner).then(() => owner.persist());
    await second.snapshot().then(() => second.persist());
    assert.deepEqual([second.lost(), (await shown(owner)).map(({ id }) => id)], [[], [before?.id]]);
  },
  async *"an item in a circle whose place is lost does not stay sent"({ owner, member, user, say }) {
    const circle = await owner.createCircle("Inner");
    yield;
    await owner.add(circle, user).then(() => member.accept(circle));
    await member.outbox.addText("item", circle, "result").then(() => member.outbox.landed("item"));
    for (const letter of "abcdef") await say(letter.repeat(50_000), member);
    yield;
    await idle(member);
    assert.equal(member.outbox.get("item")?.failure, "Unknown");
  },
  async *"a purge that is cut short is repeated, and takes no topic in use"({ owner, id, say }) {
    const [spam, { position: topic }] = [await say("spam"), await owner.set(id, { kind: "Topic", value: "finals" })];
    yield;
    const ranges = [
      { start: spam, end: topic },
      { start: topic, end: (await say("more")) + 1n },
    ];
    await owner.outbox.add("purge", id, { kind: "Purge", ranges }).then(() => owner.outbox.landed("purge"));
    yield;
    await owner.purge(id, [{ start: topic, end: (await say("again")) + 1n }]);
    await idle(owner);
    assert.deepEqual([await said(owner), (await owner.snapshot()).streams[0]?.state.settings.topic], [[], "finals"]);
  },
  async *"an outbox lists a lost message, and leaves the choice"({ owner, member, id }) {
    const { outbox } = member;
    const add = (text: string) => outbox.addText(text, id, text).then(() => outbox.landed(text));
    yield;
    const start = (await add("purged")).position ?? 0n;
    await Promise.all([add("repeated"), add("said again"), owner.purge(id, [{ start, end: start + 1n }])]);
    yield;
    await idle(member);
    const [purged = assert.fail(), repeated = assert.fail()] = member.lost();
    assert.deepEqual(await said(owner), []);
    member.dismiss(purged);
    await member.repeat(repeated).then(() => add("said again"));
    assert.deepEqual([await said(owner), member.lost()], [["repeated", "said again"], []]);
  },
  async *"a purge that was refused lands once the role is back"({ owner, member, id, user, newcomer }) {
    const { position: start } = await (await newcomer()).group.sendText(id, "abuse");
    yield;
    await owner.setRole(id, user, "Moderator").then(() => member.purge(id, [{ start, end: start + 1n }]));
    yield;
    await member.snapshot();
    assert.deepEqual([await said(owner), member.lost().length], [["abuse"], 1]);
    await repeatAll(owner).then(() => member.snapshot());
    assert.deepEqual([await said(owner), member.lost()], [[], []]);
  },
  async *"a text that its author repeats is erased again by a later process"({
    founder,
    guest,
    owner,
    member,
    id,
    say,
  }) {
    const laptop = guest.client.restore(member.save());
    yield;
    const [start, retracted] = [await say("purged", laptop), await say("retracted", laptop), await say("kept", laptop)];
    await Promise.all([owner.purge(id, [{ start, end: start + 1n }]), member.retract(id, retracted)]);
    yield;
    for (const group of [owner, member, laptop]) await repeatAll(group).then(() => group.persist());
    assert.equal((await said(laptop)).length, 3);
    for (const { start } of [founder, guest]) await (await start()).snapshot();
    assert.deepEqual(await said(laptop), ["kept"]);
  },
  async *"so is one in a channel that nobody follows"({ owner, member }) {
    const channel = await createChannel(owner, "news", "Full");
    const say = async (text: string) => (await member.sendText(channel, text)).position;
    const start = await say("early spam");
    yield;
    const [end] = [(await say("late spam")) + 1n, await say("kept")];
    await owner.purge(channel, [{ start, end }]);
    yield;
    await owner.snapshot().then(() => member.snapshot());
    assert.deepEqual([member.lost().map((it) => it.isCertain), await said(member, channel)], [[true, true], []]);
    await repeatAll(member).then(() => owner.snapshot());
    assert.deepEqual(await said(member, channel), ["kept"]);
  },
  async *"an inbox repeats a lost retraction, and tells of the loss"({ guest, member, owner, id, say }) {
    const [group, position] = [guest.client.restore(member.save()), await say("regretted", member)];
    yield;
    await group.retract(id, position).then(() => say("lost", group));
    const inbox = guest.client.inbox([group]);
    yield;
    for await (const { loss } of inbox) if (loss > 0) break;
    assert.deepEqual([await said(owner), group.lost().length], [[], 1]);
  },
  async *"a message that had no receipt waits for its author's choice"({ guest, member, owner, id }) {
    yield;
    const { requester } = Reflect.get(member, "parts") as GroupParts;
    mock.method(requester, "submit", () => Promise.reject(new Unreachable([])));
    await member.outbox.addText("item", id, "unanswered");
    while (!member.outbox.problem) await setTimeout(20);
    member.outbox.close();
    yield;
    const group = await guest.start();
    await assert.rejects(group.outbox.landed("item"), NotSent);
    assert.deepEqual([await said(owner), group.lost()[0]?.isCertain], [[], false]);
    await repeatAll(group);
    assert.deepEqual([await said(owner), group.lost()], [["unanswered"], []]);
  },
  async *"a ban that was lifted still puts its user out"({ owner, member, link, id, user }) {
    yield;
    await owner.ban(id, user).then(() => owner.unban(id, user));
    yield;
    await repeatAll(owner);
    assert.deepEqual((await member.snapshot()).streams, []);
    (await member.join(parseLink(link))).close();
  },
  async *"so does one whose lifting had no answer"({ owner, member, id, user }) {
    yield;
    await owner.ban(id, user);
    const { requester } = Reflect.get(owner, "parts") as GroupParts;
    mock.method(requester, "submit", () => Promise.reject(new Unreachable([])), { times: 1 });
    await assert.rejects(owner.unban(id, user));
    yield;
    await repeatAll(owner);
    assert.deepEqual((await member.snapshot()).streams.length, 0);
  },
  async *"a kick that finds nobody stays listed until the lost join is back"({ owner, id, say, newcomer }) {
    yield;
    const { group, user } = await newcomer();
    await setTimeout(2000).then(() => owner.kick(id, user));
    yield;
    await assert.rejects(repeatAll(owner));
    await say("not held up")
      .then(() => repeatAll(group))
      .then(() => repeatAll(owner));
    assert.deepEqual([(await group.snapshot()).streams, owner.lost()], [[], []]);
  },
  async *"an outbox lists a lost setting, and leaves the later one"({ owner, phone, id }) {
    yield;
    await owner.outbox.add("topic", id, { kind: "Set", value: { kind: "Topic", value: "old" } });
    await owner.outbox.landed("topic");
    await phone.set(id, { kind: "Topic", value: "new" });
    yield;
    await repeatAll(phone).then(() => idle(owner));
    assert.equal(owner.outbox.get("topic")?.failure, "Lost");
    assert.equal((await phone.snapshot()).streams[0]?.state.settings.topic, "new");
  },
  async *"a lost circle that was left keeps its id"({ owner }) {
    yield;
    const circle = await owner.outbox.createCircle("match", "Match");
    await owner.leave(circle);
    yield;
    await idle(owner);
    assert.equal(await owner.outbox.createCircle("match", "Match"), circle);
  },
  async *"adding an id again retries its refused repeat"({ owner, newcomer }) {
    const circle = await owner.createCircle("Inner");
    yield;
    const { group, user } = await newcomer();
    const offer = () => owner.outbox.add("it", circle, { kind: "Offer", user }).then(() => owner.outbox.landed("it"));
    await offer();
    yield;
    await idle(owner).then(() => repeatAll(group));
    await offer().then(() => group.accept(circle));
    assert.equal((await group.snapshot()).streams.length, 2);
  },
  async *"a lost join outlasts the retraction of its name"({ id, newcomer }) {
    yield;
    const { group } = await newcomer();
    assert.equal(await retractAll(group, id), 1);
    yield;
    await group.snapshot().then(() => group.repeat(group.lost()[0] ?? assert.fail()));
    assert.equal((await group.snapshot()).streams[0]?.member.profile.name, "");
  },
};

test("after a loss", limit, async (context) => {
  const stories = await Promise.all(
    Object.entries(STORIES).map(async ([name, story]) => [name, story(await guild(context))] as const),
  );
  const goOn = () => Promise.all(stories.map(([, story]) => story.next()));
  const restore = await goOn().then(() => cluster.backUpEmber());
  await goOn().then(() => restore());
  for (const [name, story] of stories) await context.test(name, async () => void (await story.next()));
});

test("a retraction, an invite and a name that loses its turn keep their places", limit, async (context) => {
  const { owner, phone, id, say } = await guild(context);
  const [retracted, , after] = await Promise.all([owner.retract(id, await say("tpyo")), owner.invite(), say("typo")]);
  assert.equal(after, retracted.position + 2n);
  const { submit } = Requester.prototype;
  const late = function (this: Requester, ...all: Parameters<typeof submit>) {
    return phone.setName("phone").then(() => submit.apply(this, all));
  };
  context.mock.method(Requester.prototype, "submit", late, { times: 1 });
  const [first, second, text] = await Promise.all([owner.setName("first"), owner.setName("second"), say("hello")]);
  assert.deepEqual([first.position, second.position, text], [after + 2n, after + 3n, after + 4n]);
});

test("a leave with no answer cannot land after a later join", limit, async (context) => {
  const { owner, guest, member, id } = await guild(context);
  const streams = [await owner.createCircle("Inner"), id];
  const link = parseLink(await owner.invite(streams));
  for (const stream of streams) {
    (await member.join(link)).close();
    const leave = await member.sign(stream, { kind: "Leave" });
    context.mock.method(Requester.prototype, "submit", () => Promise.reject(new Unreachable([])), { times: 1 });
    await assert.rejects(member.submit([leave]));
    (await (await guest.start()).join(link)).close();
    await owner.submit([leave]);
    assert.equal((await member.snapshot()).streams.length, 2);
  }
});

test(
  "a join after a leave with no answer writes nothing that could undo another device's change",
  limit,
  async (context) => {
    const { owner, member, id } = await guild(context);
    const link = parseLink(await owner.invite([id]));
    const leave = await member.sign(id, { kind: "Leave" });
    context.mock.method(Requester.prototype, "submit", () => Promise.reject(new Unreachable([])), { times: 1 });
    await assert.rejects(member.submit([leave]));
    const before = await owner.sendText(id, "before");
    (await member.join(link)).close();
    await owner.submit([leave]);
    assert.equal((await owner.sendText(id, "after")).position, before.position + 1n, "K2149");
  },
);

test("an item that is over the quota holds up no other, and outlasts any number of them", limit, async (context) => {
  const [{ owner, id }, { submit }] = [await guild(context), Requester.prototype];
  context.mock.method(
    Requester.prototype,
    "submit",
    async function (this: Requester, ...all: Parameters<typeof submit>) {
      if (all[0].length > 200 || all[0].some(({ entry }) => entry.content.kind === "Decline"))
        throw new OverQuota({ kind: "Length", bytes_max: 1 });
      return submit.apply(this, all);
    },
  );
  await owner.outbox.add("long", id, { kind: "Decline" });
  const ids = Array.from({ length: 1025 }, (_, number) => `${number}`);
  for (const some of [ids.slice(0, 1), ids.slice(1)]) {
    await Promise.all(some.map((it) => owner.outbox.addText(it, id, it)));
    await owner.outbox.landed(some.at(-1) ?? "");
  }
  assert.deepEqual([owner.outbox.get("long")?.failure, await said(owner)], ["OverQuota", ids]);
  await assert.rejects(owner.outbox.retry("never added"), NotSent);
});

test("a retraction and a leave pass messages that wait for room", limit, async (context) => {
  const [{ owner, member, id }, { submit }] = [await guild(context), Requester.prototype];
  const { position } = await member.sendText(id, "secret");
  const salt = (await member.read(id, { kind: "From", start: position, count: 1 })).page[0]?.entry?.salt ?? "";
  context.mock.method(
    Requester.prototype,
    "submit",
    async function (this: Requester, ...all: Parameters<typeof submit>) {
      if (all[0].some(({ entry }) => entry.content.kind === "Message")) throw new Full();
      return submit.apply(this, all);
    },
  );
  await member.outbox.addText("log", id, "log");
  await member.outbox.add("oops", id, { kind: "Retract", position, salt_hash: hash.salt(salt) });
  await member.leave(id);
  assert.deepEqual(await said(owner), []);
});

test("an id that the store would change is refused", limit, async (context) => {
  const { owner, id } = await guild(context);
  await assert.rejects(owner.outbox.addText("😀".slice(0, 1), id, "half"), RangeError);
  await owner.outbox.addText("😀", id, "whole").then(() => owner.outbox.landed("😀"));
});

test("the group under a new key keeps the store, and sends what waited", limit, async (context) => {
  const { client, start } = await device(context, joining((await guild(context)).link), { key: Keyring.generate() });
  const old = await start();
  old.outbox.close();
  await old.outbox.addText("greeting", old.id, "hello");
  const abandoned = assert.rejects(old.outbox.landed("greeting"), NotSent);
  const next = await client.replacement([old]);
  const [group = assert.fail()] = next.groups;
  const sent = new Promise((resolve) =>
    group.outbox.onChange(() => group.outbox.get("greeting")?.position && resolve(null)),
  );
  await Promise.all([next.client.announceKeys(next.groups), sent, abandoned]).then(() => group.persist());
  assert.equal((await start()).outbox.get("greeting")?.status, "Sent");
});

test("a message is what its buffer held at the call", limit, async (context) => {
  const [{ owner, id }, body] = [await guild(context), Buffer.from("first")];
  await Promise.all([owner.send(id, "text/plain", body), body.write("other")]);
  assert.deepEqual(await said(owner), ["first"]);
});
