// Two authorities and a home change their replicas and lose zones, while a group is handed to and fro.

import { join } from "node:path";
import { startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { handOff, Saboteur } from "./faults.js";
import { Placement } from "./placement.js";
import { startLoad } from "./processes.js";
import { now, recorder } from "./record.js";

const { root, record, seed, seconds } = JSON.parse(process.argv[2] ?? "");
const note = recorder(record);
const [ember, frost] = [await Placement.start(root, "ember", note), await Placement.start(root, "frost", note)];
const [hearth, nook] = [await Placement.start(root, "hearth", note), await startServer(root, "nook", 1, note)];
const places = { first: ember.server.hint, home: hearth.server.hint, lightHome: nook.hint };
const load = await startLoad("load.ts", { seed, record, profile: join(root, "owner"), ...places });
const until = now() + seconds * 1000;
await new Saboteur(new Dice(seed), note, until).prepare([ember.server, frost.server, hearth.server]);

async function harass(placement: Placement, dice: Dice): Promise<void> {
  while (now() < until) {
    await placement.change(dice);
    await placement.outage(dice);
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
