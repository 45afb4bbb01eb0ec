// A group with channels is handed on, rescued and restored, on servers that change their replicas and lose zones.
// Crowds arrive meanwhile, and links are cut throughout. Every setting is the default, but that one server names a witness.

import { once } from "node:events";
import { witnessedBy } from "./cluster.js";
import { startCommunity } from "./community.js";
import { Dice } from "./dice.js";
import { Disasters } from "./disasters.js";
import { FAULTS, handOff } from "./faults.js";
import { harassNetwork } from "./network.js";
import { noteEveryLie } from "./observe.js";
import { Placement } from "./placement.js";
import { start } from "./processes.js";
import { now, recorder } from "./record.js";

/** More than a replica works on at once. */
const RUSH = 1500;
const SMALL_CROWD = 150;
const HANDOFF_TRIES = 5;

const { root, record, seed, seconds } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
noteEveryLie(note);
const hearth = await Placement.start(root, "hearth", note);
let authority = await Placement.start(root, "ember", note, witnessedBy(hearth.server));
let other = await Placement.start(root, "frost", note);
const community = await startCommunity(root, seed, authority.server, hearth.server, note);
await community.promote();
const disasters = new Disasters(root, community, dice, note);

async function withCrowd(size: number, meanwhile: () => Promise<unknown>): Promise<void> {
  const { child, ended } = start("crowd.ts", { record, link: community.link, home: hearth.server.hint, size });
  await once(child, "message");
  await Promise.all([meanwhile(), dice.pause(size === RUSH ? 1 : 5000).then(() => child.send("go")), ended]);
}

async function handOn(): Promise<void> {
  for (let left = HANDOFF_TRIES; !(await handOff(community, other.server, note)); )
    if (--left === 0) throw new Error("the group could not be handed on");
  [authority, other] = [other, authority];
}

async function starve(): Promise<void> {
  const [{ server }, start] = [authority, now()];
  await FAULTS.starve(dice.pick(server.replicas), server, dice);
  note({ kind: "fault", what: "starve in a rush", start, end: now() });
}

const ACTS = [
  () => withCrowd(RUSH, () => Promise.all([starve(), dice.pause(6000).then(handOn)])),
  () => withCrowd(SMALL_CROWD, () => Promise.all([authority.change(dice), other.change(dice), handOn()])),
  () => withCrowd(SMALL_CROWD, () => Promise.all([authority.outage(dice), dice.pause(8000).then(handOn)])),
  () => withCrowd(SMALL_CROWD, () => disasters.restore(authority.server)),
  async () => {
    await withCrowd(SMALL_CROWD, () => disasters.rescue(authority.server, other.server));
    [authority, other] = [other, authority];
  },
];

const until = now() + seconds * 1000;
const servers = [authority, other, hearth].map(({ server }) => server);
await Promise.all([
  harassNetwork(servers, new Dice(`${seed} cuts`), note, until),
  (async (own: Dice) => {
    for (; now() < until; await own.pause(20_000)) await (own.below(2) === 0 ? hearth.change(own) : hearth.outage(own));
  })(new Dice(`${seed} hearth`)),
  (async () => {
    // The first round is played whole, however long it takes.
    for (const act of dice.shuffled(ACTS)) await act();
    while (now() < until) await dice.pick(ACTS)();
  })(),
]);
await community.end();
process.exit(0);
