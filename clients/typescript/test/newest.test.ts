// The newest screen comes ahead of a long gap, and events can be stored as JSON.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Event, fromJson, type Group, SecretKey, textOf, toJson } from "../src/index.js";
import { PinnedTransport } from "../src/node.js";
import { startCluster } from "./cluster.js";

async function catchUp(group: Group, mode: "Full" | "Messages"): Promise<Event[]> {
  const events = [];
  for await (const event of await group.resume({ mode, screen: 5, newestFirst: true })) {
    if (event.kind === "CaughtUp") break;
    events.push(event);
  }
  return events;
}

test("the newest screen comes first, and then the whole gap in order", { timeout: 120_000 }, async (context) => {
  const [cluster, transport] = [await startCluster(), new PinnedTransport()];
  context.after(() => transport.close());
  context.after(cluster.stop);
  const client = new Client({ key: new SecretKey(), transport });
  const { group, session } = await client.join(await cluster.found("Away"));
  session.close();
  const sent = Array.from({ length: 1500 }, (_, number) => `${number}`);
  await Promise.all(sent.map((text) => group.sendText(group.id, text)));
  for (const mode of ["Full", "Messages"] as const) {
    const reader = client.restore(group.save());
    const events = await catchUp(reader, mode);
    const texts = (kind: "Newest" | "Commits") =>
      events.flatMap((event) => (event.kind === kind ? event.commits.flatMap((it) => textOf(it)?.text ?? []) : []));
    assert.deepEqual([events[1]?.kind, texts("Newest"), texts("Commits")], ["Newest", sent.slice(-5), sent]);
    const stored = fromJson<Event[]>(toJson(events));
    assert.deepEqual(stored, structuredClone(events));
    sent.push(mode);
    await group.sendText(group.id, mode);
    assert.deepEqual(
      (await catchUp(reader, mode)).map(({ kind }) => kind),
      ["Snapshot", "Commits"],
    );
  }
});
