// Stories that need a server to themselves: a crowd, very many circles, closed doors, bad entries, an heir, restarts.

import { EventEmitter, once } from "node:events";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import {
  type Addressed,
  type Call,
  Client,
  formatLink,
  parseHint,
  parseLink,
  Refused,
  SecretKey,
  type Transport,
  Unreachable,
} from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { liftQuotas, restartAll, startServer } from "./cluster.js";
import { bodiesOf, frameOf, Request, versioned } from "./dishonest/wire.js";
import { backUp, rollBackAll } from "./faults.js";
import { Founder } from "./founder.js";
import { type FrameHead, FrameHeads } from "./frames.js";
import { must, run } from "./program.js";
import { type Fact, recorder } from "./record.js";
import { statuses } from "./statuses.js";
import { message } from "./user.js";

const CROWD = 1600;
/** A connection carries 256 calls at once. */
const USERS_PER_CONNECTION = 200;
/** Of 256 entries each. A stream takes 4,096 at once. */
const FLOOD_BATCHES = 32;
/** Less than a request waits for a quorum. */
const FLOOD_LIMIT_MS = 7000;
/** A replica that stalls just then may never fill the stream. Each flood is judged. */
const FLOODS_MAX = 4;
const CIRCLES = 900;
const UNREAD_SNAPSHOTS = 8;

const { root, record } = JSON.parse(process.argv[2] ?? "");
const note = recorder(record);
const { hint, replicas } = await startServer(root, "edge", 3, note, liftQuotas);
const found = (name: string) => Founder.found(join(root, `owner-${name}`), hint);
const addresses = parseHint(hint).addresses;

/** Calls one address only, and tells of the start of each frame. */
function through(address = "", hear = (_: FrameHead) => {}, inner = new PinnedTransport()): Transport {
  return {
    addresses: (server) => inner.addresses(server).filter((it) => it === address),
    async *call(call) {
      const frames = new FrameHeads();
      for await (const chunk of inner.call(call)) {
        for (const head of frames.take(chunk)) hear(head);
        yield chunk;
      }
    },
  };
}

/** Joins pile up on one replica while it has no quorum. */
async function crowd(): Promise<void> {
  const founder = await found("crowd");
  const connections = Array.from({ length: CROWD / USERS_PER_CONNECTION }, () => new PinnedTransport());
  const people = Array.from({ length: CROWD }, (_, at) => {
    const [key, answers] = [new SecretKey(), [] as string[]];
    const hear = ({ problem, status }: FrameHead) => answers.push(...[problem ?? status ?? []].flat());
    const group = founder.seenBy(key, through(addresses[0], hear, connections[at % connections.length]));
    return { key, answers, group };
  });
  for (const { group } of people) await group.locate();
  for (const replica of replicas.slice(1)) replica.signal("SIGSTOP");
  const joins = people.map(({ group, answers }) =>
    group.join(parseLink(founder.link), { screen: 1, mode: "Heads" }).then(
      (session) => session.close() ?? true,
      (error) => {
        answers.push(`${error}`);
        return false;
      },
    ),
  );
  // The first lets the calls be signed and sent.
  await sleep(1);
  await sleep(1500);
  for (const replica of replicas.slice(1)) replica.signal("SIGCONT");
  const joined = await Promise.all(joins);
  const history = await must("--profile", founder.profile, "history", founder.id);
  people.forEach(({ key, answers }, at) => {
    const commits = history.split(key.public).length - 1;
    note({ kind: "crowded", answers, gaveUp: false, joined: joined[at] ?? false, commits });
  });
}

