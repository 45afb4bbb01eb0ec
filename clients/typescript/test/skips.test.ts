// Readers of messages against real servers.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer } from "node:net";
import { test } from "node:test";
import { Client, type Commit, type Event, parseHint, SecretKey, type Session } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };

async function member(link: string, name = "") {
  const key = new SecretKey();
  const { group, session } = await new Client({ key, transport, name }).join(link, { screen: 0 });
  session.close();
  return { group, key: key.public };
}

async function caughtUp(session: Session): Promise<Extract<Event, { kind: "Commits" }>[]> {
  const events = [];
  for await (const event of session) {
    if (event.kind === "CaughtUp") break;
    if (event.kind === "Commits") events.push(event);
  }
  return events;
}

/** The start of a message's text, or else the kind. */
function shown({ entry }: Commit): string | undefined {
  return entry?.content.kind === "Message" ? new TextDecoder().decode(entry.content.body).trim() : entry?.content.kind;
}

const read = async (session: Promise<Session>) =>
  (await caughtUp(await session)).flatMap(({ commits }) => commits.map(shown));

test("a light first screen counts messages, also if it fits no page", limit, async () => {
  const link = await cluster.found("Screens", "full");
  const texts = Array.from({ length: 24 }, (_, number) => `${number}`);
  for (const text of texts) {
    const { group } = await member(link);
    await group.sendText(group.id, text.padEnd(60_000));
  }
  for (const [mode, screen] of [
    ["Messages", 22],
    ["Heads", 3],
  ] as const) {
    const { group, session } = await new Client({ key: new SecretKey(), transport }).join(link, { mode, screen });
    assert.deepEqual(await read(Promise.resolve(session)), [...texts.slice(-screen), "Join"]);
    assert.deepEqual(await read(group.resume()), []);
  }
});

test("a return skips joins, tells of settings, and leaves both to a full session", limit, async () => {
  const link = await cluster.found("Returns");
  const [{ group }, author] = [await member(link), await member(link, "Wren")];
  await author.group.sendText(group.id, "one");
  const gone = await member(link, "Gone");
  await cluster.owner("settings", "Returns", "--topic", "new");
  await author.group.sendText(group.id, "two");
  await gone.group.write(group.id, { kind: "Leave" });

  const [event, ...more] = await caughtUp(await group.resume({ mode: "Messages" }));
  assert.deepEqual([event?.commits.map(shown), event?.notices.map(shown), more], [["one", "two"], ["Set"], []]);
  assert.deepEqual(await read(group.resume()), ["Join", "Join", "Set", "Leave"]);
  const paged = [];
  for await (const page of group.messages(group.id)) paged.push(page.map(shown));
  assert.deepEqual(paged, [["one", "Set", "two"]]);
  const rows = await group.members(group.id, [author.key, gone.key]);
  assert.deepEqual(
    [...rows].map(([key, row]) => [key, row.profile.name]),
    [[author.key, "Wren"]],
  );
  await assert.rejects(group.members(group.id, ["Wren"]));
});

test("one connection serves all of a user's groups in the background", limit, async (context) => {
  const hearth = parseHint(cluster.hearth);
  const [host, port] = hearth.addresses[0]?.split(":") ?? [];
  let connections = 0;
  const relay = createServer((near) => {
    connections++;
    const far = connect(Number(port), host ?? "");
    for (const end of [near, far]) end.on("error", () => {}).unref();
    near.pipe(far).pipe(near);
  });
  await once(relay.listen(0, "127.0.0.1"), "listening");
  context.after(() => void relay.close());
  const home = { ...hearth, addresses: [`127.0.0.1:${(relay.address() as AddressInfo).port}`] };
  const [key, saved] = [new SecretKey(), [] as string[]];
  const first = new Client({ key, transport, home: hearth });
  await first.register("background");
  for (let number = 0; number < 12; number++) {
    const { group, session } = await first.join(await cluster.found(`Background ${number}`));
    session.close();
    saved.push(group.save());
  }
  const client = new Client({ key, transport, home });
  const sessions = await Promise.all(saved.map((state) => client.restore(state).resume({ mode: "Heads" })));
  for (const session of sessions) session.close();
  assert.equal(connections, 1);
});
