// The users of a group that may lose commits. They write, follow, and repeat what they have lost.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Refused, SecretKey } from "guildhall";
import { makeChannels, visitChannels } from "./channels.js";
import type { Server } from "./cluster.js";
import { Dice } from "./dice.js";
import { Founder } from "./founder.js";
import { readEverything } from "./histories.js";
import { type Note, now } from "./record.js";
import { shellUser } from "./shell-user.js";
import { message, newMark, User, type World } from "./user.js";

/** For every tail to find its way back. */
const SETTLE_MS = 15_000;
/** Longer than an entry gets its first receipt again. */
const RETRY_MS = 150_000;

/** They go on until `end`, which also notes the final histories. */
export async function startCommunity(root: string, seed: string, authority: Server, home: Server, note: Note) {
  const founder = await Founder.found(join(root, "owner"), authority.hint);
  const creation = founder.signCircle();
  await founder.commit([creation]);
  const channels = await makeChannels(founder, note);
  const world: World = {
    group: founder.id,
    link: founder.link,
    note,
    circles: [creation.stream],
    channels,
    mayBeHeld: true,
  };
  const streams = [world.group, ...world.circles, ...channels];

  const members: User[] = [];
  for (const hint of [home.hint, home.hint, authority.hint, undefined, undefined]) {
    const key = new SecretKey();
    const member = new User(world, { key, home: hint });
    if (hint) await member.client.register(member.id.slice(0, 12));
    await member.join(world.link);
    await founder.commit(founder.signPlace(creation.stream, key));
    members.push(member);
  }
  const shell = await shellUser(world, join(root, "shell"), home.hint);

  // These two cannot see that their last commits survive, and are asked to repeat them once no retry can tell.
  const [kicked, leaver] = [new User(world), new User(world)];
  for (const user of [kicked, leaver]) await user.join(world.link).then(() => user.hangUp());
  await founder.commit([founder.sign({ kind: "Kick", user: kicked.id })]);
  await leaver.group.leave(await leaver.group.createCircle("left"));
  const unseenSince = now();

  // A loss renumbers positions, and must move no floor.
  for (const stream of [world.group, ...channels]) await members[0]?.write(stream, message());
  const latecomer = new User(world, { home: home.hint });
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
    ...[0, 1].map(async (at) => {
      for (const own = new Dice(`${seed} visitor ${at}`); running; await own.pause(1000))
        await visitChannels(world, founder, own.pick([home.hint, undefined]), own);
    }),
    (async (own: Dice) => {
      const pry = () => (own.below(3) === 0 ? latecomer.resume() : latecomer.page(own.pick(streams), 0, 64));
      for (; running; await own.pause(1000)) await latecomer.attempt(pry);
    })(new Dice(`${seed} latecomer`)),
    (async (own: Dice) => {
      for (; running; await own.pause(200))
        await (own.below(8) === 0 ? shell.repeatLost() : shell.send(own.below(3) === 0));
    })(new Dice(`${seed} shell`)),
  );

  async function end(): Promise<void> {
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
  }
  /** In a large group a plain newcomer's quota would soon silence them. */
  const promote = () =>
    founder.commit([...members, shell].map(({ id }) => founder.sign({ kind: "SetRole", user: id, role: "Moderator" })));
  return { promote, group: world.group, link: world.link, profile: founder.profile, end };
}
