// What a former authority showed of one circle should not keep a member from the rest.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Event, Forked } from "../src/index.js";
import { circleOf as idOf } from "../src/rules/entry.js";
import { Forger, puppet, Stream, text } from "./forger.js";

function circleOf(id: string | undefined, tenure: number, messages: number): Stream {
  const circle = new Stream(id, tenure).admit();
  for (let count = 0; count < messages; count++) circle.write(puppet, text("a message"));
  return circle;
}

/** A member who was shown a circle with `lost` messages, which truly begins after the handoff and has `kept` ones. */
async function misled(lost: number, kept: number, lostInGroup = 0) {
  const forger = new Forger();
  const [group, { wide }, shown] = [forger.group(), forger, circleOf(undefined, 0, lost)];
  forger.streams = [wide.copy(), shown];
  for (let count = 0; count < lostInGroup; count++) forger.wide.write(puppet, text("lost"));
  await group.snapshot();
  const circle = circleOf(shown.id, 1, kept);
  forger.streams = [wide, circle];
  forger.handOff();
  return { forger, group, circle };
}

for (const [lost, kept] of [
  [1, 1],
  [3, 0],
  [0, 3],
] as const) {
  test(`a dispute over one circle blocks nothing else (${lost} lost, ${kept} kept)`, async () => {
    const { forger, group, circle } = await misled(lost, kept);
    const newest = { kind: "Before", end: 99n, count: 9 } as const;
    for (const run of [() => group, () => forger.client.restore(group.save())]) {
      const member = run();
      const { streams, disputed } = await member.snapshot();
      assert.deepEqual([streams.length, disputed], [1, [circle.id]]);
      await assert.rejects(member.read(circle.id, newest), Forked);
      assert.equal((await member.read(group.id, newest)).page.length, 2);
    }
    await assert.rejects(forger.client.restore(group.save()).read(circle.id, newest), Forked);
    forger.streams.pop();
    assert.deepEqual((await group.snapshot()).disputed, []);
  });
}

/** A member who was shown a circle before the handoff, and is then shown its creation for this `tenure`, dated far ahead. */
async function shownCreation(tenure: number | null) {
  const forger = new Forger();
  const [group, profile] = [forger.group(), { name: "", home: null }];
  const draft = forger.wide.sign(puppet, { kind: "Create", name: "", history: "Full", profile });
  const entry = { ...draft, version: 4, deadline: 3600, annex: { ...draft.annex, turn: tenure } };
  const id = idOf(group.id, entry);
  forger.streams[1] = circleOf(id, 0, 3);
  await group.snapshot();
  forger.streams[1] = circleOf(id, 1, 2);
  forger.handOff();
  forger.endings.set(id, entry);
  return { group, id };
}

test("a circle that was created after a tenure's end is read, whatever that tenure showed of it", async () => {
  const { group, id } = await shownCreation(1);
  await assert.rejects(group.snapshot(), Forked);
  assert.deepEqual((await group.snapshot()).disputed, []);
  assert.equal((await group.read(id, { kind: "Before", end: 99n, count: 9 })).page.length, 3);
});

test("a creation that the former tenure can have committed ends no dispute", async () => {
  for (const tenure of [0, null]) {
    const { group, id } = await shownCreation(tenure);
    assert.deepEqual((await group.snapshot()).disputed, [id]);
  }
});

test("a false history that is given up is told also beside a dispute", async () => {
  const { group, circle } = await misled(1, 3, 3);
  await assert.rejects(group.snapshot(), Forked);
  assert.deepEqual((await group.snapshot()).disputed, [circle.id]);
});

test("a session follows the rest beside a disputed circle", async () => {
  const { forger, group, circle } = await misled(3, 0);
  await group.snapshot();
  const next = (stream: Stream) => () => forger.frame(stream.write(puppet, text("new")), stream.tip.tree.size - 1n);
  forger.tail = [next(circle), next(forger.wide)];
  const events: Event[] = [];
  for await (const event of await group.resume()) if (events.push(event) === 4) break;
  const streams = events.map((event) => (event.kind === "Commits" ? event.stream : event.kind));
  assert.deepEqual(streams, ["Snapshot", group.id, "CaughtUp", group.id]);
});
