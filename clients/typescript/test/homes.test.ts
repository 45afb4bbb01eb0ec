// What a session makes of its home, against real servers. The client's own transport plays the bad homes.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { type Call, Client, parseHint, SecretKey, Withheld } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { IDLE, pinned, resident, WAITING } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };

// Each waits out the grace, so they run side by side.
describe("spot checks", { concurrency: true }, () => {
  test("a home that omits a stream's commits is caught, and gone around", limit, async ({ signal }) => {
    let omitted = "";
    const user = await resident(cluster, "Omitting", signal, {}, async function* (frames) {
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
    const user = await resident(cluster, "Stalling", signal, options, async function* (frames, call) {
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
    const user = await resident(cluster, "Hiding", signal, { spotCheckAfterMs: 300 }, async function* (frames, call) {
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
      const user = await resident(
        cluster,
        `Late${delayMs}`,
        signal,
        { spotCheckAfterMs: 300 },
        async function* (frames, call) {
          for await (const frame of frames) {
            if (frame.kind === "Tail") yield IDLE;
            yield frame.kind === "Tail" ? await setTimeout(delayMs, frame, call) : frame;
          }
        },
      );
      await user.group.sendText(user.group.id, "late");
      await user.until(() => user.texts.includes("late"));
      assert.deepEqual(
        user.only("Reconnecting").map(({ cause }) => cause),
        causes,
      );
    });
  }

  test("an honest home passes them all, through circles, a removal and a handoff", limit, async ({ signal }) => {
    const user = await resident(cluster, "Honest", signal, { spotCheckAfterMs: 50 });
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
    // A home passes a group's checks on once a second.
    while (user.count("home Check") <= 20) await setTimeout(100, null, { signal });
    assert.deepEqual([user.only("Reconnecting"), user.count("direct Open"), user.texts.length], [[], 0, 41]);
    assert.deepEqual([user.only("Handoff").length, user.only("StreamRemoved").length], [1, 1]);
    assert.ok(user.count("direct Chain") > 0, `${user.requests}`);
  });

  test("a home that only says to wait is gone around, also by the next request", limit, async ({ signal }) => {
    let isHolding = false;
    const user = await resident(cluster, "Holding", signal, { timeLimitMs: 10_000 }, async function* (frames, call) {
      while (isHolding) yield await setTimeout(100, { kind: "Status", value: { kind: "Waiting" } } as const, call);
      yield* frames;
    });
    isHolding = true;
    for (const text of ["first", "second"]) await user.group.sendText(user.group.id, text);
    assert.equal(user.count("home Submit"), 1);
  });
});

test("a join is one request, and a reconnect is one more", limit, async ({ signal }) => {
  const user = await resident(cluster, "Single", signal);
  await user.until(() => user.only("CaughtUp").length === 1);
  assert.deepEqual(user.requests, ["home Register", "home Open"]);
  user.session.reconnect();
  await user.until(() => user.only("CaughtUp").length === 2);
  assert.deepEqual([user.requests.slice(2), user.only("Reconnecting")], [["home Open"], []]);
});

test("a tail stays open through an outage, and tells of its start and its end", limit, async ({ signal }) => {
  const user = await resident(cluster, "Outage", signal, { timeLimitMs: 60_000 });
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
  // The home may have asked the user to find out for it whether the authority is up.
  const own = user.requests.filter((request) => request !== "direct Attest" && request !== "home Reached");
  assert.deepEqual(own, ["home Register", "home Open", "home Submit"]);
});

test("a home is not left for a page of a gap that it holds for most of a time limit", limit, async ({ signal }) => {
  const user = await resident(cluster, "Queued", signal, { timeLimitMs: 10_000 }, async function* (frames, { lane }) {
    for (let second = 0; lane === "history" && second < 8; second++) yield await setTimeout(1000, WAITING);
    for await (const frame of frames) yield frame.kind === "Tail" ? IDLE : frame;
  });
  const { link } = await user.owner("invite", "create", "Queued");
  const { group, session } = await new Client({ key: new SecretKey(), transport: pinned }).join(link, { signal });
  session.close();
  await Promise.all([...Array(250).keys()].map((index) => group.sendText(group.id, `${index}`)));
  user.session.reconnect();
  await user.until(() => user.texts.length === 250, 30_000);
  assert.deepEqual([user.count("home Read"), user.requests.filter((it) => it.startsWith("direct"))], [1, []]);
});

test("a change of home that goes direct brings its addresses, and is one request", limit, async ({ signal }) => {
  const { group, session, requests } = await resident(cluster, "Moving", signal);
  session.close();
  await group.write(group.id, { kind: "SetProfile", value: { name: "", home: null } });
  // The home is refused from here on.
  await group.snapshot();
  requests.length = 0;
  await group.write(group.id, { kind: "SetProfile", value: { name: "", home: parseHint(cluster.hearth).server } });
  assert.deepEqual(requests, ["direct Submit", "direct Submit"]);
  const { page } = await group.read(group.id, { kind: "Before", end: 2n ** 53n, count: 1 });
  assert.equal(page[0]?.entry?.content.kind, "Home");
});

test("a join that goes around a home makes it known, with no call to it", limit, async ({ signal }) => {
  const [key, home, link] = [new SecretKey(), parseHint(cluster.hearth), await cluster.found("Restarting")];
  let isDown = false;
  async function* call(call: Call) {
    if (isDown && call.server === home.server) throw new Error("refused");
    yield* pinned.call(call);
  }
  const client = new Client({ key, home, transport: { addresses: pinned.addresses, call } });
  await client.register(key.public.slice(0, 16));
  isDown = true;
  const { group, session } = await client.join(link, { signal });
  session.close();
  const contents = [];
  for await (const page of group.pages(group.id)) contents.push(...page.map(({ entry }) => entry?.content));
  assert.deepEqual(contents.at(-1), { kind: "Home", home: home.server, contacts: [{ kind: "Hint", value: home }] });
});

test("a join that was given up does not undo a leave", limit, async ({ signal }) => {
  const link = await cluster.found("Abandoned");
  const [kept, giveUp] = [[] as Call[], new AbortController()];
  async function* call(call: Call) {
    const request = decodeMessage(Request, call.body.subarray(1));
    const operation = request.kind === "Ask" && request.value.value.operation;
    if (kept.length === 0 && operation && operation.kind === "Open" && operation.joins.length > 0) {
      kept.push(call);
      giveUp.abort();
    } else yield* pinned.call(call);
  }
  const client = new Client({ key: new SecretKey(), transport: { addresses: pinned.addresses, call } });
  await assert.rejects(client.join(link, { signal: giveUp.signal }));
  const { group, session } = await client.join(link, { signal });
  session.close();
  await group.write(group.id, { kind: "Leave" });
  for (const call of kept) for await (const _ of pinned.call({ ...call, signal })) break;
  assert.deepEqual([kept.length, (await group.snapshot()).streams], [1, []]);
});
