// Two authorities and a home change their replicas and lose zones, while a group is handed to and fro.

import { existsSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Replica, startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { FAULTS, handOff, Saboteur } from "./faults.js";
import { Placement } from "./placement.js";
import { startLoad } from "./processes.js";
import { now, recorder } from "./record.js";

/** The promised 3 s, and what a busy machine may add. */
const VOTE_OUT_MS = 6000;

const { root, record, seed, seconds } = JSON.parse(process.argv[2] ?? "");
const note = recorder(record);
const [ember, frost] = [await Placement.start(root, "ember", note), await Placement.start(root, "frost", note)];
const [hearth, nook] = [await Placement.start(root, "hearth", note), await startServer(root, "nook", 1, note)];
const places = { first: ember.server.hint, home: hearth.server.hint, lightHome: nook.hint };
const load = await startLoad("load.ts", { seed, record, profile: join(root, "owner"), ...places });
const until = now() + seconds * 1000;
await new Saboteur(new Dice(seed), note, until).prepare([ember.server, frost.server, hearth.server]);

async function strike({ server }: Placement, replica: Replica, dice: Dice, occasion: string): Promise<void> {
  const older = existsSync(`${replica.data}.old`) ? "rollback" : "kill";
  const [name, start] = [dice.pick(["kill", "drain", "pause", "wipe", older, older] as const), now()];
  await FAULTS[name](replica, server, dice);
  await replica.serving();
  note({ kind: "fault", what: `${name} ${occasion}`, start, end: now() });
}

/** As many voters as may go silent. Another is struck, and must serve again before they are back. */
async function outage(placement: Placement, dice: Dice): Promise<void> {
  const [struck, ...others] = dice.shuffled(placement.voters) as [Replica, ...Replica[]];
  const [dark, start] = [others.slice(0, others.length / 2), now()];
  for (const replica of dark) replica.signal("SIGSTOP");
  await sleep(VOTE_OUT_MS);
  await strike(placement, struck, dice, "in an outage");
  await Promise.all(dark.map((replica) => replica.stop()));
  for (const replica of dark) replica.start();
  await Promise.all(dark.map((replica) => replica.serving()));
  note({ kind: "fault", what: `outage of ${dark.length}`, start, end: now() });
}

async function harass(placement: Placement, dice: Dice): Promise<void> {
  while (now() < until) {
    await placement.change(dice, async (staying) => {
      await dice.pause(500);
      await strike(placement, dice.pick(staying), dice, "in a change");
    });
    await outage(placement, dice);
  }
}

async function handToAndFro(dice: Dice): Promise<void> {
  for (let target = frost; now() < until; await dice.pause(8000))
    if (await handOff(load, target.server, note)) target = target === frost ? ember : frost;
}

await Promise.all([
  ...[ember, frost, hearth].map((it) => harass(it, new Dice(`${seed} ${it.server.name}`))),
  handToAndFro(new Dice(`${seed} handoffs`)),
]);
load.stop();
await load.ended;
process.exit(0);
