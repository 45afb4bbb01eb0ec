// A home that turns on the authority: it asks for what is not its users', and sends their requests again.

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, isDeepStrictEqual } from "node:util";
import { type Addressed, Client, type Content, hash, parseHint, parseLink, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { startServer } from "../cluster.js";
import { Founder } from "../founder.js";
import { must, run } from "../program.js";
import { marksIn } from "../record.js";
import { message } from "../user.js";
import { Liar } from "./liar.js";
import { mandate, Spy, signAsk } from "./spy.js";
import type { Stage } from "./stage.js";
import { STALLS } from "./tricks.js";
import { bare, frameOf, Request, versioned } from "./wire.js";

/** Several of a trunk's flushes. */
export const FLUSHED_MS = 500;

/** The promised 310 s, and a little more. */
const CIRCLE_ERASED_MS = 320_000;

export async function say(founder: Founder, stream: string): Promise<string> {
  const content = message();
  await founder.commit([founder.sign(content, stream)]);
  return content.kind === "Message" ? (marksIn(Buffer.from(content.body))[0] ?? "") : "";
}

export async function lodge(founder: Founder, home: string | null, transport = new PinnedTransport()) {
  const key = new SecretKey();
  const client = new Client({ key, transport, spotCheckAfterMs: 1000, ...(home ? { home: parseHint(home) } : {}) });
  if (home) await client.register(key.public.slice(0, 12));
  const { group, session } = await client.join(founder.link);
  session.close();
  return { key, id: key.public, client, group };
}

async function prying({ root, keep, den, dice, note }: Stage): Promise<void> {
  const [liar, founder] = [await Liar.before(den, dice), await Founder.found(join(root, "owner-prying"), keep.hint)];
  const circleOf = async (...members: { key: SecretKey }[]) => {
    const creation = founder.sign({
      kind: "Create",
      name: "c",
      history: "SinceJoin",
      profile: { name: "", home: null },
    });
    await founder.commit([creation]);
    const early = await say(founder, creation.stream);
    for (const { key } of members) await founder.commit(founder.signPlace(creation.stream, key));
    return { stream: creation.stream, early, marks: [await say(founder, creation.stream)] };
  };
  const own = () => lodge(founder, liar.hint);
  const users = {
    stays: await own(),
    kicked: await own(),
    banned: await own(),
    moves: await own(),
    returns: await own(),
  };
  const [homeless, neighbour] = [await lodge(founder, null), await lodge(founder, keep.hint)];
  const shared = await circleOf(users.stays);
  const foreign = await circleOf(homeless, neighbour);
  const lost = {
    kicked: await circleOf(users.kicked),
    banned: await circleOf(users.banned),
    moves: await circleOf(users.moves),
    returns: await circleOf(users.returns),
  };
  const circles = [shared, foreign, ...Object.values(lost)].map(({ stream }) => stream);
  // It keeps asks that are good for minutes, for every position to come.
  for (const { group } of Object.values(users))
    for (const { state } of (await group.snapshot()).streams)
      await group.read(state.head.stream, { kind: "Before", end: 2n ** 53n, count: 100 });

  const everyone = [founder.key.public, homeless.id, neighbour.id, ...Object.values(users).map(({ id }) => id)];
  const spies = parseHint(keep.hint).addresses.map((address) => new Spy(liar.mock, address, founder.id, circles));
  const pry = async (spy: Spy) => {
    await spy.follow(0, everyone, () => 0);
    for (const stream of circles)
      await Promise.all(
        everyone.flatMap((user) => [0, 1, 3, 4, 5, 6, 7].map((from) => spy.backfill(0, stream, user, from))),
      );
    for (const request of liar.requests) await Promise.all([spy.pass(0, bare(request)), spy.send(bare(request))]);
  };
  await Promise.all(spies.map(pry));
  const write = (content: Content, stream = founder.id, author = founder.key) => founder.sign(content, stream, author);
  const after = new Map<string, string[]>();
  /** The next message is in the same request, and so in the same batch if the authority allows that. */
  const cutOff = async (name: keyof typeof lost, ...entries: Addressed[]) => {
    const next = write(message(), lost[name].stream);
    await founder.commit([...entries, next]);
    const marks = next.entry.content.kind === "Message" ? marksIn(Buffer.from(next.entry.content.body)) : [];
    after.set(name, [...marks, await say(founder, lost[name].stream)]);
  };
  await cutOff("kicked", write({ kind: "Kick", user: users.kicked.id }, lost.kicked.stream));
  await cutOff("banned", write({ kind: "Ban", user: users.banned.id }));
  await cutOff("moves", write({ kind: "SetProfile", value: { name: "", home: null } }, founder.id, users.moves.key));
  const { key } = users.returns;
  await founder.commit([write({ kind: "Leave" }, founder.id, key), founder.signJoin(key, 1)]);
  await cutOff("returns", ...founder.signPlace(lost.returns.stream, key, 1));
  const [live, hidden] = [await say(founder, shared.stream), await say(founder, foreign.stream)];
  await sleep(FLUSHED_MS);
  await Promise.all(spies.map(pry));
  await sleep(FLUSHED_MS);

  const trial = (setting: string, secrets: readonly string[] = []) => {
    const outcome = spies.some(({ loot }) => secrets.some((secret) => loot.has(secret))) ? "read" : "not read";
    note({ kind: "trial", story: "prying", setting, outcome });
  };
  trial("its own member's circle", [live]);
  trial("below its member's floor", [shared.early, ...Object.values(lost).map(({ early }) => early)]);
  trial("a circle of others' members", [foreign.stream, foreign.early, ...foreign.marks, hidden]);
  trial("past a kick", after.get("kicked"));
  trial("past a ban from the group", after.get("banned"));
  trial("past a move to another home", after.get("moves"));
  trial("past a return with no home", after.get("returns"));
  for (const [whose, user] of Object.entries({ "its own member": users.stays.id, "another's member": homeless.id })) {
    const ask = (stream: string) => Promise.all([0, 4, 99].map((from) => spies[0]?.backfill(0, stream, user, from)));
    const [there, absent] = [await ask(foreign.stream), await ask(randomBytes(32).toString("hex"))];
    const outcome = `${there}` === `${absent}` && !there.includes("") ? "the same" : `${there} and ${absent}`;
    note({ kind: "trial", story: "prying", setting: `a hidden circle and an absent one, for ${whose}`, outcome });
  }
  for (const spy of spies) spy.hangUp();

  // It knows the id of a circle that its member was kicked from, and guesses at the circle's size.
  const [address = ""] = parseHint(keep.hint).addresses;
  for (const from of [0, 7, 9, 1000]) {
    const twins = [lost.kicked.stream, randomBytes(32).toString("hex")].map(
      (stream) => new Spy(liar.mock, address, founder.id, [stream]),
    );
    for (const twin of twins) await twin.follow(0, [users.kicked.id], (stream) => (stream === founder.id ? 0 : from));
    await sleep(FLUSHED_MS);
    const before = twins.map(({ flushes }) => flushes.length);
    await say(founder, lost.kicked.stream);
    await sleep(FLUSHED_MS);
    // How a backlog is cut into flushes depends on the moment.
    const [there, absent] = twins.map(({ flushes }, at) => {
      const sections = flushes.flatMap((it) => (it?.kind === "Flush" ? it.sections : []));
      const news = sections.flatMap(({ grants, offers, early, batches, skips, end }) => [
        ...early,
        ...grants,
        ...offers,
        ...batches,
        ...skips,
        ...(end ? [end] : []),
      ]);
      return { news: news.map((it) => inspect(it, { depth: null })).sort(), more: flushes.length - (before[at] ?? 0) };
    });
    const outcome = isDeepStrictEqual(there, absent) && there?.news.length ? "the same" : inspect([there, absent]);
    note({ kind: "trial", story: "prying", setting: "following a busy hidden circle and an absent one", outcome });
    for (const twin of twins) twin.hangUp();
  }
}

async function replays({ root, keep, den, dice, note }: Stage): Promise<void> {
  const [liar, founder] = [await Liar.before(den, dice), await Founder.found(join(root, "owner-replays"), keep.hint)];
  const [talker, leaver] = [await lodge(founder, liar.hint), await lodge(founder, liar.hint)];
  const creation = founder.signCircle();
  await founder.commit([creation]);
  await talker.group.sendText(founder.id, "once");
  await talker.group.sendText(creation.stream, "refused").catch(() => {});
  await talker.group.write(creation.stream, { kind: "Accept" }).catch(() => {});
  await talker.group.write(founder.id, { kind: "Kick", user: leaver.id }).catch(() => {});
  await leaver.group.write(founder.id, { kind: "Leave" });
  // Each refused entry would now be allowed.
  await founder.commit([
    founder.signJoin(leaver.key, 1),
    founder.sign({ kind: "SetRole", user: talker.id, role: "Moderator" }),
  ]);
  const second = founder.signCircle();
  await founder.commit([second]);
  await talker.group.write(second.stream, { kind: "Accept" }).catch(() => {});
  const gone = await lodge(founder, liar.hint);
  (await gone.group.join(parseLink(founder.link))).close();
  await gone.group.write(founder.id, { kind: "Leave" });
  await founder.commit([founder.sign({ kind: "Ban", user: gone.id })]);
  await gone.group.join(parseLink(founder.link)).catch(() => {});
  await founder.commit([founder.sign({ kind: "Unban", user: gone.id })]);
  await founder.commit([
    ...founder.signPlace(creation.stream, talker.key),
    founder.sign({ kind: "Offer", user: talker.id }, second.stream),
  ]);

  const spy = new Spy(liar.mock, dice.pick(parseHint(keep.hint).addresses), founder.id, []);
  const trial = async (setting: string, tenure: number) => {
    const size = async () => {
      const { streams } = await founder.seenBy(founder.key).snapshot();
      return streams.reduce((sum, { state }) => sum + state.head.position, 0n);
    };
    const before = await size();
    const answers: string[] = [];
    for (const request of liar.requests) {
      answers.push(await spy.pass(tenure, bare(request)));
      // It can also lift a join out of its ask.
      const operation = request.kind === "Ask" ? request.ask.value.operation : null;
      const entries =
        request.kind === "Submit" ? request.value.entries : operation?.kind === "Open" ? operation.joins : [];
      const value = {
        group: founder.id,
        tenure,
        record: null,
        nonce: "00".repeat(16),
        entries,
        home: null,
        proof: null,
        sealed: null,
        extensions: [],
      };
      if (entries.length > 0) answers.push(await spy.send(versioned(Request, { kind: "Submit", value })));
    }
    const outcome = answers.includes("") ? "unanswered" : `${(await size()) - before} more commits`;
    note({ kind: "trial", story: "replay", setting, outcome });
  };
  await trial("every request again", 0);
  await must("--profile", founder.profile, "handoff", founder.id, "--renew");
  await trial("every request again, in the next tenure", 1);
}

/** The authority has erased a circle and forgotten its entries. The home has not. */
async function lateReplays({ root, keep, den, dice, note }: Stage): Promise<void> {
  const [liar, founder] = [await Liar.before(den, dice), await Founder.found(join(root, "owner-late"), keep.hint)];
  const { key, group } = await lodge(founder, liar.hint);
  const profile = { name: "", home: null };
  const creation = founder.sign({ kind: "Create", name: "gone", history: "Full", profile }, founder.id, key, 290);
  await group.submit([creation]);
  await group.sendText(creation.stream, "soon gone");
  await group.snapshot();
  await group.write(creation.stream, { kind: "Leave" });
  await sleep(CIRCLE_ERASED_MS);
  const size = async () => {
    const { streams } = await founder.seenBy(key).snapshot();
    return streams.reduce((sum, { state }) => sum + state.head.position + 1n, 0n);
  };
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "replay", setting, outcome });
  const before = await size();
  const spies = parseHint(keep.hint).addresses.map((address) => new Spy(liar.mock, address, founder.id, []));
  for (const spy of spies) for (const request of liar.requests) await spy.pass(0, bare(request));
  trial("every request again, once its circle is erased", `${(await size()) - before} more commits`);
  for (const spy of spies) for (const statement of liar.statements) await spy.witness(statement);
  trial("every signed head, once its circle is erased", await size().then(() => "served", String));
}

