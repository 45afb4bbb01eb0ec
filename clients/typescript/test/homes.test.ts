// What a session makes of its home, against real servers. The client's own transport plays the bad homes.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { type Call, Client, type Event, type Options, parseHint, SecretKey, Withheld } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { type Frames, framesOf } from "../src/net/transport.js";
import { decode, encode } from "../src/wire/bcs.js";
import { Frame } from "../src/wire/frames.js";
import { Request } from "../src/wire/requests.js";
import { type Cluster, startCluster } from "./cluster.js";

const limit = { timeout: 120_000 };
const IDLE: Frame = { kind: "Status", value: { kind: "Idle" } };
const pinned = new PinnedTransport();
let cluster: Cluster;

before(async () => {
  cluster = await startCluster();
});

after(async () => {
  pinned.close();
  await cluster.stop();
});

/** A user who has joined a new group through the home, whose responses pass through `change`. */
async function member(
  name: string,
  signal: AbortSignal,
  options: Partial<Options> = {},
  change = (frames: Frames, _: Call): AsyncIterable<Frame> => frames,
) {
  const [key, home] = [new SecretKey(), parseHint(cluster.hearth)];
  await cluster.as(name, "group", "create", name, "--server", cluster.ember, "--as", "Olga");
  /** Each request, as "home Open" or "direct Chain". */
  const requests: string[] = [];
  async function* call(call: Call) {
    const request = decode(Request, call.body.subarray(1));
    const inner = request.kind === "ViaHome" ? request.request : request;
    const ask = inner.kind === "Ask" ? ("ask" in inner ? inner.ask : inner.value).value : null;
    requests.push(`${call.server === home.server ? "home" : "direct"} ${ask?.operation.kind ?? inner.kind}`);
    const frames = framesOf(pinned.call(call));
    for await (const frame of call.server === home.server ? change(frames, call) : frames) {
      const bytes = encode(Frame, frame);
      yield Buffer.concat([new Uint8Array(Uint32Array.of(bytes.length).buffer), bytes]);
    }
  }
  const client = new Client({ key, home, transport: { addresses: pinned.addresses, call }, ...options });
  await client.register(key.public.slice(0, 16));
  const owner = (...command: string[]) => cluster.as(name, ...command);
  const { group, session } = await client.join((await owner("invite", "create", name)).link, { signal });
  const [events, texts] = [[] as Event[], [] as string[]];
  const reading = async () => {
    for await (const event of session) {
      events.push(event);
      for (const { entry } of event.kind === "Commits" ? event.commits : [])
        if (entry?.content.kind === "Message") texts.push(Buffer.from(entry.content.body).toString());
    }
  };
  const failed = reading().then(() => new Promise<never>(() => {}));
  const until = async (holds: () => unknown) => {
    while (!holds()) await Promise.race([failed, setTimeout(10, null, { signal })]);
  };
  const only = <Kind extends Event["kind"]>(kind: Kind) =>
    events.filter((event): event is Extract<Event, { kind: Kind }> => event.kind === kind);
  const count = (request: string) => requests.filter((it) => it === request).length;
  /** Makes a circle, and takes a place in it. */
  const enter = async (circle: string): Promise<string> => {
    await owner("circle", "create", name, circle);
    await owner("add", `${name}/${circle}`, key.public);
    for await (const offer of group.offers()) return (await group.write(offer.circle, { kind: "Accept" })).stream;
    return assert.fail("no offer");
  };
  return { key, group, session, owner, requests, texts, until, only, count, enter };
}

