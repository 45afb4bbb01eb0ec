// What the requests for one user's writes hold, against a mock authority in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Full, OutcomeUnknown } from "../src/index.js";
import type { Request } from "../src/wire/requests.js";
import { home, scene, signedAnswer, sleep } from "./scene.js";

const WAITING = { kind: "Status", value: { kind: "Waiting" } } as const;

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

test("a home is given each write only once the one before is answered", async (context) => {
  const { write, settled, asked, times } = await scene(context, (_, request) => [80, signedAnswer(request)], { home });
  await settled(Promise.all([write(1), write(2), sleep(30).then(() => write(3))]));
  assert.deepEqual(
    [asked.map(held), times("h1")],
    [
      [[1], [2], [3]],
      [0, 80, 160],
    ],
  );
});

test("so are writes that first went direct, and together", async (context) => {
  let isHomeUp = false;
  const { write, settled, asked } = await scene(
    context,
    (address, request) => (address.startsWith("h") === isHomeUp ? [10, signedAnswer(request)] : new Error("refused")),
    { home },
  );
  await settled(write(1).then(() => sleep(3000)));
  [isHomeUp, asked.length] = [true, 0];
  const results = (await settled(Promise.all([write(2), write(3)]))) as { position: bigint }[][];
  const at = (server: string) => asked.filter((it) => it.address.startsWith(server) && held(it).length > 0).map(held);
  assert.deepEqual(
    [at("a")[0], at("h"), results.flat().map((it) => it.position)],
    [
      [2, 3],
      [[2], [3]],
      [2n, 3n],
    ],
  );
});
