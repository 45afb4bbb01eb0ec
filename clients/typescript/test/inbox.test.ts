// Unread counts, and the markers that a user's devices share, on real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Inbox, Keyring, parseHint, parseLink, type Transport } from "../src/index.js";
import { PinnedTransport } from "../src/node.js";
import { sharedWith } from "../src/rules/markers.js";
import { startCluster } from "./cluster.js";
import { vectors } from "./vectors.js";

for (const { name, tag, ...lists } of vectors("markers").cases) {
  test(`markers: ${name}`, () => {
    const marker = ([byte, next, time]: [number, number, number]) => ({
      stream: Buffer.alloc(8, byte).toString("hex"),
      next: BigInt(next),
      time,
    });
    const [held, own, shared] = [lists.held, lists.own, lists.shared].map((rows) => rows?.map(marker) ?? null);
    assert.deepEqual(sharedWith(held, own), shared);
    const [key, other] = [Keyring.import("01".repeat(32)), Keyring.import("02".repeat(32))];
    const sealed = key.sealMarkers(held);
    assert.equal(Buffer.from(sealed.subarray(4000)).toString("hex"), tag);
    assert.deepEqual([key.openMarkers(sealed), other.openMarkers(sealed)], [held, []]);
  });
}

/** Waits until the counts, by name or stream, are those given. */
function watch(inbox: Inbox) {
  const [counts, changes] = [{} as Record<string, number | null>, inbox[Symbol.asyncIterator]()];
  return async (wanted: typeof counts) => {
    while (Object.entries(wanted).some(([name, count]) => counts[name] !== count)) {
      const { name, stream, count } = (await changes.next()).value ?? assert.fail("it has ended");
      counts[name] = counts[stream] = count;
    }
  };
}

test("two devices count all groups through the home, and share their markers", {
  timeout: 120_000,
}, async (context) => {
  const [cluster, pinned, called] = [await startCluster(), new PinnedTransport(), new Set<string>()];
  const [key, home] = [Keyring.generate(), parseHint(cluster.hearth)];
  const transport: Transport = {
    addresses: (server) => pinned.addresses(server),
    call(call) {
      called.add(call.server);
      return pinned.call(call);
    },
  };
  const [phone, laptop] = [new Client({ key, transport: pinned, home }), new Client({ key, transport, home })];
  await phone.register("ida");
  const links = [await cluster.found("One", "full"), await cluster.found("Two")] as const;
  await cluster.owner("send", "One", "before she came");
  const [one, two] = [await phone.join(links[0]), await phone.join(links[1])];
  const restore = await cluster.backUpEmber();
  for (const name of ["One", "One", "One", "Two"]) await cluster.owner("send", name, "hello");
  const here = phone.inbox([one.group, two.group]);
  const there = laptop.inbox(links.map((link) => laptop.group(parseLink(link).group)));
  context.after(() => {
    for (const open of [here, there, one.session, two.session, pinned]) open.close();
    return cluster.stop();
  });
  const [seenHere, seenThere] = [watch(here), watch(there)];
  const both = (wanted: Record<string, number | null>) => Promise.all([seenHere(wanted), seenThere(wanted)]);
  await both({ One: 3, Two: 1 });

  const { page } = await one.group.read(one.group.id, { kind: "From", start: 0n, count: 99 });
  here.markRead(one.group.id, page.at(-2) ?? assert.fail());
  await here.sync().then(() => there.sync());
  await both({ One: 1 });
  await cluster.owner("send", "Two", "more");
  await both({ Two: 2 });
  assert.deepEqual([...called], [home.server]);

  const alone = new Client({ key, transport: pinned });
  const offline = alone.inbox([alone.restore(one.group.save())]);
  await watch(offline)({ One: 1 }).finally(() => offline.close());

  await restore();
  await both({ One: 0, Two: 0 });
  await cluster.owner("send", "One", "after the loss");
  await cluster.owner("kick", "Two", key.public);
  await both({ One: 1, Two: null });
});

test("a count leaves out purges and own messages, and comes back with the user", {
  timeout: 120_000,
}, async (context) => {
  const [cluster, transport, key] = [await startCluster(), new PinnedTransport(), Keyring.generate()];
  const [client, link] = [new Client({ key, transport }), await cluster.found("Three", "full")];
  const { group, session } = await client.join(link);
  session.close();
  const inbox = client.inbox([group]);
  context.after(() => {
    for (const open of [inbox, transport]) open.close();
    return cluster.stop();
  });
  const [seen, post] = [watch(inbox), () => cluster.owner("send", "Three", "hello")];
  /** Only a count under the new name can be this step's. */
  const settled = async (name: string, count: number) => {
    await cluster.owner("settings", group.id, "--name", name);
    await seen({ [name]: count });
    await cluster.owner("settings", group.id, "--name", "Three");
  };
  const { position } = await group.sendText(group.id, "mine");
  await settled("Own", 0);
  assert.equal(group.markers[0]?.next, position + 1n);
  await post();
  await group.retract(group.id, position);
  await group.sendText(group.id, "mine too");
  await post();
  await settled("Purged", 2);
  await cluster.owner("kick", "Three", key.public);
  await seen({ [group.id]: null });
  (await group.join(parseLink(link))).close();
  await post();
  await settled("Back", 1);
});

test("messages from one device are not unread on another", { timeout: 120_000 }, async (context) => {
  const [cluster, transport] = [await startCluster(), new PinnedTransport()];
  const options = { key: Keyring.generate(), transport, home: parseHint(cluster.hearth) };
  const [phone, laptop] = [new Client(options), new Client(options)];
  await phone.register("ida");
  const { group, session } = await phone.join(await cluster.found("Own"));
  await cluster.owner("send", "Own", "anyone there?");
  for (const text of ["yes", "on my way"]) await group.sendText(group.id, text);
  const [here, there] = [phone.inbox([group]), laptop.inbox([laptop.group(group.id)])];
  context.after(() => {
    for (const open of [here, there, session, transport]) open.close();
    return cluster.stop();
  });
  await watch(here)({ Own: 1 }).then(() => here.sync());
  await there.sync().then(() => watch(there)({ Own: 1 }));
});

test("the group-wide stream counts the offers that wait", { timeout: 120_000 }, async (context) => {
  const [cluster, transport, key] = [await startCluster(), new PinnedTransport(), Keyring.generate()];
  const client = new Client({ key, transport });
  const { group, session } = await client.join(await cluster.found("Asked"));
  const inbox = client.inbox([group]);
  context.after(() => {
    for (const open of [inbox, session, transport]) open.close();
    return cluster.stop();
  });
  const changes = inbox[Symbol.asyncIterator]();
  const until = async (wanted: number) => {
    for (let offers = -1; offers !== wanted; ) offers = ((await changes.next()).value ?? assert.fail()).offers;
  };
  await until(0);
  await cluster.owner("circle", "create", "Asked", "Scouts");
  await cluster.owner("add", "Asked/Scouts", key.public);
  await until(1);
  for await (const { circle } of group.offers()) await group.decline(circle);
  await until(0);
});
