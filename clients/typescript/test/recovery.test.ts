// Keys on real servers, between this library and the command line.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Group, Keyring, Phrase, parseHint, SecretKey } from "../src/index.js";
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
  const { client, groups } = await found.client.replacement([]);
  assert.match(String((await client.announceKeys(groups)).home), /may not be whole/);
});

test("a group that is over its rate of certificates is not taken for told", { timeout: 120_000 }, async () => {
  let client = new Client({ key: Keyring.generate(), transport });
  const { group, session } = await client.join(await cluster.found("Rated"));
  session.close();
  await group.leave(group.id);
  let groups: readonly Group[] = [group];
  for (let number = 1; number <= 17; number++) {
    ({ client, groups } = await client.replacement(groups));
    assert.equal((await client.announceKeys(groups)).groups.size, number > 16 ? 1 : 0);
  }
});
