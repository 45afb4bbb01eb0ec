// Each handoff is followed at once by another, or by a failover at its target, while homes state their readers again.

import { join } from "node:path";
import { startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { FAULTS, handOff } from "./faults.js";
import { startWithFronts } from "./fronts.js";
import { startLoad } from "./processes.js";
import { now, recorder } from "./record.js";

const { root, record, seed, seconds } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
let [authority, other] = [await startServer(root, "ember", 3, note), await startServer(root, "frost", 3, note)];
const hearth = await startWithFronts(root, "hearth", "own users", note);
const nook = await startServer(root, "nook", 1, note);
const places = { first: authority.hint, home: hearth.hint, lightHome: nook.hint };
const load = await startLoad("load.ts", { seed, record, profile: join(root, "owner"), ...places });

for (const until = now() + seconds * 1000; now() < until; await dice.pause(1000)) {
  for (let left = 1 + dice.below(3); left > 0; left--)
    if (await handOff(load, other, note)) [authority, other] = [other, authority];
  await dice.pause(50);
  const [name, start] = [dice.pick(["kill", "kill", "pause"] as const), now()];
  await FAULTS[name](dice.pick(authority.replicas), authority, dice);
  await Promise.all(authority.replicas.map((replica) => replica.serving()));
  note({ kind: "fault", what: `${name} just after a handoff`, start, end: now() });
}
load.stop();
await load.ended;
process.exit(0);
