// Faults that are aimed at a handoff's switch, under load. It runs in a mount namespace of its own, so that each
// server's data lies on a small volume in memory, which can be made full at once.

import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, statfsSync, statSync, writeFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, parseHint, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { restartAll, type Server, startServer } from "./cluster.js";
import { Dice } from "./dice.js";
import { handOff, type Owned, tear } from "./faults.js";
import { startLoad } from "./processes.js";
import { program, run } from "./program.js";
import { now, recorder } from "./record.js";

const { root, record, seed, seconds } = JSON.parse(process.argv[2] ?? "");
const [note, dice] = [recorder(record), new Dice(seed)];
process.env.GUILDHALL_LOG = "info,guildhall_authority::handoff=debug";

const VOLUME_BYTES = 2 ** 32;
/** Each replica gives up a spare 128 MiB when it is full. The reserve, a quarter of the volume, must be more than all three. */
const BALLAST_BYTES = 1700 * 2 ** 20;
const LEFT_BYTES = 16 << 20;
const STEP_LIMIT_MS = 3000;

const volumeOf = ({ directory }: Pick<Server, "directory">) => join(directory, "data");
const resize = (server: Server, bytes: number) =>
  execFileSync("mount", ["-o", `remount,size=${bytes}`, volumeOf(server)]);

/** The server must be down. */
function fill(server: Server): void {
  const { blocks, bfree, bsize } = statfsSync(volumeOf(server));
  resize(server, (blocks - bfree) * bsize + LEFT_BYTES);
}

function onAVolume(name: string): Promise<Server> {
  return startServer(root, name, 3, note, (directory) => {
    mkdirSync(volumeOf({ directory }), { recursive: true });
    execFileSync("mount", ["-t", "tmpfs", "-o", `size=${VOLUME_BYTES}`, "none", volumeOf({ directory })]);
    writeFileSync(join(volumeOf({ directory }), "ballast"), Buffer.alloc(BALLAST_BYTES, 1));
  });
}

const PROGRAM_BYTES = readFileSync(program);
const STEPS = ["giving notice", "freezing", "released", "the promise does not cover the rest"].filter((step) =>
  PROGRAM_BYTES.includes(step),
);

/** Gives what waits until a source's log names a step, from now on, and says whether it did. */
function watch({ directory, replicas }: Server) {
  const logs = replicas.map(({ number }) => join(directory, `${number}.log`));
  const sizes = logs.map((log) => statSync(log).size);
  const names = (step: string) => (log: string, at: number) =>
    statSync(log).size > (sizes[at] ?? 0) && readFileSync(log).includes(`"${step}"`, sizes[at]);
  return async (step: string, limitMs = STEP_LIMIT_MS) => {
    // A step that the product has renamed would otherwise look like one that did not happen.
    if (!STEPS.includes(step)) throw new Error(`the program logs no step "${step}"`);
    for (const limit = now() + limitMs; now() < limit; await sleep(1)) if (logs.some(names(step))) return true;
    return false;
  };
}

const signal = ({ replicas }: Server, name: "SIGSTOP" | "SIGCONT") => {
  for (const replica of replicas) replica.signal(name);
};
const wipeOne = ({ replicas }: Server) => rm(dice.pick(replicas).data, { recursive: true, force: true });
const tearAll = ({ replicas }: Server) => Promise.all(replicas.map((replica) => tear(replica, dice)));

interface Sides {
  source: Server;
  target: Server;
  /** Notes whether a member can read the group now. */
  read(setting: string): Promise<void>;
}

/** The server's own word shows that the blow has landed. */
async function readWhileFull({ replicas }: Server, read: Sides["read"]): Promise<void> {
  await Promise.all([read("while the target is full"), sleep(1500)]);
  const isFull = (await dice.pick(replicas).counter("guildhall_disk_full")) === 1;
  note({ kind: "trial", story: "switch", setting: "the target's disk", outcome: isFull ? "full" : "not full" });
}

