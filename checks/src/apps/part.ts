// Apps in both languages, and thieves, while their group is struck and handed on, restored, or rescued.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { startServer, witnessedBy } from "../cluster.js";
import { Dice } from "../dice.js";
import { Disasters } from "../disasters.js";
import { Saboteur } from "../faults.js";
import { Founder } from "../founder.js";
import { harassFronts, startAuthorityAndHome } from "../fronts.js";
import { readEverything } from "../histories.js";
import { harassNetwork } from "../network.js";
import { noteEveryLie } from "../observe.js";
import { now, recorder } from "../record.js";
import { attempt, message, User } from "../user.js";
import { LANGUAGES } from "./device.js";
import { victimAndThief } from "./thieves.js";
import { type Actor, counter, reader, type Scene, senders } from "./users.js";

/** Devices share a marker within 30 s, and a count follows within about 4. */
const SETTLE_MS = 34_000;
const ENTRY_LIFE_MS = 120_000;

const { root, record, seed, seconds, fronts, part } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
noteEveryLie(note);
const isWitnessed = part === "rescued-apps";
const [ember, hearth] = await startAuthorityAndHome(root, fronts, isWitnessed, note);
const frost = await startServer(root, "frost", 3, note, isWitnessed ? witnessedBy(hearth) : undefined);
const nook = await startServer(root, "nook", 1, note);
const founder = await Founder.found(join(root, "owner"), ember.hint);
const creation = founder.signCircle();
await founder.commit([creation]);
const [{ id: group, link, profile }, circles] = [founder, [creation.stream]];
const scene: Scene = {
  root,
  founder,
  group,
  link,
  note,
  circles,
  streams: [group, ...circles],
  mayBeHeld: part !== "apps",
};

const [owner, heads] = [new User(scene, { key: founder.key }), new Map<string, number>()];
async function chat(stream: string): Promise<void> {
  const [result] = await owner.submit([await owner.group.sign(stream, message(4000))]);
  if (typeof result === "object") heads.set(stream, Number(result.position));
}
const pastEveryDeadline = () => sleep(Math.max(0, Math.min(ENTRY_LIFE_MS + 5000, until - now())));
const cast = [
  ...LANGUAGES.flatMap((language) => [
    senders(scene, language, "sender, direct", [{}]),
    senders(scene, language, "sender at a home", [{ home: hearth.hint }]),
    senders(scene, language, "sender at the authority", [{ home: ember.hint, follows: "Messages" }]),
    senders(scene, language, "pair of senders", [{ home: hearth.hint }, { home: hearth.hint, follows: "Full" }]),
    senders(scene, language, "pair of sleepers", [{}, {}], pastEveryDeadline),
    reader(scene, language, "reader", { home: hearth.hint, follows: "Full" }),
    reader(scene, language, "light reader", { home: nook.hint, follows: "Messages" }),
    reader(scene, language, "light reader, direct", { follows: "Messages" }),
  ]),
  ...[hearth, ember].map(({ name, hint }) => counter(scene, `inbox at ${name}`, hint, heads)),
  ...[hearth.hint, ember.hint, undefined].map((home) => victimAndThief(scene, home)),
];
const actors: Actor[] = (await Promise.all(cast)).flat();
actors.push({ pauseMs: 100, habits: (own) => [[1, () => chat(own.pick(scene.streams))]] });

let running = true;
const lives = actors.map(async (actor, at) => {
  const own = new Dice(`${seed} ${at}`);
  const habits = actor.habits(own);
  for (; running; await own.pause(actor.pauseMs)) await attempt(scene, own.weighted(habits));
});

const until = now() + seconds * 1000;
const disasters = new Disasters(root, { group, profile }, dice, note);
const STORMS: Record<string, () => Promise<unknown>> = {
  async apps() {
    const saboteur = new Saboteur(dice, note, until);
    await saboteur.prepare([ember, frost]);
    await Promise.all([saboteur.harass([ember, frost], [{ group, profile }]), saboteur.harassHome(hearth)]);
  },
  async "restored-apps"() {
    const ways = ["restoreTwice", "restoreEarlierAndThenLater", "restore"] as const;
    for (let round = 0; now() < until; round++) await disasters[ways[round % ways.length] ?? "restore"](ember);
  },
  async "rescued-apps"() {
    for (let round = 0, [lost, standby] = [ember, frost]; now() < until; round++, [lost, standby] = [standby, lost])
      await (round % 3 === 1
        ? disasters.rescueFromTheLiving(lost, standby, [hearth, nook])
        : disasters.rescue(lost, standby));
  },
};
await Promise.all([
  STORMS[part]?.(),
  harassNetwork([ember, frost, hearth, nook], new Dice(`${seed} cuts`), note, until),
  ...[ember, hearth].map((it) => harassFronts(it, new Dice(`${seed} ${it.name}`), note, until)),
]);
running = false;
await Promise.all(lives);
await Promise.all(actors.map((actor) => actor.finish?.()));
await sleep(SETTLE_MS);
await readEverything(scene, new User(scene, { key: founder.key }), profile);
process.exit(0);
