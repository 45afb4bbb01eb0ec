// The client against a real server that is restored from a backup, and goes on by a declared loss.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { GroupReader } from "../src/client/reader.js";
import { Requester } from "../src/client/requester.js";
import { Client, type Group, parseHint, SecretKey, type Session, type Transport } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { frozen } from "./cluster.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

/** The position of index 0 after the last loss. */
const baseOf = (group: Group): bigint => BigInt(group.chain?.current.loss || assert.fail()) << 40n;

/** What `session` delivers up to `last`, and what it says is lost on the way. */
async function readTo(session: Session, last: bigint) {
  const [delivered, lost]: [bigint[], bigint[][]] = [[], []];
  while (delivered.at(-1) !== last) {
    const { value: event, done } = await session[Symbol.asyncIterator]().next();
    assert.ok(!done, "the session ended");
    if (event.kind === "Commits")
      delivered.push(...event.commits.map(({ position }: { position: bigint }) => position));
    if (event.kind === "Lost") lost.push([event.start, event.end]);
  }
  return { delivered, lost };
}

const lostOf = (group: Group) => group.lost().map(({ position }) => position);

test("a session follows its group to the standby that rescues it", { timeout: 120_000 }, async ({ signal }) => {
  const link = await cluster.found("Rescued", "full");
  const housed = new Client({ key: new SecretKey(), transport, name: "Rita", home: parseHint(cluster.hearth) });
  await housed.register("rita");
  const { group, session } = await housed.join(link, { signal });
  const before = (await group.sendText(group.id, "before")).position;
  await cluster.owner("standby", "name", "Rescued", cluster.frost);
  await readTo(session, before + 1n);
  while ((await cluster.owner("standby", "show", "Rescued")).lag_s === null) signal.throwIfAborted();
  const { tenure } = await cluster.owner("rescue", "Rescued");
  const slot = (BigInt((tenure as { loss: number }).loss) << 40n) + before + 2n;
  assert.deepEqual(await readTo(session, slot), { delivered: [slot], lost: [[before + 2n, slot]] });
  assert.equal((await group.sendText(group.id, "after")).position, slot + 1n);
});

test("a rescue whose witness is slow sends one order", { timeout: 120_000 }, async ({ signal }) => {
  let orders = 0;
  const call: Transport["call"] = (sent) => {
    orders += Number(decodeMessage(Request, sent.body.subarray(1)).kind === "Reopen");
    return transport.call(sent);
  };
  const [key, home] = [new SecretKey(), parseHint(cluster.hearth)];
  const client = new Client({ key, home, transport: { addresses: transport.addresses, call } });
  await client.register("slow");
  const group = await client.found(parseHint(cluster.ember), "Slow");
  await group.setStandby(parseHint(cluster.frost));
  while ((await group.standby())?.lagS === null) signal.throwIfAborted();
  const [, { number }] = await Promise.all([frozen([cluster.hearthProcess], () => setTimeout(2000)), group.rescue()]);
  assert.deepEqual([number, orders], [1, 1]);
});

test("a resume that waits through a loss asks for proof of each head it then holds", { timeout: 180_000 }, async () => {
  const client = new Client({ key: new SecretKey(), transport });
  const joined = await client.join(await cluster.found("Waited", "full"));
  joined.session.close();
  const group = client.restore(joined.group.save());
  const circle = await joined.group.createCircle("Unseen");
  await (await cluster.backUpEmber())();
  // Another call finds the circle, which then moves on, before the resume is made anew.
  const { ask } = Requester.prototype;
  Requester.prototype.ask = async function (this: Requester, ...all) {
    Requester.prototype.ask = ask;
    await group.snapshot().then(() => joined.group.sendText(circle, "on"));
    return ask.apply(this, all as Parameters<typeof ask>);
  } as typeof ask;
  const session = await group.resume();
  session.close();
  assert.equal(session.snapshot.streams.length, 2);
});

test("a loss between a page and the check of its floor accuses nobody", { timeout: 120_000 }, async ({ mock }) => {
  const link = await cluster.found("Between");
  const { group, session } = await new Client({ key: new SecretKey(), transport }).join(link);
  session.close();
  const restore = await cluster.backUpEmber();
  await cluster.owner("send", "Between", "taken");
  const meanwhile = () => restore().then(() => group.locate());
  mock.method(GroupReader.prototype as unknown as { checkReceipts(): unknown }, "checkReceipts", meanwhile, {
    times: 1,
  });
  const { page } = await group.read(group.id, { kind: "From", start: 0n, count: 0 });
  assert.deepEqual([page, group.chain?.current.number], [[], 1]);
});

