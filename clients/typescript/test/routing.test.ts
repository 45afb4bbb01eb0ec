// When the client asks whom, against servers that only fail, in virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { backoffMs } from "../src/client/timing.js";
import {
  Client,
  Declined,
  Full,
  Incompatible,
  Lie,
  type Options,
  SecretKey,
  type Transport,
  Unreachable,
} from "../src/index.js";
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
const status = (kind: "Waiting" | "UpstreamDown"): Frame => ({ kind: "Status", value: { kind } });

/** Stops the clocks, and makes every random draw a half. Gives the way to let time pass until a promise has settled. */
function virtualTime(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  context.mock.method(Math, "random", () => 0.5);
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

/** Null is silence, and a status is repeated each second for good. */
type Answer = (address: string) => Frame | Error | null;

/** Servers that give the chain to anyone, and `answer` to all else. Each link begins at its replica 1. */
async function scene(context: TestContext, answer: Answer, options?: Partial<Options>) {
  const settled = virtualTime(context);
  const asked: { address: string; atMs: number }[] = [];
  const located: number[] = [];
  const transport: Transport = {
    addresses: ({ addresses }) => addresses ?? [],
    async *call({ address, body }) {
      const { kind } = decode(Request, body.subarray(1));
      const wantsChain = ["Chain", "Lookup"].includes(kind);
      if (wantsChain) located.push(Date.now());
      else asked.push({ address, atMs: Date.now() });
      const chain: Frame = { kind: "Chain", value: { skipped: 0, records, card: null } };
      const frame = (wantsChain ? chain : answer(address)) ?? (await new Promise<never>(() => {}));
      if (frame instanceof Error) throw frame;
      const bytes = encode(Frame, frame);
      do {
        yield Uint8Array.of(...new Uint8Array(Uint32Array.of(bytes.length).buffer), ...bytes);
        await new Promise((resolve) => setTimeout(resolve, 1000));
      } while (frame.kind === "Status");
    },
  };
  const client = new Client({ key: new SecretKey(), transport, ...options });
  const group = client.group(vector.group, [authority]);
  await settled(group.locate());
  located.length = 0;
  const times = (address: string) => asked.filter((it) => it.address === address).map(({ atMs }) => atMs);
  const addresses = () => asked.map(({ address }) => address);
  return { client, group, settled, times, addresses, located };
}

test("the backoff doubles within the time limit, on top of what was asked", (context) => {
  virtualTime(context);
  const pauses = (limitMs: number) => [1, 2, 8, 2000].map((failures) => backoffMs(failures, limitMs));
  assert.deepEqual(pauses(4000), [10, 20, 1000, 1000]);
  assert.deepEqual(pauses(Infinity), [10, 20, 1280, 5000]);
  assert.deepEqual([backoffMs(1, Infinity, 300), backoffMs(1, Infinity, 60_000)], [310, 10_010]);
});

test("tries thin out in a lasting outage, and the next request does not begin with quick ones", async (context) => {
  const { group, settled, times, located } = await scene(context, () => UNAVAILABLE);
  assert.ok((await settled(group.snapshot())) instanceof Unreachable);
  assert.deepEqual(times("a0"), [0, 10, 30, 70, 150, 310, 630, 1270, 2550, 5110, 10_110, 15_110]);
  assert.ok(located.length <= 12, `${located}`);

  await settled(group.snapshot());
  assert.deepEqual(times("a0").slice(12), [20_000, 25_000, 30_000, 35_000]);
});

test("a busy replica is asked again when it said, and nobody else is", async (context) => {
  const { group, settled, times, addresses, located } = await scene(context, () => busy(3000));
  assert.match(String(await settled(group.snapshot())), /Unreachable.*Busy/);
  assert.deepEqual(new Set(addresses()), new Set(["a1"]));
  assert.deepEqual(times("a1").slice(0, 4), [0, 3010, 6030, 9070]);
  // A former authority could say `Busy` for ever.
  assert.equal(located[0], 14_500);
});

test("a client stays with the busy replica that it found after a failed and a silent one", async (context) => {
  const answers = new Map([
    ["a1", UNAVAILABLE],
    ["a0", busy(60_000)],
  ]);
  const { group, settled, times, addresses } = await scene(context, (address) => answers.get(address) ?? null);
  await settled(group.snapshot());
  assert.deepEqual(addresses(), ["a1", "a2", "a0", "a0"]);
  assert.deepEqual(times("a0"), [250, 10_260]);
});

for (const value of ["Waiting", "UpstreamDown"] as const) {
  for (const [timeLimitMs, directAtMs] of [
    [20_000, 14_500],
    [4000, 2900],
    [50_000, 36_250],
    [100_000, 43_500],
  ] as const) {
    test(`a home that only says ${value} holds a request of ${timeLimitMs} ms for ${directAtMs}`, async (context) => {
      const options = { home, timeLimitMs };
      const { group, settled, times, addresses, located } = await scene(context, () => status(value), options);
      assert.ok((await settled(group.snapshot())) instanceof Unreachable);
      assert.deepEqual([addresses(), times("a1")], [["h1", "a1"], [directAtMs]]);
      assert.ok(located.every((atMs) => atMs > directAtMs));
    });
  }
}

for (const [name, reply, directAtMs] of [
  ["is silent", null, 1850],
  ["is unavailable", UNAVAILABLE, 1850],
  ["takes no connection", new Error("refused"), 250],
  ["stays busy", busy(3000), 14_500],
  ["does not know the user", { kind: "Problem", value: { kind: "NotRegistered" } }, 0],
  ["lies", { kind: "Done" }, 0],
] satisfies [string, ReturnType<Answer>, number][]) {
  test(`a home that ${name} is gone around after ${directAtMs} ms, to one replica`, async (context) => {
    const answer: Answer = (address) => (address.startsWith("h") ? reply : status("Waiting"));
    const { group, settled, times, addresses } = await scene(context, answer, { home });
    await settled(group.snapshot());
    assert.deepEqual([addresses().filter((it) => it.startsWith("a")), times("a1")], [["a1"], [directAtMs]]);
  });
}

test("the replicas of a silent home are asked ever more slowly, and once each", async (context) => {
  const { group, settled, times } = await scene(context, () => null, { home });
  assert.match(String(await settled(group.snapshot())), /h1.*no answer.*a1.*no answer/);
  assert.deepEqual(["h1", "h2", "h0"].map(times), [[0], [250], [750]]);
});

test("a page is given longer to begin", async (context) => {
  const { group, settled, times } = await scene(context, () => null, { home });
  await settled(group.read(group.id, { kind: "From", start: 0n, count: 1 }));
  assert.deepEqual(["h1", "h2", "a1"].map(times), [[0], [11_000], [11_750]]);
});

test("liars are not asked twice, and nobody waits for them", async (context) => {
  const { group, settled, addresses } = await scene(context, () => ({ kind: "Done" }), { home });
  const error = await settled(group.snapshot());
  assert.ok(error instanceof Unreachable && error.errors.every(({ cause }) => cause instanceof Lie));
  assert.deepEqual([addresses(), Date.now()], [["h1", "a1"], 0]);
});

test("a full server is named as that, at once", async (context) => {
  const { group, settled } = await scene(context, () => ({ kind: "Problem", value: { kind: "Full" } }), { home });
  assert.deepEqual([await settled(group.snapshot()), Date.now()], [new Full(), 0]);
});

test("a registration waits for a busy home, up to the time limit", async (context) => {
  let freeAtMs = 1000;
  const answer = (): Frame => (Date.now() < freeAtMs ? busy(500) : { kind: "Done" });
  const { client, settled, addresses } = await scene(context, answer, { home });
  assert.equal(await settled(client.register("ada")), undefined);
  assert.deepEqual(addresses(), ["h1", "h1", "h1"]);
  freeAtMs = Infinity;
  assert.ok((await settled(client.register("ada"))) instanceof Declined);
});

test("clients begin at different replicas", async () => {
  const firsts = new Set<string>();
  for (let count = 0; count < 200; count++) {
    const called: string[] = [];
    const call = ({ address }: { address: string }) => assert.fail(`${called.push(address)}`);
    const transport: Transport = { addresses: () => home.addresses, call };
    await assert.rejects(new Client({ key: new SecretKey(), transport, home }).register("ada"), Unreachable);
    firsts.add(called.join());
  }
  assert.deepEqual(firsts, new Set(["h0,h1,h2", "h1,h2,h0", "h2,h0,h1"]));
});

test("a server of another wire version is named as that, at once", async (context) => {
  const value = "format version 3 is not supported; this release speaks version 4; your program needs an upgrade";
  const mismatch: Frame = { kind: "Problem", value: { kind: "BadRequest", value } };
  const { client, group, settled, times } = await scene(context, () => mismatch, { home });
  assert.deepEqual(await settled(group.snapshot()), new Incompatible(4));
  assert.deepEqual([times("a1"), Date.now()], [[0], 0]);
  assert.deepEqual(await settled(client.register("ada")), new Incompatible(4));
});