/** Messages pile up in the same way. A sender whose first answer is `Busy` never calls again. True if there was one. */
async function flood(round: number): Promise<boolean> {
  const founder = await found(`flood-${round}`);
  // A replica turns new callers away half a second after it has lost its quorum, and so many entries can take longer
  // to encode. So the pause begins only once every request is ready to leave.
  const gate = new EventEmitter();
  const paused = once(gate, "open").then(() => {
    for (const replica of replicas.slice(1)) replica.signal("SIGSTOP");
  });
  const ready = new Set<Transport>();
  let isLocated = false;
  const senders = Array.from({ length: FLOOD_BATCHES }, () => {
    const [answers, leaving] = [[] as string[], new AbortController()];
    const inner = through(addresses[0], ({ problem }) => {
      if (problem && answers.push(problem) === 1 && problem === "Busy") leaving.abort();
    });
    async function* call(call: Call) {
      leaving.signal.throwIfAborted();
      if (isLocated) {
        if (ready.add(inner).size === FLOOD_BATCHES) gate.emit("open");
        await paused;
      }
      yield* inner.call(call);
    }
    const entries = Array.from({ length: 256 }, () => founder.sign(message()));
    return { answers, signal: leaving.signal, entries, group: founder.seenBy(founder.key, { ...inner, call }) };
  });
  for (const { group } of senders) await group.locate();
  isLocated = true;
  const sent = senders.map(({ group, entries, signal }) =>
    Promise.race([outcomeOf(group.submit(entries)), once(signal, "abort")]),
  );
  await paused;
  await sleep(1500);
  // Entries count only once their signatures are checked, which takes a busy machine longer.
  const isRefused = Promise.any(senders.map(({ signal }) => signal.aborted || once(signal, "abort")));
  await Promise.race([isRefused, sleep(FLOOD_LIMIT_MS, null, { ref: false })]);
  for (const replica of replicas.slice(1)) replica.signal("SIGCONT");
  const outcomes = await Promise.all(sent);
  const saved = new Map<string, number>();
  for await (const page of founder.seenBy(founder.key).pages(founder.id))
    for (const { entry } of page) if (entry) saved.set(entry.salt, (saved.get(entry.salt) ?? 0) + 1);
  senders.forEach(({ answers, signal, entries }, at) => {
    for (const commits of new Set(entries.map(({ entry }) => saved.get(entry.salt) ?? 0)))
      note({ kind: "crowded", answers, gaveUp: signal.aborted, joined: outcomes[at] === "served", commits });
  });
  return senders.some(({ signal }) => signal.aborted);
}

async function manyCircles(): Promise<void> {
  const [founder, key] = [await found("circles"), new SecretKey()];
  await founder.commit([founder.signJoin(key)]);
  const circles: string[] = [];
  while (circles.length < CIRCLES) {
    const creations = Array.from({ length: 15 }, () => founder.signCircle());
    const keys = [..."abcdefgh"].map((name) => ({ kind: "Key", name, value: Buffer.alloc(1023) }) as const);
    const settings = [{ kind: "Topic", value: "t".repeat(1024) } as const, ...keys];
    await founder.commit(
      creations.flatMap((creation) => [
        creation,
        ...settings.map((value) => founder.sign({ kind: "Set", value }, creation.stream)),
        ...founder.signPlace(creation.stream, key),
      ]),
    );
    circles.push(...creations.map(({ stream }) => stream));
  }
  let bytes = 0;
  const hear = (frame: FrameHead) => {
    bytes = Math.max(bytes, frame.bytes);
  };
  const group = founder.seenBy(key, through(addresses[1], hear));
  // The second snapshot asks for a page and a proof of descent of every stream in the first.
  await group.snapshot();
  const session = await group.resume();
  session.close();
  const listed = session.snapshot.streams.slice(1).map(({ state }) => circles.indexOf(state.head.stream));
  note({ kind: "fullSnapshot", bytes, circles: CIRCLES, listed });
  await hoard(founder, key);
}

/** A member whose snapshot is large asks for it again and again, and reads none. */
async function hoard(founder: Founder, key: SecretKey): Promise<void> {
  const [inner, calls] = [through(addresses[2]), [] as Call[]];
  const call = (request: Call) => {
    calls.push(request);
    return inner.call(request);
  };
  await founder.seenBy(key, { ...inner, call }).snapshot();
  const [leaving, heads] = [new AbortController(), [] as FrameHead[]];
  while (heads.length < UNREAD_SNAPSHOTS) {
    // Each has a connection of its own, so that none waits for another's window.
    const reply = through(addresses[2], (head) => head.status || heads.push(head)).call({
      ...(calls.at(-1) as Call),
      signal: leaving.signal,
    });
    const [chunks, count] = [reply[Symbol.asyncIterator](), heads.length];
    while (heads.length === count) if ((await chunks.next()).done) throw new Error("a reply held no frame");
  }
  note({ kind: "hoard", bytes: heads[0]?.bytes ?? 0, answers: heads.map(({ problem }) => problem ?? "served") });
  const seenBy = (reader: SecretKey) => founder.seenBy(reader, through(addresses[2]));
  await trial("hoard", "another reader's large snapshot", seenBy(founder.key).snapshot());
  await trial("hoard", "the same reader's page", seenBy(key).read(founder.id, { kind: "From", start: 0n, count: 1 }));
  leaving.abort();
  await trial("hoard", "the same reader, after hanging up", seenBy(key).snapshot());
}

