// After a power cut a stream's positions jump. That alarms nobody, and every call goes on working across it.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { Client, createChannel, type Event, listChannels, SecretKey, type Session, textOf } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { startServers } from "./servers.js";

const servers = startServers();
after(() => servers.stop());

/** The events up to the one that passes `position`. */
async function reach(session: Session, position: bigint): Promise<Event[]> {
  for (const events: Event[] = []; ; ) {
    const { value: event } = await session[Symbol.asyncIterator]().next();
    events.push(event);
    if (event.kind === "Commits" && event.end > position) return events;
  }
}

const commitsIn = (events: Event[]) => events.flatMap((it) => (it.kind === "Commits" ? it.commits : []));

test("readers, purges and rosters go on across power cuts", { timeout: 180_000 }, async ({ signal }) => {
  const site = await servers.serve("ember", 3);
  const link = await servers.found("Jumps", site.hint);
  const key = new SecretKey();
  const client = new Client({ key, transport });
  const join = (mode: "Full" | "Messages", by = new Client({ key: new SecretKey(), transport })) =>
    by.join(link, { mode, signal });
  const [full, light, absent] = [await join("Full"), await join("Messages"), await join("Full", client)];
  await servers.owner("role", "Jumps", key.public, "moderator");
  const { group } = full;
  const sent = [(await group.sendText(group.id, "before")).position];
  await reach(absent.session, sent[0] as bigint);
  absent.session.close();
  const saved = absent.group.save();
  for (const text of ["after one", "after two"]) {
    await site.kill();
    await site.start();
    sent.push((await group.sendText(group.id, text)).position);
  }
  const [first = 0n, second = 0n, last = 0n] = sent;
  assert.ok(second - first > 1n << 28n && last - second > 1n << 28n);

  for (const { session } of [full, light]) {
    const events = await reach(session, last);
    assert.deepEqual(
      commitsIn(events)
        .filter(textOf)
        .map(({ position }) => position),
      sent,
    );
    assert.ok(events.every(({ kind }) => kind !== "Lost"));
  }
  const returned = client.restore(saved);
  const missed = await reach(await returned.resume({ signal }), last);
  assert.deepEqual(
    commitsIn(missed)
      .filter(textOf)
      .map(({ position }) => position),
    [second, last],
  );
  const again = await client.restore(returned.save()).resume({ signal });
  const { position: newest } = await group.sendText(group.id, "kept");
  assert.deepEqual(
    commitsIn(await reach(again, newest)).map(({ position }) => position),
    [newest],
  );
  assert.deepEqual(group.lost(), []);

  // Each of these begins from a state that has heard of no jump.
  const newcomer = await join("Full");
  const rows = new Map<string, bigint>();
  for await (const [user, { joined }] of client.restore(saved).list(group.id, "Roster")) rows.set(user, joined);
  assert.equal([...rows.values()].filter((joined) => joined === newest + 1n).length, 1);
  newcomer.session.close();
  await client.restore(saved).purge(group.id, [{ start: first, end: second + 1n }]);
  await group.retract(group.id, last);
  const left = [];
  for await (const page of group.messages(group.id)) left.push(...page.flatMap((it) => textOf(it)?.text ?? []));
  assert.deepEqual(left, ["kept"]);

  // The hole leaves one position of this range, which has a name in use.
  const { position: start } = await group.sendText(group.id, "kept");
  await createChannel(returned, "news", "Full");
  await site.kill();
  await site.start();
  const { position: spam } = await group.sendText(group.id, "spam");
  await returned.purge(group.id, [{ start: start + 1n, end: spam + 1n }]);
  assert.deepEqual(
    [...(await listChannels(group)).values()].map(({ name }) => name),
    ["news"],
  );
});
