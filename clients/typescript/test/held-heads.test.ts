// What a member can do with a head that they have verified, once the authority shows another past.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Held, LEFT, Receipts } from "../src/client/receipts.js";
import { failedAs } from "../src/client/seals.js";
import { trim } from "../src/client/trim.js";
import { Forked, verifyEvidence } from "../src/index.js";
import { ZERO } from "../src/wire/state.js";
import { Forger, puppet, reader, Stream, text } from "./forger.js";

const limit = { timeout: 300_000 };

for (const showsDescent of [true, false]) {
  test(`a longer history without a saved head leaves evidence (proof of descent: ${showsDescent})`, async () => {
    const forger = new Forger();
    const [group, other] = [forger.group(), forger.wide.copy()];
    forger.wide.write(puppet, text("saved"));
    await group.snapshot();
    forger.streams = [other.write(puppet, text("other")).write(puppet, text("on top"))];
    forger.showsDescent = showsDescent;
    await assert.rejects(forger.client.restore(group.save()).snapshot(), (error) => {
      assert.ok(error instanceof Forked && error.evidence, `${error}`);
      assert.deepEqual(verifyEvidence(error.evidence), { stream: group.id, position: 1n, tenures: [0, 0] });
      return true;
    });
  });
}

for (const isAdded of [false, true]) {
  test(`false circles do not push a true head out (added: ${isAdded})`, limit, async () => {
    const forger = new Forger();
    const [group, { wide }, circle] = [forger.group(), forger, new Stream().admit()];
    forger.streams = [wide, circle.copy().write(puppet, text("saved"))];
    await group.snapshot();
    // Release 0.1.0 let anyone add a member to a circle, so that is no lie.
    const add = { kind: "Add", user: (isAdded ? reader : puppet).public } as const;
    const invented = () => new Stream().write(puppet, text("filler")).admit(puppet, add);
    const outcomes: string[] = [];
    for (const count of [2000, 100, 2000]) {
      forger.streams = [wide, ...Array.from({ length: count }, invented)];
      const failed = (error: unknown) => (failedAs(error, "Membership") ? "a lie" : `${error}`);
      outcomes.push(await group.snapshot().then(() => "taken", failed));
    }
    forger.streams = [wide];
    await group.snapshot();

    forger.streams = [wide, circle.write(puppet, text("other")).write(puppet, text("on top"))];
    await assert.rejects(forger.client.restore(group.save()).snapshot(), Forked);
    assert.deepEqual(outcomes, isAdded ? ["taken", "taken", "taken"] : ["taken", "a lie", "a lie"]);
  });
}

test("large snapshots do not push the evidence for a hidden head out", limit, async () => {
  const forger = new Forger();
  const [group, { wide }, circle] = [forger.group(), forger, new Stream().admit()];
  const others = Array.from({ length: 1500 }, () => new Stream().admit());
  forger.streams = [wide, circle.copy().write(puppet, text("saved")), ...others];
  for (const gone of [0, 1, 2, 3]) {
    await group.snapshot();
    forger.streams = [wide, ...others.slice(gone)];
  }
  forger.streams = [wide, circle.write(puppet, text("other"))];
  await assert.rejects(forger.client.restore(group.save()).snapshot(), (error) => {
    assert.ok(error instanceof Forked && error.evidence, `${error}`);
    assert.equal(verifyEvidence(error.evidence).stream, circle.id);
    return true;
  });
});

function shown(circle: number, position = 0): Held {
  const [stream, id] = [circle, position + 1].map((it) => String(it).padStart(64, "0")) as [string, string];
  return { stream, position: BigInt(position), id, tenure: 0 };
}

function trimmed(heads: readonly Held[]): Held[] {
  const receipts = new Receipts();
  for (const head of heads) receipts.add(head);
  for (const stream of new Set(heads.map(({ stream }) => stream))) receipts.setFloor(stream, LEFT);
  trim(receipts);
  return receipts.all();
}

test("no head is forgotten, however many circles are left", () => {
  const heads = Array.from({ length: 26_000 }, (_, index) => ({ ...shown(index), isOwn: index % 2 === 0 }));
  assert.equal(trimmed(heads).length, heads.length);
});

test("many heads of some streams push out no other, and leave their positions barred", () => {
  const flood = Array.from({ length: 13_000 }, (_, index) => shown(1 + Math.floor(index / 100), index % 100));
  const kept = trimmed([shown(0), ...flood]);
  assert.ok(kept.length <= 3 * 4096);
  assert.deepEqual(kept.slice(0, 3), [shown(0), { ...shown(1, 98), id: ZERO }, shown(1, 99)]);
});