function outcomeOf(request: Promise<unknown>): Promise<string> {
  const name = (error: Error): string => {
    if (error instanceof Refused) return error.refusal;
    const cause = error instanceof Unreachable ? error.errors[0]?.cause : error.cause;
    return cause instanceof Error ? name(cause) : error.name;
  };
  return request.then(() => "served", name);
}

async function trial(story: Fact<"trial">["story"], setting: string, request: Promise<unknown>): Promise<void> {
  note({ kind: "trial", story, setting, outcome: await outcomeOf(request) });
}

async function doors(): Promise<void> {
  const founder = await found("doors");
  const invite = async (lifetimeS: number, uses: number | null) => {
    const key = new SecretKey();
    const terms = { expires: Math.floor(Date.now() / 1000) + lifetimeS, uses };
    await founder.commit([founder.sign({ kind: "Invite", key: key.public, terms })]);
    return { key, link: formatLink({ ...parseLink(founder.link), invites: [[founder.id, key.exportSeed()]] }) };
  };
  const enter = async (link: string, key = new SecretKey()) =>
    (await founder.seenBy(key).join(parseLink(link))).close();
  const [expired, revoked, single] = [await invite(1, null), await invite(600, null), await invite(600, 1)];
  await founder.commit([founder.sign({ kind: "Revoke", key: revoked.key.public })]);
  const key = new SecretKey();
  await trial("door", "a good invite", enter(single.link, key));
  await trial("door", "a spent invite", enter(single.link));
  await trial("door", "a revoked invite", enter(revoked.link));
  await sleep(3000);
  await trial("door", "an expired invite", enter(expired.link));

  const inn = await startServer(root, "inn", 1, note);
  const home = parseHint(inn.hint);
  const client = new Client({ key, home, transport: through(home.addresses[0]), timeLimitMs: 2000 });
  await client.register("guest");
  const group = client.group(founder.id, parseLink(founder.link).hints);
  const read = () => group.read(founder.id, { kind: "From", start: 0n, count: 10 });
  const name = (value: string | null) =>
    new Client({ key, home, transport: new PinnedTransport() })
      .group(founder.id, parseLink(founder.link).hints)
      .write(founder.id, { kind: "SetHome", value });
  await trial("door", "a home that was never named", read());
  await name(home.server);
  await trial("door", "a home that is named", read());
  await name(null);
  await trial("door", "a home that is no longer named", read());
  await inn.replicas[0]?.stop();
}

/** The server's verdict on an entry that the client would not even send. */
async function submitUnchecked(group: string, entry: Addressed): Promise<unknown[]> {
  const value = {
    group,
    tenure: 0,
    record: null,
    nonce: "00".repeat(16),
    entries: [entry],
    home: null,
    proof: null,
    sealed: null,
    extensions: [],
  };
  const [body, signal] = [versioned(Request, { kind: "Submit", value }), AbortSignal.timeout(20_000)];
  const call: Call = { server: parseHint(hint).server, address: addresses[0] ?? "", lane: "live", body, signal };
  for await (const bytes of bodiesOf(new PinnedTransport().call(call))) {
    const frame = frameOf(bytes);
    if (frame.kind === "Verdicts")
      return frame.value.value.verdicts.map((it) => (it.kind === "Refused" ? it.value : it));
  }
  return ["no verdict"];
}

async function badEntries(): Promise<void> {
  const founder = await found("entries");
  const group = founder.seenBy(founder.key);
  const head = async () => (await group.snapshot()).streams[0]?.state.head.position ?? 0n;
  const sized = (bytes: number) => founder.sign({ kind: "Message", content_type: "a/b", body: Buffer.alloc(bytes) });
  const dueIn = (seconds: number) => founder.sign(message(), founder.id, founder.key, seconds);
  const good = dueIn(60);
  const entries: Record<string, Addressed> = {
    "the largest message": sized(60 << 10),
    "one byte more": sized((60 << 10) + 1),
    "a deadline that has passed": dueIn(-30),
    "a deadline nearly five minutes off": dueIn(270),
    "a deadline over five minutes off": dueIn(330),
    "other content under a signature": { ...good, entry: { ...good.entry, content: message() } },
    "a signature for another group": (await found("elsewhere")).sign(message(), founder.id, founder.key),
    "a seal signed by the owner": founder.sign({
      kind: "Seal",
      position: 0n,
      previous: founder.id,
      server: founder.key.public,
    }),
  };
  for (const [setting, entry] of Object.entries(entries)) {
    const before = await head();
    const [result] = await (setting === "one byte more" ? submitUnchecked(founder.id, entry) : group.submit([entry]));
    const outcome = `${typeof result === "string" ? result : "saved"}, ${(await head()) - before} more`;
    note({ kind: "trial", story: "entry", setting, outcome });
  }
}

