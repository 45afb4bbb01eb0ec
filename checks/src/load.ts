// One group's load. It is a process of its own, because signatures are checked on the calling thread.

import { randomBytes } from "node:crypto";
import { on } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { SecretKey } from "guildhall";
import { Dice } from "./dice.js";
import { Besieger, type Dishonest } from "./dishonest/besieger.js";
import { type Habits, memberHabits, ownerHabits } from "./habits.js";
import { readEverything } from "./histories.js";
import { noteEveryLie } from "./observe.js";
import { must } from "./program.js";
import { type Note, now, recorder } from "./record.js";
import { shellUser } from "./shell-user.js";
import { message, newMark, TIME_LIMIT_MS, User, type World } from "./user.js";

export interface Orders {
  seed: string;
  record: string;
  profile: string;
  /** The first authority, which is some members' home as well. */
  first: string;
  home: string;
  /** If set, the first authority lies to some of its users, and pries. */
  dishonest?: Dishonest;
  mayBeFull?: boolean;
  /** A home whose members read only messages, so that its trunk is light. */
  lightHome?: string;
  /** So much history is written first, and a large message now and then. */
  ballastMiB?: number;
}

const RETENTION_S = 8;
const LARGE_BYTES = 32 << 10;
/** For so long, on request, it sends only messages. A refusal would make a handoff's source wait for its target. */
const PLAIN_MS = 1000;
/** Long enough for retention to run its course, and for every tail to find its way back. */
const SETTLE_MS = 42_000;
/** Longer than an idle tail may be silent. */
const CALM_MS = 33_000;
/** Lodgers check their tails after one to two times this. */
const SPOT_CHECK_MS = 2000;
/** Until a muted tail must be caught: the next check, the way around a home that holds it, and the check's grace. */
const MUTED_MS = 2 * SPOT_CHECK_MS + 0.88 * TIME_LIMIT_MS + 10_000;

async function found({ profile, first, mayBeFull = false }: Orders, note: Note) {
  const command = async (...words: string[]) => JSON.parse(await must("--json", "--profile", profile, ...words));
  const { group } = await command("group", "create", "Hall", "--server", first, "--as", "owner");
  const names = ["porch", "study", "brief", "vault"];
  for (const name of names) await command("circle", "create", group, name);
  await command("settings", `${group}/brief`, "--retention", `${RETENTION_S}s`);
  const { link } = await command("invite", "create", group, "--with", "porch");
  const { link: scarceLink } = await command("invite", "create", group, "--uses", "4");
  const key = new SecretKey(readFileSync(join(profile, "user.key"), "utf8"));
  const world: World = { group, link, note, circles: [], mayBeFull };
  const { streams } = await new User(world, { key }).group.snapshot();
  world.circles = names.map(
    (name) => streams.find(({ state }) => state.settings.name === name)?.state.head.stream ?? "",
  );
  return { world, key, scarceLink };
}

const orders: Orders = JSON.parse(process.argv[2] ?? "");
const note = recorder(orders.record);
if (!orders.dishonest) noteEveryLie(note);
const { world, key, scarceLink } = await found(orders, note);
const owner = new User(world, { key });
// So every run has a text that was replaced below the members' floors.
for (const value of [newMark(), newMark()])
  await owner.write(world.group, { kind: "Set", value: { kind: "Topic", value } });
const lasting = [world.group, ...world.circles.toSpliced(2, 1)];
async function writeLarge(count: number, dice: Dice): Promise<void> {
  const sign = () => owner.group.sign(dice.pick(lasting), message(LARGE_BYTES));
  await owner.submit(await Promise.all(Array.from({ length: count }, sign)));
}
for (let left = 2 * (orders.ballastMiB ?? 0); left > 0; left--)
  await writeLarge(16, new Dice(`${orders.seed} ${left}`));
