// What the requests for one user's writes hold, against a mock authority in virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Full, type Options, OutcomeUnknown } from "../src/index.js";
import { signEntry } from "../src/rules/entry.js";
import { hash } from "../src/rules/hashes.js";
import type { Request } from "../src/wire/requests.js";
import { type Answer, home, id, scene, signedAnswer, sleep, tenureKeys } from "./scene.js";

const WAITING = { kind: "Status", value: { kind: "Waiting" } } as const;
const EXPIRED = { kind: "Refused", value: "DeadlinePassed" } as const;

/** The first byte of each message in a request. */
function held({ request }: { request: Request }): unknown[] {
  const inner = request.kind === "ViaHome" ? request.request : request;
  const entries = inner.kind === "Submit" ? inner.value.entries : [];
  return entries.map(({ entry: { content } }) => content.kind === "Message" && content.body[0]);
}

test("a write does not wait for the one before, and repeats it first", async (context) => {
  const { write, settled, asked, times } = await scene(context, (_, request) => [80, signedAnswer(request)]);
  await settled(Promise.all([0, 30, 60, 90].map((ms, index) => sleep(ms).then(() => write(index + 1)))));
  assert.deepEqual(
    [asked.map(held), times("a1"), Date.now()],
    [[[1], [1, 2], [1, 2, 3], [2, 3, 4]], [0, 30, 60, 90], 170],
  );
});

test("an outage holds sixteen requests at most, and each write fails at its own limit", async (context) => {
  const { write, settled, asked } = await scene(context, () => WAITING);
  const failedAt = [...Array(40).keys()].map(async (index) => {
    await assert.rejects(
      sleep(index * 100).then(() => write(index + 1)),
      OutcomeUnknown,
    );
    return Date.now() - index * 100;
  });
  await settled(sleep(10_000));
  assert.equal(asked.length, 16);
  for (const ms of (await settled(Promise.all(failedAt))) as number[]) assert.ok(ms >= 20_000 && ms < 20_100, `${ms}`);
});

test("large writes follow a slow uplink's pace, are each sent once, and outlast the time limit", async (context) => {
  // 60 KiB take 3 s.
  const { write, settled, asked } = await scene(context, (_, request) => [
    3000 * held({ request }).length,
    signedAnswer(request),
  ]);
  const numbers = [...Array(12).keys()].map((index) => index + 1);
  assert.ok(Array.isArray(await settled(Promise.all(numbers.map((number) => write(number, 60 << 10))))));
  assert.deepEqual([asked.map(held), Date.now()], [numbers.map((number) => [number]), 36_000]);
});

test("a full server's refusal of one write does not take the next with it", async (context) => {
  const full = { kind: "Problem", value: { kind: "Full" } } as const;
  const { write, settled } = await scene(context, (_, request) =>
    held({ request }).includes(1) ? full : signedAnswer(request),
  );
  const [first, second] = (await settled(Promise.allSettled([write(1), write(2)]))) as PromiseRejectedResult[];
  assert.deepEqual([first?.reason.cause, second?.status], [new Full(), "fulfilled"]);
});

test("a full server's refusal of one write does not take earlier ones with it", async (context) => {
  const full = { kind: "Problem", value: { kind: "Full" } } as const;
  const { write, settled } = await scene(context, (_, request) =>
    held({ request }).includes(3) ? full : signedAnswer(request),
  );
  const results = (await settled(Promise.allSettled([1, 2, 3, 4].map((it) => write(it))))) as PromiseRejectedResult[];
  assert.deepEqual(
    results.map(({ status, reason }) => reason?.cause ?? status),
    ["fulfilled", "fulfilled", new Full(), "fulfilled"],
  );
});

