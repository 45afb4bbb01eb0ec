// Keys on real servers, between this library and the command line.

import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Client,
  type Group,
  Keyring,
  Phrase,
  parseHint,
  type Recovered,
  SecretKey,
  type Transport,
} from "../src/index.js";
import { knownBug } from "./known.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

const wrongKey = { name: "Refused", refusal: "WrongKey" };

test("a phrase finds an owner's groups, and shuts their stolen device out", { timeout: 120_000 }, async () => {
  const [link, home, made] = [await cluster.found("Stolen", "full"), parseHint(cluster.hearth), Keyring.generate()];
  const phone = new Client({ key: Keyring.import(made.export()), transport, home });
  await phone.register("wren");
  const { group, session } = await phone.join(link);
  const ended = assert.rejects(async () => {
    for await (const _ of session);
  }, wrongKey);
  await phone.deposit("wren", [group]);
  await assert.rejects(phone.replacement([group]), { failure: "NeedsPhrase" });
  await assert.rejects(phone.unregister("wren"), { failure: "NeedsPhrase" });
  await cluster.owner("owner", "Stolen", made.public);

  const phrase = Phrase.parse(made.phrase?.words() ?? "");
  const found = await Client.recover(phrase, { transport, home });
  assert.deepEqual([found.handle, found.groups.map(({ id }) => id)], ["wren", [group.id]]);
  const { client, groups } = await found.client.replacement([]);
  assert.deepEqual(await client.announceKeys(groups), { home: null, groups: new Map() });
  await ended;
  await assert.rejects(group.sendText(group.id, "mine"), wrongKey);
  await assert.rejects(phone.deposit("wren", []), { failure: "Outdated" });

  const [own = assert.fail()] = groups;
  await own.sendText(own.id, "under a later key");
  const { member } = (await own.snapshot()).streams[0] ?? assert.fail();
  assert.deepEqual([member.keys.number, member.profile.home], [1, home.server]);
  assert.equal(own.chain?.provisions.owner_key, made.certificate?.recovery);
  await cluster.owner("audit", "Stolen");
  await client.unregister("wren");
  await assert.rejects(Client.recover(phrase, { transport, home }), { failure: "NoAccount" });
});

test("the command line's phrase and list open here", { timeout: 120_000 }, async () => {
  await cluster.as("ada", "register", cluster.hearth, "ada");
  await cluster.as("ada", "join", await cluster.found("Shared"));
  const phrase = Phrase.parse((await cluster.as("ada", "key", "phrase")).phrase);
  const found = await Client.recover(phrase, { transport, home: parseHint(cluster.hearth) });
  const { client, groups } = await found.client.replacement(found.groups);
  await client.announceKeys(groups);
  await assert.rejects(cluster.as("ada", "send", "Shared", "old"), /has been replaced/);
});

test("a replacement at either of two homes reaches what the other lists", { timeout: 120_000 }, async () => {
  const [former, home, key] = [parseHint(cluster.hearth), parseHint(cluster.ember), Keyring.generate()];
  const phone = new Client({ key, transport, home: former });
  const laptop = new Client({ key, transport, home, formerHomes: [former] });
  const joined = async (client: Client, name: string) => {
    await client.register("mover");
    const { group, session } = await client.join(await cluster.found(name));
    session.close();
    await client.deposit("mover", [group]);
    return group;
  };
  const all = [await joined(phone, "Before"), await joined(laptop, "After")];
  assert.equal((await laptop.tellFormerHomes()).size, 0);
  let stolen = key;
  for (const device of [phone, laptop]) {
    const { client, groups } = await device.replacement([]);
    assert.deepEqual(await client.announceKeys(groups), { home: null, groups: new Map() });
    const thief = new Client({ key: stolen, transport });
    for (const group of all) await assert.rejects(thief.restore(group.save()).snapshot(), wrongKey);
    stolen = client.keyring;
  }
});

test("a replacement after a recovery with no home is not taken for whole", async () => {
  const found = await Client.recover(Keyring.generate().phrase ?? assert.fail(), { transport });
  await assert.rejects(found.client.replacement([]), { failure: "NobodyToTell" });
  const { group, session } = await found.client.join(await cluster.found("Opened"));
  session.close();
  const { client, groups } = await found.client.replacement([group]);
  assert.match(String((await client.announceKeys(groups)).home), /may not be whole/);
});

