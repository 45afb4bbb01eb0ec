// A group with much history is handed to and fro under load, at times by way of a standby, while one replica
// after another is struck in mid-copy. Each replica of a target receives runs, and lends them to its leader.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { liftQuotas, type Server, startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { FAULTS, handOff, nameStandby, wholeAsOf } from "./faults.js";
import { harassFronts, startWithFronts } from "./fronts.js";
import { startLoad } from "./processes.js";
import { now, recorder } from "./record.js";

const BALLAST_MIB = 48;

const { root, record, seed, seconds, fronts } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "copies", setting, outcome });
const startHome = (name: string) =>
  fronts ? startWithFronts(root, name, "own users", note) : startServer(root, name, 1, note);

let [source, target] = [
  await startServer(root, "ember", 3, note, liftQuotas),
  await startServer(root, "frost", 3, note, liftQuotas),
];
const [hearth, nook] = [await startHome("hearth"), await startHome("nook")];
const load = await startLoad("load.ts", {
  seed,
  record,
  profile: join(root, "owner"),
  first: source.hint,
  home: hearth.hint,
  lightHome: nook.hint,
  ballastMiB: BALLAST_MIB,
});

async function strike(server: Server, name: keyof typeof FAULTS, occasion: string): Promise<void> {
  const start = now();
  await FAULTS[name](dice.pick(server.replicas), server, dice);
  await Promise.all(server.replicas.map((replica) => replica.serving()));
  note({
    kind: "fault",
    what: `${name} at the ${server === source ? "source" : "target"} ${occasion}`,
    start,
    end: now(),
  });
}

/** Strikes until the copy is over. */
async function underFire<T>(copy: Promise<T>): Promise<T> {
  const isOver = (ms: number) => Promise.race([copy.then(() => true), sleep(ms, false)]);
  while (!(await isOver(50 + dice.below(400))))
    await strike(
      dice.pick([source, target, target, target]),
      dice.pick(["kill", "kill", "pause", "wipe"] as const),
      "in mid-copy",
    );
  return copy;
}

const until = now() + seconds * 1000;
const harassed = [hearth, nook].map((home) => harassFronts(home, new Dice(`${seed} ${home.name}`), note, until));
for (let round = 0; now() < until; round++, await dice.pause(1000)) {
  if (round % 3 === 1) {
    await nameStandby(load, target, note);
    trial("a standby", (await underFire(wholeAsOf(load))) === null ? "not whole" : "whole");
    // It falls behind by more than one request.
    await strike(target, dice.pick(["stall", "blackout"] as const), "while it stands by");
    await dice.pause(2000);
  }
  const isDone = await underFire(handOff(load, target, note));
  trial("a handoff", isDone ? "exit 0" : "failed");
  if (isDone) [source, target] = [target, source];
}
await Promise.all(harassed);
load.stop();
await load.ended;
const logs = [source, target].flatMap(({ directory, replicas }) =>
  replicas.map(({ number }) => readFileSync(join(directory, `${number}.log`), "utf8")),
);
trial("the logs", `${logs.join().split("copy does not verify").length - 1} copies did not verify`);
process.exit(0);
