// Faults that the promises cover: a server loses at most one disk, and is well again before its next fault.

import { randomBytes } from "node:crypto";
import { statSync } from "node:fs";
import { appendFile, cp, readFile, rm, writeFile } from "node:fs/promises";
import { dirname } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseHint } from "guildhall";
import { type Replica, restartAll, type Server } from "./cluster.js";
import { Dice } from "./dice.js";
import { must, run } from "./program.js";
import { type Note, now } from "./record.js";

const COPY_LIMIT_MS = 60_000;

type Fault = (replica: Replica, server: Server, dice: Dice) => Promise<void>;

export const erase = (directory: string) => rm(directory, { recursive: true, force: true });

function restart(meanwhile: (replica: Replica, dice: Dice) => Promise<unknown>, signal?: "SIGTERM"): Fault {
  return async (replica, _, dice) => {
    await replica.stop(signal);
    await meanwhile(replica, dice);
    await dice.pause(1500);
    replica.start();
  };
}

export async function backUp({ data }: Replica): Promise<void> {
  await erase(`${data}.old`);
  await cp(data, `${data}.old`, { recursive: true });
}

async function rollBack({ data }: Replica): Promise<void> {
  await erase(data);
  await cp(`${data}.old`, data, { recursive: true });
}

/** Puts a whole server back to its backups, which its operator falsely calls the latest. `others` only restart. */
export async function rollBackAll(replicas: readonly Replica[], others: readonly Replica[] = []): Promise<void> {
  let confirmed: Promise<void> | undefined;
  await restartAll([...replicas, ...others], async () => {
    await Promise.all(replicas.map(rollBack));
    confirmed = replicas[0]?.confirm("copies");
  });
  await confirmed;
}

/** Flips one bit of a file, or cuts the file off. */
async function damage(replica: Replica, dice: Dice): Promise<void> {
  const file = dice.pick(replica.files().filter((name) => !name.endsWith("lock") && statSync(name).size > 0));
  const bytes = await readFile(file);
  // Zeros at the end are room that is not yet used.
  const used = bytes.findLastIndex((byte) => byte !== 0) + 1;
  if (used === 0) return;
  const at = dice.below(used);
  bytes.writeUInt8(bytes.readUInt8(at) ^ 1, at);
  await writeFile(file, dice.below(2) === 0 ? bytes : bytes.subarray(0, at));
}

const PAGE_BYTES = 4096;

/** What a power cut may leave after the last byte that was synced. */
export const TEARS = {
  "a hole, and then other bytes": (log: Buffer) =>
    Buffer.concat([Buffer.alloc(PAGE_BYTES - (log.length % PAGE_BYTES)), randomBytes(1000)]),
  "other bytes": () => randomBytes(1000),
  zeros: () => Buffer.alloc(3 * PAGE_BYTES),
  "a hole, and then old records": (log: Buffer) => Buffer.concat([Buffer.alloc(100), log.subarray(-2000)]),
};

export async function tear(
  replica: Replica,
  dice: Dice,
  name = dice.pick(Object.keys(TEARS) as (keyof typeof TEARS)[]),
) {
  const logs = replica
    .files()
    .filter((file) => file.endsWith(".wal"))
    .sort();
  const newest = new Map(logs.map((file) => [dirname(file), file]));
  for (const file of newest.values()) await appendFile(file, TEARS[name](await readFile(file)));
}

/** The newest commits are left on one paused replica, while the other two could form a quorum without them. */
async function ambush(_: Replica, { replicas }: Server, dice: Dice): Promise<void> {
  const [behind, wiped, keeper] = dice.shuffled(replicas) as [Replica, Replica, Replica];
  await behind.stop();
  await sleep(1200);
  keeper.signal("SIGSTOP");
  await wiped.stop();
  await erase(wiped.data);
  wiped.start();
  behind.start();
  await sleep(1500);
  keeper.signal("SIGCONT");
}

export const FAULTS = {
  ambush,
  damage: restart(damage),
  kill: restart(backUp),
  drain: restart(async () => {}, "SIGTERM"),
  wipe: restart(({ data }) => erase(data)),
  rollback: restart(rollBack),
  async pause(replica, _, dice) {
    replica.signal("SIGSTOP");
    await sleep(500 + dice.below(3500));
    replica.signal("SIGCONT");
  },
  /** Longer than a frozen handoff waits, and at times longer than an offer or a client does. */
  async stall(_, { replicas }, dice) {
    for (const replica of replicas) replica.signal("SIGSTOP");
    await sleep(dice.pick([4000, 11_000]));
    for (const replica of replicas) replica.signal("SIGCONT");
  },
  /** As on a machine that is far short of processor time: each replica runs for about a tenth of it. */
  async starve(_, { replicas }, dice) {
    const [until, waitMs] = [now() + 4000 + dice.below(4000), dice.pick([100, 300, 600])];
    const stutter = async (replica: Replica, own: Dice) => {
      while (now() < until) {
        replica.signal("SIGSTOP");
        await sleep(waitMs / 2 + own.below(waitMs));
        replica.signal("SIGCONT");
        await sleep(waitMs / 10);
      }
    };
    await Promise.all(replicas.map((replica) => stutter(replica, new Dice(`${dice.below(1 << 30)}`))));
  },
  async blackout(_, { replicas }, dice) {
    await Promise.all(replicas.map((replica) => replica.stop()));
    for (const replica of dice.below(2) === 0 ? replicas : []) await tear(replica, dice);
    await dice.pause(500);
    for (const replica of replicas) replica.start();
  },
} satisfies Record<string, Fault>;

