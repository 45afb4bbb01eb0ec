// Each position comes once and in order: across new circles, removals, returns, restarts and `close()`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { mergedChoice } from "../src/client/follows.js";
import { type Cursor, cursorAfter, isDue, merged, type Progress } from "../src/client/progress.js";
import { startOf } from "../src/client/start.js";
import {
  Client,
  type Event,
  type Group,
  parseLink,
  Refused,
  SecretKey,
  type Session,
  type Snapshot,
  type Transport,
} from "../src/index.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";
import { shown, vectors } from "./vectors.js";

function progress(value: [number, number] | { left: [number, number] } | null): Progress {
  if (Array.isArray(value)) return { commits: BigInt(value[0]), messages: BigInt(value[1]) };
  return value ? { ...(progress(value.left) as Cursor), isLeft: true } : undefined;
}

for (const { name, mode, jumps = [], before, range, has, counted, after, delivered } of vectors("cursors").steps) {
  test(`steps: ${name}`, () => {
    const [from, commits] = [progress(before) as Cursor, has.map((it: number) => ({ position: BigInt(it) }))];
    const made = jumps.map((it: Record<string, number>) => ({
      index: BigInt(it.index ?? 0),
      position: BigInt(it.position ?? 0),
    }));
    const to = cursorAfter(from, mode, BigInt(range[0]), BigInt(range[1]), commits, made);
    const due = has.filter((it: number) => isDue(from, to, BigInt(it), counted.includes(it)));
    assert.deepEqual([to, due], [progress(after), delivered]);
  });
}

for (const { name, base, ours, theirs, merged: expected } of vectors("cursors").merges) {
  test(`merges: ${name}`, () => {
    assert.deepEqual(merged(progress(base), progress(ours), progress(theirs)), progress(expected));
  });
}

for (const { name, ours, unsaved, theirs, merged: expected } of vectors("cursors").follows)
  test(`follows: ${name}`, () => assert.equal(mergedChoice(ours, unsaved, theirs), expected));

for (const { name, floor, first, joined, end, cursor, resumed, screen, left, kind, start } of vectors("starts").cases) {
  test(`starts: ${name}`, () => {
    const admission = {
      floor: BigInt(floor),
      first: BigInt(first ?? joined),
      joined: BigInt(joined),
      end: BigInt(end),
    };
    const found = startOf(admission, progress(cursor ?? (left && { left })), resumed, BigInt(screen));
    assert.deepEqual([found.kind, shown([found.cursor.commits, found.cursor.messages])], [kind, start]);
  });
}

const limit = { timeout: 120_000 };
let groups = 0;

/** An application that stores positions, and checks each event against those before it. */
class App {
  readonly positions = new Map<string, bigint[]>();
  /** The position that must come next, in each stream that the user has been in since it last delivered. */
  private readonly due = new Map<string, bigint>();
  private snapshot: Snapshot | undefined;

  take(event: Event): void {
    if (event.kind === "Snapshot") this.snapshot = event.snapshot;
    if (event.kind === "StreamRemoved") this.due.delete(event.stream);
    const views = this.snapshot?.streams ?? [];
    if (event.kind === "CaughtUp") {
      assert.deepEqual(this.due, new Map(views.map(({ state: { head } }) => [head.stream, head.position + 1n])));
    }
    if (event.kind !== "Commits") return;
    const { stream } = event;
    const kept = this.positions.get(stream) ?? [];
    this.positions.set(stream, kept);
    for (const { position } of event.commits) {
      assert.ok(position > (kept.at(-1) ?? -1n), `${position} comes again`);
      const joined = views.find(({ state }) => state.head.stream === stream)?.member.joined ?? -1n;
      if (this.due.has(stream)) assert.equal(position, this.due.get(stream));
      else assert.ok(position <= joined, `it starts at ${position}, after the admission at ${joined}`);
      this.due.set(stream, position + 1n);
      kept.push(position);
    }
  }

  /** Reads up to the first event that `isLast`, and leaves the session open. */
  async until(session: Session, isLast: (event: Event) => boolean): Promise<void> {
    for (;;) {
      const { value, done } = await session[Symbol.asyncIterator]().next();
      assert.ok(!done, "the session ended");
      this.take(value);
      if (isLast(value)) return;
    }
  }

  catchUp(session: Session): Promise<void> {
    return this.until(session, ({ kind }) => kind === "CaughtUp");
  }

  reach(session: Session, stream: string, position: bigint): Promise<void> {
    return this.until(session, () => this.positions.get(stream)?.at(-1) === position);
  }
}

