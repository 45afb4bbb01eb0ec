// When the client asks whom, and what it keeps open, against mock servers in virtual time.

import assert from "node:assert/strict";
import { type Mock, test } from "node:test";
import { backoffMs } from "../src/client/timing.js";
import { Client, Declined, Full, Incompatible, Lie, SecretKey, type Transport, Unreachable } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import type { Frame } from "../src/wire/frames.js";
import { Request } from "../src/wire/requests.js";
import {
  type Answer,
  authority,
  chainFrame,
  framed,
  home,
  type Reply,
  scene,
  signedAnswer,
  sleep,
  virtualTime,
} from "./scene.js";

const UNAVAILABLE: Frame = { kind: "Problem", value: { kind: "Unavailable" } };
const busy = (retry_after_ms: number): Frame => ({ kind: "Problem", value: { kind: "Busy", retry_after_ms } });
const status = (kind: "Waiting" | "UpstreamDown" | "CutOff"): Frame => ({ kind: "Status", value: { kind } });

/** A healthy authority, and a home that gives `reply`. */
function atHome(reply: (...call: Parameters<Answer>) => Reply): Answer {
  return (address, request) => (address.startsWith("h") ? reply(address, request) : signedAnswer(request));
}

test("the backoff doubles up to its limit", (context) => {
  virtualTime(context);
  assert.deepEqual(
    [1, 2, 8, 2000].map((failures) => backoffMs(failures)),
    [10, 20, 1280, 2500],
  );
});

test("tries thin out in a lasting outage, and the next request does not begin with quick ones", async (context) => {
  const { group, settled, times, located } = await scene(context, () => UNAVAILABLE);
  assert.ok((await settled(group.snapshot())) instanceof Unreachable);
  assert.deepEqual(times("a0"), [0, 10, 30, 70, 150, 310, 630, 1270, 2550, 5050, 7550, 10_050, 12_550, 15_050, 17_550]);
  assert.ok(located.length <= 12, `${located}`);

  await settled(group.snapshot());
  assert.deepEqual(times("a0").slice(15, 19), [20_050, 22_550, 25_050, 27_550]);
});

// The rule of the story `strangers` in `checks/`, at the longest pause that can be drawn.
test("a user is in within 5 s of when a full server has room again", async (context) => {
  let roomAt = Infinity;
  const { write, settled } = await scene(context, (address, request) => {
    if (Date.now() > roomAt) return [100, signedAnswer(request)];
    if (Date.now() >= 6000 && address === "a0") roomAt = Date.now();
    return new Error("closed");
  });
  (Math.random as Mock<() => number>).mock.mockImplementation(() => 0.999);
  assert.ok(Array.isArray(await settled(write(1))));
  assert.ok(Date.now() - roomAt <= 5000, `${Date.now() - roomAt} ms`);
});

test("a busy replica is asked again when it said, and nobody else is", async (context) => {
  const { group, settled, times, addresses, located } = await scene(context, () => busy(3000));
  assert.match(String(await settled(group.snapshot())), /Unreachable.*Busy/);
  assert.deepEqual(new Set(addresses()), new Set(["a1"]));
  assert.deepEqual(times("a1").slice(0, 4), [0, 3010, 6030, 9070]);
  // A former authority could say `Busy` for ever, so the search begins.
  assert.equal(located[0]?.atMs, 13_010);
});

test("a client stays with the busy replica that it found after a failed and a silent one", async (context) => {
  const answers = new Map([
    ["a1", UNAVAILABLE],
    ["a0", busy(60_000)],
  ]);
  const { group, settled, times, addresses } = await scene(context, (address) => answers.get(address) ?? null);
  await settled(group.snapshot());
  assert.deepEqual(addresses(), ["a1", "a2", "a0", "a0", "a0", "a0"]);
  assert.deepEqual(times("a0"), [250, 5260, 10_280, 15_320]);
});

for (const value of ["Waiting", "UpstreamDown"] as const) {
  for (const [timeLimitMs, probeAtMs, directAtMs] of [
    [20_000, 9010, 13_010],
    [4000, 1810, 2010],
    [50_000, 27_510, 32_510],
    [100_000, 34_010, 39_010],
  ] as const) {
    test(`a home that only says ${value} holds a request of ${timeLimitMs} ms for ${directAtMs}`, async (context) => {
      const { write, settled, times, addresses, located } = await scene(
        context,
        atHome(() => status(value)),
        { home, timeLimitMs },
      );
      assert.ok(Array.isArray(await settled(write(1))));
      assert.deepEqual(
        [addresses(), times("a1")],
        [
          ["h1", "a1", "a1"],
          [probeAtMs, directAtMs],
        ],
      );
      // There is no search. The hint is only asked once the answer has brought no vouch of it.
      assert.deepEqual(
        located.map(({ atMs }) => atMs),
        [directAtMs],
      );
    });
  }
}

