// Bursts, outages, sleeps and slow links cost time and fail nothing. Bad input fails only its own call.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { readSaved } from "../src/client/saved.js";
import type { GroupParts } from "../src/client/session.js";
import { Client, type Group, type Options, SecretKey, type Transport, Unreachable } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { type Cluster, startCluster } from "./cluster.js";
import { sleep } from "./scene.js";

const limit = { timeout: 120_000 };
const pinned = new PinnedTransport();
let cluster: Cluster;
let link: string;

before(async () => {
  cluster = await startCluster();
  link = await cluster.found("Patience", "full");
});

after(async () => {
  pinned.close();
  await cluster.stop();
});

/** A member with no session. */
async function member(options: Partial<Options> = {}): Promise<Group> {
  const { group, session } = await new Client({ key: new SecretKey(), transport: pinned, ...options }).join(link);
  session.close();
  return group;
}

function over(call: Transport["call"]): Transport {
  return { addresses: (server) => pinned.addresses(server), call };
}

for (const stepMs of [3_600_000, -3_600_000]) {
  test(`a write is saved after the user's clock is set by ${stepMs} ms`, limit, async (context) => {
    const [group, now] = [await member(), Date.now.bind(Date)];
    context.mock.method(Date, "now", () => now() + stepMs);
    await group.sendText(group.id, "after the step");
  });
}

test("writes that a leap of the authority's time has made late land once, in order", limit, async () => {
  const group = await member();
  const { time } = (group as unknown as { parts: GroupParts }).parts.requester;
  time.set(time.guess() - 3600);
  const send = (_: unknown, index: number) => sleep(index).then(() => group.sendText(group.id, `${index}`));
  const positions = (await Promise.all(Array.from({ length: 40 }, send))).map(({ position }) => position);
  assert.deepEqual(
    positions.map((it) => it - (positions[0] ?? 0n)),
    positions.map((_, index) => BigInt(index)),
  );
});

test("a write is saved after both of an idle user's clocks have gained ten minutes", limit, async ({ mock }) => {
  const group = await member();
  for (const clock of [Date, performance]) {
    const now = clock.now.bind(clock);
    mock.method(clock, "now", () => now() + 600_000);
  }
  await group.sendText(group.id, "after the gain");
});

test("a user whose clock is before 1970 can join and write", limit, async (context) => {
  context.mock.method(Date, "now", () => -3_600_000);
  const group = await member();
  await group.sendText(group.id, "from 1969");
});

test("writes that wait for a check of receipts keep to their own time limits", limit, async () => {
  let isSilent = false;
  const transport = over(async function* (call) {
    if (isSilent) await new Promise((resolve) => call.signal.addEventListener("abort", resolve));
    yield* pinned.call(call);
  });
  const [other, group] = [await member(), await member({ transport, timeLimitMs: 3000 })];
  for (let count = 0; count < 32; count++) {
    await other.sendText(group.id, "between");
    await group.sendText(group.id, "unchecked");
  }
  isSilent = true;
  const began = performance.now();
  await Promise.all([1, 2, 3, 4, 5].map(() => assert.rejects(group.sendText(group.id, "unsent"), Unreachable)));
  assert.ok(performance.now() - began < 9000, `${performance.now() - began} ms`);
  isSilent = false;
  await group.sendText(group.id, "saved");
});

test("a burst of writes checks its receipts as it goes", limit, async () => {
  const [other, group] = [await member(), await member()];
  await other.sendText(group.id, "a hole in the run");
  await Promise.all(Array.from({ length: 1500 }, () => group.sendText(group.id, "burst")));
  const { receipts } = readSaved(group.save());
  assert.ok(receipts.length < 473, `${receipts.length} receipts`);
  await group.snapshot();
});

test("a write that has waited for the link is signed anew before it leaves", limit, async (context) => {
  const [steady, deadlines] = [performance.now.bind(performance), [] as number[]];
  let waitedMs = 0;
  const transport = over(async function* (call) {
    const request = decodeMessage(Request, call.body.subarray(1));
    if (request.kind === "Submit") deadlines.push(...request.value.entries.map(({ entry }) => entry.deadline));
    yield* pinned.call(call);
  });
  const group = await member({ transport, timeLimitMs: 600_000 });
  const now = Date.now.bind(Date);
  context.mock.method(performance, "now", () => steady() + waitedMs);
  context.mock.method(Date, "now", () => now() + waitedMs);
  const { entry } = await group.sign(group.id, { kind: "Decline" });
  const sent = group.sendText(group.id, "signed at once");
  waitedMs = 100_000;
  await sent;
  assert.ok((deadlines[0] ?? 0) >= entry.deadline + 100, `${deadlines} after ${entry.deadline}`);
});

