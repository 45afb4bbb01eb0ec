// A server is backed up, destroyed, restored and reopened as docs/recovery.md says, again and again, while members write and follow.
// Or two servers rescue the group from each other.

import { startServer, witnessedBy } from "./cluster.js";
import { startCommunity } from "./community.js";
import { Dice } from "./dice.js";
import { Disasters } from "./disasters.js";
import { startAuthorityAndHome } from "./fronts.js";
import { harassNetwork } from "./network.js";
import { noteEveryLie } from "./observe.js";
import { now, recorder } from "./record.js";

const { root, record, seed, seconds, fronts, byRescue } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
noteEveryLie(note);
const [ember, hearth] = await startAuthorityAndHome(root, fronts, byRescue, note);
const community = await startCommunity(root, seed, ember, hearth, note);
const frost = byRescue ? await startServer(root, "frost", 3, note, witnessedBy(hearth)) : null;
const disasters = new Disasters(root, community, dice, note);
const until = now() + seconds * 1000;
const cuts = harassNetwork([ember, hearth, ...(frost ? [frost] : [])], new Dice(`${seed} cuts`), note, until);
for (let round = 0; now() < until; round++) {
  if (!frost) await disasters.restore(ember);
  else await (round % 2 === 0 ? disasters.rescue(ember, frost) : disasters.rescue(frost, ember));
}
if (!frost) await disasters.restoreTwice(ember);
await cuts;
await community.end();
process.exit(0);
