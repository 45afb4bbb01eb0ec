// An authority that signs a history which no fold would make. The vectors have what one answer shows by itself.

import assert from "node:assert/strict";
import { test } from "node:test";
import { failedAs } from "../src/client/seals.js";
import { type Content, type Group, Lie } from "../src/index.js";
import { Forger, owner, puppet, reader, Stream, text } from "./forger.js";
import { knownBug } from "./known.js";
import { id } from "./scene.js";

const CREATE: Content = { kind: "Create", name: "", history: "Full", profile: { name: "", home: null } };

const readAt = (group: Group, start: bigint) => group.read(id, { kind: "From", start, count: 1 });

/** The message at 2 is hidden behind a stranger's purge. */
function censored(): Group {
  const forger = new Forger();
  const stream = new Stream(id).write(owner, CREATE).admit().write(reader, text("unwelcome"));
  forger.streams = [stream.write(puppet, { kind: "Purge", ranges: [{ start: 2n, end: 3n }] }).withhold(2)];
  return forger.group();
}

test("a purge that a stranger signed is a lie to whoever reads from the start", async () => {
  const group = censored();
  for (const start of [0n, 1n, 2n]) await readAt(group, start);
  await assert.rejects(readAt(group, 3n), (error) => failedAs(error, "Entry"));
});

knownBug("K63: the reader took the screen")(
  "a purge that a stranger signed withholds nothing from one screen",
  async () => {
    const screen = censored().read(id, { kind: "From", start: 2n, count: 2 });
    const taken = () => assert.fail("K63: the reader took the screen");
    await screen.then(taken, (error) => assert.ok(failedAs(error, "Entry"), error));
  },
);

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
