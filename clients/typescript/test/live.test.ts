// The client against real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import {
  type Addressed,
  type Call,
  Client,
  type Commit,
  Declined,
  type Event,
  formatLink,
  type Group,
  hash,
  Lie,
  NotMember,
  type Options,
  OutcomeUnknown,
  parseHint,
  parseLink,
  Refused,
  SecretKey,
  type Session,
  Stopped,
  type Transport,
  Unreachable,
  WebTransport,
} from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };

function direct(options: Partial<Options> = {}): Client {
  return new Client({ key: new SecretKey(), transport: pinned, name: "Tess", ...options });
}

async function atHome(options: Partial<Options> = {}): Promise<Client> {
  const key = options.key ?? new SecretKey();
  const client = direct({ home: parseHint(cluster.hearth), ...options, key });
  await client.register(key.public.slice(0, 16));
  return client;
}

/** The pinned transport, with a hand on each response. */
function meddling(change: (call: Call, body: AsyncIterable<Uint8Array>) => AsyncIterable<Uint8Array>): Transport {
  return { addresses: (server) => pinned.addresses(server), call: (call) => change(call, pinned.call(call)) };
}

function textOf({ entry }: Commit): string | null {
  return entry?.content.kind === "Message" ? new TextDecoder().decode(entry.content.body) : null;
}

/** Reads a session on demand, and checks all along that each stream's positions come once and in order. */
class Watch {
  readonly events: Event[] = [];
  readonly commits: Commit[] = [];

  constructor(private readonly session: Session) {}

  async until(wanted: Event["kind"] | { text: string }): Promise<void> {
    for (;;) {
      const { value: event, done } = await this.session[Symbol.asyncIterator]().next();
      assert.ok(!done, "the session ended");
      this.events.push(event);
      const commits: readonly Commit[] = event.kind === "Commits" ? event.commits : [];
      for (const commit of commits) {
        const last = this.commits.findLast(({ stream }) => stream === commit.stream);
        if (last) assert.equal(commit.position, last.position + 1n);
        this.commits.push(commit);
      }
      if (typeof wanted === "string" ? event.kind === wanted : commits.map(textOf).includes(wanted.text)) return;
    }
  }

  count(kind: Event["kind"]): number {
    return this.events.filter((event) => event.kind === kind).length;
  }
}

async function sendMany(group: Group, count: number): Promise<void> {
  const entries = [];
  for (let index = 0; index < count; index++) {
    entries.push(
      await group.sign(group.id, { kind: "Message", content_type: "text/plain", body: Uint8Array.of(index) }),
    );
  }
  assert.ok((await group.submit(entries)).every((result) => typeof result !== "string"));
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const gathered: T[] = [];
  for await (const item of items) gathered.push(item);
  return gathered;
}

test("tails and writes go on through two handoffs, and the stale invite still works", limit, async ({ signal }) => {
  const link = await cluster.found("Moving", "full");
  const web = {
    home: { server: parseHint(cluster.hearth).server, web: new URL(cluster.web).origin },
    transport: new WebTransport(),
  };
  const members = await Promise.all(
    [direct(), await atHome(), await atHome(web)].map((client) => client.join(link, { signal })),
  );
  const watches = members.map(({ session }) => new Watch(session));
  const watched = Promise.all(watches.map((watch) => watch.until({ text: "the end" })));

  let moving = true;
  const writers = members.map(async ({ group }) => {
    const receipts = [await group.sendText(group.id, "first")];
    while (moving) receipts.push(await setTimeout(20).then(() => group.sendText(group.id, "more")));
    return [...receipts, await group.sendText(group.id, "last")];
  });
  await cluster.owner("handoff", "Moving", cluster.frost);
  await cluster.owner("handoff", "Moving", "--renew");
  moving = false;
  const receipts = (await Promise.all(writers)).flat();
  await cluster.owner("send", "Moving", "the end");
  await watched;

  for (const watch of watches) {
    assert.ok(watch.count("Handoff") >= 1);
    assert.equal(watch.commits.filter(({ header }) => header.class === "Seal").length, 2);
    const written = watch.commits.filter((commit) => ["first", "more", "last"].includes(textOf(commit) ?? ""));
    assert.deepEqual(written.map(({ id }) => id).sort(), receipts.map(({ id }) => id).sort());
  }
  for (const client of [direct(), await atHome()]) {
    const { group, session } = await client.join(link, { signal });
    assert.deepEqual([group.chain?.current.number, group.card?.value.name], [2, "frost"]);
    assert.equal(session.snapshot.streams[0]?.seal?.header.tenure, 1);
  }
});

