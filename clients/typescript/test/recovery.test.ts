// Keys on real servers, between this library and the command line.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Group, Keyring, Phrase, parseHint, SecretKey, type Transport } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

const wrongKey = { name: "Refused", refusal: "WrongKey" };

test("a phrase finds an owner's groups, and shuts their stolen device out", { timeout: 120_000 }, async () => {
  const [link, home, made] = [await cluster.found("Stolen", "full"), parseHint(cluster.hearth), Keyring.generate()];
  const phone = new Client({ key: Keyring.import(made.atHome(home).export()), transport, home });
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

/** A user with a home and a group. Their client has no answer from the servers in `silent`. */
async function listed(name: string) {
  const [key, home, silent] = [Keyring.generate(), parseHint(cluster.hearth), new Set()];
  const faulty: Transport = {
    addresses: (server) => transport.addresses(server),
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
  return { key, home, silent, client, group };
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

test("a client that does without a home leaves a doubt at its last", { timeout: 120_000 }, async () => {
  const { key, home, client } = await listed("cleared");
  assert.equal((await new Client({ key, transport, formerHomes: [home] }).tellFormerHomes()).size, 0);
  const found = await Client.recover(key.phrase ?? assert.fail(), { transport, home });
  assert.deepEqual([found.client.home, found.groups.length, Boolean(found.gap)], [undefined, 1, true]);
  const next = await client.replacement([]);
  assert.match(String((await next.client.announceKeys(next.groups)).home), /may not be whole/);
});

test("a recovery says so if the home has lost its list", { timeout: 120_000 }, async () => {
  const { key, home, client } = await listed("reopened");
  const recover = () => Client.recover(key.phrase ?? assert.fail(), { transport, home });
  assert.equal((await recover()).gap, null);
  await client.unregister("reopened");
  await client.register("reopened");
  await client.deposit("reopened", []);
  assert.match(String((await recover()).gap), /may not be whole/);
});

test("a replaced key neither reads in a group that nobody lists, nor joins one", { timeout: 120_000 }, async () => {
  const [made, home] = [Keyring.generate(), parseHint(cluster.hearth)];
  const [key, laptop] = [Keyring.import(made.atHome(home).export()), new Client({ key: made, transport, home })];
  await laptop.register("unlisted");
  const phone = new Client({ key, transport, home });
  const { group, session } = await phone.join(await cluster.found("Unlisted"));
  session.close();
  const listed = async () => (await Client.recover(made.phrase ?? assert.fail(), { transport, home })).groups.length;
  await laptop.deposit("unlisted", []);
  while ((await listed()) === 0);
  const { client, groups } = await laptop.replacement([]);
  // The group has pulled the key before anybody tells it. Its authority has told the home of the join.
  await assert.rejects(group.snapshot(), wrongKey);
  const told = [groups.map(({ id }) => id), await client.announceKeys([])];
  assert.deepEqual(told, [[group.id], { home: null, groups: new Map() }]);
  const link = await cluster.found("Next");
  await assert.rejects(phone.join(link), /your key is replaced/);
  await assert.rejects(new Client({ key, transport }).join(link), { failure: "UnprovenHome" });
  await assert.rejects(new Client({ key: key.first, transport }).join(link), /your key is replaced/);
  // Nor does a first key by itself, of whose replacement this server would know nothing.
  await assert.rejects(new Client({ key: Keyring.generate().first, transport }).join(link), /must come with its proof/);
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

test("a replacement that the home has stored and not confirmed is not called undone", {
  timeout: 120_000,
}, async () => {
  const [key, home] = [Keyring.generate(), parseHint(cluster.hearth)];
  const stolen = new Client({ key, home, transport });
  await stolen.register("unconfirmed");
  await stolen.deposit("unconfirmed", []);
  const call: Transport["call"] = async function* (sent) {
    const isDeposit = decodeMessage(Request, sent.body.subarray(1)).kind === "Deposit";
    for await (const chunk of transport.call(sent)) if (!isDeposit) yield chunk;
  };
  const { client } = await new Client({ key, home, transport: { addresses: transport.addresses, call } }).replacement(
    [],
  );
  assert.equal(client.keyring.keys.number, 1);
  await assert.rejects(stolen.deposit("unconfirmed", []), { failure: "Outdated" });
});

/** The same user, once another device has moved them to another home. It has told no group. */
async function moved(name: string) {
  const user = await listed(name);
  const mover = new Client({ key: user.key, transport, home: parseHint(cluster.ember), formerHomes: [user.home] });
  await mover.register(name);
  assert.equal((await mover.tellFormerHomes()).size, 0);
  const named = async (client: Client) =>
    (await client.restore(user.group.save()).snapshot()).streams[0]?.member.profile.home;
  return { ...user, mover, named };
}

test("a group, a recovery and a replacement each follow a change of home", { timeout: 120_000 }, async () => {
  const { key, home, client, mover, group, named } = await moved("left");
  assert.equal(await named(mover), mover.home?.server);
  const found = await Client.recover(key.phrase ?? assert.fail(), { transport, home });
  assert.deepEqual([found.client.home, found.groups.map(({ id }) => id), found.gap], [mover.home, [group.id], null]);
  const next = await client.replacement([]);
  assert.deepEqual(await next.client.announceKeys(next.groups), { home: null, groups: new Map() });
  assert.equal(await named(next.client), mover.home?.server);
});

test("a page, which can call no other home, does not name the former one again", { timeout: 120_000 }, async () => {
  const { key, home, group, mover, named } = await moved("page");
  // A vault's word on a home has no address for browsers, and an authority's card has.
  const confined: Transport = {
    addresses: (server) => (server.server === home.server || server.web ? transport.addresses(server) : []),
    call: (call) => transport.call(call),
  };
  await assert.rejects(new Client({ key, transport: confined, home }).replacement([group]), { failure: "Moved" });
  assert.equal(await named(mover), mover.home?.server, "K904: the former home is named again");
});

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

test("a home gives its addresses to a client that has only one of them", async () => {
  const whole = parseHint(cluster.ember);
  const home = { ...whole, addresses: whole.addresses.slice(0, 1) };
  assert.deepEqual((await new Client({ key: new SecretKey(), transport, home }).homeCard()).hint, whole);
});
