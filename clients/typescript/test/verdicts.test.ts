// What the checks make of answers that only a tenure's key could sign. A script stands in for the verified answers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { Ledger } from "../src/client/ledger.js";
import { Losses } from "../src/client/losses.js";
import { GroupReader } from "../src/client/reader.js";
import type { Held } from "../src/client/receipts.js";
import { WriteRecord } from "../src/client/record/record.js";
import type { Requester } from "../src/client/requester.js";
import type { GroupParts } from "../src/client/session.js";
import { SpotChecks } from "../src/client/spot-check.js";
import { Refused, Withheld } from "../src/index.js";
import { Numbering } from "../src/rules/positions.js";
import { Tree } from "../src/rules/tree.js";
import type { StreamState } from "../src/verify/snapshot.js";
import type { Operation } from "../src/wire/requests.js";

const stream = "1".repeat(64);
const { signal } = new AbortController();

function at(position: bigint, tenure = 0): Held {
  return { stream, position, id: String(position).padStart(64, "0"), tenure };
}

/** An authority whose one stream ends at `head`, and which refuses every read. */
function authority(head: Held) {
  const statement = { value: { heads: [head], tenure: head.tenure, verdicts: [] } };
  const [tip, numbering] = [{ stream, tree: Tree.EMPTY, roots: { settings: "2".repeat(64) } }, Numbering.PLAIN];
  const streams = [{ state: { head, tip, numbering }, storedMember: { floor: 0n }, page: [], numbering }];
  const ask = async (operation: Operation | (() => Operation)) => {
    const { kind } = typeof operation === "function" ? operation() : operation;
    if (kind === "Read") throw new Refused("NoAccess");
    return {
      value: { answer: { statement, streams, heads: [head] }, chain: { current: { number: head.tenure } } },
      hangUp() {},
    };
  };
  const requester = {
    ask,
    ledger: new Ledger(),
    losses: new Losses(),
    record: new WriteRecord(),
  } as unknown as Requester;
  const reader = new GroupReader(requester);
  const parts = { requester, reader, user: { spotCheckAfterMs: 60_000 } } as unknown as GroupParts;
  const checks = new SpotChecks(parts, () => {});
  /** Makes a check of a tail that stands at `tip`, and lets its grace run out. */
  const check = async (tip: Held | null) => {
    const followed = new Map(tip && [[stream, { head: tip, tip } as unknown as StreamState]]);
    checks.hasten();
    checks.poll(followed, signal);
    await setImmediate();
    const next = checks.poll(followed, signal);
    checks.waited(10_000);
    return next && checks.poll(followed, signal);
  };
  return { reader, receipts: requester.ledger.receipts, disputed: requester.ledger.disputed, check, checks };
}

test("a former authority's commits do not meet a check of its successor", async () => {
  assert.ok(await authority(at(5n, 1)).check(at(5n, 1)));
  await assert.rejects(authority(at(5n, 1)).check(at(5n, 0)), Withheld);
});

test("a tail that a home calls live is checked within 30 s, and any other after a minute", () => {
  const { checks } = authority(at(5n));
  const wait = (looksLive: boolean) => {
    checks.setLooksLive(looksLive);
    return checks.poll(new Map(), signal) ?? assert.fail();
  };
  assert.ok(wait(true) <= 30_000);
  assert.ok(wait(false) > 45_000);
});

test("a check does not wait for a disputed circle", async () => {
  await assert.rejects(authority(at(5n)).check(null), Withheld);
  const { disputed, check } = authority(at(5n));
  disputed.set(stream, 0n);
  assert.ok(await check(null));
});

test("a check that is behind a receipt ends the tail", async () => {
  const { receipts, check } = authority(at(5n));
  receipts.add(at(6n));
  assert.equal(await check(at(5n)), null);
});

test("a receipt is not given up because its check is refused", async () => {
  const { reader, receipts } = authority(at(5n));
  receipts.add(at(3n));
  await assert.rejects(reader.probe(signal), new Refused("NoAccess"));
  assert.deepEqual(receipts.all(), [at(3n)]);
});