test("a real outage costs the authority one probe a minute, and the error has the home's word", async (context) => {
  const answer: Answer = (address) => (address.startsWith("h") ? status("UpstreamDown") : null);
  const { write, settled, addresses, connected } = await scene(context, answer, { home });
  for (let round = 0; round < 3; round++) {
    const failures = (await settled(Promise.allSettled([write(1), sleep(50).then(() => write(2))]))) as {
      reason: Error;
    }[];
    assert.match(String(failures[0]?.reason.cause), /h1: it cannot reach the group's authority/);
  }
  assert.deepEqual([addresses().filter((it) => !it.startsWith("h")), [...connected]], [["a1"], ["h1"]]);
});

for (const [name, reply, directAtMs] of [
  ["is silent", null, 1850],
  ["is unavailable", UNAVAILABLE, 1780],
  ["takes no connection", new Error("refused"), 250],
  ["is cut off", status("CutOff"), 250],
  ["stays busy", busy(3000), 13_020],
  ["does not know the user", { kind: "Problem", value: { kind: "NotRegistered" } }, 0],
  ["lies", { kind: "Done" }, 0],
] satisfies [string, Reply, number][]) {
  test(`a home that ${name} is gone around after ${directAtMs} ms, to one replica`, async (context) => {
    const { write, settled, addresses, connected } = await scene(
      context,
      atHome(() => reply),
      { home },
    );
    assert.ok(Array.isArray(await settled(write(1))));
    assert.deepEqual(
      [new Set(addresses().filter((it) => !it.startsWith("h"))), Date.now()],
      [new Set(["a1"]), directAtMs],
    );
    if (reply === null || reply instanceof Error) assert.deepEqual([...connected], ["a1"]);
  });
}

test("a silent home's answer is taken if the authority is slower still, and the client stays", async (context) => {
  let directCalls = 0;
  const answer: Answer = (address, request) => [
    address.startsWith("h") ? 4000 : directCalls++ && 15_000,
    signedAnswer(request),
  ];
  const { write, settled, times, connected } = await scene(context, answer, { home });
  assert.ok(Array.isArray(await settled(write(1))));
  assert.deepEqual(
    [Date.now(), times("a1"), [...connected].filter((it) => it.startsWith("a"))],
    [4000, [1850, 1850], []],
  );
  assert.ok(Array.isArray(await settled(write(2))));
  assert.equal(Date.now(), 8000);
});

test("a newcomer whose home is cut off finds the chain, and asks the authority at once", async (context) => {
  const { client, group, settled, times } = await scene(
    context,
    (address) => status(address.startsWith("h") ? "CutOff" : "Waiting"),
    { home },
  );
  await settled(client.group(group.id, [authority]).snapshot());
  assert.equal(times("a1")[0], 250);
});

test("a client goes back to its home after a rest, and closes the direct connection", async (context) => {
  let isDown = true;
  const answer = atHome((_, request) => (isDown ? new Error("refused") : signedAnswer(request)));
  const { write, settled, addresses, connected } = await scene(context, answer, { home });
  await settled(write(1));
  isDown = false;
  await settled(sleep(1000).then(() => write(2)));
  assert.ok(connected.has("a1"));
  await settled(sleep(40_000).then(() => write(3)));
  assert.deepEqual([addresses().at(-1), [...connected]], ["h1", ["h1"]]);
});

test("a former authority's receipt is not taken once the home is back, and knows better", async (context) => {
  let isDown = true;
  const answer: Answer = (address, request) => {
    if (address.startsWith("h")) return isDown ? new Error("refused") : [100, chainFrame(1), status("UpstreamDown")];
    // It has kept its key, and is quicker than the home.
    return signedAnswer(request, address.startsWith("a") ? 0 : 1);
  };
  const { write, settled, group, asked } = await scene(context, answer, { home });
  await settled(write(1));
  isDown = false;
  assert.ok(Array.isArray(await settled(sleep(2000).then(() => write(2)))));
  assert.deepEqual([group.chain?.current.number, asked.at(-1)?.address], [1, "s1"]);
});

test("a former authority that is also the home cannot talk its user out of a search", async (context) => {
  const answer: Answer = (address, request) =>
    address.startsWith("s") ? signedAnswer(request, 1) : status("UpstreamDown");
  // The successor is slower than the home's next status.
  const source: Answer = (address) => (address.startsWith("s") ? [1200, chainFrame(1)] : chainFrame(0));
  const { write, settled, group } = await scene(context, answer, { home }, source);
  assert.ok(Array.isArray(await settled(write(1))));
  assert.equal(group.chain?.current.number, 1);
});

test("a chain that the home sends before it waits is learned at once", async (context) => {
  const answer: Answer = (address, request) =>
    address.startsWith("h")
      ? [chainFrame(1), status("UpstreamDown")]
      : address.startsWith("a")
        ? signedAnswer(request)
        : null;
  const { write, settled, addresses } = await scene(context, answer, { home });
  assert.match(String(await settled(write(1))), /OutcomeUnknown/);
  assert.deepEqual(addresses(), ["h1", "s1"]);
});

/** For each request through the home from now on, whether it found a connection open. */
function reusedAtHome(transport: Transport, connected: ReadonlySet<string>): readonly boolean[] {
  const { call } = transport;
  const reused: boolean[] = [];
  transport.call = (it) => {
    if (decodeMessage(Request, it.body.subarray(1)).kind === "ViaHome") reused.push(connected.has(it.address));
    return call(it);
  };
  return reused;
}

test("a snapshot that a handoff has overtaken is asked for again on a new connection", async (context) => {
  const answer: Answer = (_, request) => {
    const signed = signedAnswer(request);
    if (asked.length > 1 || signed.kind !== "Verdicts") return status("Waiting");
    return [chainFrame(1), { kind: "Snapshot", statement: signed.value, streams: [] }];
  };
  const { settled, group, asked, transport, connected } = await scene(context, answer, { home });
  const reused = reusedAtHome(transport, connected);
  await settled(group.resume());
  assert.deepEqual(reused.slice(0, 2), [true, false]);
});

test("a snapshot that is still awaited when the search finds a handoff is asked for on a new connection", async (context) => {
  const answer: Answer = (address) => (address.startsWith("h") ? status("Waiting") : null);
  let hasMoved = false;
  const source: Answer = (address) => chainFrame(hasMoved && address.startsWith("s") ? 1 : 0);
  const { settled, group, transport, connected } = await scene(context, answer, { home }, source);
  const reused = reusedAtHome(transport, connected);
  const resumed = group.resume();
  await settled(sleep(1000));
  hasMoved = true;
  await settled(resumed);
  assert.deepEqual(reused.slice(0, 2), [true, false]);
});

test("a user who is asked brings the authority's signature to that replica of the home, once", async (context) => {
  const value = { server: authority.server, nonce: "07".repeat(16) };
  const signed = new SecretKey().signed(() => "00".repeat(32), value);
  const answer: Answer = (_, { kind }) => {
    if (kind === "Attest") return { kind: "Attested", value: signed };
    const check: Frame = { kind: "Status", value: { kind: "Check", value } };
    return kind === "Reached" ? { kind: "Done" } : [check, 100, check, status("UpstreamDown")];
  };
  const { write, settled, asked, connected } = await scene(context, answer, { home });
  await settled(Promise.race([write(1), sleep(5000)]));
  assert.deepEqual(
    asked.slice(1).map(({ address, request }) => [address, request]),
    [
      ["a1", { kind: "Attest", value: value.nonce }],
      ["h1", { kind: "Reached", value: signed }],
    ],
  );
  assert.deepEqual([...connected], ["h1"]);
});

test("a request carries its time left, and the chain until the home has answered once", async (context) => {
  const answer = atHome((_, request) => (Date.now() === 0 ? busy(3000) : signedAnswer(request)));
  const { write, settled, asked } = await scene(context, answer, { home });
  await settled(write(1).then(() => write(2)));
  const carried = asked.map(
    ({ request }) =>
      request.kind === "ViaHome" && [Math.round(request.time_left_ms / 100), request.chain?.records.length],
  );
  assert.deepEqual(carried, [
    [200, 1],
    [170, 1],
    [200, undefined],
  ]);
});

test("an answer that is still arriving is not silence, for its own request or for another", async (context) => {
  const answer = atHome((_, request) => {
    const bytes = framed(signedAnswer(request));
    return Date.now() > 0 ? [6000, bytes] : [...bytes].flatMap((byte) => [20, Uint8Array.of(byte)]);
  });
  // Only the authority's own server is given two writes at a time.
  const { write, settled, addresses } = await scene(context, answer, { home: { ...home, server: authority.server } });
  assert.ok(Array.isArray(await settled(Promise.all([write(1), sleep(100).then(() => write(2))]))));
  assert.deepEqual(addresses(), ["h1", "h1"]);
});

test("the replicas of a silent home are asked ever more slowly, and once each", async (context) => {
  const { group, settled, times } = await scene(context, () => null, { home });
  assert.match(String(await settled(group.snapshot())), /h1.*no answer.*a1.*no answer/);
  assert.deepEqual(["h1", "h2", "h0"].map(times), [[0], [250], [750]]);
});

test("a page is given longer to begin", async (context) => {
  const { group, settled, times } = await scene(context, () => null, { home });
  await settled(group.read(group.id, { kind: "From", start: 0n, count: 1 }));
  assert.deepEqual(["h1", "h2", "a1"].map(times), [[0], [10_000], [9000]]);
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

for (const kind of ["Full", "Stopped"] as const) {
  test(`a home's ${kind} does not outrank the authority's own silence`, async (context) => {
    const answer = (address: string): Frame | null =>
      address[0] === "h" ? { kind: "Problem", value: { kind } } : null;
    const { group, settled } = await scene(context, answer, { home });
    const error = await settled(group.snapshot());
    assert.ok(error instanceof Unreachable && error.message.includes(kind), String(error));
  });
}

test("a registration waits for a busy home, up to the time limit", async (context) => {
  let freeAtMs = 1000;
  const answer = (): Frame => (Date.now() < freeAtMs ? busy(500) : { kind: "Done" });
  const { client, settled, addresses } = await scene(context, answer, { home });
  assert.equal(await settled(client.register("ada")), undefined);
  assert.deepEqual(addresses(), ["h1", "h1", "h1"]);
  freeAtMs = Infinity;
  assert.ok((await settled(client.register("ada"))) instanceof Declined);
});

test("clients begin at different replicas, and go on to different ones", async () => {
  const firsts = new Set<string>();
  for (let count = 0; count < 200; count++) {
    const called: string[] = [];
    const call = ({ address }: { address: string }) => assert.fail(`${called.push(address)}`);
    const transport: Transport = { addresses: () => home.addresses, call };
    await assert.rejects(new Client({ key: new SecretKey(), transport, home }).register("ada"), Unreachable);
    firsts.add(called.join());
  }
  assert.deepEqual(firsts, new Set(["h0,h1,h2", "h0,h2,h1", "h1,h0,h2", "h1,h2,h0", "h2,h0,h1", "h2,h1,h0"]));
});

test("a server of another wire version is named as that, at once", async (context) => {
  const value = "format version 4 is not supported; this release speaks version 5; your program needs an upgrade";
  const mismatch: Frame = { kind: "Problem", value: { kind: "BadRequest", value } };
  const { client, group, settled, times } = await scene(context, () => mismatch, { home });
  assert.deepEqual(await settled(group.snapshot()), new Incompatible(5));
  assert.deepEqual([times("a1"), Date.now()], [[0], 0]);
  assert.deepEqual(await settled(client.register("ada")), new Incompatible(5));
});

for (const kind of ["Full", "Stopped"] as const) {
  test(`a home's ${kind} is not final for a client that can call nobody else`, async (context) => {
    const { client, group, settled } = await scene(context, () => ({ kind: "Problem", value: { kind } }), { home });
    const error = await settled(client.group(group.id).snapshot());
    assert.ok(error instanceof Unreachable && error.message.includes(kind), String(error));
  });
}

test("a flood of statuses earns a home no time", async (context) => {
  const flood = Array.from({ length: 200 }, () => [100, ...Array<Frame>(20).fill(status("Waiting"))]).flat();
  const { write, settled, times } = await scene(
    context,
    atHome(() => flood),
    { home },
  );
  assert.ok(Array.isArray(await settled(write(1))));
  assert.deepEqual(
    times("a1").map((atMs) => Math.round(atMs / 100)),
    [90, 130],
  );
});
