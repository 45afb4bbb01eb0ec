// Frozen servers and former authorities, on real processes: where requests and tails go, and in what order writes land.

import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { readSaved, writeSaved } from "../src/client/saved.js";
import { type Call, Client, OutcomeUnknown, parseHint, type Receipt, SecretKey, Withheld } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { frozen } from "./cluster.js";
import { IDLE, pinned, resident } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };
const FIFTY = [...Array(50).keys()].map(String);

test("a quiet tail leaves a frozen home with the user's write", limit, async (context) => {
  const user = await resident(cluster, "Quiet", context.signal);
  // By then the tail has been told that its next frame is 30 s away.
  await setTimeout(1500);
  await frozen([cluster.hearthProcess], async () => {
    const began = performance.now();
    await user.group.sendText(user.group.id, "past the home");
    const writtenMs = performance.now() - began;
    await user.until(() => user.texts.includes("past the home"), 10_000);
    context.diagnostic(`written after ${writtenMs} ms, and read after ${performance.now() - began}`);
  });
  const causes = user.only("Reconnecting").map(({ cause }) => String(cause));
  assert.deepEqual([user.count("direct Submit"), causes], [1, ["Error: the home has failed a request"]]);
});

test("an idle tail leaves a frozen home by itself", limit, async ({ signal }) => {
  const user = await resident(cluster, "Idle", signal);
  await setTimeout(2000, null, { signal });
  await frozen([cluster.hearthProcess], async () => {
    await user.owner("send", "Idle", "news");
    // The home's word allows it 30 s of silence.
    await user.until(() => user.texts.includes("news"), 24_000);
  });
});

test("a home that passes a write on and holds back its commit is caught by the receipt", limit, async ({ signal }) => {
  const user = await resident(cluster, "Muting", signal, { spotCheckAfterMs: Infinity }, async function* (frames) {
    for await (const frame of frames) yield frame.kind === "Tail" ? IDLE : frame;
  });
  await user.group.sendText(user.group.id, "saved");
  await user.until(() => user.texts.includes("saved"), 20_000);
  assert.deepEqual(user.only("Reconnecting"), [{ kind: "Reconnecting", cause: new Withheld() }]);
});

/** A user whose tail has fallen silent. Each frame after its first commit waits for `hold`. */
async function stalled(name: string, signal: AbortSignal, hold: (isTail: boolean) => Promise<unknown> | null) {
  let hasBegun = false;
  const user = await resident(cluster, name, signal, { isConfined: true }, async function* (frames) {
    let isTail = false;
    for await (const frame of frames) {
      if (hasBegun) await hold(isTail);
      yield frame;
      isTail ||= frame.kind === "Tail";
      hasBegun ||= isTail;
    }
  });
  await user.owner("send", name, "before");
  await user.until(() => user.only("Reachable").length > 0, 20_000);
  return user;
}

test(
  "a tail outlasts a stall of the user's own link, and is not shown as live meanwhile",
  limit,
  async ({ signal }) => {
    const stall = new AbortController();
    const over = once(stall.signal, "abort");
    // On one connection, what was sent later comes later.
    const user = await stalled("Stalled", signal, (isTail) => over.then(() => (isTail ? null : setTimeout(50, null))));
    stall.abort();
    await user.until(() => user.only("Reachable").length > 1);
    await user.group.sendText(user.group.id, "after");
    await user.until(() => user.texts.includes("after"));
    assert.deepEqual([user.only("Reconnecting"), user.count("home Open"), user.only("Snapshot").length], [[], 2, 1]);
  },
);

test("a silent tail is given up once a small request has been answered", limit, async ({ signal }) => {
  const user = await stalled("Dead", signal, (isTail) => (isTail ? once(signal, "abort") : null));
  await user.until(() => user.only("Snapshot").length > 1, 20_000);
  assert.match(String(user.only("Reconnecting")[0]?.cause), /fell silent/);
});

test("fifty messages at once land in order, by one request", limit, async ({ signal }) => {
  const user = await resident(cluster, "Burst", signal);
  await Promise.all(FIFTY.map((text) => user.group.sendText(user.group.id, text)));
  await user.until(() => user.texts.length >= 50);
  assert.deepEqual([user.texts, user.count("home Submit")], [FIFTY, 1]);
});