/** A group with a circle, a moderator of both, and a user who has read the group-wide stream. */
async function scene(history: string, transport: Transport = pinned) {
  const name = `Cursors-${groups++}`;
  const link = parseLink(await cluster.found(name, history));
  const { circle } = await cluster.owner("circle", "create", name, "Inner", "--history", history);
  const inner = parseLink((await cluster.owner("invite", "create", `${name}/Inner`)).link);
  const [key, modKey] = [new SecretKey(), new SecretKey()];
  const enter = async (group: Group, stream: string) => (await group.join(stream === circle ? inner : link)).close();
  const device = (key: SecretKey) => new Client({ key, transport: pinned }).group(link.group, link.hints);
  const [mod, elsewhere] = [device(modKey), device(key)];
  for (const stream of [link.group, circle]) await enter(mod, stream);
  for (const place of [name, `${name}/Inner`]) await cluster.owner("role", place, modKey.public, "moderator");
  const client = new Client({ key, transport });
  const [group, app] = [client.group(link.group, link.hints), new App()];
  const session = await group.join(link);
  await app.catchUp(session);
  return {
    client,
    group,
    session,
    app,
    link,
    circle: circle as string,
    /** On another device. */
    enter: (stream: string) => enter(elsewhere, stream),
    kick: async (stream: string) => (await mod.write(stream, { kind: "Kick", user: key.public })).position,
    async post(stream: string, count: number): Promise<bigint> {
      const receipts = await Promise.all(Array.from({ length: count }, () => mod.sendText(stream, "text")));
      return receipts.at(-1)?.position ?? assert.fail();
    },
  };
}

test("a state that is saved after any number of a join's events skips and repeats nothing", limit, async () => {
  const { session, link, post } = await scene("since-join");
  session.close();
  for (let events = 0; events < 4; events++) {
    const client = new Client({ key: new SecretKey(), transport: pinned });
    const [group, app] = [client.group(link.group, link.hints), new App()];
    const first = await group.join(link);
    for (let count = 0; count < events; count++) await app.until(first, () => true);
    const saved = group.save();
    first.close();
    await post(group.id, 60);
    const next = await client.restore(saved).resume();
    await app.catchUp(next);
    next.close();
    assert.equal(app.positions.get(group.id)?.length, 61);
  }
});

test("a merge keeps another process's reading, and the open session still delivers it", limit, async () => {
  const { client, group, session, app, post } = await scene("since-join");
  const other = client.restore(group.save());
  const last = await post(group.id, 3);
  const delivered = async (reader: Group) => {
    const [next, positions] = [await reader.resume(), [] as bigint[]];
    for await (const event of next) {
      if (event.kind === "Commits") positions.push(...event.commits.map(({ position }) => position));
      if (event.kind === "CaughtUp") break;
    }
    return positions;
  };
  assert.deepEqual(await delivered(other), [last - 2n, last - 1n, last]);
  group.merge(other.save());
  assert.deepEqual(await delivered(client.restore(group.save())), []);
  await app.reach(session, group.id, last);
  session.close();
});

test("a new circle starts no later than the admission", limit, async () => {
  const { session, app, circle, enter, post } = await scene("since-join");
  await enter(circle);
  await app.reach(session, circle, await post(circle, 60));
  session.close();
  assert.equal(app.positions.get(circle)?.length, 61);
});

test("a return while a gap is read leaves no hole before CaughtUp", limit, async () => {
  const { group, session, app, circle, enter, kick, post } = await scene("since-join");
  await enter(circle);
  await app.catchUp(session);
  session.close();
  await post(circle, 300);
  const next = await group.resume();
  await kick(circle);
  await enter(circle);
  await app.catchUp(next);
  next.close();
});

test("a return to the whole history repeats nothing, in one session or after a restart", limit, async () => {
  const { client, group, session, app, link, circle, enter, kick, post } = await scene("full");
  await enter(circle);
  await app.catchUp(session);
  await kick(circle);
  await app.until(session, ({ kind }) => kind === "StreamRemoved");
  await enter(circle);
  await app.reach(session, circle, await post(circle, 1));

  const kicked = await kick(group.id);
  for await (const event of session) app.take(event);
  const next = await client.restore(group.save()).join(link);
  await app.catchUp(next);
  next.close();
  assert.equal(app.positions.get(group.id)?.at(-1), kicked + 1n);
});

for (const mode of ["Messages", "Heads"] as const) {
  for (const history of ["full", "since-join"]) {
    test(`what a session of ${mode} skipped before a removal comes after a return: ${history}`, limit, async () => {
      const { client, group, session, link, enter, kick, post } = await scene(history);
      session.close();
      const light = await group.resume({ mode });
      const first = await post(group.id, 1);
      (await new Client({ key: new SecretKey(), transport: pinned }).group(group.id, link.hints).join(link)).close();
      await post(group.id, 3);
      const kicked = await kick(group.id);
      const [delivered, noticed]: [bigint[], bigint[]] = [[], []];
      const take = (event: Event) => {
        if (event.kind !== "Commits") return;
        delivered.push(...event.commits.map(({ position }) => position));
        noticed.push(...event.notices.map(({ position }) => position));
      };
      for await (const event of light) take(event);
      assert.deepEqual(noticed, [kicked]);
      const early = delivered.length;
      await enter(group.id);
      for await (const event of await client.restore(group.save()).resume()) {
        take(event);
        if (event.kind === "CaughtUp") break;
      }
      const all = Array.from({ length: 7 }, (_, offset) => first + BigInt(offset));
      if (history === "full")
        assert.deepEqual(
          delivered.sort((a, b) => Number(a - b)),
          all,
        );
      else assert.deepEqual(delivered.slice(early), [kicked + 1n]);
    });
  }
}