test("a group that is over its rate of certificates is not taken for told", { timeout: 120_000 }, async () => {
  let client = new Client({ key: Keyring.generate(), transport });
  const { group, session } = await client.join(await cluster.found("Rated"));
  session.close();
  await group.leave(group.id);
  let groups: readonly Group[] = [group, await client.found(parseHint(cluster.ember), "Taking")];
  for (let number = 1; number <= 17; number++) {
    ({ client, groups } = await client.replacement(groups));
    assert.equal((await client.announceKeys(groups)).groups.size, number > 16 ? 1 : 0);
  }
});

/** A user with a home and a group. Their client has no address for the servers in `uncallable`, and no answer from `silent`. */
async function listed(name: string) {
  const [key, home, silent, uncallable] = [Keyring.generate(), parseHint(cluster.hearth), new Set(), new Set()];
  const faulty: Transport = {
    addresses: (server) => (uncallable.has(server.server) ? [] : transport.addresses(server)),
    async *call(call) {
      if (silent.has(call.server)) throw new Error("no network");
      yield* transport.call(call);
    },
  };
  const client = new Client({ key, transport: faulty, home });
  await client.register(name);
  const { group, session } = await client.join(await cluster.found(name));
  session.close();
  await client.deposit(name, [group]);
  return { key, home, silent, uncallable, client, group };
}

test("a group that answers only the announcement may have had that key", { timeout: 120_000 }, async (context) => {
  const { key, client, group } = await listed("late");
  await client.withKeys(key.replacement(0)).restore(group.save()).announceKeys();
  const silence = context.mock.method(Object.getPrototypeOf(group), "laterKey", () =>
    Promise.reject(new Error("silent")),
  );
  const next = await client.replacement([group]);
  silence.mock.restore();
  assert.match(String((await next.client.announceKeys(next.groups)).home), /silent/);
});

test("a replacement that nobody answers gives no new key", { timeout: 120_000 }, async () => {
  const { home, silent, client } = await listed("offline");
  silent.add(home.server);
  await assert.rejects(client.replacement([]), { name: "Unreachable" });
});

test("the user's word drops no home that the transport cannot call", { timeout: 120_000 }, async () => {
  const [{ key, home, uncallable, client }, other] = [await listed("uncalled"), parseHint(cluster.ember)];
  const laptop = new Client({ key, transport, home: other, formerHomes: [home] });
  await laptop.register("uncalled");
  await laptop.deposit("uncalled", []);
  await laptop.tellFormerHomes();
  uncallable.add(other.server);
  const first = await client.replacementOfAll([]);
  assert.equal((await first.client.announceKeys(first.groups)).home, null);
  const second = await first.client.replacement([]);
  assert.notEqual((await second.client.announceKeys(second.groups)).home, null);
});

test("a client that does without a home lists its groups at its last", { timeout: 120_000 }, async () => {
  const { key, home, client } = await listed("cleared");
  const phone = new Client({ key, transport, formerHomes: [home] });
  const group = await phone.found(parseHint(cluster.ember), "Homeless");
  await phone.deposit("", [group]);
  const { groups, handle } = await Client.recover(key.phrase ?? assert.fail(), { transport, home });
  assert.deepEqual([handle, groups.some(({ id }) => id === group.id)], ["cleared", true]);
  await client.unregister("cleared");
  await phone.deposit("", [group]);
});

test("an account that is opened again is not taken for whole", { timeout: 120_000 }, async () => {
  const { key, home, client } = await listed("reopened");
  await client.unregister("reopened");
  const laptop = new Client({ key, transport, home });
  await laptop.register("reopened");
  await laptop.deposit("reopened", []);
  const next = await laptop.replacement([]);
  assert.ok((await next.client.announceKeys(next.groups)).home, "K1118: the new vault passes for whole");
});

test("a replacement that was cut off leaves no working key", { timeout: 120_000 }, async () => {
  for (const isHomeless of [false, true]) {
    const { key, client, group } = await listed(`cut-${isHomeless}`);
    const phone = await (isHomeless ? new Client({ key, transport }) : client).replacement([group]);
    const laptop = await client.replacement([group]);
    assert.deepEqual(await laptop.client.announceKeys(laptop.groups), { home: null, groups: new Map() });
    await assert.rejects(async () => phone.groups[0]?.snapshot(), wrongKey);
  }
});

