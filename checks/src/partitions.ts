// The sites are split in two, with members and a device of the owner's on each side. The owner rescues each group on one
// side, gives another order on the other, and settles once the link is back. Faults strike in the middle of those steps.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Group, parseHint } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { configOf, type Server, startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { FAULTS, handOff, nameStandby, wholeAsOf } from "./faults.js";
import { Founder } from "./founder.js";
import { readEverything } from "./histories.js";
import { confined, cut, ipsOf } from "./network.js";
import { noteEveryLie } from "./observe.js";
import { must, repeated, run } from "./program.js";
import { type Fact, now, recorder } from "./record.js";
import { message, User, type World } from "./user.js";

/** Once the servers can talk, at most one gives receipts after so long. */
const STOP_MS = 60_000;
/** For a step that the manual says to repeat. */
const STEP_LIMIT_MS = 120_000;
/** By then a lease has run out, and its server has noticed. */
const LEASE_OVER_MS = 20_000;
/** For every tail to find its way back. */
const SETTLE_MS = 15_000;

const { root, record, seed, seconds } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
// An honest server may send the end of a branch that the client is not on. The client tries it, and blames nobody.
noteEveryLie((fact) => (fact.kind === "trouble" && /"Chain\.Link".*Directory\.merged/s.test(fact.what)) || note(fact));
const start = (name: string, size: 1 | 3) => startServer(root, name, size, note);
const [frost, hearth] = [await start("frost", 3), await start("hearth", 1)];
/** The witness is on the standby's side, or no rescue would be made. */
const nameWitness = (directory: string) => {
  const config = join(directory, "guildhall.toml");
  writeFileSync(config, `witness = "${hearth.hint}"\n${readFileSync(config, "utf8")}`);
};
const ember = await startServer(root, "ember", 3, note, nameWitness);
const [tower, nook] = [await start("tower", 3), await start("nook", 1)];
const SIDES = { near: [ember, tower, nook], far: [frost, hearth] };
const AUTHORITIES = [ember, tower, frost];
type Side = keyof typeof SIDES;

const hintOf = ({ hint }: Server) => parseHint(hint);
let isParted = false;
const reachFrom = (side: Side) => (key: string) => !isParted || SIDES[side].some((it) => hintOf(it).server === key);

/** What the owner does on the authority's side. */
const ORDERS = {
  "a handoff": (device) => device.moveTo(hintOf(tower)),
  "a renewal": (device) => device.handOff(hintOf(ember)),
  "an amendment": async (device) => device.setStandingOrder(!(await device.locate()).provisions.has_standing_order),
  "another standby": (device) => device.setStandby(hintOf(tower)),
} satisfies Record<string, (device: Group) => Promise<unknown>>;

interface Plot {
  order: keyof typeof ORDERS;
  /** The link goes while the order is under way. */
  isCutShort?: boolean;
  keeps: Side;
  /** The owner settles before the servers have met. */
  isHasty?: boolean;
}
const PLOTS: Plot[] = [
  { order: "a handoff", keeps: "near" },
  { order: "a handoff", keeps: "far", isHasty: true },
  { order: "a handoff", keeps: "far", isCutShort: true },
  { order: "a renewal", keeps: "near", isHasty: true },
  { order: dice.pick(["an amendment", "another standby"]), keeps: "far" },
];

async function strike(server: Server, step: string): Promise<void> {
  await dice.pause(400);
  const [name, start] = [dice.pick(["kill", "pause", "wipe", "blackout"] as const), now()];
  await FAULTS[name](dice.pick(server.replicas), server, dice);
  await Promise.all(server.replicas.map((replica) => replica.serving()));
  note({ kind: "fault", what: `${name} in ${step}`, start, end: now() });
}

async function confirmSilence(): Promise<void> {
  for (const server of [ember, tower]) await run("server", "confirm", "silence", ...configOf(server));
}

let running = true;