test("a link too slow for a whole page gets smaller ones, and a snapshot without any", limit, async () => {
  const writer = await member();
  const sent = await Promise.all(Array.from({ length: 17 }, () => writer.sendText(writer.id, "x".repeat(60_000))));
  let isSlow = false;
  const transport = over(async function* (call) {
    for await (const chunk of pinned.call(call)) {
      for (let at = 0; at < chunk.length; at += 16_000) {
        const part = chunk.subarray(at, at + 16_000);
        if (isSlow) await sleep(part.length / 160);
        yield part;
      }
    }
  });
  const group = await member({ transport, timeLimitMs: 2500 });
  isSlow = true;
  let count = 0;
  for await (const page of group.pages(group.id, sent[0]?.position)) count += page.length;
  assert.equal(count, 18);
  group.clearCursors();
  const session = await group.resume({ screen: 18 });
  for await (const event of session) {
    if (event.kind === "Commits") count -= event.commits.length;
    if (event.kind === "CaughtUp") break;
  }
  session.close();
  assert.equal(count, 0);
});

test("a return that is asked for again does not wait for its gap twice", limit, async () => {
  const counts: number[] = [];
  const transport = over(async function* (call) {
    const request = decodeMessage(Request, call.body.subarray(1));
    const operation = request.kind === "Ask" ? request.value.value.operation : null;
    const window = operation?.kind === "Open" ? operation.wants[0]?.window : null;
    const count = window?.kind === "From" ? window.count : null;
    if (count !== null) counts.push(count);
    for await (const chunk of pinned.call(call)) {
      const isCut = count && chunk.length > 5000;
      yield isCut ? chunk.subarray(0, 5000) : chunk;
      if (isCut) throw new Error("cut off");
    }
  });
  const [writer, group] = [await member(), await member({ transport })];
  await Promise.all(Array.from({ length: 5 }, () => writer.sendText(writer.id, "y".repeat(9000))));
  const session = await group.resume();
  let count = 0;
  for await (const event of session) {
    if (event.kind === "Commits") count += event.commits.length;
    if (event.kind === "CaughtUp") break;
  }
  session.close();
  assert.deepEqual([counts[0], counts.at(-1), count >= 5], [200, 0, true]);
});

test("more tails than a connection has streams leave room for a write", limit, async () => {
  const transport = new PinnedTransport();
  const one = {
    addresses: (server) => transport.addresses(server).slice(0, 1),
    call: (it) => transport.call(it),
  } as Transport;
  const fresh = await cluster.found("Tails");
  const join = () => new Client({ key: new SecretKey(), transport: one }).join(fresh, { mode: "Heads" });
  const joined = [];
  try {
    while (joined.length < 260) joined.push(...(await Promise.all(Array.from({ length: 10 }, join))));
    for (const { group } of joined.slice(-1)) await group.sendText(group.id, "room");
  } finally {
    for (const { session } of joined) session.close();
    transport.close();
  }
});

test("bad input fails its own call with a RangeError, and no other", limit, async () => {
  const group = await member();
  const upper = group.id.toUpperCase();
  const good = await group.sign(group.id, { kind: "Leave" });
  const body = new Uint8Array(2 << 20);
  const large = { ...good, entry: { ...good.entry, content: { kind: "Message", content_type: "", body } } } as const;
  const lowerCase = { name: "RangeError", message: /lower-case/ };
  await Promise.all([
    group.sendText(group.id, "before"),
    assert.rejects(group.sendText(upper, "shouted"), lowerCase),
    assert.rejects(group.write(group.id, { kind: "Kick", user: upper }), lowerCase),
    assert.rejects(group.submit([good, { ...good, stream: upper }]), lowerCase),
    assert.rejects(group.submit([large]), RangeError),
    assert.rejects(group.read(upper, { kind: "From", start: 0n, count: 1 }), lowerCase),
    // It is refused if the half of the `submit` above was sent.
    group.sendText(group.id, "after"),
  ]);
  assert.throws(() => new Client({ key: new SecretKey(), transport: pinned }).group(upper), lowerCase);
});
