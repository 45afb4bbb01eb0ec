// The outbox lands each item once and in order, on real servers.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Requester } from "../src/client/requester.js";
import { Client, type Group, NotSent, parseHint, SecretKey, type Store, type Transport } from "../src/index.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 180_000 };
let groups = 0;

/** So that a test can outwait an entry's deadline. */
function shortenDeadlines({ mock }: TestContext): () => Promise<void> {
  mock.method(Requester.prototype, "deadline", function (this: Requester) {
    return this.time.guess() + 4;
  });
  return () => setTimeout(7000);
}

async function scene(context: TestContext, history = "full") {
  const [name, key] = [`Outbox-${groups++}`, new SecretKey()];
  const link = await cluster.found(name, history);
  const home = parseHint(cluster.hearth);
  const first = new Client({ key, transport: pinned, home });
  await first.register(name);
  const { group, session } = await first.join(link);
  session.close();
  let stored = group.save();
  /** A process, which dies in place of its store's update of that number. */
  const start = async (diesAt = Infinity) => {
    const process = { isOnline: true, updates: 0, died: () => {} };
    const dead = new Promise<void>((resolve) => {
      process.died = resolve;
    });
    const store: Store = {
      read: async () => stored,
      async update(change) {
        if (++process.updates >= diesAt) await new Promise(process.died);
        stored = change(stored);
      },
    };
    const transport: Transport = {
      addresses: (server) => pinned.addresses(server),
      call: (call) => pinned.call(process.isOnline ? call : { ...call, signal: AbortSignal.abort() }),
    };
    const own = await new Client({ asksBeforeRepeating: false, key, transport, home }).open(store, assert.fail);
    context.after(() => own.outbox.close());
    return Object.assign(process, { dead, store, group: own, outbox: own.outbox });
  };
  const texts = async () => (await cluster.lines("owner", "history", name)).flatMap(({ text }) => text ?? []);
  return { name, link, first, user: key.public, stream: group.id, start, texts };
}

async function settled({ outbox }: Pick<Group, "outbox">): Promise<void> {
  await Promise.all(outbox.items().map(({ id }) => outbox.landed(id)));
}

test("a crash at any moment doubles nothing, before the deadline or long after it", limit, async (context) => {
  const outwait = shortenDeadlines(context);
  const crash = async (diesAt: number, isLate: boolean) => {
    const { stream, start, texts } = await scene(context);
    const work = async ({ outbox }: Pick<Group, "outbox">) => {
      await Promise.all(["a", "b"].map((id) => outbox.addText(id, stream, id)));
      await outbox.addText("inside", await outbox.createCircle("circle", "Match"), "inside");
      await outbox.addText("c", stream, "c");
      await settled({ outbox });
    };
    const doomed = await start(diesAt);
    await Promise.race([doomed.dead, work(doomed)]);
    if (isLate) await outwait();
    const next = await start();
    await work(next);
    assert.deepEqual(await texts(), ["a", "b", "c"], `at update ${diesAt}`);
    const { streams } = await next.group.snapshot();
    assert.deepEqual(
      streams.slice(1).map(({ state }) => state.tip.messages),
      [1n],
    );
  };
  for (const isLate of [false, true]) await Promise.all([1, 2, 3, 4, 5, 6].map((diesAt) => crash(diesAt, isLate)));
});

test(
  "what was written offline lands after a restart and a handoff, sent by two tabs at once",
  limit,
  async (context) => {
    const outwait = shortenDeadlines(context);
    const { name, stream, start, texts } = await scene(context);
    const away = await start(3);
    await away.group.snapshot();
    away.isOnline = false;
    const ids = Array.from({ length: 300 }, (_, number) => `${number}`);
    await Promise.all(ids.map((id) => away.outbox.addText(id, stream, id)));
    assert.equal(away.outbox.items().filter(({ status }) => status === "Waiting").length, 300);
    await Promise.all([outwait(), cluster.owner("handoff", name, cluster.frost)]);
    await Promise.all([start().then(settled), start().then(settled)]);
    assert.deepEqual(await texts(), ids);
  },
);

test("two tabs that add one id at once send it once", limit, async (context) => {
  const { stream, start, texts } = await scene(context);
  const tabs = [await start(), await start()];
  const ids = ["a", "b", "c", "d"];
  for (const id of ids)
    await Promise.all(tabs.map(({ outbox }) => outbox.addText(id, stream, id).then(() => outbox.landed(id))));
  assert.deepEqual(await texts(), ids);
});

test(
  "a message that landed unseen is not sent again once purged, nor if it is out of sight",
  limit,
  async (context) => {
    const outwait = shortenDeadlines(context);
    const unseen = async (isKicked: boolean) => {
      const { name, link, first, user, stream, start, texts } = await scene(context, "since-join");
      const doomed = await start(3);
      await doomed.outbox.addText("a", stream, "a");
      await doomed.dead;
      if (isKicked) await cluster.owner("kick", name, user).then(async () => (await first.join(link)).session.close());
      else await cluster.owner("purge", name, `${doomed.outbox.get("a")?.position}`);
      await outwait();
      const { outbox } = await start();
      await outbox.landed("a").catch(() => {});
      return [outbox.get("a")?.failure, await texts()];
    };
    assert.deepEqual(await Promise.all([false, true].map(unseen)), [
      [null, []],
      ["Unknown", ["a"]],
    ]);
  },
);