type FaultName = keyof typeof FAULTS;

/** A group, and the profile of its owner. */
export interface Owned {
  group: string;
  profile: string;
}

export class Saboteur {
  constructor(
    private readonly dice: Dice,
    private readonly note: Note,
    private readonly until: number,
    /** Brief faults leave the load more time. */
    private readonly kinds: "all" | "brief" = "all",
  ) {}

  /** Gives every replica an old disk to be rolled back to. */
  async prepare(servers: readonly Server[]): Promise<void> {
    for (const replica of servers.flatMap(({ replicas }) => replicas)) {
      await replica.stop("SIGTERM");
      await backUp(replica);
      replica.start();
      await replica.serving();
    }
  }

  async harassHome(home: Server): Promise<void> {
    while (now() + 8000 < this.until) {
      await sleep(4000 + this.dice.below(4000));
      await this.strike(this.dice.pick(["kill", "kill", "pause", "starve"]), home);
    }
  }

  /** Rounds alternate between a fault on each server, and handoffs during which one side is struck. The groups start on the servers in turn. */
  async harass(servers: readonly [Server, Server], groups: readonly Owned[]): Promise<void> {
    const decks = servers.map((): FaultName[] => []);
    const isAllowed = (name: FaultName) => this.kinds === "all" || !["stall", "starve"].includes(name);
    const draw = (side: number) => {
      const deck = decks[side] ?? [];
      if (deck.length === 0) deck.push(...this.dice.shuffled((Object.keys(FAULTS) as FaultName[]).filter(isAllowed)));
      return deck.pop() as FaultName;
    };
    const governed = groups.map((owned, at) => ({ ...owned, side: at % 2 }));
    while (now() < this.until) {
      await Promise.all(servers.map((server, side) => this.strike(draw(side), server)));
      await this.dice.pause(1000);
      let underWay = governed.length;
      const handoffs = governed.map(async (owned) => {
        if (await handOff(owned, servers[1 - owned.side] as Server, this.note)) owned.side = 1 - owned.side;
        underWay--;
      });
      // A handoff takes tens of milliseconds, so most strikes wait until it shows. The rest meet its offer.
      const waits = this.dice.below(3) > 0;
      while (waits && underWay > 0 && !(await servers[0].replicas[0]?.isInHandoff())) await sleep(2);
      if (waits) await this.dice.pause(60);
      const occasion = underWay > 0 ? " in a handoff" : "";
      const side = this.dice.below(2);
      const name =
        this.dice.below(2) === 0
          ? draw(side)
          : this.dice.pick((["stall", "blackout", "starve"] as const).filter(isAllowed));
      await Promise.all([this.strike(name, servers[side] as Server, occasion), ...handoffs]);
      await this.dice.pause(1000);
    }
  }

  private async strike(name: FaultName, server: Server, occasion = ""): Promise<void> {
    const start = now();
    await FAULTS[name](this.dice.pick(server.replicas), server, this.dice);
    await Promise.all(server.replicas.map((replica) => replica.serving()));
    this.note({
      kind: "fault",
      what: name + (server.replicas.length === 1 ? " of the home" : occasion),
      start,
      end: now(),
    });
  }
}

export async function handOff({ group, profile }: Owned, target: Server, note: Note): Promise<boolean> {
  const start = now();
  const { code, errors } = await run("--json", "--profile", profile, "handoff", group, target.hint);
  note({ kind: "order", group, server: parseHint(target.hint).server, code });
  if (code === 0) note({ kind: "fault", what: "handoff", start, end: now() });
  else note({ kind: [3, 6, 7].includes(code) ? "unanswered" : "trouble", what: `handoff: ${code} ${errors}` });
  return code === 0;
}

export async function nameStandby({ group, profile }: Owned, standby: Server, note: Note): Promise<void> {
  note({ kind: "standby", group, server: parseHint(standby.hint).server });
  await must("--profile", profile, "standby", "name", group, standby.hint);
}

/** Waits until the standby's copy is whole, and gives a time before which it says that it has everything. */
export async function wholeAsOf({ group, profile }: Owned): Promise<number | null> {
  for (const limit = now() + COPY_LIMIT_MS; now() < limit; await sleep(100)) {
    const asked = now();
    const { code, output } = await run("--json", "--profile", profile, "standby", "show", group);
    const lagS: number | null = code === 0 ? JSON.parse(output).lag_s : null;
    if (lagS !== null) return asked - (lagS + 1) * 1000;
  }
  return null;
}