async function begin(plot: Plot, number: number) {
  const founder = await Founder.found(join(root, `owner-${number}`), ember.hint);
  const { id: group, link, profile } = founder;
  const world: World = { group, link, note, circles: [], mayBeHeld: true };
  const members: (readonly [Side, User])[] = [];
  for (const [side, home] of [["near", nook], ["near"], ["far", hearth]] as const) {
    const member = new User(world, { home: home?.hint, reaches: reachFrom(side) });
    if (home) await member.client.register(member.id.slice(0, 12));
    await member.join(link);
    members.push([side, member]);
  }
  const lives = members.map(async ([, member], at) => {
    const own = new Dice(`${seed} ${number} ${at}`);
    const habits = [
      [16, () => member.write(group, message())],
      [2, () => member.repeatLost()],
      [1, () => member.resume()],
    ] as const;
    // A client keeps its last 256 messages, which must reach back over a partition.
    for (; running; await own.pause(3000)) await member.attempt(own.weighted(habits));
  });

  const setting = JSON.stringify(plot);
  const trial = async (what: string, step: () => Promise<unknown>) => {
    const outcome = await repeated(step, STEP_LIMIT_MS).then(() => "done", String);
    note({ kind: "trial", story: "partitions", setting: `${setting}: ${what}`, outcome });
  };
  const deviceOn = (side: Side, server: Server) =>
    founder.at(server.hint).seenBy(founder.keyring, confined(new PinnedTransport(), reachFrom(side)));
  /** Each is asked by a new device that reaches no other server, and so carries no news between them. */
  const governors = async (when: Fact<"governors">["when"]) => {
    const ask = async (server: Server) => {
      const transport = confined(new PinnedTransport(), (key) => key === hintOf(server).server);
      await founder.at(server.hint).seenBy(founder.key, transport).sendText(group, "Who is there?");
      return server;
    };
    const servers = (await Promise.all(AUTHORITIES.map((it) => ask(it).catch(() => [])))).flat();
    note({ kind: "governors", setting, when, servers: servers.map(({ name }) => name) });
    return servers;
  };

  let [whole, near, authority] = [0, deviceOn("near", ember), ember];
  return {
    plot,
    async appoint() {
      if (authority !== ember && !(await handOff({ group, profile }, ember, note)))
        throw new Error("a group did not go back to a server whose branch was beaten");
      await nameStandby({ group, profile }, frost, note);
      whole = (await wholeAsOf({ group, profile })) ?? 0;
      if (whole === 0) throw new Error("the standby's copy did not become whole");
      near = deviceOn("near", ember);
      await near.snapshot();
    },
    order: () => trial(plot.order, () => ORDERS[plot.order](near)),
    async rescue() {
      const far = deviceOn("far", frost);
      await trial("a rescue", () => far.rescue(hintOf(frost)));
    },
    governors,
    async settle(parted: { start: number; end: number }) {
      const kept = plot.keeps === "far" ? frost : plot.order === "a handoff" ? tower : ember;
      const start = now();
      await trial("a settlement", () => must("--profile", profile, "group", "settle", group, "--server", kept.hint));
      const users = members.flatMap(([side, { id }]) => (side === plot.keeps ? id : []));
      note({ kind: "settlement", setting, group, start, end: now(), server: kept.name, parted, users });
      authority = kept;
    },
    async conclude() {
      note({ kind: "loss", start: whole, end: now(), reopening: now() });
      await governors("settled");
      const newcomer = new User(world);
      await trial("a join by the first link", () => newcomer.join(link).then(() => newcomer.group.snapshot()));
      await newcomer.hangUp();
      for (const [, member] of members) await trial("a member follows", () => member.repeatLost(true));
      // As `status` says to. It refuses where there is no beaten copy.
      for (const server of AUTHORITIES) await run("server", "drop", group, ...configOf(server));
    },
    async end() {
      await Promise.all(lives);
      for (const [, member] of members) {
        if (!member.isFollowing) await member.resume();
        member.noteLastReader();
      }
      await sleep(SETTLE_MS);
      await readEverything(world, new User(world, { key: founder.key }), profile);
    },
  };
}

const plays = await Promise.all(PLOTS.map(begin));
const each = (step: (play: (typeof plays)[number]) => unknown) => Promise.all(plays.map(step));

for (const until = now() + seconds * 1000; now() < until; ) {
  await each((play) => play.appoint());
  const underWay = each((play) => play.plot.isCutShort && play.order());
  await dice.pause(150);
  const parted = { start: 0, end: 0 };
  await cut(ipsOf(...SIDES.near), ipsOf(...SIDES.far), dice.pick(["silent", "silent", "resetting"]), async () => {
    [isParted, parted.start] = [true, now()];
    // Only the operators' word lets the near side go on without a lease, and so make a second branch.
    await sleep(LEASE_OVER_MS);
    await confirmSilence();
    await Promise.all([
      underWay,
      each((play) => play.plot.isCutShort || play.order()),
      // A start of all its replicas asks for that word again.
      strike(dice.pick([ember, tower]), "an order").then(() => sleep(LEASE_OVER_MS).then(confirmSilence)),
      each((play) => play.rescue()),
      strike(frost, "a rescue"),
    ]);
    await each((play) => play.governors("parted"));
    await sleep(5000);
    [isParted, parted.end] = [false, now()];
  });
  note({ kind: "fault", what: "partition", ...parted });
  await each((play) => play.plot.isHasty && play.settle(parted));
  await sleep(parted.end + STOP_MS - now());
  await each((play) => play.governors("joined"));
  await Promise.all([
    each((play) => play.plot.isHasty || play.settle(parted)),
    ...[tower, frost].map((server) => strike(server, "a settlement")),
  ]);
  await sleep(STOP_MS);
  await each((play) => play.conclude());
  for (const server of [...SIDES.near, ...SIDES.far]) {
    const { code, output, errors } = await run("status", "--wait", "30s", ...configOf(server));
    const outcome = code === 0 ? "done" : errors + output;
    note({ kind: "trial", story: "partitions", setting: `the status of ${server.name}`, outcome });
  }
}
running = false;
await each((play) => play.end());
process.exit(0);
