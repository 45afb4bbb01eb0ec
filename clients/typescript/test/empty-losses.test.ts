// A declared loss that took nothing which a reader can have been shown is not told as `Lost`.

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

test("a loss is told only to a reader who may have been shown what it took", { timeout: 120_000 }, async (context) => {
  const [link, view] = [await cluster.found("Empty"), { mode: "Messages", signal: context.signal } as const];
  const reader = async () => {
    const client = new Client({ key: new SecretKey(), transport });
    let text: string | null = null;
    const store: Store = {
      read: async () => text,
      update: async (change) => {
        text = change(text);
      },
    };
    const { group, session } = await client.join(link, view);
    group.keepIn(store);
    return { group, session, restart: async () => (await client.open(store, () => assert.fail())).resume(view) };
  };
  const [open, saved, crashed] = [await reader(), await reader(), await reader()];
  const send = async (text: string, sessions: Session[]) => {
    await cluster.owner("send", "Empty", text);
    return Promise.all(sessions.map((session) => lostBefore(text, session)));
  };
  await send("kept", [open.session, saved.session, crashed.session]);
  await saved.group.persist();
  saved.session.close();
  await (await cluster.backUpEmber())();
  assert.deepEqual(await send("after nothing", [open.session, await saved.restart(), crashed.session]), [0, 0, 0]);

  const restore = await cluster.backUpEmber();
  await send("taken", [open.session, crashed.session]);
  crashed.session.close();
  await restore();
  assert.deepEqual(await send("after something", [open.session, await crashed.restart()]), [1, 1]);
});