test("a resume delivers a long gap whole, and pages stop at the floor", limit, async ({ signal }) => {
  const link = await cluster.found("Deep");
  await cluster.owner("send", "Deep", "below the floor");
  const key = new SecretKey();
  const { group, session } = await (await atHome({ key })).join(link);
  const floor = session.snapshot.streams[0]?.member.floor ?? assert.fail();
  await new Watch(session).until("CaughtUp");
  session.close();
  const saved = group.save();

  // After the join, and the card of its home.
  const first = floor + 2n;
  const regret = await group.sign(group.id, { kind: "Message", content_type: "text/plain", body: new Uint8Array() });
  await group.submit([regret]);
  await sendMany(group, 250);
  await sendMany(group, 250);
  await group.write(group.id, { kind: "Retract", position: first, salt_hash: hash.salt(regret.entry.salt) });

  const restored = (await atHome({ key })).restore(saved);
  const watch = new Watch(await restored.resume({ signal }));
  await watch.until("CaughtUp");
  assert.equal(watch.commits.length, 502);
  assert.deepEqual([watch.commits[0]?.position, watch.commits[0]?.purge], [first, first + 501n]);
  const paged = (await all(restored.pages(group.id))).flat();
  assert.equal(paged[0]?.position, floor);
  assert.deepEqual(paged.slice(2), watch.commits);

  const roster = new Map(await all(restored.list(group.id, "Roster")));
  assert.deepEqual(
    [roster.size, roster.get(key.public)?.profile],
    [2, { name: "Tess", home: parseHint(cluster.hearth).server }],
  );
  await assert.rejects(restored.write(group.id, { kind: "Ban", user: key.public }), new Refused("NotAllowed"));
  await assert.rejects(restored.resume(), /already has an open session/);
});

test("pages end at the head that the first one had", limit, async () => {
  const { group, session } = await direct().join(await cluster.found("Growing"));
  session.close();
  const { position } = await group.sendText(group.id, "last");
  const ends: unknown[] = [];
  for await (const page of group.pages(group.id)) {
    if (ends.push(page.at(-1)?.position) < 3) await group.sendText(group.id, "later");
  }
  assert.deepEqual(ends, [position]);
});

test("a session gains a circle, loses it, and ends with a ban", limit, async ({ signal }) => {
  const link = await cluster.found("Circles");
  await cluster.owner("circle", "create", "Circles", "Inner", "--history", "full");
  await cluster.owner("send", "Circles/Inner", "from before");
  const key = new SecretKey();
  const client = await atHome({ key });
  const { group, session } = await client.join(link, { signal });
  const watch = new Watch(session);

  for (const kind of ["Decline", "Accept"] as const) {
    await cluster.owner("add", "Circles/Inner", key.public);
    await watch.until("Offers");
    const offers = await all(group.offers());
    assert.deepEqual([offers.map(({ name }) => name), (await group.snapshot()).streams.length], [["Inner"], 1]);
    const { position } = await group.write(offers[0]?.circle ?? "", { kind });
    assert.equal(position === 0n, kind === "Decline");
    assert.deepEqual(await all(group.offers()), []);
  }
  await watch.until({ text: "from before" });
  await cluster.owner("kick", "Circles/Inner", key.public);
  await watch.until("StreamRemoved");
  await cluster.owner("ban", "Circles", key.public);
  assert.equal((await all(session)).filter(({ kind }) => kind === "StreamRemoved").length, 1);
  await assert.rejects(client.join(link), new Refused("Banned"));
});

