// Runs real servers under load and faults, then judges the record. See checks/README.md.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { parseHint } from "guildhall";
import { liftQuotas, startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { STORIES, siege, tellStories } from "./dishonest/all.js";
import { Saboteur } from "./faults.js";
import { harassFronts, startWithFronts } from "./fronts.js";
import { byIndex } from "./indexes.js";
import type { Orders } from "./load.js";
import { harassNetwork, hasOwnNetwork, rerunInOwnNetwork } from "./network.js";
import { OWN_MOUNTS, start, startLoad } from "./processes.js";
import { now, readRecord, recorder } from "./record.js";
import { report } from "./report.js";
import { RULES_OF } from "./rules.js";
import { upgrade } from "./upgrade.js";

/** The promised 35 s, after the last retention purge, with time to rewrite files. */
const ERASURE_MS = 52_000;

async function exercise(root: string, record: string, seed: string, seconds: number): Promise<void> {
  const note = recorder(record);
  const ember = await (fronts
    ? startWithFronts(root, "ember", "listed", note, liftQuotas)
    : startServer(root, "ember", 3, note, liftQuotas));
  const frost = await startServer(root, "frost", 3, note, liftQuotas);
  const hearth = await (fronts
    ? startWithFronts(root, "hearth", "balancer", note)
    : startServer(root, "hearth", 1, note));
  const nook = await startServer(root, "nook", 1, note);
  const orders = (name: string, first: string): Orders => {
    return {
      seed: seed + name,
      record,
      profile: join(root, `owner-${name}`),
      first,
      home: hearth.hint,
      lightHome: nook.hint,
    };
  };
  const large = await startLoad("large-load.ts", orders("large", ember.hint));
  const small = [ember, frost].map(({ name, hint }) => startLoad("load.ts", orders(name, hint)));
  const loads = [...(await Promise.all(small)), large];
  const until = now() + seconds * 1000;
  const saboteur = new Saboteur(new Dice(seed), note, until);
  await saboteur.prepare([ember, frost]);
  await Promise.all([
    saboteur.harass([ember, frost], loads),
    saboteur.harassHome(hearth),
    harassNetwork([ember, frost, hearth, nook], new Dice(`${seed} cuts`), note, until),
    ...[ember, hearth].map((it) => harassFronts(it, new Dice(`${seed} ${it.name}`), note, until)),
  ]);
  for (const load of loads) load.stop();
  await Promise.all([sleep(ERASURE_MS), start("edges.ts", { root, record }).ended, ...loads.map(({ ended }) => ended)]);
  for (const { hint, replicas } of [ember, frost, hearth, nook]) {
    for (const replica of replicas)
      note({ kind: "disk", server: parseHint(hint).server, replica: replica.number, marks: await replica.marks() });
    await Promise.all(replicas.map((replica) => replica.stop()));
  }
}

const OF_APPS = ["apps", "restored-apps", "rescued-apps"];
const PARTS = [
  "faults",
  "stories",
  "siege",
  "switch",
  "copies",
  "losses",
  "rescues",
  "partitions",
  "standbys",
  "replays",
  "aftermaths",
  "zones",
  "mixed",
  ...OF_APPS,
];
const NEED_CUTS = ["partitions", "mixed"];
const TAKE_CUTS = ["faults", "losses", "rescues", ...NEED_CUTS, ...OF_APPS];

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    seed: { type: "string", default: `${Date.now() % 100_000}` },
    seconds: { type: "string", default: "60" },
    story: { type: "string", multiple: true },
    fronts: { type: "boolean", default: false },
    cuts: { type: "boolean", default: false },
    record: { type: "string" },
    "upgrade-from": { type: "string" },
  },
});
const { seed, fronts, "upgrade-from": older } = values;
const seconds = Number(values.seconds);
if (!(seconds >= 30 && seconds <= 600)) throw new RangeError("--seconds takes 30 to 600");
const unknown = [
  ...positionals.filter((name) => !PARTS.includes(name)),
  ...(values.story ?? []).filter((name) => !(name in STORIES)),
];
if (unknown.length > 0)
  throw new RangeError(`${unknown} is no part (${PARTS.join(", ")}) or story (${Object.keys(STORIES).join(", ")})`);
const parts = older
  ? ["upgrade"]
  : positionals.length > 0
    ? positionals
    : values.cuts
      ? TAKE_CUTS
      : PARTS.filter((it) => !NEED_CUTS.includes(it));
if (parts.some((it) => NEED_CUTS.includes(it)) && !values.cuts)
  throw new RangeError(`${NEED_CUTS.join(" and ")} need --cuts`);
if (values.cuts && !parts.every((part) => TAKE_CUTS.includes(part)))
  throw new RangeError(`only ${TAKE_CUTS.join(", ")} take --cuts`);
if (values.cuts && !hasOwnNetwork) await rerunInOwnNetwork();

const PLANS: Record<string, (root: string, record: string) => Promise<void>> = {
  faults: (root, record) => exercise(root, record, seed, seconds),
  stories: (root, record) => tellStories(root, record, seed, values.story ?? Object.keys(STORIES)),
  siege: (root, record) => siege(root, record, seed, seconds),
  switch: (root, record) => start("switch.ts", { root, record, seed, seconds }, OWN_MOUNTS).ended,
  losses: (root, record) => start("losses.ts", { root, record, seed, seconds, fronts }).ended,
  copies: (root, record) => start("copies.ts", { root, record, seed, seconds, fronts }).ended,
  rescues: (root, record) => start("losses.ts", { root, record, seed, seconds, fronts, byRescue: true }).ended,
  partitions: (root, record) => start("partitions.ts", { root, record, seed, seconds }).ended,
  standbys: (root, record) => start("standbys.ts", { root, record }).ended,
  replays: (root, record) => start("replays.ts", { root, record }).ended,
  aftermaths: (root, record) => start("aftermaths.ts", { root, record, seed, seconds }).ended,
  zones: (root, record) => start("zones.ts", { root, record, seed, seconds }).ended,
  mixed: (root, record) => start("mixed.ts", { root, record, seed, seconds }).ended,
  upgrade: (root, record) => upgrade(root, recorder(record), new Dice(seed), older ?? ""),
};
for (const part of OF_APPS)
  PLANS[part] = (root, record) => start("apps/part.ts", { root, record, seed, seconds, fronts, part }).ended;

/** The record's name tells which part made it. */
function passes(record: string): boolean {
  const rules = RULES_OF[basename(record, ".jsonl")];
  if (!rules) throw new RangeError("a record must keep the name of its part");
  const facts = readRecord(record);
  return report(rules.includes("commitsAreAllowed") ? byIndex(facts) : facts, rules, values.story !== undefined);
}

if (values.record) process.exit(passes(values.record) ? 0 : 1);
let passed = true;
for (const part of parts) {
  const root = mkdtempSync(join(tmpdir(), "guildhall-check-"));
  const record = join(root, `${part}.jsonl`);
  console.log(`\n== ${part}, seed ${seed}. The record and the servers' logs stay in ${root} unless all is well.`);
  await PLANS[part]?.(root, record);
  if (passes(record)) rmSync(root, { recursive: true });
  else passed = false;
}
process.exit(passed ? 0 : 1);
