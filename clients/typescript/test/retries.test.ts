// When the client asks whom, against servers that only fail, in virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Caller } from "../src/client/caller.js";
import { Outage, retryPauseMs } from "../src/client/outage.js";
import { Client, Declined, Incompatible, type Options, SecretKey, type Transport, Unreachable } from "../src/index.js";
import { Chain } from "../src/verify/chain.js";
import { decode, encode, list } from "../src/wire/bcs.js";
import { Frame } from "../src/wire/frames.js";
import { ChainRecord } from "../src/wire/records.js";
import { Request } from "../src/wire/requests.js";
import { type Json, read, vectors } from "./vectors.js";

const vector = vectors("chains").chains.find(({ failure }: Json) => !failure);
const records = read(list(ChainRecord), vector.records);
const authority = { server: Chain.verify(vector.group, records).current.server, addresses: ["a0", "a1", "a2"] };
const home = { server: new SecretKey().public, addresses: ["h0", "h1", "h2"] };

const UNAVAILABLE: Frame = { kind: "Problem", value: { kind: "Unavailable" } };
const busy = (retry_after_ms: number): Frame => ({ kind: "Problem", value: { kind: "Busy", retry_after_ms } });

/** Stops the clocks and the dice. Gives the way to let time pass until a promise has settled. */
function virtualTime(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  context.mock.method(Math, "random", () => 0);
  return async (promise: Promise<unknown>): Promise<unknown> => {
    const outcomes: unknown[] = [];
    promise.catch((error) => error).then((outcome) => outcomes.push(outcome));
    for (;;) {
      await new Promise(setImmediate);
      if (outcomes.length > 0) return outcomes[0];
      context.mock.timers.tick(10);
    }
  };
}

type Answer = (address: string, kind: Request["kind"]) => Frame | null | Promise<Frame>;

const after = (ms: number, frame: Frame) => new Promise<Frame>((resolve) => setTimeout(resolve, ms, frame));

/** Servers that give the chain to anyone, and `answer` to all else. Null is silence. */
async function scene(context: TestContext, answer: Answer, options?: Partial<Options>) {
  const settled = virtualTime(context);
  const asked: { address: string; atMs: number }[] = [];
  const located: number[] = [];
  const inquired: number[] = [];
  const transport: Transport = {
    addresses: ({ addresses }) => addresses ?? [],
    async *call({ address, body }) {
      const { kind } = decode(Request, body.subarray(1));
      const wantsChain = ["Chain", "Lookup"].includes(kind);
      if (wantsChain) located.push(Date.now());
      else if (kind === "Crowded") inquired.push(Date.now());
      else asked.push({ address, atMs: Date.now() });
      const frame: Frame | null = wantsChain
        ? { kind: "Chain", value: { skipped: 0, records, card: null } }
        : await answer(address, kind);
      const bytes = encode(Frame, frame ?? (await new Promise<never>(() => {})));
      yield new Uint8Array(Uint32Array.of(bytes.length).buffer);
      yield bytes;
    },
  };
  const client = new Client({ key: new SecretKey(), transport, ...options });
  const group = client.group(vector.group, [authority]);
  await settled(group.locate());
  located.length = 0;
  const times = (address: string) => asked.filter((it) => it.address === address).map(({ atMs }) => atMs);
  const addresses = () => asked.map(({ address }) => address);
  return { client, group, settled, times, addresses, located, inquired };
}

test("the pause grows with the outage, within the time limit and never below what was asked", (context) => {
  virtualTime(context);
  const pauses = (limitMs: number) => [0, 800, 4000, 10_000, 600_000].map((ms) => retryPauseMs(ms, limitMs));
  assert.deepEqual(pauses(20_000), [20, 100, 1000, 4000, 4000]);
  assert.deepEqual(pauses(Infinity), [20, 100, 1000, 4000, 15_000]);
  assert.deepEqual([retryPauseMs(0, Infinity, 300), retryPauseMs(600_000, Infinity, 300)], [300, 15_000]);
});

test("an outage ends with an answer, or when nobody has tried for a while", (context) => {
  virtualTime(context);
  const outage = new Outage();
  const failAfter = (ms: number) => {
    context.mock.timers.tick(ms);
    return outage.failed(Date.now());
  };
  assert.deepEqual([0, 1000, 1000, 10_000, 1000].map(failAfter), [0, 1000, 2000, 0, 1000]);
  outage.end();
  assert.equal(failAfter(10), 0);
});

test("a request that keeps failing while others are answered slows only itself", (context) => {
  virtualTime(context);
  const [outage, began] = [new Outage(), Date.now()];
  context.mock.timers.tick(10_000);
  outage.end();
  assert.deepEqual([outage.failed(began), outage.failed(Date.now())], [10_000, 0]);
});

test("tries thin out in a lasting outage, and the next request does not begin with quick ones", async (context) => {
  const { group, settled, times, located } = await scene(context, () => UNAVAILABLE);
  assert.ok((await settled(group.snapshot())) instanceof Unreachable);
  const first = times("a0");
  assert.ok(first.filter((atMs) => atMs < 500).length > 10, `an election is not waited out: ${first}`);
  assert.ok(first.filter((atMs) => atMs > 10_000).length <= 3, `${first}`);
  assert.ok(located.length <= 12, `${located}`);

  const began = Date.now();
  await settled(group.snapshot());
  const second = times("a0").slice(first.length);
  assert.deepEqual(
    second.map((atMs) => atMs - began),
    [0, 4000, 8000, 12_000, 16_000],
  );
});

