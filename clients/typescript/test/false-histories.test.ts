// An authority that signs a history which no fold would make. The vectors have what one answer shows by itself.

import assert from "node:assert/strict";
import { test } from "node:test";
import { failedAs } from "../src/client/seals.js";
import { type Content, type Group, Lie } from "../src/index.js";
import type { Setting } from "../src/wire/entries.js";
import { Forger, owner, puppet, reader, Stream, text } from "./forger.js";
import { id, tenureKeys } from "./scene.js";

const CREATE: Content = { kind: "Create", name: "", history: "Full", profile: { name: "", home: null } };

const readAt = (group: Group, start: bigint) => group.read(id, { kind: "From", start, count: 1 });

/** The message at 2 is hidden behind a stranger's purge. */
function censored(): Group {
  const forger = new Forger();
  const stream = new Stream(id).write(owner, CREATE).admit().write(reader, text("unwelcome"));
  forger.streams = [stream.write(puppet, { kind: "Purge", ranges: [{ start: 2n, end: 3n }] }).withhold(2)];
  return forger.group();
}

test("a purge that a stranger signed is a lie to whoever reads any part of it", async () => {
  for (const start of [2n, 3n]) await assert.rejects(readAt(censored(), start), (it) => failedAs(it, "Warrant"));
  const screen = censored().read(id, { kind: "From", start: 2n, count: 2 });
  await assert.rejects(screen, (error) => failedAs(error, "Warrant"));
});

test("a warrant is a lie once the reader has seen its right taken back, in another page or run", async () => {
  const stream = new Stream(id).write(owner, CREATE).admit();
  const role = (role: "Member" | "Moderator") => stream.sign(owner, { kind: "SetRole", user: puppet.public, role });
  stream.warrants = [role("Moderator")];
  stream.commit(role("Member")).write(puppet, { kind: "Purge", ranges: [{ start: 1n, end: 2n }] });
  const forger = Object.assign(new Forger(), { streams: [stream] });
  const group = forger.group();
  await readAt(group, 2n);
  for (const reader of [forger.client.restore(group.save()), group])
    await assert.rejects(readAt(reader, 3n), (error) => failedAs(error, "Entry"));
});

test("an entry that stands in two pages is a lie", async () => {
  const forger = new Forger();
  const [group, entry] = [forger.group(), forger.wide.sign(puppet, text("once"))];
  forger.wide.commit(entry).commit(entry);
  for (const start of [2n, 2n]) await readAt(group, start);
  await assert.rejects(readAt(group, 1n), (error) => failedAs(error, "Entry"));
});

test("a tail that repeats an entry of the first screen is a lie", async () => {
  const forger = new Forger();
  const entry = forger.wide.sign(puppet, text("once"));
  forger.wide.commit(entry);
  forger.tail = [() => forger.frame(forger.wide.copy().commit(entry), 2n)];
  const events = [];
  for await (const event of await forger.group().resume()) if (events.push(event) === 4) break;
  assert.deepEqual(events.at(-1), { kind: "Reconnecting", cause: new Lie("Entry") });
});

test("a floor at a commit that is not the member's admission is a lie, also where no page has it", async () => {
  const calls: ((group: Group) => Promise<unknown>)[] = [
    (group) => group.read(id, { kind: "Before", end: 2n, count: 9 }),
    (group) => group.resume({ mode: "Heads" }).then((session) => session.close()),
  ];
  for (const call of calls) {
    const forger = new Forger();
    const group = forger.group();
    for await (const { kind } of await group.resume()) if (kind === "CaughtUp") break;
    forger.wide.write(puppet, text("theirs to read")).admit(puppet, { kind: "Leave" });
    await assert.rejects(call(group), (error) => failedAs(error, "Membership"));
  }
});

const setting = (value: Setting): Content => ({ kind: "Set", value });
const TOPIC = setting({ kind: "Topic", value: "new" });

/** Reads `stream` from its floor a commit at a time, in each direction. Only `lie` may end that, and it must. */
async function assertWalks(stream: Stream, lie: "Entry" | "Membership" | null): Promise<void> {
  const positions = stream.headers.map(({ position }) => position).slice(Number(stream.row?.floor));
  for (const order of [positions, [...positions].reverse()]) {
    const group = Object.assign(new Forger(), { streams: [stream] }).group();
    const walk = async () => {
      for (const start of order) await readAt(group, start);
    };
    await (lie ? assert.rejects(walk, (error) => failedAs(error, lie)) : walk());
  }
}

test("an expiry is held to the signed retention across pages, back to the last change of it", async () => {
  const expired = new Stream(id).write(owner, TOPIC).admit();
  expired.warrants = [expired.sign(owner, setting({ kind: "RetentionS", value: 9 }))];
  expired.write(tenureKeys[0], { kind: "Expire", before: 1n, retention_s: 9 });
  await assertWalks(expired.copy().write(owner, setting({ kind: "Name", value: "new" })), "Entry");
  await assertWalks(expired.write(owner, setting({ kind: "RetentionS", value: 5 })), null);
});

test("a floor is held to the next change of policy across pages", async () => {
  for (const history of ["Full", "SinceJoin"] as const) {
    const stream = new Stream(id).write(owner, { ...CREATE, history }).admit(reader, { kind: "Accept" }, 1n);
    stream.write(owner, TOPIC).write(owner, setting({ kind: "History", value: "SinceJoin" }));
    await assertWalks(stream, history === "Full" ? "Membership" : null);
  }
});