// Each waits out the grace, so they run side by side.
describe("spot checks", { concurrency: true }, () => {
  test("a home that omits a stream's commits is caught, and gone around", limit, async ({ signal }) => {
    let omitted = "";
    const user = await member("Omitting", signal, {}, async function* (frames) {
      for await (const frame of frames)
        yield frame.kind === "Tail" && frame.statement.value.heads[0]?.stream === omitted ? IDLE : frame;
    });
    omitted = await user.enter("Inner");
    await user.until(() => user.only("CaughtUp").length === 2);
    await user.group.sendText(omitted, "omitted");
    await user.group.sendText(user.group.id, "passed on");
    await user.until(() => user.texts.includes("passed on"));
    user.session.spotCheck();
    await user.until(() => user.texts.includes("omitted"));
    assert.deepEqual(user.only("Reconnecting"), [{ kind: "Reconnecting", cause: new Withheld() }]);
    assert.deepEqual([user.texts, user.count("direct Open")], [["passed on", "omitted"], 1]);
  });

  test("a check that is never answered holds up no later one", limit, async ({ signal }) => {
    let held = 0;
    const options = { spotCheckAfterMs: 300, timeLimitMs: 3_600_000 };
    const user = await member("Stalling", signal, options, async function* (frames, call) {
      for await (const frame of frames) {
        const isHeld = frame.kind === "Verdicts" && frame.value.value.verdicts.length === 0 && held++ < 3;
        while (isHeld) yield await setTimeout(100, { kind: "Status", value: { kind: "Waiting" } } as const, call);
        yield frame.kind === "Tail" ? IDLE : frame;
      }
    });
    await user.group.sendText(user.group.id, "held back");
    await user.until(() => user.texts.includes("held back"));
    assert.deepEqual(user.only("Reconnecting"), [{ kind: "Reconnecting", cause: new Withheld() }]);
  });

  test("a home that hides a new circle is caught", limit, async ({ signal }) => {
    const user = await member("Hiding", signal, { spotCheckAfterMs: 300 }, async function* (frames, call) {
      for await (const frame of frames) {
        yield frame.kind === "Renew" ? IDLE : frame;
        if (frame.kind === "Renew") await setTimeout(limit.timeout, null, call);
      }
    });
    await user.enter("Inner");
    await user.until(() => user.only("Snapshot").at(-1)?.snapshot.streams.length === 2);
    assert.deepEqual(user.only("Reconnecting"), [{ kind: "Reconnecting", cause: new Withheld() }]);
  });

  for (const [delayMs, causes] of [
    [3000, []],
    [60_000, [new Withheld()]],
  ] as const) {
    const verdict = causes.length > 0 ? "is caught" : "is within the grace";
    test(`a home that delays commits by ${delayMs} ms ${verdict}`, limit, async ({ signal }) => {
      const user = await member(`Late${delayMs}`, signal, { spotCheckAfterMs: 300 }, async function* (frames, call) {
        for await (const frame of frames) {
          if (frame.kind === "Tail") yield IDLE;
          yield frame.kind === "Tail" ? await setTimeout(delayMs, frame, call) : frame;
        }
      });
      await user.group.sendText(user.group.id, "late");
      await user.until(() => user.texts.includes("late"));
      assert.deepEqual(
        user.only("Reconnecting").map(({ cause }) => cause),
        causes,
      );
    });
  }

  test("an honest home passes them all, through circles, a removal and a handoff", limit, async ({ signal }) => {
    const user = await member("Honest", signal, { spotCheckAfterMs: 50 });
    await user.group.sendText(await user.enter("Inner"), "inside");
    await user.until(() => user.texts.includes("inside"));
    const changes = (async () => {
      await user.owner("kick", "Honest/Inner", user.key.public);
      await user.owner("handoff", "Honest", cluster.frost);
    })();
    for (let count = 0; count < 40; count++) await user.group.sendText(user.group.id, "more");
    await changes;
    // Longer than the grace.
    await setTimeout(11_000);
    assert.deepEqual([user.only("Reconnecting"), user.count("direct Open"), user.texts.length], [[], 0, 41]);
    assert.deepEqual([user.only("Handoff").length, user.only("StreamRemoved").length], [1, 1]);
    assert.ok(user.count("home Heads") > 20 && user.count("direct Chain") > 0, `${user.requests}`);
  });

  test("a home that only says to wait is gone around, also by the next request", limit, async ({ signal }) => {
    let isHolding = false;
    const user = await member("Holding", signal, { timeLimitMs: 10_000 }, async function* (frames, call) {
      while (isHolding) yield await setTimeout(100, { kind: "Status", value: { kind: "Waiting" } } as const, call);
      yield* frames;
    });
    isHolding = true;
    for (const text of ["first", "second"]) await user.group.sendText(user.group.id, text);
    assert.equal(user.count("home Submit"), 1);
  });
});

test("a join is one request, and a reconnect is one more", limit, async ({ signal }) => {
  const user = await member("Single", signal);
  await user.until(() => user.only("CaughtUp").length === 1);
  assert.deepEqual(user.requests, ["home Register", "home Open"]);
  user.session.reconnect();
  await user.until(() => user.only("CaughtUp").length === 2);
  assert.deepEqual([user.requests.slice(2), user.only("Reconnecting")], [["home Open"], []]);
});

test("a tail stays open through an outage, and tells of its start and its end", limit, async ({ signal }) => {
  const user = await member("Outage", signal, { timeLimitMs: 60_000 });
  await user.until(() => user.only("CaughtUp").length === 1);
  for (const replica of cluster.emberProcesses) process.kill(replica, "SIGSTOP");
  const sent = user.group.sendText(user.group.id, "held at home");
  try {
    await user.until(() => user.only("Reachable").length > 0);
  } finally {
    for (const replica of cluster.emberProcesses) process.kill(replica, "SIGCONT");
  }
  await sent;
  await user.until(() => user.texts.includes("held at home") && user.only("Reachable").length > 1);
  assert.deepEqual(
    user.only("Reachable").map(({ isReachable }) => isReachable),
    [false, true],
  );
  assert.deepEqual(user.requests, ["home Register", "home Open", "home Submit"]);
});