test("a tail of messages only skips a join with proof", limit, async ({ signal }) => {
  const link = await cluster.found("Quiet");
  const { session } = await direct().join(link, { signal, mode: "Messages", screen: 0 });
  const other = await direct().join(link, { signal });
  await other.group.sendText(other.group.id, "hello");
  for await (const event of session) {
    assert.notEqual(event.kind, "Reconnecting");
    if (event.kind !== "Commits" || !event.commits.map(textOf).includes("hello")) continue;
    assert.equal(event.state.members, 3n);
    return;
  }
  assert.fail("the session ended");
});

test("a wrong clock, a dead invite and a taken handle", limit, async ({ signal, mock }) => {
  const link = await cluster.found("Clocks");
  const now = Date.now.bind(Date);
  for (const errorMs of [-86_400_000, 86_400_000]) {
    const clock = mock.method(Date, "now", () => now() + errorMs);
    const { group } = await direct().join(link, { signal });
    assert.equal((await group.sendText(group.id, "on time")).stream, group.id);
    clock.mock.restore();
  }
  await cluster.owner("invite", "revoke", "Clocks", link);
  await assert.rejects(direct().join(link), new Refused("InviteInvalid"));
  const taken = direct({ home: parseHint(cluster.hearth) }).register("watcher");
  await assert.rejects(taken, new Declined({ kind: "HandleTaken" }));
});

test("a fast clock's first joins are void before they are signed anew", limit, async ({ signal, mock }) => {
  const link = await cluster.found("Hasty");
  const now = Date.now.bind(Date);
  const sent: Addressed[] = [];
  const transport: Transport = {
    addresses: (server) => pinned.addresses(server),
    call(call) {
      const request = decodeMessage(Request, call.body.subarray(1));
      const operation = request.kind === "Ask" ? request.value.value.operation : null;
      if (operation?.kind === "Open") sent.push(...operation.joins);
      return pinned.call(call);
    },
  };
  // Just too fast, so that the first join is in time a moment later.
  mock.method(Date, "now", () => now() + 184_000);
  const { group } = await direct({ transport }).join(link, { signal });
  await group.write(group.id, { kind: "Leave" });
  await assert.rejects(group.sendText(group.id, "from outside"), new NotMember());
  await setTimeout(5500);
  assert.deepEqual(await group.submit(sent.slice(0, 1)), ["DeadlineTooFar"]);
});

test("a home that the roster does not name is passed over", limit, async ({ signal }) => {
  const key = new SecretKey();
  const { group } = await direct({ key }).join(await cluster.found("Homeless"), { signal });
  const home = parseHint(cluster.hearth);
  const saved = group.save();
  assert.equal((await (await atHome({ key })).restore(saved).snapshot()).streams.length, 1);

  const onlyHome: Transport = {
    addresses: ({ server }) => (server === home.server ? home.addresses : []),
    call: (call) => pinned.call(call),
  };
  const cornered = direct({ key, home, transport: onlyHome, timeLimitMs: 4000 }).restore(saved);
  await assert.rejects(cornered.snapshot(), /WrongHome/);
  const moved = (await atHome({ key })).restore(saved);
  await moved.write(group.id, { kind: "SetProfile", value: { name: "Tess", home: home.server } });
  assert.equal((await cornered.snapshot()).streams.length, 1);
});