test("a busy replica is asked again when it said, and nobody else is", async (context) => {
  const { group, settled, times, addresses, located } = await scene(context, () => busy(3000));
  assert.match(String(await settled(group.snapshot())), /Unreachable.*Busy/);
  assert.deepEqual(new Set(addresses()), new Set(["a0"]));
  assert.deepEqual(times("a0").slice(0, 4), [0, 3000, 6000, 9000]);
  // A former authority could say `Busy` for ever.
  assert.equal(located[0], 6000);
});

test("a client stays with the busy replica that it found after a failed and a silent one", async (context) => {
  const answers = new Map([
    ["a0", UNAVAILABLE],
    ["a2", busy(60_000)],
  ]);
  const { group, settled, times, addresses } = await scene(context, (address) => answers.get(address) ?? null);
  await settled(group.snapshot());
  assert.deepEqual(addresses(), ["a0", "a1", "a2", "a2", "a2", "a2"]);
  assert.deepEqual(times("a2"), [400, 5400, 10_400, 15_400]);
});

for (const [timeLimitMs, atHome] of [
  [20_000, [0, 3000, 6000]],
  [4000, [0]],
] as const) {
  test(`a home that stays busy is gone around within a limit of ${timeLimitMs} ms`, async (context) => {
    const { group, settled, times, addresses } = await scene(context, () => busy(3000), { home, timeLimitMs });
    await settled(group.snapshot());
    assert.deepEqual(times("h0"), atHome);
    assert.equal(times("a0")[0], atHome.at(-1));
    assert.deepEqual(new Set(addresses()), new Set(["h0", "a0"]));
  });
}

for (const [name, reply, directAtMs] of [
  ["Busy", () => busy(5000), 8000],
  ["Busy too late", () => after(600, busy(5000)), 1500],
  ["Done", () => ({ kind: "Done" }), 1500],
  ["an error", () => UNAVAILABLE, 1500],
  ["nothing", () => null, 1500],
] satisfies [string, Answer, number][]) {
  for (const addresses of [["h0"], home.addresses]) {
    test(`a slow home at ${addresses} that says ${name} to Crowded is left after ${directAtMs} ms`, async (context) => {
      const answer: Answer = (_, kind) => (kind === "Crowded" ? reply() : null);
      const { group, settled, times, inquired } = await scene(context, answer, { home: { ...home, addresses } });
      await settled(group.snapshot());
      assert.deepEqual([inquired[0], times("a0")[0]], [1000, directAtMs]);
    });
  }
}

test("a home that gives up on a crowded authority is asked again", async (context) => {
  const answer: Answer = (_, kind) => (kind === "Crowded" ? busy(5000) : after(2000, UNAVAILABLE));
  const options = { home: { ...home, addresses: ["h0"] } };
  const { group, settled, times, inquired, located } = await scene(context, answer, options);
  await settled(group.snapshot());
  assert.deepEqual([times("h0").slice(0, 2), inquired], [[0, 2250], [1000]]);
  const directAtMs = Math.min(...times("a0"), ...located);
  assert.ok(directAtMs >= 8000 && directAtMs < 11_000, `${directAtMs}`);
});

test("Crowded is not sent for a page, nor to a home that has answered", async (context) => {
  let answer: Frame | null = null;
  const { group, settled, inquired } = await scene(context, () => answer, { home });
  await settled(group.read(group.id, { kind: "From", start: 0n, count: 1 }));
  context.mock.timers.tick(30_000);
  answer = busy(3000);
  await settled(group.snapshot());
  assert.deepEqual(inquired, []);
});

test("a registration waits for a busy home, up to the time limit", async (context) => {
  let freeAtMs = 1000;
  const answer = (): Frame => (Date.now() < freeAtMs ? busy(500) : { kind: "Done" });
  const { client, settled, addresses } = await scene(context, answer, { home });
  assert.equal(await settled(client.register("ada")), undefined);
  assert.deepEqual(addresses(), ["h0", "h0", "h0"]);
  freeAtMs = Infinity;
  assert.ok((await settled(client.register("ada"))) instanceof Declined);
});

test("clients begin at different replicas", () => {
  const transport: Transport = { addresses: () => authority.addresses, call: () => assert.fail() };
  const orders = Array.from({ length: 200 }, () => new Caller(transport).routes(authority, null));
  const distinct = new Set(orders.map((routes) => routes.map(({ address }) => address).join()));
  assert.deepEqual(distinct, new Set(["a0,a1,a2", "a1,a2,a0", "a2,a0,a1"]));
});

test("a server of another wire version is named as that, at once", async (context) => {
  const value = "format version 2 is not supported; this release speaks version 3; your program needs an upgrade";
  const mismatch: Frame = { kind: "Problem", value: { kind: "BadRequest", value } };
  const { client, group, settled, times } = await scene(context, () => mismatch, { home });
  assert.deepEqual(await settled(group.snapshot()), new Incompatible(3));
  assert.equal(times("a0").length, 1);
  assert.deepEqual(await settled(client.register("ada")), new Incompatible(3));
});