test("a refusal fails one item, which can be retried or discarded", limit, async (context) => {
  const { name, link, first, user, stream, start, texts } = await scene(context);
  const { outbox } = await start();
  await cluster.owner("kick", name, user);
  for (const id of ["a", "b"]) await outbox.addText(id, stream, id);
  await assert.rejects(outbox.landed("b"), (error) => error instanceof NotSent && error.item?.failure === "NotMember");
  (await first.join(link)).session.close();
  await Promise.all([outbox.discard("a"), outbox.retry("b"), outbox.addText("a", stream, "again")]);
  await settled({ outbox });
  assert.deepEqual(await texts(), ["b"]);
  await outbox.add("ban", stream, { kind: "Ban", user: new SecretKey().public });
  await assert.rejects(outbox.landed("ban"), NotSent);
  await cluster.owner("role", name, user, "moderator");
  await outbox.retry("ban").then(() => outbox.landed("ban"));
  await assert.rejects(outbox.add("leave", stream, { kind: "Leave" }), RangeError);
  await assert.rejects(outbox.addText("bad", "no stream", ""), RangeError);
  outbox.close();
  await Promise.all(Array.from({ length: 1024 }, (_, id) => outbox.addText(`${id}`, stream, "")));
  await assert.rejects(outbox.addText("one more", stream, ""), /1024 entries are waiting/);
});

test("a crash while a message is handled delivers that one again, and no earlier one", limit, async (context) => {
  const { name, stream, start } = await scene(context);
  for (const text of ["a", "b", "c"]) await cluster.owner("send", name, text);
  const handleUpTo = async (last: string) => {
    const [{ group, outbox }, seen] = [await start(), [] as string[]];
    for await (const { id, text } of (await group.resume()).texts()) {
      seen.push(text);
      await outbox.add(id, stream, { kind: "Message", content_type: "answer", body: new Uint8Array() });
      if (text === last) break;
    }
    await settled(group);
    return seen;
  };
  assert.deepEqual(
    [await handleUpTo("b"), await handleUpTo("c")],
    [
      ["a", "b"],
      ["b", "c"],
    ],
  );
});

test("what a declared loss takes is sent again, once", { timeout: 300_000 }, async (context) => {
  const outwait = shortenDeadlines(context);
  const { stream, start, texts } = await scene(context);
  const early = await start();
  const say = (id: string) => early.outbox.addText(id, stream, id).then(() => early.outbox.landed(id));
  await say("kept");
  const restore = await cluster.backUpEmber();
  for (const id of ["a", "b"]) await say(id);
  await early.group.persist();
  for (const isLate of [true, false]) {
    await Promise.all([restore(), isLate && outwait()]);
    const { group, outbox } = await start();
    // The home may have yet to hear of this loss.
    await group.snapshot();
    const { loss } = group.chain?.current ?? assert.fail();
    const isRepeated = () => (outbox.get("b")?.position ?? 0n) >> 40n === BigInt(loss);
    if (!isRepeated()) await new Promise((resolve) => outbox.onChange(() => isRepeated() && resolve(null)));
    assert.deepEqual([await texts(), group.lost()], [["kept", "a", "b"], []]);
    await group.persist();
  }
});

test("a write that is the first to meet a loss lands behind what was lost", { timeout: 300_000 }, async (context) => {
  const { stream, start, texts } = await scene(context);
  const { outbox } = await start();
  const say = (id: string) => outbox.addText(id, stream, id).then(() => outbox.landed(id));
  await say("kept");
  const restore = await cluster.backUpEmber();
  for (const id of ["a", "b"]) await say(id);
  await restore();
  await say("later");
  assert.deepEqual(await texts(), ["kept", "a", "b", "later"]);
});

test("a tab that slept through 1,024 ids sends none again, and its own come last", limit, async (context) => {
  const { stream, start, texts } = await scene(context);
  const [asleep, busy] = [await start(), await start()];
  asleep.outbox.close();
  await asleep.outbox.addText("early", stream, "early");
  await busy.group.persist().then(() => settled(busy));
  const ids = Array.from({ length: 1024 }, (_, number) => `${number}`);
  await Promise.all(ids.map((id) => busy.outbox.addText(id, stream, id)));
  await settled(busy);
  busy.outbox.close();
  await busy.outbox.addText("question", stream, "question");
  await asleep.outbox.addText("answer", stream, "answer");
  await start().then(settled);
  assert.deepEqual((await texts()).slice(1 + ids.length), ["question", "answer"]);
});

test("a message does not overtake one that another tab has signed meanwhile", limit, async (context) => {
  const { first, stream, start, texts } = await scene(context);
  const doomed = await start();
  await doomed.group.snapshot();
  doomed.isOnline = false;
  const signed = doomed.outbox.addText("question", stream, "question");
  const other = first.restore(doomed.group.save());
  await signed.then(() => doomed.outbox.close());
  // So that its own signing has another deadline.
  await setTimeout(2000).then(() => other.snapshot());
  other.keepIn(doomed.store);
  await other.outbox.addText("answer", stream, "answer");
  await settled(other);
  assert.deepEqual(await texts(), ["question", "answer"]);
});