/** The same user, once another device has named another home in the group. */
async function moved(name: string) {
  const user = await listed(name);
  const mover = new Client({ key: user.key, transport, home: parseHint(cluster.ember), formerHomes: [user.home] });
  await mover.register(name);
  await mover.deposit(name, []);
  await mover.restore(user.group.save()).setHome();
  return { ...user, mover };
}

test("a home that only a roster names holds up every replacement", { timeout: 120_000 }, async () => {
  const { client } = await moved("unread");
  const doubtOf = async ({ client, groups }: Recovered) => (await client.announceKeys(groups)).home;
  for (const _ of [1, 2]) assert.match(String(await doubtOf(await client.replacement([]))), /may not be whole/);
  assert.equal(await doubtOf(await client.replacementOfAll([])), null);
  assert.equal(await doubtOf(await client.replacement([])), null);
});

test("a roster that took the key unread and lost its home leaves a doubt", { timeout: 120_000 }, async (context) => {
  const doubtOf = async ({ client, groups }: Recovered) => (await client.announceKeys(groups)).home;
  for (const hasMoved of [true, false]) {
    const { client, group } = await (hasMoved ? moved : listed)(`unseen-${hasMoved}`);
    const silence = context.mock.method(Object.getPrototypeOf(group), "laterKey", () =>
      Promise.reject(new Error("silent")),
    );
    const first = await client.replacement([]);
    silence.mock.restore();
    assert.match(String(await doubtOf(first)), /silent/);
    for (const _ of [1, 2])
      assert.match(String(await doubtOf(await client.replacement([]))), hasMoved ? /may not be whole/ : /^null$/);
    const last = await (hasMoved ? client.replacementOfAll([]) : client.replacement([]));
    assert.equal(await doubtOf(last), null);
    // With every roster read, one that names no home is no sign of another.
    await last.groups[0]?.write(group.id, { kind: "SetHome", value: null });
    assert.equal(await doubtOf(await client.replacement([])), null);
  }
});

test("a replacement names no home that the user has left on another device", { timeout: 120_000 }, async () => {
  const { client, mover } = await moved("left");
  await mover.tellFormerHomes();
  const next = await client.replacement([]);
  assert.deepEqual(await next.client.announceKeys(next.groups), { home: null, groups: new Map() });
  assert.equal((await next.groups[0]?.snapshot())?.streams[0]?.member.profile.home, null);
});

knownBug("K904: the former home is named again")(
  "nor does a page's, which can call no other home",
  { timeout: 120_000 },
  async () => {
    const { key, home, group, mover } = await moved("page");
    await mover.tellFormerHomes();
    // A vault's note of a home has no address for browsers, and an authority's card has.
    const confined: Transport = {
      addresses: (server) => (server.server === home.server || server.web ? transport.addresses(server) : []),
      call: (call) => transport.call(call),
    };
    const next = await new Client({ key, transport: confined, home }).replacement([group]);
    assert.deepEqual((await next.client.announceKeys(next.groups)).groups, new Map());
    const { member } = (await next.groups[0]?.snapshot())?.streams[0] ?? assert.fail();
    assert.notEqual(member.profile.home, home.server, "K904: the former home is named again");
  },
);

// Last, since it restores a server that is a home in others.
test("a device puts back the recovery key and the later key that a loss has undone", { timeout: 240_000 }, async () => {
  const earlier = new Client({ key: new SecretKey(), transport });
  const { group: stolen, session } = await earlier.join(await cluster.found("Undone"));
  session.close();
  const added = earlier.keyring.withRecovery();
  for (const key of [added, added.replacement(0)]) {
    // Two losses that are declared from one backup would be rival branches.
    const restore = await cluster.backUpEmber();
    const group = earlier.withKeys(key).restore(stolen.save());
    await group.announceKeys();
    await restore();
    (await group.resume()).close();
    assert.deepEqual((await group.snapshot()).streams[0]?.member.keys, key.keys);
  }
  await assert.rejects(stolen.snapshot(), wrongKey);
});