test("a submit that has failed sends no more of its entries, so a repeat keeps their order", async (context) => {
  const saved = new Set<unknown>();
  const { key, group, settled } = await scene(context, (_, request) => {
    if (Date.now() < 100) return [40, { kind: "Problem", value: { kind: "Full" } }];
    for (const number of held({ request })) saved.add(number);
    return [40, signedAnswer(request)];
  });
  const numbers = [1, 2, 3, 4, 5];
  const entries = numbers.map((number) =>
    signEntry(key, id, id, { kind: "Message", content_type: "", body: Uint8Array.of(number) }, 0),
  );
  await settled(assert.rejects(group.submit(entries), OutcomeUnknown));
  await settled(sleep(500).then(() => group.submit(entries)));
  assert.deepEqual([...saved], numbers);
});

/** Those of `held` whose signatures a home can read, and could therefore submit in any order. */
function exposed({ request }: { request: Request }): unknown[] {
  const entries = request.kind === "ViaHome" && request.request.kind === "Submit" ? request.request.value.entries : [];
  return held({ request }).filter((_, at) => /[^0]/.test(entries[at]?.entry.signature ?? ""));
}

test("a home is given writes at once, and a signature only once the write before is answered", async (context) => {
  const { write, settled, asked, times } = await scene(context, (_, request) => [80, signedAnswer(request)], { home });
  await settled(Promise.all([write(1), write(2), sleep(30).then(() => write(3))]));
  assert.deepEqual(
    [asked.map(held), asked.map(exposed), times("h1")],
    [
      [
        [1, 2],
        [1, 2, 3],
      ],
      [[1], [1]],
      [0, 30],
    ],
  );
});

test("so it is with writes that first went direct, and together", async (context) => {
  let isHomeUp = false;
  const { write, settled, asked } = await scene(
    context,
    (address, request) => (address.startsWith("h") === isHomeUp ? [10, signedAnswer(request)] : new Error("refused")),
    { home },
  );
  await settled(write(1).then(() => sleep(3000)));
  [isHomeUp, asked.length] = [true, 0];
  const results = (await settled(Promise.all([write(2), write(3)]))) as { position: bigint }[][];
  const at = (server: string) => asked.filter((it) => it.address.startsWith(server) && held(it).length > 0);
  assert.deepEqual(
    [at("a").map(held)[0], at("h").map(exposed), results.flat().map((it) => it.position)],
    [[2, 3], [[2]], [2n, 3n]],
  );
});

/** Submits 30 entries that have 10 s left to an authority 600 ms away, and counts the results by kind. */
async function submitMany(context: TestContext, options: Partial<Options>): Promise<Record<string, number>> {
  const answer: Answer = (_, request) => {
    const frame = signedAnswer(request);
    const inner = request.kind === "ViaHome" ? request.request : request;
    if (frame.kind !== "Verdicts" || inner.kind !== "Submit") return frame;
    const time = Date.now();
    const verdicts = frame.value.value.verdicts.map((verdict, index) =>
      time > (inner.value.entries[index]?.entry.deadline ?? 0) ? EXPIRED : verdict,
    );
    return [
      600,
      { kind: "Verdicts", value: tenureKeys[0].signed(hash.statement, { ...frame.value.value, time, verdicts }) },
    ];
  };
  const { key, group, settled } = await scene(context, answer, options);
  const entries = [...Array(30).keys()].map((index) =>
    signEntry(key, id, id, { kind: "Message", content_type: "", body: Uint8Array.of(index + 1) }, 10_000),
  );
  const results = await settled(group.submit(entries));
  if (!Array.isArray(results)) throw results;
  const counts: Record<string, number> = {};
  for (const kind of results.map((it) => (typeof it === "string" ? it : "receipts")))
    counts[kind] = (counts[kind] ?? 0) + 1;
  return counts;
}

test("entries that are submitted together all commit in time, direct", async (context) => {
  assert.deepEqual(await submitMany(context, {}), { receipts: 30 });
});

test("entries that are submitted together all commit in time, through an honest home", async (context) => {
  const counts = await submitMany(context, { home });
  assert.ok(!counts.DeadlinePassed, `entries expired in the queue: ${JSON.stringify(counts)}`);
  assert.deepEqual(counts, { receipts: 30 });
});
