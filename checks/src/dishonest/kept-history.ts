// Nobody lies. A home of three replicas has a circle's newest slots and its pages in memory, for one member who may
// read them all. No byte that it sends to another may go past that one's own rights, before or after a handoff.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Call, Client, type Group, Lie, parseHint, Refused, type SecretKey, type Server } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { startServer } from "../cluster.js";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { marksIn } from "../record.js";
import { newMark } from "../user.js";
import { lodge, say } from "./nosy-home.js";
import type { Stage } from "./stage.js";

/** Whole blocks for the cache, and more than a screen. */
const MESSAGES = 150;
const OPEN_LIMIT_MS = 20_000;

/** Calls one replica of one server and nobody else, and keeps every byte that comes. */
export class OneDoor extends PinnedTransport {
  private readonly answers: Uint8Array[][] = [];

  constructor(
    private readonly hint: string,
    private readonly replica: number,
  ) {
    super();
  }

  override addresses({ server }: Server): readonly string[] {
    const home = parseHint(this.hint);
    return server === home.server ? home.addresses.slice(this.replica, this.replica + 1) : [];
  }

  override async *call(call: Call) {
    const chunks: Uint8Array[] = [];
    this.answers.push(chunks);
    for await (const chunk of super.call(call)) {
      chunks.push(chunk);
      yield chunk;
    }
  }

  marks(): string[] {
    return this.answers.flatMap((chunks) => marksIn(Buffer.concat(chunks)));
  }
}

export async function keptHistory({ root, keep, note }: Stage): Promise<void> {
  const [home, tower] = [await startServer(root, "lodge", 3, note), await startServer(root, "tower", 3, note)];
  const founder = await Founder.found(join(root, "owner-kept"), keep.hint);
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "kept", setting, outcome });
  const creation = founder.sign({ kind: "Create", name: "c", history: "SinceJoin", profile: { name: "", home: null } });
  const [circle, veteran] = [creation.stream, await lodge(founder, home.hint)];
  await founder.commit([creation, ...founder.signPlace(circle, veteran.key)]);

  const failures: string[] = [];
  const atEachReplica = ({ key, group }: { key: SecretKey; group: Group }) =>
    home.replicas.map(({ number }) => {
      const transport = new OneDoor(home.hint, number);
      return { transport, group: new Client({ key, home: parseHint(home.hint), transport }).restore(group.save()) };
    });
  /** Each stays open, so that its tail's bytes count too. */
  const follow = async (group: Group) => {
    const listen = async (caughtUp: () => void) => {
      for await (const event of await group.resume({ screen: 128 })) {
        if (event.kind === "CaughtUp") caughtUp();
        if (event.kind === "Reconnecting" && event.cause instanceof Lie) failures.push(`${event.cause}`);
      }
    };
    const opening = new Promise<void>((caughtUp, fail) => listen(caughtUp).then(caughtUp, fail));
    // A session that is shown something false tries again for ever.
    const late = sleep(OPEN_LIMIT_MS, "a session did not open");
    const failure = await Promise.race([opening.catch(String), late]);
    if (failure) failures.push(failure);
  };
  /** The marks in a first screen and in pages from both ends, at every replica. */
  const look = async (user: Parameters<typeof atEachReplica>[0]) => {
    const doors = atEachReplica(user);
    const lookThrough = async ({ group }: (typeof doors)[number]) => {
      await follow(group);
      for (const window of [
        { kind: "From", start: 0n, count: 4096 },
        { kind: "Before", end: 2n ** 53n, count: 130 },
      ] as const)
        await group.read(circle, window).catch((error) => error instanceof Refused || failures.push(`${error}`));
    };
    await Promise.all(doors.map(lookThrough));
    return () => doors.map(({ transport }) => new Set(transport.marks()));
  };
  const judge = (setting: string, seen: () => Set<string>[], marks: readonly string[]) => {
    for (const had of seen()) {
      const count = marks.filter((mark) => had.has(mark)).length;
      trial(setting, count === 0 ? "not shown" : count === marks.length ? "shown" : `${count} are shown`);
    }
  };
  const chatter = async () => {
    const marks = Array.from({ length: MESSAGES }, newMark);
    const sign = (mark: string) =>
      founder.sign({ kind: "Message", content_type: "text/plain", body: Buffer.from(mark) }, circle);
    const receipts = await founder.commit(marks.map(sign));
    return { marks, start: receipts[0]?.position ?? 0n };
  };

  // In each round the home's memory is filled, a right is taken away, and the home is asked at once or after a handoff.
  await look(veteran);
  const outsider = await lodge(founder, home.hint);
  for (const target of [null, tower.hint, keep.hint]) {
    const [newcomer, leaver] = [await lodge(founder, home.hint), await lodge(founder, home.hint)];
    const early = await chatter();
    await founder.commit([newcomer, leaver].flatMap(({ key }) => founder.signPlace(circle, key)));
    const late = await chatter();
    const [, stayed] = await Promise.all([look(veteran), look(leaver)]);
    judge("what a member may read", stayed, late.marks);

    // One range lies in whole blocks, and one in the screen.
    const spans = [
      [10, 80],
      [MESSAGES - 3, MESSAGES - 1],
    ] as const;
    const ranges = spans.map(([from, to]) => ({ start: late.start + BigInt(from), end: late.start + BigInt(to) }));
    const purged = spans.flatMap(([from, to]) => late.marks.slice(from, to));
    await founder.commit([
      founder.sign({ kind: "Kick", user: leaver.id }, circle),
      founder.sign({ kind: "Purge", ranges }, circle),
    ]);
    if (target) await must("--profile", founder.profile, "handoff", founder.id, target);
    const [elder, fresh, kicked, stranger] = await Promise.all([
      look(veteran),
      look(newcomer),
      look(leaver),
      look(outsider),
    ]);
    const away = await say(founder, circle);
    judge("after a kick", kicked, late.marks);
    await founder.commit(founder.signPlace(circle, leaver.key, 1));
    const returned = await look(leaver);
    judge(
      "what a member may read",
      fresh,
      late.marks.filter((mark) => !purged.includes(mark)),
    );
    for (const seen of [fresh, stayed]) judge("below a floor", seen, early.marks);
    for (const seen of [elder, fresh]) judge("after a purge", seen, purged);
    for (const seen of [stayed, kicked]) judge("after a kick", seen, [away]);
    judge("from before a return", returned, [...early.marks, ...late.marks, away]);
    judge("to a member of the group alone", stranger, [...early.marks, ...late.marks, away]);
  }
  const hits = await Promise.all(home.replicas.map((it) => it.counter("guildhall_cached_slots_served_total")));
  trial("the home's cache", hits.some((count) => count > 0) ? "used" : "not used");
  trial("what failed verification", failures[0] ?? "nothing");
  await Promise.all([...home.replicas, ...tower.replicas].map((replica) => replica.stop()));
}
