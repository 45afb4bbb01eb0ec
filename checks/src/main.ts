// Runs real servers under load and faults, then judges the record. See "A check from outside" in docs/promises.md.

import { fork } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { parseHint } from "guildhall";
import { startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { Saboteur } from "./faults.js";
import type { Orders } from "./load.js";
import { owned } from "./program.js";
import { now, readRecord, recorder } from "./record.js";
import { report } from "./report.js";
import { UPGRADE_RULES, upgrade } from "./upgrade.js";

/** The promised 35 s, after the last retention purge, with time to rewrite files. */
const ERASURE_MS = 52_000;

function start(file: string, orders: unknown) {
  const child = owned(fork(new URL(file, import.meta.url), [JSON.stringify(orders)]));
  const ended = once(child, "exit").then(([code]) => {
    if (code !== 0) throw new Error(`${file} ended with ${code}`);
  });
  return { child, ended };
}

async function startLoad(file: string, orders: Orders) {
  const { child, ended } = start(file, orders);
  const [group] = await once(child, "message");
  return { group: group as string, profile: orders.profile, ended, stop: () => child.send("stop") };
}

async function exercise(root: string, record: string, seed: string, seconds: number): Promise<void> {
  const note = recorder(record);
  const ember = await startServer(root, "ember", 3, note);
  const frost = await startServer(root, "frost", 3, note);
  const hearth = await startServer(root, "hearth", 1, note);
  const orders = (name: string, first: string): Orders => {
    return { seed: seed + name, record, profile: join(root, `owner-${name}`), first, home: hearth.hint };
  };
  const large = await startLoad("large-load.ts", orders("large", ember.hint));
  const small = [ember, frost].map(({ name, hint }) => startLoad("load.ts", orders(name, hint)));
  const loads = [...(await Promise.all(small)), large];
  const saboteur = new Saboteur(new Dice(seed), note, now() + seconds * 1000);
  await saboteur.prepare([ember, frost]);
  await Promise.all([saboteur.harass([ember, frost], loads), saboteur.harassHome(hearth)]);
  for (const load of loads) load.stop();
  await Promise.all([sleep(ERASURE_MS), start("edges.ts", { root, record }).ended, ...loads.map(({ ended }) => ended)]);
  for (const { hint, replicas } of [ember, frost, hearth]) {
    for (const replica of replicas)
      note({ kind: "disk", server: parseHint(hint).server, replica: replica.number, marks: await replica.marks() });
    await Promise.all(replicas.map((replica) => replica.stop()));
  }
}

const { values } = parseArgs({
  options: {
    seed: { type: "string", default: `${Date.now() % 100_000}` },
    seconds: { type: "string", default: "60" },
    record: { type: "string" },
    "upgrade-from": { type: "string" },
  },
});
const older = values["upgrade-from"];
const rules = older ? UPGRADE_RULES : undefined;
if (values.record) process.exit(report(readRecord(values.record), rules) ? 0 : 1);
const seconds = Number(values.seconds);
if (!(seconds >= 30 && seconds <= 600)) throw new RangeError("--seconds takes 30 to 600");

const root = mkdtempSync(join(tmpdir(), "guildhall-check-"));
const record = join(root, "record.jsonl");
console.log(`Seed ${values.seed}. The record and the servers' logs stay in ${root} unless all is well.`);
if (older) await upgrade(root, recorder(record), new Dice(values.seed), older);
else await exercise(root, record, values.seed, seconds);
const passed = report(readRecord(record), rules);
if (passed) rmSync(root, { recursive: true });
process.exit(passed ? 0 : 1);
