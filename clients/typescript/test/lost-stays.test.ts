// A reader is told of every lost commit that it was given, and is given every readable one that it was not, whatever the
// loss did to its membership.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Trail } from "../src/client/trail.js";
import { Client, type Group, SecretKey, type Session, type TailMode, textOf } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";
import { vectors } from "./vectors.js";

for (const { name, settled, runs, copies, lost } of vectors("trails").cases) {
  test(`trails: ${name}`, () => {
    const trail = new Trail({ loss: settled, start: 2n ** 63n });
    for (const [position, time, count] of runs)
      for (let at = 0; at < count; at++) trail.noteDelivery(BigInt(position + at), time + at);
    const [stale, range] = [new Trail(trail), trail.settleUnseen(copies)];
    assert.deepEqual(range ? [range.start, range.end].map(Number) : null, lost);
    assert.equal(trail.merged(stale).settleUnseen(copies), undefined);
  });
}

/** Keeps what it is given, and drops what it is told to. */
class App {
  private readonly kept = new Map<string, { stream: string; position: bigint }>();
  session: Session | undefined;
  readonly client = new Client({ key: new SecretKey(), transport });
  readonly user = this.client.keyring.public;
  group!: Group;

  constructor(
    readonly mode: TailMode,
    private readonly staysOpen: boolean,
  ) {}

  async join(link: string): Promise<void> {
    ({ group: this.group, session: this.session } = await this.client.join(link, { mode: this.mode }));
  }

  close(): void {
    this.session?.close();
    [this.group, this.session] = [this.client.restore(this.group.save()), undefined];
  }

  /** Reads until it has `last`, or else the session has ended. A new session also catches up. */
  async read(last: string): Promise<string[]> {
    let isCaughtUp = this.session !== undefined;
    this.session ??= await this.group.resume({ mode: this.mode });
    while (!(isCaughtUp && this.kept.has(last))) {
      const { value: event, done } = await this.session[Symbol.asyncIterator]().next();
      if (done) break;
      isCaughtUp ||= event.kind === "CaughtUp";
      for (const text of event.kind === "Commits" ? event.commits.flatMap((it) => textOf(it) ?? []) : []) {
        assert.ok(!this.kept.has(text.text), `${text.text} is given twice`);
        this.kept.set(text.text, text);
      }
      for (const [text, { stream, position }] of this.kept)
        if (event.kind === "Lost" && event.stream === stream && event.start <= position && position < event.end)
          this.kept.delete(text);
    }
    if (!this.staysOpen) this.close();
    return [...this.kept.keys()].sort();
  }
}

test("a loss takes an admission, a return and a join", { timeout: 240_000 }, async (context) => {
  const link = await cluster.found("Stays", "full");
  const owner = new App("Full", false);
  await owner.join(link);
  owner.close();
  await cluster.owner("role", "Stays", owner.user, "moderator");
  const [{ group }, modes] = [owner, ["Full", "Messages"] as const];
  const apps = () => modes.flatMap((mode) => [new App(mode, true), new App(mode, false)]);
  const [admitted, returned, joined] = [apps(), apps(), apps()];
  context.after(() => [...admitted, ...returned, ...joined].map((app) => app.session?.close()));
  const [late, early] = [await group.createCircle("Late"), await group.createCircle("Early")];
  const each = (all: App[], act: (app: App) => unknown) => Promise.all(all.map(act));
  const enter = (all: App[], circle: string) =>
    each(all, async (app) => {
      await group.write(circle, { kind: "Offer", user: app.user });
      await app.group.accept(circle);
    });
  const show = async (all: App[], stream: string, text: string) => {
    await group.sendText(stream, text);
    return each(all, (app) => app.read(text));
  };
  const all = (texts: string[]) => Array(4).fill(texts);

  await each([...admitted, ...returned], (app) => app.join(link));
  await show([...admitted, ...returned], group.id, "old");
  await enter(returned, early);
  await show(returned, early, "read");
  await each(returned, (app) => app.close());
  await setTimeout(4000);
  await group.sendText(early, "unread");
  const restore = await cluster.backUpEmber();

  await enter(admitted, late);
  await show(admitted, late, "lost with an admission");
  await each(returned, (app) => group.kick(early, app.user));
  await enter(returned, early);
  await show(returned, early, "lost with a return");
  await each(joined, (app) => app.join(link));
  await show(joined, group.id, "lost with a join");
  await restore();
  await group.snapshot();
  for (const lost of group.lost()) group.dismiss(lost);

  await context.test("the admission", async () => {
    assert.deepEqual(await show(admitted, group.id, "reopened"), all(["old", "reopened"]));
    await enter(admitted, late);
    assert.deepEqual(await show(admitted, late, "back"), all(["back", "old", "reopened"]));
  });
  await context.test("the return", async () => {
    await each(returned, (app) => app.read("reopened"));
    assert.deepEqual(await show(returned, early, "new"), all(["new", "old", "read", "reopened", "unread"]));
  });
  await context.test("the join", async () => {
    // An outsider goes by the copy's time, which is in whole minutes.
    const { time } = (await cluster.lines("owner", "history", "Stays")).find(({ text }) => text === "old");
    const sure = time < (group.chain?.current.copied ?? assert.fail()) ? ["old"] : [];
    assert.deepEqual(await each(joined, (app) => app.read("nothing")), all(sure));
    await each(joined, (app) => assert.rejects(app.group.resume(), { refusal: "NoAccess" }));
  });
  await context.test("a name that is purged during a roster accuses nobody", async ({ mock }) => {
    const [app] = admitted as [App];
    const { position } = await app.group.setName("Rude");
    const read = group.read.bind(group);
    const purged = async (...asked: Parameters<typeof read>) => {
      await group.purge(group.id, [{ start: position, end: position + 1n }]);
      return read(...asked);
    };
    mock.method(group, "read").mock.mockImplementationOnce(purged, 1);
    assert.equal((await group.roster(group.id)).members.get(app.user)?.profile.name, "");
  });
  await context.test("rows have positions", async () => {
    const [{ user, group: own }, { user: banned }] = admitted as [App, App];
    const [stream, { position }] = [late, await group.ban(late, banned)];
    for await (const row of group.list(stream, "Bans")) assert.deepEqual(row, [banned, position]);
    const { member, page } = await own.read(stream, { kind: "From", start: 0n, count: 1 });
    for (const row of [member, await group.member(stream, user), (await group.roster(stream)).members.get(user)])
      assert.deepEqual([row?.joined, row?.floor], [page[0]?.position, page[0]?.position]);
  });
});

