// A server is backed up, destroyed, restored and reopened as docs/recovery.md says, again and again, while members write and follow.
// Or two servers rescue the group from each other.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { SecretKey } from "guildhall";
import { type Replica, restartAll, type Server, startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { erase, FAULTS, nameStandby, wholeAsOf } from "./faults.js";
import { Founder } from "./founder.js";
import { startWithFronts } from "./fronts.js";
import { readEverything } from "./histories.js";
import { noteEveryLie } from "./observe.js";
import { must, run } from "./program.js";
import { now, recorder } from "./record.js";
import { shellUser } from "./shell-user.js";
import { message, newMark, User, type World } from "./user.js";

const REOPENING_LIMIT_MS = 30_000;
/** For every tail to find its way back. */
const SETTLE_MS = 15_000;

const { root, record, seed, seconds, fronts, byRescue } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
noteEveryLie(note);
const [ember, hearth] = fronts
  ? [await startWithFronts(root, "ember", "listed", note), await startWithFronts(root, "hearth", "own users", note)]
  : [await startServer(root, "ember", 3, note), await startServer(root, "hearth", 1, note)];
const config = ["--config", join(ember.directory, "guildhall.toml")];
const founder = await Founder.found(join(root, "owner"), ember.hint);
const creation = founder.signCircle();
await founder.commit([creation]);
const world: World = { group: founder.id, link: founder.link, note, circles: [creation.stream], mayBeHeld: true };
const streams = [world.group, ...world.circles];

const members: User[] = [];
for (const home of [hearth.hint, hearth.hint, ember.hint, undefined, undefined]) {
  const key = new SecretKey();
  const member = new User(world, { key, home });
  if (home) await member.client.register(member.id.slice(0, 12));
  await member.join(world.link);
  await founder.commit(founder.signPlace(creation.stream, key));
  members.push(member);
}
const shell = await shellUser(world, join(root, "shell"), hearth.hint);

let running = true;
const lives = members.map(async (member, at) => {
  const own = new Dice(`${seed} ${at}`);
  const habits = [
    [16, () => member.write(own.pick(streams), message())],
    [1, () => member.write(world.group, { kind: "SetName", value: newMark() })],
    [2, () => member.repeatLost()],
    [1, () => member.resume()],
  ] as const;
  for (; running; await own.pause(200)) await member.attempt(own.weighted(habits));
});
lives.push(
  (async (own: Dice) => {
    for (; running; await own.pause(200))
      await (own.below(8) === 0 ? shell.repeatLost() : shell.send(own.below(3) === 0));
  })(new Dice(`${seed} shell`)),
);

/** Gives the time at which it began. A replica is killed meanwhile. */
async function backUp(directory: string): Promise<number> {
  const start = now();
  const killing = dice.pause(100).then(() => restartAll([dice.pick(ember.replicas)], () => dice.pause(500)));
  await Promise.all([must("backup", directory, ...config), killing]);
  return start;
}

/** The witness must have answered first, and at times the server is killed in the middle. */
async function reopen(): Promise<void> {
  if (dice.below(2) === 0)
    await Promise.all([
      run("server", "reopen", ...config),
      dice.pause(100).then(() => restartAll(ember.replicas, () => {})),
    ]);
  for (const limit = now() + REOPENING_LIMIT_MS; now() < limit; await sleep(200))
    if ((await run("server", "reopen", ...config)).code === 0) return;
  await must("server", "reopen", ...config);
}

async function restore(round: number): Promise<void> {
  const directory = join(root, `backup-${round}`);
  await dice.pause(4000);
  await backUp(directory);
  const start = await backUp(directory);
  await dice.pause(3000);
  const [kept, ...others] = dice.shuffled(ember.replicas) as [Replica, ...Replica[]];
  const what = dice.pick(["restore", "restore", "one surviving disk"]);
  let end = 0;
  let confirmed: Promise<void> | undefined;
  await restartAll(ember.replicas, async () => {
    end = now();
    await Promise.all((what === "restore" ? ember.replicas : others).map(({ data }) => erase(data)));
    if (what === "restore") await must("restore", directory, ...config, "--replica", `${kept.number}`);
    else confirmed = kept.confirm("loss");
  });
  await confirmed;
  await dice.pause(2000);
  note({ kind: "loss", start, end, reopening: now() });
  await reopen();
  note({ kind: "fault", what, start: end, end: now() });
}

/** The standby is struck first, so that it is behind when the authority dies. The old server comes back afterwards. */
async function rescue(lost: Server, standby: Server): Promise<void> {
  const owned = { group: world.group, profile: founder.profile };
  await nameStandby(owned, standby, note);
  await wholeAsOf(owned);
  await FAULTS[dice.pick(["kill", "pause", "wipe"] as const)](dice.pick(standby.replicas), standby, dice);
  await Promise.all(standby.replicas.map((replica) => replica.serving()));
  const start = await wholeAsOf(owned);
  if (start === null) throw new Error("the standby's copy did not become whole");
  let end = 0;
  await restartAll(standby.replicas, async () => {
    await dice.pause(2000);
    await Promise.all(lost.replicas.map((replica) => replica.stop()));
    end = now();
  });
  await dice.pause(2000);
  note({ kind: "loss", start, end, reopening: now() });
  const order = ["--profile", founder.profile, "rescue", world.group];
  if (dice.below(2) === 0)
    await Promise.all([run(...order), dice.pause(100).then(() => restartAll(standby.replicas, () => {}))]);
  await must(...order);
  await dice.pause(2000);
  await restartAll(lost.replicas, () => {});
  note({ kind: "fault", what: "rescue", start: end, end: now() });
}

const frost = byRescue ? await startServer(root, "frost", 3, note) : null;
for (let round = 0, until = now() + seconds * 1000; now() < until; round++)
  await (!frost ? restore(round) : round % 2 === 0 ? rescue(ember, frost) : rescue(frost, ember));
running = false;
await Promise.all(lives);
await sleep(SETTLE_MS);
for (const member of members) {
  if (!member.isFollowing) await member.resume();
  await member.repeatLost(true);
  member.noteLastReader();
}
await shell.repeatLost();
await sleep(2000);
await readEverything(world, new User(world, { key: founder.key }), founder.profile);
process.exit(0);
