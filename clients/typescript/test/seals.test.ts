// What a member gives up when two tenures tell different histories.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Cursor } from "../src/client/progress.js";
import type { Held } from "../src/client/receipts.js";
import { readSaved, writeSaved } from "../src/client/saved.js";
import { sealWithout } from "../src/client/seals.js";
import type { GroupParts } from "../src/client/session.js";
import { Forked, SecretKey, Unreachable } from "../src/index.js";
import type { StreamView } from "../src/verify/snapshot.js";
import { resident, WAITING } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };

/** A member with a receipt in each of two tenures, and the way to a copy of them that holds made-up ones. */
async function handedOff(name: string, signal: AbortSignal) {
  const reads = { left: Infinity };
  const user = await resident(cluster, name, signal, { timeLimitMs: 3000, isConfined: true }, async function* (frames) {
    for await (const frame of frames) yield frame.kind === "Snapshot" && reads.left-- <= 0 ? WAITING : frame;
  });
  const { group } = user;
  user.session.close();
  const former = { ...(await group.sendText(group.id, "before")), tenure: 0 };
  await group.sendText(group.id, "between");
  await user.owner("handoff", name, cluster.frost);
  const present = { ...(await group.sendText(group.id, "after")), tenure: 1 };
  await group.sendText(group.id, "last");
  const holding = (...receipts: Held[]) =>
    user.client.restore(writeSaved({ ...readSaved(group.save()), heads: [], receipts }));
  return { ...user, former, present, holding, reads };
}

function falsified(held: Held): Held {
  return { ...held, id: new SecretKey().public };
}

test("a receipt of the present authority outlives a former one's false head", limit, async ({ signal }) => {
  const { former, present, holding } = await handedOff("Two", signal);
  const [duped, robbed] = [holding(falsified(former), present), holding(falsified(former), falsified(present))];
  for (const group of [duped, robbed]) await assert.rejects(group.snapshot(), Forked);
  await duped.snapshot();
  await assert.rejects(robbed.snapshot(), Forked);
});

test("an open session delivers again what another call has given up", limit, async ({ signal }) => {
  const { group, former, client } = await handedOff("Open", signal);
  const saved = readSaved(group.save());
  const next = former.position + 1n;
  const cursors: [string, Cursor][] = [[group.id, { commits: next, messages: next }]];
  const duped = client.restore(writeSaved({ ...saved, cursors }));
  const events = (await duped.resume({ signal }))[Symbol.asyncIterator]();
  const nextPosition = async () => {
    for (;;) {
      const { value } = await events.next();
      if (value.kind === "Commits") return value.commits[0].position;
    }
  };
  assert.equal(await nextPosition(), next);
  (duped as unknown as { parts: GroupParts }).parts.reader.giveUp(former, former.position);
  await group.sendText(group.id, "later");
  assert.equal(await nextPosition(), former.position);
});

test("what a false jump has passed over is delivered, and no store brings it back", limit, async ({ signal }) => {
  const { group, former, client } = await handedOff("Jumped", signal);
  const jumps = [{ index: former.position as bigint, position: 1n << 30n }];
  const next = (1n << 30n) + 2n;
  const fooled = writeSaved({
    ...readSaved(group.save()),
    heads: [],
    receipts: [falsified({ ...former, position: former.position + 1n })],
    cursors: [[group.id, { commits: next, messages: next }]],
    losses: { numberings: [[group.id, { losses: [], base: 0n, jumps }]], aside: [] },
  });
  const duped = client.restore(fooled);
  await assert.rejects(duped.snapshot(), Forked);
  assert.equal(readSaved(duped.save()).cursors[0]?.[1].commits, former.position, "K2220");
  await duped.snapshot();
  const { losses } = (duped as unknown as { parts: GroupParts }).parts.requester;
  losses.merge(null, readSaved(fooled).losses);
  assert.deepEqual(losses.saved().numberings, []);
});

test("a seal that is set on another tree shows nothing against its signer", limit, async ({ signal }) => {
  const { group, former } = await handedOff("Rebuilt", signal);
  const readAt = (start: bigint) => group.read(group.id, { kind: "From", start, count: 1 });
  /** As after a swap of the saved message: every id from there to the seal is new. */
  const rebuilt = async (start: bigint) => {
    const view = await readAt(start);
    const page = view.page.map((it) => (it.header.class === "Message" ? { ...it, id: falsified(former).id } : it));
    return { ...view, page } as StreamView;
  };
  const sealOf = async () => ({ seal: null, creation: null });
  assert.equal((await sealWithout(falsified(former), { readAt, sealOf }))?.position, former.position + 2n);
  assert.equal(await sealWithout(former, { readAt: rebuilt, sealOf }), null);
});

test(
  "a false head is given up also if the member has come back since a seal that is not the latest",
  limit,
  async ({ signal }) => {
    const { former, holding, owner, key, client } = await handedOff("Late", signal);
    await owner("kick", "Late", key.public);
    const { group, session } = await client.join((await owner("invite", "create", "Late")).link);
    session.close();
    const { position } = await group.sendText(group.id, "back");
    await owner("handoff", "Late", cluster.ember);
    const duped = holding(falsified({ ...former, position }));
    await assert.rejects(duped.snapshot(), Forked);
    await duped.snapshot();
  },
);

test("nobody is blamed while the sealed history cannot be read", limit, async ({ signal }) => {
  const { former, holding, reads, client } = await handedOff("Unread", signal);
  const duped = client.restore(writeSaved({ ...readSaved(holding().save()), heads: [falsified(former)] }));
  reads.left = 1;
  await assert.rejects(duped.snapshot(), (error) => error instanceof Unreachable && !/Fork/.test(error.message));
});

test("a head outlives a removal and a raised floor, and binds when it is shown again", limit, async ({ signal }) => {
  const { group, owner, key, client, present } = await handedOff("Hidden", signal);
  const kept = () => readSaved(group.save()).receipts.map(({ id }) => id);
  const { id } = await group.sendText(group.id, "verified");
  await group.snapshot();
  const unread = await group.sendText(group.id, "unread");
  await owner("kick", "Hidden", key.public);
  assert.deepEqual((await group.snapshot()).streams, []);
  assert.deepEqual(kept(), [id, unread.id]);
  (await client.join((await owner("invite", "create", "Hidden")).link)).session.close();
  const { streams } = await group.snapshot();
  assert.ok((streams[0]?.member.floor ?? 0n) > present.position);
  assert.deepEqual(kept(), [id, unread.id]);

  // As if the floor had come down to a kept head, with another commit in its place.
  const shown = { ...(await group.sendText(group.id, "back")), tenure: 1 };
  await group.sendText(group.id, "later");
  const saved = readSaved(group.save());
  const duped = client.restore(writeSaved({ ...saved, receipts: [...saved.receipts.slice(0, 2), falsified(shown)] }));
  await assert.rejects(duped.snapshot(), Forked);
});
