// Handoffs, standbys and reopenings that TypeScript orders, against real servers.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { readSaved, writeSaved } from "../src/client/saved.js";
import { Client, type Group, type Hint, Keyring, type Options, parseHint, type Standby } from "../src/index.js";
import { type Cluster, frozen, startCluster } from "./cluster.js";
import { pinned, textsIn } from "./resident.js";

let cluster: Cluster;
let ember: Hint;
let frost: Hint;

before(async () => {
  cluster = await startCluster();
  [ember, frost] = [parseHint(cluster.ember), parseHint(cluster.frost)];
});

after(async () => {
  pinned.close();
  await cluster.stop();
});

async function founded(options: Partial<Options> = {}) {
  const client = new Client({
    key: Keyring.generate(),
    transport: pinned,
    home: parseHint(cluster.hearth),
    ...options,
  });
  await client.register(client.keyring.public.slice(0, 16));
  const group = await client.found(ember, "Guild", "Full");
  const circle = await group.createCircle("inner");
  await group.sendText(circle, "kept");
  return { client, group, circle };
}

test("a handoff names a circle that has gone unknown to this device", { timeout: 120_000 }, async () => {
  const { client, group, circle } = await founded();
  await group.write(await group.createCircle("left here"), { kind: "Leave" });
  await client.restore(group.save()).write(circle, { kind: "Leave" });
  await assert.rejects(group.moveTo(frost), { name: "CirclesMissing", circles: [circle] });
  assert.equal((await group.moveTo(frost, [circle])).server, frost.server);
});

test("a group is handed off, renewed and passed to a new owner", { timeout: 120_000 }, async () => {
  const { client, group, circle } = await founded();
  const link = await group.invite();
  const locked = client.withKeys(Keyring.import(client.keyring.export())).restore(group.save());
  await assert.rejects(locked.moveTo(frost), { failure: "NeedsPhrase" });
  await assert.rejects(group.moveTo(parseHint(cluster.hearth)), { outcome: { kind: "Declined" } });

  const moved = await group.moveTo(frost);
  assert.deepEqual([moved.number, moved.server], [1, frost.server]);
  assert.deepEqual(await group.moveTo(frost), moved);
  assert.equal(await group.finishHandoff(frost), true);
  assert.equal((await group.handOff(frost)).number, 2);
  await group.sendText(circle, "later");
  assert.deepEqual(await textsIn(group, circle), ["kept", "later"]);

  const heir = new Client({ key: Keyring.generate(), transport: pinned });
  const { group: inherited, session } = await heir.join(link);
  session.close();
  await assert.rejects(inherited.moveTo(ember), { refusal: "NotAllowed" });
  await group.passOwnership(group.id, heir.keyring.public);
  await assert.rejects(group.moveTo(ember), { refusal: "NotAllowed" });
  assert.equal((await inherited.moveDespiteLoss(ember)).server, ember.server);
});

test("a target takes no copy that lacks a head of the owner's, unless she accepts the loss", {
  timeout: 120_000,
}, async () => {
  const { client, group } = await founded();
  await group.snapshot();
  const saved = readSaved(group.save());
  const heads = saved.heads.map((head) => ({ ...head, position: 1000n, id: "ab".repeat(32) }));
  const misled = client.restore(writeSaved({ ...saved, heads }));
  await assert.rejects(misled.moveTo(frost), { outcome: { kind: "CopyFailed" } });
  assert.equal((await misled.moveDespiteLoss(frost)).server, frost.server);
});

test("a diagnosis says what each source of an old link knows", { timeout: 120_000 }, async () => {
  const { group } = await founded();
  const link = await group.invite();
  await group.moveTo(frost);
  await frozen([cluster.hearthProcess], async () => {
    const { sources, chain, authority } = await new Client({ key: Keyring.generate(), transport: pinned }).diagnose(
      link,
    );
    assert.deepEqual(
      sources.map(({ tenure }) => (tenure instanceof Error ? tenure.name : tenure.number)),
      [1, "Unreachable"],
    );
    assert.deepEqual([chain?.current.server, typeof authority], [frost.server, "number"]);
  });
});

test("a handoff outlasts the client's time limit", { timeout: 120_000 }, async () => {
  let stall: Promise<void> | undefined;
  let hasMandated = false;
  const call: typeof pinned.call = (call) => {
    if (call.server === frost.server) hasMandated = true;
    else if (hasMandated) stall ??= frozen(cluster.frostProcesses, () => sleep(4500));
    return pinned.call(call);
  };
  const { group } = await founded({ timeLimitMs: 2000, transport: { addresses: pinned.addresses, call } });
  assert.equal((await group.moveTo(frost).finally(() => stall)).number, 1);
});

test("a standby rescues the group, for an owner whose key was replaced", { timeout: 120_000 }, async () => {
  const first = await founded();
  const { client, groups } = await first.client.replacement([first.group]);
  await client.announceKeys(groups);
  const group = groups[0] as Group;
  assert.equal(await group.standby(), null);
  await assert.rejects(group.rescue(), { refusal: "NoSuchTarget" });
  await assert.rejects(group.setStandby(parseHint(cluster.hearth)), { name: "Declined" });
  await group.setStandby(frost);
  await group.setStandby(null);
  assert.equal(await group.standby(), null);
  await group.setStandby(frost);
  const isGuarded = (standby: Standby | null) => standby?.lagS !== null && standby?.witness !== null;
  while (!isGuarded(await group.standby())) await sleep(100);

  await frozen(cluster.emberProcesses, async () => {
    const tenure = await group.rescue();
    assert.ok(tenure.server === frost.server && tenure.copied !== null);
    assert.deepEqual(await group.rescue(), tenure);
    await group.sendText(first.circle, "rescued");
    assert.deepEqual(await textsIn(group, first.circle), ["kept", "rescued"]);
  });
});

test("an owner withdraws the standing order, and reopens a restored group", { timeout: 120_000 }, async () => {
  const { group, circle } = await founded();
  await group.setStandingOrder(false);
  assert.equal(group.chain?.provisions.has_standing_order, false);
  const restore = await cluster.backUpEmber();
  await group.sendText(circle, "lost");
  await restore(async () => {
    while ((await group.snapshot().catch((error: Error) => error.name)) !== "Stopped") await sleep(100);
    const tenure = await group.reopen();
    assert.deepEqual([tenure.number, tenure.copied !== null], [1, true]);
    assert.deepEqual(await group.reopen(), tenure);
  });
  assert.deepEqual(await textsIn(group, circle), ["kept"]);
});