test("a server with another key is not spoken to", limit, async () => {
  const link = parseLink(await cluster.found("Pinned"));
  const hints = [{ ...parseHint(cluster.ember), server: new SecretKey().public }];
  await assert.rejects(direct({ timeLimitMs: 2000 }).join(formatLink({ ...link, hints })), /another server's key/);
});

test("a lying home is passed over, and only lies give no answer at all", limit, async ({ signal }) => {
  const link = await cluster.found("Lies");
  const home = parseHint(cluster.hearth).server;
  let [lies, everyoneLies] = [0, false];
  const transport = meddling(async function* (call, body) {
    for await (const chunk of body) {
      // A snapshot may come behind the chain. Its byte 50 is inside the request's hash.
      const start = chunk[4] === 0 ? 4 + Buffer.from(chunk).readUInt32LE() : 0;
      const lie = (call.server === home || everyoneLies) && chunk[start + 4] === 2;
      if (lie) lies++;
      yield chunk.map((byte, index) => (lie && index === start + 50 ? byte ^ 1 : byte));
    }
  });
  const key = new SecretKey();
  const { group } = await (await atHome({ key, transport })).join(link, { signal });
  assert.equal(lies, 1);
  everyoneLies = true;
  const error = await direct({ key, transport, timeLimitMs: 4000 })
    .restore(group.save())
    .snapshot()
    .catch((cause) => cause);
  assert.ok(error instanceof Unreachable && error.errors.some(({ cause }) => cause instanceof Lie), String(error));
});

test("a write whose receipts are lost is unknown, and then lands once", limit, async ({ signal }) => {
  const link = await cluster.found("Lost");
  let losing = false;
  const transport = meddling(async function* (_, body) {
    for await (const chunk of body) {
      if (losing && chunk[4] === 1) throw new Error("the connection broke");
      yield chunk;
    }
  });
  const { group, session } = await direct({ transport, timeLimitMs: 4000 }).join(link, { signal });
  losing = true;
  const error = await group.sendText(group.id, "once").catch((cause) => cause);
  assert.ok(error instanceof OutcomeUnknown);
  losing = false;
  const [receipt] = await group.submit(error.entries);
  await group.sendText(group.id, "the end");
  const watch = new Watch(session);
  await watch.until({ text: "the end" });
  const landed = watch.commits.filter((commit) => textOf(commit) === "once");
  assert.deepEqual(
    landed.map(({ stream, position, id, header }) => ({ stream, position, id, index: header.position })),
    [receipt],
  );
});

test(
  "a direct tail stays put until its home is back and rested, and returns with no gap",
  limit,
  async ({ signal, mock }) => {
    const link = await cluster.found("Detour");
    const home = parseHint(cluster.hearth).server;
    let [isDown, skippedMs, lastServer, homeCalls] = [false, 0, "", 0];
    for (const clock of [Date, performance]) {
      const now = clock.now.bind(clock);
      mock.method(clock, "now", () => now() + skippedMs);
    }
    mock.method(Math, "random", () => 0.5);
    const transport = meddling(async function* (call, body) {
      if (call.server === home) call.signal.addEventListener("abort", () => homeCalls++);
      if (isDown && call.server === home) throw new Error("the home is down");
      lastServer = call.server;
      yield* body;
    });
    const client = await atHome({ transport, spotCheckAfterMs: Infinity });
    isDown = true;
    const { group, session } = await client.join(link, { signal });
    const watch = new Watch(session);
    await watch.until("CaughtUp");

    /** How often the tail is reopened once that much time has passed, and a write has had the home checked. */
    async function reopenedAfter(seconds: number): Promise<number> {
      const [before, checked, text] = [watch.count("Snapshot"), homeCalls, `at ${skippedMs}`];
      skippedMs += seconds * 1000;
      // Sets the clock.
      await group.snapshot();
      while (homeCalls === checked) await setTimeout(10);
      await group.sendText(group.id, text);
      await watch.until({ text });
      if (watch.count("CaughtUp") < watch.count("Snapshot")) await watch.until("CaughtUp");
      return watch.count("Snapshot") - before;
    }
    for (const seconds of [5, 5, 45, 1440]) assert.equal(await reopenedAfter(seconds), 0);
    isDown = false;
    assert.deepEqual([await reopenedAfter(5), lastServer, watch.count("Reconnecting")], [1, home, 0]);
    // One that fails again so soon is rested for 45 s.
    isDown = true;
    assert.equal(await reopenedAfter(5), 1);
    isDown = false;
    assert.equal(await reopenedAfter(5), 0);
    assert.deepEqual([await reopenedAfter(45), lastServer], [1, home]);
    assert.equal(await reopenedAfter(10_000), 0);
  },
);

test("a tail outlives a frozen home and then a killed replica", limit, async ({ signal }) => {
  const link = await cluster.found("Faults");
  const ember = parseHint(cluster.ember).server;
  let lastAddress = "";
  const transport = meddling((call, body) => {
    if (call.server === ember) lastAddress = call.address;
    return body;
  });
  const { group, session } = await (await atHome({ transport })).join(link, { signal });
  const watch = new Watch(session);
  await watch.until("CaughtUp");

  process.kill(cluster.hearthProcess, "SIGSTOP");
  try {
    await group.sendText(group.id, "past the home");
    await watch.until({ text: "past the home" });
    assert.equal(watch.count("Reconnecting"), 1);
    const inUse = parseHint(cluster.ember).addresses.indexOf(lastAddress);
    process.kill(cluster.emberProcesses[inUse] ?? assert.fail(), "SIGKILL");
    await group.sendText(group.id, "past the replica");
    await watch.until({ text: "past the replica" });
  } finally {
    process.kill(cluster.hearthProcess, "SIGCONT");
  }
});

test("a group that its server has stopped is not called unreachable", limit, async () => {
  let stopped = false;
  const transport: Transport = {
    addresses: (server) => pinned.addresses(server),
    async *call(call: Call) {
      // A frame of two bytes: `Problem`, `Stopped`. The chain is still served.
      if (stopped && call.body[1] !== 0) yield Uint8Array.of(2, 0, 0, 0, 7, 7);
      else yield* pinned.call(call);
    },
  };
  const { group, session } = await direct({ transport }).join(await cluster.found("Stopped"));
  session.close();
  stopped = true;
  await assert.rejects(group.snapshot(), Stopped);
});

test("the largest message arrives whole, and one byte more is not sent", limit, async ({ signal }) => {
  const { group, session } = await (await atHome({})).join(await cluster.found("Large"), { signal });
  const text = "x".repeat(60 << 10);
  await assert.rejects(group.sendText(group.id, `${text}x`), RangeError);
  await group.sendText(group.id, text);
  await new Watch(session).until({ text });
});

for (const mode of ["Messages", "Heads"] as const) {
  for (const isOnline of [false, true]) {
    test(`a user's own removal comes once although they return: ${mode}, online: ${isOnline}`, limit, async () => {
      const [name, key] = [`Return-${mode}-${isOnline}`, new SecretKey()];
      const link = await cluster.found(name, "full");
      const { group, session } = await direct({ key }).join(link, { mode });
      const [delivered, noticed]: [bigint[], bigint[]] = [[], []];
      const read = async (from: Session, isLast: (event: Event) => boolean) => {
        for await (const event of from) {
          if (event.kind === "Commits") noticed.push(...event.notices.map(({ position }) => position));
          if (event.kind === "Commits") delivered.push(...event.commits.map(({ position }) => position));
          if (isLast(event)) break;
        }
      };
      const { group: other, session: unread } = await direct().join(link);
      unread.close();
      const { position } = await other.sendText(group.id, "after a skip");
      const kicked = position + 1n;
      if (isOnline) await cluster.owner("kick", name, key.public);
      // Online, the application stops before it gets `StreamRemoved`.
      const end = isOnline ? kicked : position;
      await read(session, (event) => event.kind === "Commits" && event.state.head.position >= end);
      if (isOnline) assert.deepEqual(noticed, [kicked]);
      else await cluster.owner("kick", name, key.public);
      await read(await group.join(parseLink(link), { mode }), ({ kind }) => kind === "CaughtUp");
      await read(await group.resume(), ({ kind }) => kind === "CaughtUp");
      const since = delivered.filter((one) => one >= kicked).map((one) => Number(one - kicked));
      assert.deepEqual(since.sort(), [0, 1]);
    });
  }
}