/** A group changes its key, its owner and its circles, and must still pass the checks of another server's import. */
async function heir(): Promise<void> {
  const [founder, far] = [await found("heir"), await startServer(root, "far", 3, note)];
  const [old, young] = [founder.profile, join(root, "heir")];
  const step = async (setting: string, profile: string, ...words: string[]) =>
    note({
      kind: "trial",
      story: "heir",
      setting,
      outcome: `exit ${(await run("--profile", profile, ...words)).code}`,
    });
  const entry = founder.sign(message());
  const [first] = await founder.commit([entry]);
  await must("--profile", young, "join", founder.link, "--as", "heir");
  await step("a renewal", old, "handoff", founder.id, "--renew");
  await must("--profile", young, "circle", "create", founder.id, "late");
  await must("--profile", young, "add", `${founder.id}/late`, "owner");
  await must("--profile", old, "accept", `${founder.id}/late`);
  await step("passing ownership", old, "owner", founder.id, "heir");
  await step("the former owner's order", old, "handoff", founder.id, far.hint);
  await step("the heir's order", young, "handoff", founder.id, far.hint);
  await must("--profile", young, "leave", `${founder.id}/late`);
  await must("--profile", young, "kick", founder.id, "owner");
  await step("the heir's order", young, "handoff", founder.id, hint);
  const [again] = await founder.commit([entry]);
  note({
    kind: "trial",
    story: "heir",
    setting: "a retry three tenures on",
    outcome: again?.id === first?.id ? "the first receipt" : "another",
  });
  await step("the removed founder's read", old, "history", founder.id);
  await Promise.all(far.replicas.map((replica) => replica.stop()));
}

/** The manual's way to restart, while people join. */
async function rollingRestart(): Promise<void> {
  const founder = await found("restart");
  let running = true;
  const arrivals = Array.from({ length: 4 }, async () => {
    for (; running; await sleep(20)) {
      const joined = founder.seenBy(new SecretKey()).join(parseLink(founder.link), { screen: 1 });
      await trial(
        "restart",
        "a join",
        joined.then((session) => session.close()),
      );
    }
  });
  for (const [at, replica] of replicas.entries()) {
    await sleep(500);
    await replica.stop("SIGTERM");
    replica.start();
    await replica.serving();
    const problems: string[] = [];
    await founder
      .seenBy(
        founder.key,
        through(addresses[at], ({ problem }) => problem && problems.push(problem)),
      )
      .snapshot();
    note({
      kind: "trial",
      story: "restart",
      setting: "a replica that says it serves",
      outcome: problems[0] ?? "served",
    });
  }
  running = false;
  await Promise.all(arrivals);
}

async function restore(): Promise<void> {
  const [founder, other] = [await found("restored"), await found("bystander")];
  const command = (...words: string[]) => run("--profile", founder.profile, ...words);
  await restartAll(replicas, () => Promise.all(replicas.map(backUp)));
  await must("--profile", founder.profile, "send", founder.id, "This one is lost.");
  await must("--profile", founder.profile, "history", founder.id);
  await rollBackAll(replicas);
  for (const setting of ["the member who shows the lost head", "the same member again"])
    note({ kind: "trial", story: "restore", setting, outcome: `exit ${(await command("history", founder.id)).code}` });
  for (let round = 0; round < 2; round++) {
    for (const address of addresses) {
      const seenBy = (owner: Founder) => owner.seenBy(owner.key, through(address));
      await trial("restore", "a read of the group", seenBy(founder).snapshot());
      await trial("restore", "a write to the group", seenBy(founder).submit([founder.sign(message())]));
      await trial("restore", "a write to another group", seenBy(other).sendText(other.id, "Still here."));
    }
    if (round === 0) await restartAll(replicas, () => {});
  }
}

// One at a time, because verifying a full snapshot holds this thread for longer than a door is waited for.
await doors();
await statuses(root, note);
await manyCircles();
await Promise.all([badEntries(), heir()]);
await crowd();
for (let round = 0; round < FLOODS_MAX; round++) if (await flood(round)) break;
await rollingRestart();
await restore();
await Promise.all(replicas.map((replica) => replica.stop()));
process.exit(0);
