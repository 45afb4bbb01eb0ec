// An older build writes a large group, and is killed during a handoff. Today's build opens its disks.

import { statSync } from "node:fs";
import { rm } from "node:fs/promises";
import { join, relative } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Replica, restartAll, type Server, startServer } from "./cluster.js";
import type { Dice } from "./dice.js";
import { Founder } from "./founder.js";
import { LargeGroup } from "./large.js";
import { noteEveryLie } from "./observe.js";
import { must, run, useProgram } from "./program.js";
import { type Note, now } from "./record.js";

const SETTLE_LIMIT_MS = 45_000;

async function settle(replicas: readonly Replica[]): Promise<void> {
  for (const limit = now() + SETTLE_LIMIT_MS; now() < limit; await sleep(100)) {
    if (!(await Promise.all(replicas.map((replica) => replica.isInHandoff()))).includes(true)) return;
  }
  throw new Error("the handoff that was cut off never ended");
}

/** Waits until the replica has so many commits of a copy, and gives the number that it has then. */
async function copied(replica: Replica, least: number, limitMs: number): Promise<number> {
  for (const limit = now() + limitMs; ; await sleep(2)) {
    const commits = Number((await replica.unsettled())[0]?.commits ?? 0);
    if (commits >= least || now() > limit) return commits;
  }
}

function filesOf(replica: Replica): string {
  const sizes = replica.files().map((file) => [relative(replica.data, file), statSync(file).size >> 10] as const);
  return sizes.flatMap(([name, size]) => (size > 0 ? `${name} ${size}` : [])).join(", ");
}

export async function upgrade(root: string, note: Note, dice: Dice, older: string): Promise<void> {
  noteEveryLie(note);
  useProgram(older);
  const [ember, frost] = [await startServer(root, "ember", 3, note), await startServer(root, "frost", 3, note)];
  const replicas = [...ember.replicas, ...frost.replicas];
  const founder = await Founder.found(join(root, "owner"), frost.hint);
  const order = ({ hint }: Server) => ["--profile", founder.profile, "handoff", founder.id, hint];
  const large = new LargeGroup(founder, dice, note);
  await large.build(200);
  await must(...order(ember));
  await settle(replicas);
  for (let left = 200; left > 0; left--) await large.grow(48);
  await large.export();
  await large.roster();

  let running = true;
  const writing = (async () => {
    while (running) await large.grow(2);
  })();
  const start = now();
  const cutOff = run(...order(frost));
  const target = frost.replicas[0] as Replica;
  // The group has some 97,000 commits.
  await copied(target, 5000 + dice.below(85_000), SETTLE_LIMIT_MS);
  const unsettled = await target.unsettled();
  // The target starts alone, so what it holds can only have come from the older build's disks.
  await Promise.all([
    ...ember.replicas.map((replica) => replica.stop()),
    restartAll(frost.replicas, () => {
      console.log(`The target's files at the kill, in KiB: ${filesOf(target)}`);
      useProgram();
    }),
  ]);
  // A replica says that it serves only once it has applied its logs, so there is no wait.
  const [before, after] = [Number(unsettled[0]?.commits ?? 0), await copied(target, 0, 0)];
  console.log(`The target had ${before} commits, and ${after} as soon as it served.`);
  if (after < before) note({ kind: "trouble", what: "the copy shrank" });
  await restartAll(ember.replicas, () => {});
  if (before === 0) note({ kind: "trouble", what: "the kill met no copy" });
  note({ kind: "fault", what: "upgrade in a handoff", start, end: now() });
  await settle(replicas);
  console.log(`The order that was cut off ended with ${(await cutOff).code}.`);
  running = false;
  await writing;
  await large.readEverything();

  // What came through the upgrade must also be fit to refill a replica, and to be handed on.
  const { current } = await founder.seenBy(founder.key).locate();
  const [holder, other] = frost.hint.startsWith(current.server) ? [frost, ember] : [ember, frost];
  console.log(`The group is at ${holder.name}, in tenure ${current.number}.`);
  const wiped = dice.pick(holder.replicas);
  await restartAll([wiped], () => rm(wiped.data, { recursive: true }));
  await large.readEverything();
  await must(...order(other));
  await large.grow(48);
  await large.readEverything();
  await Promise.all(replicas.map((replica) => replica.stop()));
}