for (const [name, processes] of [
  ["Authority", () => cluster.emberProcesses],
  ["Home", () => [cluster.hearthProcess]],
] as const) {
  test(
    `fifty messages land in order and once across an outage of the ${name.toLowerCase()}`,
    limit,
    async ({ signal }) => {
      const user = await resident(cluster, name, signal, { timeLimitMs: 60_000 });
      const sent: Promise<Receipt>[] = [];
      const send = async (texts: string[]) => {
        for (const text of texts) sent.push(user.group.sendText(user.group.id, await setTimeout(60, text)));
      };
      await send(FIFTY.slice(0, 5));
      await frozen(processes(), () => send(FIFTY.slice(5, 45)));
      await send(FIFTY.slice(45));
      await Promise.all(sent);
      await user.until(() => user.texts.length >= 50);
      assert.deepEqual(user.texts, FIFTY);
    },
  );
}

test("more large messages than a request holds land in order", limit, async ({ signal }) => {
  const { group } = await resident(cluster, "Large", signal, { timeLimitMs: 60_000 });
  const content = { kind: "Message", content_type: "", body: new Uint8Array(32 << 10) } as const;
  const entries = await Promise.all([...Array(96)].map(() => group.sign(group.id, content)));
  const positions = (await group.submit(entries)).map((result) =>
    typeof result === "string" ? result : Number(result.position),
  );
  assert.deepEqual(
    positions,
    entries.map((_, index) => Number(positions[0]) + index),
  );
});

test("a write that has run out of time fails alone, and those after it land", limit, async ({ signal }) => {
  const user = await resident(cluster, "Late", signal, { timeLimitMs: 6000 });
  const { group } = user;
  let later: Promise<unknown> | undefined;
  await frozen(cluster.emberProcesses, async () => {
    const first = assert.rejects(group.sendText(group.id, "first"), OutcomeUnknown);
    await setTimeout(5500);
    later = group.sendText(group.id, "second");
    await first;
  });
  await later;
  await user.until(() => user.texts.includes("second"));
  assert.equal(user.texts.at(-1), "second");
});

test("a session says at once that it is out of reach when its only server has stopped", limit, async ({ signal }) => {
  let isStopped = false;
  const user = await resident(cluster, "Stopping", signal, { isConfined: true }, async function* (frames) {
    if (isStopped) throw new Error("connection refused");
    for await (const frame of frames) yield isStopped ? { kind: "Renew" } : frame;
  });
  await user.until(() => user.only("CaughtUp").length > 0);
  isStopped = true;
  await user.owner("send", "Stopping", "missed");
  // A request is given up after 20 s.
  await user.until(() => user.only("Reachable").length > 0, 15_000);
  isStopped = false;
  await user.until(() => user.texts.includes("missed") && user.only("Reachable").length > 1);
  assert.deepEqual(
    user.only("Reachable").map(({ isReachable }) => isReachable),
    [false, true],
  );
});

test("a member with no home who only reads is brought new addresses", limit, async ({ signal }) => {
  const { server, addresses } = parseHint(cluster.ember);
  const kinds: string[] = [];
  const call = (call: Call) => {
    kinds.push(decodeMessage(Request, call.body.subarray(1)).kind);
    return pinned.call(call);
  };
  const key = new SecretKey();
  const { group, session } = await new Client({ key, transport: pinned }).join(await cluster.found("Reading"), {
    signal,
  });
  session.close();
  const known = readSaved(group.save());
  const saved = writeSaved({
    ...known,
    chain: { ...known.chain, card: null },
    hints: [{ server, addresses: addresses.slice(0, 1) }],
  });
  const reader = new Client({ key, transport: { addresses: pinned.addresses, call } }).restore(saved);
  await reader.read(group.id, { kind: "From", start: 0n, count: 1 });
  assert.deepEqual([new Set(kinds), reader.card?.value.hint.addresses], [new Set(["Ask"]), addresses]);
});
