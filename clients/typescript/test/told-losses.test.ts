// Every declared loss is told once to each reader, whatever it took and whichever process was shown that.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, SecretKey, type Session, type Store, textOf } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

/** Reads up to the text `last`, and counts the `Lost` events on the way. */
async function lostBefore(last: string, session: Session): Promise<number> {
  for (let count = 0; ; ) {
    const { value: event } = await session[Symbol.asyncIterator]().next();
    if (event.kind === "Lost") count++;
    for (const commit of event.kind === "Commits" ? event.commits : []) if (textOf(commit)?.text === last) return count;
  }
}

/** A user's store, and the first process on it. */
async function reader(link: string, signal: AbortSignal) {
  const [client, view] = [new Client({ key: new SecretKey(), transport }), { mode: "Messages", signal } as const];
  const disk = { text: null as string | null, isFull: false };
  const store: Store = {
    read: async () => disk.text,
    update: async (change) => {
      if (disk.isFull) throw new Error("the disk is full");
      disk.text = change(disk.text);
    },
  };
  const { group, session } = await client.join(link, view);
  group.keepIn(store);
  await group.persist();
  const open = () => client.open(store, () => assert.fail());
  return { group, session, disk, open, restart: async () => (await open()).resume(view) };
}

async function send(name: string, text: string, sessions: Session[]): Promise<number[]> {
  await cluster.owner("send", name, text);
  return Promise.all(sessions.map((session) => lostBefore(text, session)));
}

test("a loss is told to each reader, and to no later newcomer", { timeout: 120_000 }, async ({ signal }) => {
  const link = await cluster.found("Empty", "full");
  const start = () => reader(link, signal);
  const [open, putBack, crashed, behind] = [await start(), await start(), await start(), await start()];
  const all = [open, putBack, crashed, behind].map(({ session }) => session);
  await send("Empty", "kept", all);
  await (await cluster.backUpEmber())();
  assert.deepEqual(await send("Empty", "after nothing", all), [1, 1, 1, 1]);
  assert.equal(await lostBefore("after nothing", (await start()).session), 0);

  for (const { group } of [putBack, crashed]) await group.persist();
  const [older, restore] = [putBack.disk.text, await cluster.backUpEmber()];
  await send("Empty", "taken", [open.session, putBack.session, crashed.session]);
  for await (const page of (await behind.open()).messages(behind.group.id)) assert.ok(page.length > 0);
  for (const { session } of [putBack, crashed]) session.close();
  putBack.disk.text = older;
  await restore();
  const sessions = [open.session, await putBack.restart(), await crashed.restart(), behind.session];
  // What its tail has brought meanwhile is dropped unread.
  behind.session.reconnect();
  assert.deepEqual(await send("Empty", "after something", sessions), [1, 1, 1, 1]);
});

test("neither a session nor a write stores how far events were delivered", { timeout: 60_000 }, async ({ signal }) => {
  const { group, session, restart } = await reader(await cluster.found("Batched"), signal);
  await send("Batched", "one", [session]);
  await group.persist();
  for (const text of ["two", "three"]) await send("Batched", text, [session]);
  await group.sendText(group.id, "four");
  await lostBefore("four", session);
  session.close();
  const { value } = await (await restart()).texts()[Symbol.asyncIterator]().next();
  assert.equal(value.text, "two");
});

test("a session reads on while its store fails", { timeout: 60_000 }, async ({ signal }) => {
  const { session, disk } = await reader(await cluster.found("Full"), signal);
  disk.isFull = true;
  assert.deepEqual(await send("Full", "shown", [session]), [0]);
});