/** A server that is not killed may have been paused by the aim, and goes on when the blow has been dealt. */
const BLOWS: Record<string, (sides: Sides) => Promise<unknown>> = {
  "the target loses power": ({ target }) => restartAll(target.replicas, () => tearAll(target)),
  "the target loses power and a disk": ({ target }) => restartAll(target.replicas, () => wipeOne(target)),
  "the source loses power and a disk": ({ source, target }) =>
    restartAll(source.replicas, () => wipeOne(source).then(() => signal(target, "SIGCONT"))),
  "both lose power": ({ source, target }) => restartAll([...source.replicas, ...target.replicas], () => {}),
  "each loses a replica": ({ source, target }) =>
    restartAll([dice.pick(source.replicas), dice.pick(target.replicas)], () => {
      signal(target, "SIGCONT");
      return dice.pause(1500);
    }),
  async "the source is paused"({ source, target }) {
    signal(source, "SIGSTOP");
    signal(target, "SIGCONT");
    await sleep(4000);
    signal(source, "SIGCONT");
  },
  async "the target is paused"({ target }) {
    signal(target, "SIGSTOP");
    await sleep(dice.pick([4000, 11_000]));
  },
  async "the target comes back full"({ target, read }) {
    await restartAll(target.replicas, () => fill(target));
    await readWhileFull(target, read);
  },
  async "both come back full"({ source, target, read }) {
    await restartAll([...source.replicas, ...target.replicas], () => [source, target].map(fill));
    await readWhileFull(target, read);
  },
};

/** Each waits for its moment, and names it. The notice comes a quarter of a second before the freeze. */
const AIMS: ((sides: Sides, until: ReturnType<typeof watch>) => Promise<string>)[] = [
  async (_, until) => ((await until("freezing")) ? "at the freeze" : "outside a switch"),
  async (_, until) => ((await until("released")) ? "at the release" : "outside a switch"),
];

/** The target is paused in the notice, so it has seen nothing of the remainder when the source lets the group go. */
async function unheard({ target }: Sides, until: ReturnType<typeof watch>): Promise<string> {
  if (!(await until("giving notice"))) return "outside a switch";
  // The source freezes only if few of the notice's passes are unanswered.
  await sleep(205 + dice.below(35));
  signal(target, "SIGSTOP");
  if (!(await until("released", 600))) return "while the source waits";
  const hasWaited = await until("the promise does not cover the rest", 5);
  return hasWaited ? "at the release" : "after a release on a promise alone";
}

const servers = [await onAVolume("ember"), await onAVolume("frost")] as const;
const hearth = await startServer(root, "hearth", 1, note);
const nook = await startServer(root, "nook", 1, note);
const loads = await Promise.all(
  servers.map(({ name, hint }) => {
    const profile = join(root, `owner-${name}`);
    return startLoad("load.ts", {
      seed: seed + name,
      record,
      profile,
      first: hint,
      home: hearth.hint,
      lightHome: nook.hint,
      mayBeFull: true,
    });
  }),
);

/** The source first. A server that has released the group knows of the later tenure. */
async function sidesOf({ group }: Owned): Promise<[Server, Server]> {
  const client = new Client({ key: new SecretKey(), transport: new PinnedTransport() });
  const chains = await Promise.allSettled(servers.map(({ hint }) => client.group(group, [parseHint(hint)]).locate()));
  const tenures = chains.flatMap((it) => (it.status === "fulfilled" ? it.value.current : []));
  const [last] = tenures.sort((a, b) => b.number - a.number);
  return servers[0].hint.startsWith(last?.server ?? "") ? [...servers] : [servers[1], servers[0]];
}

const deck: string[] = [];
for (const until = now() + seconds * 1000; now() < until; await dice.pause(500)) {
  if (deck.length === 0) deck.push(...dice.shuffled(Object.keys(BLOWS)));
  const [owned, blow] = [dice.pick(loads), deck.pop() ?? ""];
  const [source, target] = await sidesOf(owned);
  const read = async (setting: string) => {
    const { code, errors } = await run("--profile", owned.profile, "--timeout", "30s", "roster", owned.group);
    note({ kind: "trial", story: "switch", setting, outcome: code === 0 ? "served" : `${blow}: ${errors}` });
  };
  const [sides, steps] = [{ source, target, read }, watch(source)];
  if (dice.below(4) > 0) owned.writePlainly();
  const ordering = handOff(owned, target, note);
  const moment = await dice.pick([...AIMS, unheard, unheard, unheard])(sides, steps);
  const start = now();
  await BLOWS[blow]?.(sides);
  signal(target, "SIGCONT");
  for (const server of servers) resize(server, VOLUME_BYTES);
  note({ kind: "fault", what: `${blow} ${moment}`, start, end: now() });
  await ordering;
  await read("after a fault at the switch");
}
for (const load of loads) load.stop();
await Promise.all(loads.map(({ ended }) => ended));
const unsettled = await Promise.all(servers.flatMap(({ replicas }) => replicas.map((replica) => replica.unsettled())));
note({ kind: "trial", story: "switch", setting: "copies at the end", outcome: `${unsettled.flat().length} are left` });
process.exit(0);
