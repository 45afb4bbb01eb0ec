// A server is backed up, destroyed, restored and reopened as docs/recovery.md says, again and again, while members write and follow.
// Or two servers rescue the group from each other.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Refused, SecretKey } from "guildhall";
import { startServer, witnessedBy } from "./cluster.js";
import { Dice } from "./dice.js";
import { Disasters } from "./disasters.js";
import { Founder } from "./founder.js";
import { startAuthorityAndHome } from "./fronts.js";
import { readEverything } from "./histories.js";
import { harassNetwork } from "./network.js";
import { noteEveryLie } from "./observe.js";
import { now, recorder } from "./record.js";
import { shellUser } from "./shell-user.js";
import { message, newMark, User, type World } from "./user.js";

/** For every tail to find its way back. */
const SETTLE_MS = 15_000;
/** Longer than an entry gets its first receipt again. */
const RETRY_MS = 150_000;

const { root, record, seed, seconds, fronts, byRescue } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
noteEveryLie(note);
const [ember, hearth] = await startAuthorityAndHome(root, fronts, byRescue, note);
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

// These two cannot see that their last commits survive, and are asked to repeat them once no retry can tell.
const [kicked, leaver] = [new User(world), new User(world)];
for (const user of [kicked, leaver]) await user.join(world.link).then(() => user.hangUp());
await founder.commit([founder.sign({ kind: "Kick", user: kicked.id })]);
await leaver.group.leave(await leaver.group.createCircle("left"));
const unseenSince = now();

// A loss renumbers positions, and must move no floor.
await members[0]?.write(world.group, message());
const latecomer = new User(world, { home: hearth.hint });
await latecomer.client.register("latecomer");
note({ kind: "latecomer", user: latecomer.id, group: world.group, start: now() });
await latecomer.join(world.link);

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
    const pry = () => (own.below(3) === 0 ? latecomer.resume() : latecomer.page(own.pick(streams), 0, 64));
    for (; running; await own.pause(1000)) await latecomer.attempt(pry);
  })(new Dice(`${seed} latecomer`)),
  (async (own: Dice) => {
    for (; running; await own.pause(200))
      await (own.below(8) === 0 ? shell.repeatLost() : shell.send(own.below(3) === 0));
  })(new Dice(`${seed} shell`)),
);

const frost = byRescue ? await startServer(root, "frost", 3, note, witnessedBy(hearth)) : null;
const disasters = new Disasters(root, { group: world.group, profile: founder.profile }, dice, note);
const until = now() + seconds * 1000;
const cuts = harassNetwork([ember, hearth, ...(frost ? [frost] : [])], new Dice(`${seed} cuts`), note, until);
for (let round = 0; now() < until; round++) {
  if (!frost) await disasters.restore(ember);
  else await (round % 2 === 0 ? disasters.rescue(ember, frost) : disasters.rescue(frost, ember));
}
if (!frost) await disasters.restoreTwice(ember);
await cuts;
running = false;
await Promise.all(lives);
await sleep(SETTLE_MS);
for (const member of members) {
  if (!member.isFollowing) await member.resume();
  await member.repeatLost(true);
  member.noteLastReader();
}
await shell.repeatLost();
await sleep(Math.max(unseenSince + RETRY_MS - now(), 0));
for (const [setting, { group }] of Object.entries({ "a join": kicked, "a circle": leaver })) {
  const unlessRefused = (error: unknown) => (error instanceof Refused ? null : Promise.reject(error));
  await group.snapshot().catch(unlessRefused);
  const listed = group.lost();
  const receipts = await Promise.all(listed.map((lost) => group.repeat(lost).catch(unlessRefused)));
  note({ kind: "survivor", setting, listed: listed.length, landed: receipts.filter((it) => it).length });
}
await sleep(2000);
await readEverything(world, new User(world, { key: founder.key }), founder.profile);
process.exit(0);