test("a roster that a loss interrupts is read again", { timeout: 120_000 }, async ({ mock }) => {
  const [link, app] = [await cluster.found("Interrupted"), new App("Full", false)];
  await app.join(link);
  app.close();
  const [restore, read] = [await cluster.backUpEmber(), app.group.read.bind(app.group)];
  await cluster.as("taken", "join", link, "--as", "Taken");
  mock
    .method(app.group, "read")
    .mock.mockImplementationOnce((...asked: Parameters<typeof read>) => restore().then(() => read(...asked)), 1);
  assert.equal((await app.group.roster(app.group.id)).members.size, 2);
});

test("an inbox notices a return by another device", { timeout: 90_000 }, async (context) => {
  const [link, phone] = [await cluster.found("Noticed"), new App("Full", false)];
  await phone.join(link);
  phone.close();
  const inbox = phone.client.inbox([phone.client.restore(phone.group.save())]);
  context.after(() => inbox.close());
  const changes = inbox[Symbol.asyncIterator]();
  const counts = async (count: number | null) => {
    while ((await changes.next()).value?.count !== count);
  };
  await counts(0);
  await cluster.owner("kick", "Noticed", phone.user);
  await counts(null);
  const { setTimeout: real } = globalThis;
  const hastened = (act: () => void, ms: number, ...rest: []) => real(act, ms === 60_000 ? 500 : ms, ...rest);
  context.mock.method(globalThis, "setTimeout", hastened);
  await setTimeout(3000);
  await phone.join(link);
  phone.close();
  await cluster.owner("send", "Noticed", "welcome back");
  await counts(1);
});

test("a first screen reads on past a cleared raid", { timeout: 90_000 }, async () => {
  const [link, raider, newcomer] = [
    await cluster.found("Raided", "full"),
    new App("Full", false),
    new App("Messages", false),
  ];
  await cluster.owner("send", "Raided", "welcome");
  await raider.join(link);
  raider.close();
  const spam = await Promise.all(Array.from({ length: 60 }, () => raider.group.sendText(raider.group.id, "spam")));
  await cluster.owner("purge", "Raided", `${spam[0]?.position}-${spam.at(-1)?.position}`);
  await cluster.owner("send", "Raided", "sorry");
  await newcomer.join(link);
  assert.deepEqual(await newcomer.read("sorry"), ["sorry", "welcome"]);
});

test("a first screen reads on past a large raid", { timeout: 90_000 }, async () => {
  const link = await cluster.found("Flooded", "full");
  const [raider, newcomer] = [new App("Full", false), new App("Messages", false)];
  await cluster.owner("send", "Flooded", "welcome");
  await raider.join(link);
  raider.close();
  const spam = await Promise.all(Array.from({ length: 900 }, () => raider.group.sendText(raider.group.id, "spam")));
  await cluster.owner("purge", "Flooded", `${spam[0]?.position}-${spam.at(-1)?.position}`);
  await cluster.owner("send", "Flooded", "sorry");
  await newcomer.join(link);
  assert.ok((await newcomer.read("sorry")).includes("welcome"), "K798: the first screen lacks the older message");
});