test("one backup is restored twice, and each device is told what it lost", { timeout: 300_000 }, async ({ signal }) => {
  const link = await cluster.found("Twice", "full");
  await cluster.crashEmber();
  const direct = new Client({ key: new SecretKey(), transport, name: "Tess" });
  const housed = new Client({ key: new SecretKey(), transport, name: "Hugo", home: parseHint(cluster.hearth) });
  await housed.register("hugo");
  const [writer, reader] = [await direct.join(link, { signal }), await housed.join(link, { signal })];
  const say = async (text: string) => (await writer.group.sendText(writer.group.id, text)).position;
  const restore = await cluster.backUpEmber();
  const unsaved = writer.group.save();
  const { position: said, index } = await writer.group.sendText(writer.group.id, "after the backup");
  await Promise.all([readTo(writer.session, said), readTo(reader.session, said)]);
  const asleep = writer.group.save();

  await restore();
  const first = await say("after the first loss");
  // The loss slot comes first, and then a jump.
  const early = baseOf(writer.group) + index;
  const told = { delivered: [early, first - 1n, first], lost: [[said, early]] };
  for (const { session } of [writer, reader]) assert.deepEqual(await readTo(session, first), told);
  assert.deepEqual([lostOf(writer.group), lostOf(reader.group)], [[said], []]);
  // A reader of messages skips the loss slot, and this one crashed before it saved.
  const crashed = await direct.restore(unsaved).resume({ signal, mode: "Messages" });
  // It may have been shown anything, so it is also told of what the stream jumped over before the loss.
  const kept: bigint[] = [];
  for await (const page of writer.group.pages(writer.group.id)) kept.push(...page.map(({ position }) => position));
  const holes = kept.slice(1).flatMap((end, at) => (end <= early ? [[(kept[at] ?? 0n) + 1n, end] as const] : []));
  const passedOver = holes.filter(([start, end]) => start < end);
  assert.deepEqual([passedOver.length > 1, passedOver.at(-1)], [true, [said, early]]);
  assert.deepEqual((await readTo(crashed, first)).lost, passedOver);
  crashed.close();

  await restore();
  await writer.group.snapshot();
  assert.deepEqual(lostOf(writer.group), [said, first]);
  const repeated = [];
  for (const lost of writer.group.lost()) repeated.push((await writer.group.repeat(lost))?.position);
  const slot = baseOf(writer.group) + index;
  assert.ok(slot > first);
  const last = repeated.at(-1) ?? 0n;
  assert.deepEqual([repeated, lostOf(writer.group)], [[last - 1n, last], []]);
  const delivered = [slot, last - 2n, last - 1n, last];
  assert.deepEqual(await readTo(reader.session, last), { delivered, lost: [[said, slot]] });

  // A device that slept through both finds that its commit has been repeated.
  const woken = direct.restore(asleep);
  assert.deepEqual(await readTo(await woken.resume({ signal }), last), { delivered, lost: [[said, slot]] });
  assert.deepEqual(woken.lost(), []);
  const texts = (await cluster.lines("owner", "history", "Twice")).flatMap(({ text }) => text ?? []);
  assert.deepEqual(texts, ["after the backup", "after the first loss"]);
});

test("an outbox's first message after a loss that it has not heard of lands", { timeout: 180_000 }, async (context) => {
  const { group, session } = await new Client({ key: new SecretKey(), transport }).join(await cluster.found("Unheard"));
  session.close();
  context.after(() => group.outbox.close());
  await (await cluster.backUpEmber())();
  await group.outbox.addText("first", group.id, "after");
  await group.outbox.landed("first");
  assert.deepEqual(group.lost(), []);
});

test("a batch of purges is read once", { timeout: 120_000 }, async () => {
  let calls = 0;
  const call: Transport["call"] = (sent) => {
    calls++;
    return transport.call(sent);
  };
  const client = new Client({ key: new SecretKey(), transport: { addresses: transport.addresses, call } });
  const group = await client.found(parseHint(cluster.frost), "Purged");
  const { position: start } = await group.sendText(group.id, "spam");
  const purge = () => group.sign(group.id, { kind: "Purge", ranges: [{ start, end: start + 1n }] });
  const [purges, before] = [await Promise.all(Array.from({ length: 64 }, purge)), calls];
  assert.ok((await group.submit(purges)).every((it) => typeof it === "object"));
  assert.ok(calls - before < 32, `${calls - before} calls`);
});