test("a return skips no stay that was not delivered, be it the first or a later one", limit, async () => {
  const { client, group, session, app, circle, enter, kick, post } = await scene("full");
  session.close();
  let saved = group.save();
  const read = async () => {
    const next = client.restore(saved);
    const session = await next.resume();
    await app.catchUp(session);
    session.close();
    saved = next.save();
  };
  const stayUnseen = async (count: number) => {
    await enter(circle);
    await post(circle, count);
    const kicked = await kick(circle);
    await enter(circle);
    await read();
    assert.equal(app.positions.get(circle)?.length, Number(kicked) + 2);
  };
  await stayUnseen(1);
  await kick(circle);
  await read();
  await stayUnseen(60);
});

test("stays that no session saw are delivered from the first, however long", limit, async () => {
  const { client, group, session, app, circle, enter, kick, post } = await scene("full");
  session.close();
  const before = await post(circle, 3);
  let kicked = 0n;
  for (const count of [60, 90]) {
    await enter(circle);
    await post(circle, count);
    kicked = await kick(circle);
  }
  await enter(circle);
  const next = await client.restore(group.save()).resume();
  await app.catchUp(next);
  next.close();
  assert.equal(app.positions.get(circle)?.length, Number(kicked - before) + 1);
});

test("a closed session delivers nothing more, and moves no cursor", limit, async () => {
  const { group, session, app, post } = await scene("full");
  session.close();
  const last = await post(group.id, 3);
  const closed = await group.resume();
  await app.until(closed, ({ kind }) => kind === "Snapshot");
  closed.close();
  const next = await group.resume();
  for await (const event of closed) assert.fail(event.kind);
  await app.reach(next, group.id, last);
  next.close();
});

test("clearing the cursors is for the next session, and makes the open one repeat nothing", limit, async () => {
  const { group, session, app } = await scene("full");
  group.clearCursors();
  session.reconnect();
  await app.catchUp(session);
  session.close();
  const [next, anew] = [await group.resume(), new App()];
  await anew.catchUp(next);
  next.close();
  assert.deepEqual(anew.positions, app.positions);
});

for (let seed = 1; seed <= 4; seed++) {
  test(`joins, removals, returns, restarts and outages in a mix: seed ${seed}`, limit, async () => {
    let state = seed;
    const below = (count: number) => {
      state = (state * 48_271) % 2_147_483_647;
      return state % count;
    };
    let outage = new AbortController();
    const transport: Transport = {
      addresses: (server) => pinned.addresses(server),
      call: (call) => pinned.call({ ...call, signal: AbortSignal.any([call.signal, outage.signal]) }),
    };
    const world = await scene(seed % 2 ? "full" : "since-join", transport);
    const { client, app, circle, enter, kick, post } = world;
    let { group, session } = world;
    const streams = [group.id, circle];
    const refusal = (error: unknown) =>
      assert.ok(error instanceof Refused || `${error}`.includes("member"), `${error}`);
    let reading: Promise<void> | null = null;
    /** Handles an event if one comes soon, and otherwise whenever it does. */
    const read = () => {
      reading ??= session[Symbol.asyncIterator]()
        .next()
        .then(({ value, done }) => {
          reading = null;
          if (!done) app.take(value);
        });
      return Promise.race([reading, setTimeout(20)]);
    };
    const restart = async () => {
      session.close();
      await reading;
      group = client.restore(group.save());
      session = await group.resume({ screen: 10 });
    };
    for (let step = 0; step < 80; step++) {
      const [stream, action] = [streams[below(2)] ?? assert.fail(), below(16)];
      if (action < 4) await post(stream, action === 0 ? 210 : 1 + below(15));
      else if (action < 6) await kick(stream).catch(refusal);
      else if (action < 9) await enter(stream).catch(refusal);
      else if (action < 11) await restart().catch(refusal);
      else if (action < 12) {
        outage.abort();
        await read();
        outage = new AbortController();
      } else for (let count = 1 + below(8); count > 0; count--) await read();
    }
    for (const stream of streams) await enter(stream);
    await restart();
    await app.catchUp(session);
    session.close();
  });
}