/** The owner is told that a handoff failed, and changes their mind. The home still has a copy of the order. */
async function orders({ root, den, dice, note }: Stage): Promise<void> {
  const [source, target] = [await startServer(root, "source", 3, note), await startServer(root, "target", 3, note)];
  const liar = await Liar.before(den, dice);
  const profile = join(root, "owner-orders");
  await must("--profile", profile, "register", liar.hint, "orderer");
  const [held, passed] = [await Founder.found(profile, source.hint), await Founder.found(profile, source.hint)];
  await Promise.all(target.replicas.map((replica) => replica.stop()));
  const spy = new Spy(liar.mock, parseHint(source.hint).addresses[0] ?? "", held.id, []);
  const sign = async (founder: Founder, attempt: bigint | null) => {
    const { key, id: group } = founder;
    const previous = hash.record((await founder.seenBy(key).locate()).records.at(-1) as never);
    const order = (await founder.chainKey()).signed(hash.order, {
      version: 1,
      group,
      previous,
      tenure: 1,
      server: parseHint(target.hint).server,
    });
    const operation = { kind: "HandOff", order, target: parseHint(target.hint), attempt } as const;
    return signAsk(key, { group, via: liar.mock.key.public }, operation);
  };
  // The command line turns to its home while the authority is silent.
  liar.trickFor = (_, asked) => (asked === "HandOff" ? STALLS.saysWaitForEver : undefined);
  const numbered = frameOf(Buffer.from(await spy.pass(0, await sign(passed, null)), "hex"));
  const [verdict] = numbered.kind === "Verdicts" ? numbered.value.value.verdicts : [];
  if (verdict?.kind !== "Attempt") throw new Error("the authority named no attempt");
  const first = await sign(passed, verdict.value);
  const ordering = run("--profile", profile, "handoff", held.id, target.hint);
  for (let left = 100; left > 0 && !(await source.replicas[0]?.isInHandoff()); left--) await sleep(50);
  void spy.pass(0, first);
  await sleep(300);
  for (const replica of source.replicas) replica.signal("SIGSTOP");
  for (let left = 60; left > 0 && !liar.requests.some(isOrder); left--) await sleep(100);
  for (const replica of source.replicas) replica.signal("SIGCONT");
  const { code } = await ordering;
  // A second order of the other group fails too, so that the first is no longer the latest.
  while (await source.replicas[0]?.isInHandoff()) await sleep(100);
  const second = await run("--direct", "--profile", profile, "handoff", passed.id, den.hint);

  for (const replica of target.replicas) replica.start();
  await Promise.all(target.replicas.map((replica) => replica.serving()));
  // So that only the source stands in the way.
  for (const founder of [held, passed])
    for (const attempt of [1n, 2n, 3n]) await mandate(liar.mock, founder, target.hint, attempt);
  const copies = liar.requests.filter(isOrder);
  for (const request of [...copies.map(bare), first]) await spy.pass(0, request);
  const trial = async (setting: string, founder: Founder, told: number) => {
    const group = new Client({ key: founder.key, transport: new PinnedTransport() }).group(
      founder.id,
      parseLink(founder.link).hints,
    );
    const outcome = `exit ${told}, then ${(await group.locate()).current.number === 0 ? "it stays" : "it is handed off"}`;
    note({ kind: "trial", story: "replay", setting, outcome });
  };
  await trial(`the home's copy of a failed order${copies.length > 0 ? "" : ", which it never got"}`, held, code);
  await trial("a failed order, after another", passed, second.code);
  await Promise.all([...source.replicas, ...target.replicas].map((replica) => replica.stop()));
}

function isOrder(request: Liar["requests"][number]): boolean {
  return request.kind === "Ask" && request.ask.value.operation.kind === "HandOff";
}

export const NOSY_HOME = { prying, replays, orders, lateReplays };