const members: User[] = [];
for (const home of [orders.home, orders.home, orders.first, undefined, undefined]) {
  const member = new User(world, { home });
  if (home) await member.client.register(member.id.slice(0, 12));
  members.push(member);
}
for (const home of orders.lightHome ? Array<string>(3).fill(orders.lightHome) : []) {
  const member = new User(world, { home, mode: "Messages" });
  await member.client.register(member.id.slice(0, 12));
  members.push(member);
}
const besieger = orders.dishonest && (await Besieger.of(orders.dishonest, world, orders.seed));
const lodgerKeys = besieger ? [0, 1, 2].map(() => new SecretKey()) : [];
const lodgers = lodgerKeys.map(
  (key) => new User(world, { key, home: besieger?.liar.hint, spotCheckAfterMs: SPOT_CHECK_MS }),
);
const twins = lodgerKeys.map((key) => new User(world, { key }));
for (const lodger of lodgers) await lodger.client.register(lodger.id.slice(0, 12));
members.push(...lodgers);
besieger?.beginLying(new Dice(`${orders.seed} lies`));
const ids = members.map(({ id }) => id);
const { send } = await shellUser(world, `${orders.profile}-shell`, orders.home);
const witnesses = [0, 1, 2].map((replica) => new User(world, { key, replica }));
for (const mode of ["Messages", "Heads"] as const) {
  const skimmer = new User(world, { key });
  void skimmer.attempt(() => skimmer.skim(mode));
}

let [running, plainUntil] = [true, 0];
async function live(user: User, name: string, pauseMs: number, habitsOf: (dice: Dice) => Habits): Promise<void> {
  const dice = new Dice(`${orders.seed} ${name}`);
  const habits = habitsOf(dice);
  for (; running; await dice.pause(pauseMs))
    await user.attempt(now() < plainUntil ? () => owner.write(world.group, message()) : dice.weighted(habits));
}

async function visit(link: string, lightHome?: string): Promise<void> {
  const newcomer = new User(world, lightHome ? { home: lightHome, mode: "Messages" } : {});
  if (lightHome) await newcomer.client.register(newcomer.id.slice(0, 12));
  await newcomer.join(link);
  await sleep(300);
  await newcomer.hangUp();
}

const lives = [
  live(owner, "owner", 100, (dice) => ownerHabits(owner, ids, world, dice)),
  ...members.map((user, at) =>
    live(user, `member ${at}`, 500, (dice) => [
      ...memberHabits(user, ids, world, dice),
      ...(besieger && lodgers.includes(user) ? besieger.lodgerHabits(user, dice) : []),
    ]),
  ),
  ...(besieger
    ? [
        live(owner, "spy", 80, (dice) => besieger.spyHabits(owner, [owner.id, ...ids], dice)),
        live(owner, "host", 60, (dice) => besieger.hostHabits(owner, twins, dice)),
      ]
    : []),
  // Each asks one replica only, so that a stale replica cannot hide behind a quicker one.
  ...witnesses.map((user, at) => live(user, `witness ${at}`, 600, () => [[1, () => user.snapshot()]])),
  live(owner, "newcomers", 3000, (dice) => [[1, () => visit(dice.pick([world.link, scarceLink]))]]),
  ...(orders.lightHome
    ? [live(owner, "light newcomers", 3000, () => [[1, () => visit(world.link, orders.lightHome)]])]
    : []),
  ...(orders.ballastMiB ? [live(owner, "ballast", 600, (dice) => [[1, () => writeLarge(4, dice)]])] : []),
  live(owner, "shell", 400, (dice) => [[1, () => send(dice.below(3) === 0)]]),
];
process.send?.(world.group);
for await (const [word] of on(process, "message")) {
  if (word === "stop") break;
  plainUntil = now() + PLAIN_MS;
}
running = false;
await Promise.all(lives);
await sleep(SETTLE_MS);
note({ kind: "calm", group: world.group, start: now() - CALM_MS, end: now() });
// The habits ask for these only by chance, and a fault may swallow the answer.
for (const member of members.filter((it) => !lodgers.includes(it)))
  for (const stream of [randomBytes(32).toString("hex"), ...world.circles.slice(-1)]) {
    await member.page(stream, 0, 1);
    await member.write(stream, message());
  }
for (let left = 5; left > 0; left--) {
  await owner.write(world.group, message());
  await sleep(400);
}
const lastSent = now();
await sleep(2000);
for (const member of members) if (member.isFollowing) member.noteLastReader();
for (const witness of witnesses) await witness.snapshot();
await readEverything(world, owner, orders.profile);
// The liar has not stopped, so a lodger may have a muted tail. Nobody else is given more time.
for (const member of members) if (!lodgers.includes(member)) await member.hangUp();
const last = witnesses[0]?.heads.get(world.group) ?? 0;
const isMuted = (lodger: User) => lodger.isFollowing && (lodger.heads.get(world.group) ?? last) < last;
if (lodgers.some(isMuted)) {
  while (lodgers.some(isMuted) && now() < lastSent + MUTED_MS) await sleep(100);
  await sleep(2000);
}
process.exit(0);
