// Cuts in a network of the run's own. There each replica and front has its own address, and clients call from 127.0.0.1.

import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readlinkSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Transport } from "guildhall";
import type { Replica, Server } from "./cluster.js";
import type { Dice } from "./dice.js";
import { owned } from "./program.js";
import { type Note, now } from "./record.js";

const CLIENTS = "127.0.0.1";
const NAMESPACE = "/proc/self/ns/net";

export const hasOwnNetwork = !!process.env.OWN_NETWORK && process.env.OWN_NETWORK === readlinkSync(NAMESPACE);

/** Runs this program again in a new network namespace, so that its rules touch nothing else. */
export async function rerunInOwnNetwork(): Promise<never> {
  const enter = `ip link set lo up && OWN_NETWORK=$(readlink ${NAMESPACE}) exec "$@"`;
  const again = [process.execPath, ...process.execArgv, ...process.argv.slice(1)];
  const child = spawn("unshare", ["--map-root-user", "--net", "sh", "-c", enter, "sh", ...again], {
    stdio: ["inherit", "inherit", "inherit", "ipc"],
  });
  const [code] = await once(owned(child), "exit");
  process.exit(code ?? 1);
}

/** Of the process that listens on `port`. */
export function ipOf(port: number): string {
  return hasOwnNetwork ? `127.1.${port >> 8}.${port & 255}` : CLIENTS;
}

export function ipsOf(...parties: (Server | Replica)[]): string[] {
  return parties.flatMap((party) => ("ip" in party ? party.ip : ipsOf(...party.replicas, ...party.fronts)));
}

const WAYS = {
  silent: (out, back) => [`${out} drop`, `${back} drop`],
  "one-way": (out) => [`${out} drop`],
  resetting: (...both) => both.map((way) => `${way} tcp flags & rst == 0 reject with tcp reset`),
  lossy: (...both) => both.map((way) => `${way} numgen random mod 5 == 0 drop`),
} satisfies Record<string, (out: string, back: string) => string[]>;

const cuts: { end: number }[] = [];

export const wasCutSince = (time: number) => hasOwnNetwork && cuts.some(({ end }) => end > time);

/** Without a network of its own, it cuts nothing. */
export async function cut(these: string[], those: string[], way: keyof typeof WAYS, meanwhile: () => Promise<unknown>) {
  const nft = (input: string) => hasOwnNetwork && execFileSync("nft", [input]);
  const match = (from: string[], to: string[]) => `ip saddr {${from}} ip daddr {${to}}`;
  const [table, rules] = [`cut${randomBytes(4).toString("hex")}`, WAYS[way](match(these, those), match(those, these))];
  nft(`table ip ${table} { chain input { type filter hook input priority 0; ${rules.join("; ")}; }; }`);
  const span = { end: Infinity };
  cuts.push(span);
  await meanwhile().finally(() => nft(`delete table ip ${table}`));
  span.end = now();
}

/** Puts a client on one side of a cut, which its address cannot, since all clients share that. */
export function confined(inner: Transport, reaches: (server: string) => boolean): Transport {
  return {
    addresses: (server) => inner.addresses(server),
    async *call(call) {
      const cutOff = new Error("no route to the server");
      if (!reaches(call.server)) throw cutOff;
      for await (const chunk of inner.call(call)) {
        if (!reaches(call.server)) throw cutOff;
        yield chunk;
      }
    },
  };
}

/** One cut after another, beside whatever else befalls the servers. */
export async function harassNetwork(servers: readonly Server[], dice: Dice, note: Note, until: number): Promise<void> {
  for (; hasOwnNetwork && now() < until; await dice.pause(6000)) {
    const server = dice.pick(servers.filter(({ replicas }) => replicas.length >= 3));
    const others = servers.filter((it) => it !== server);
    const [one, second, ...rest] = dice.shuffled(server.replicas) as [Replica, Replica, ...Replica[]];
    const sides = {
      "a replica and one fellow": [ipsOf(one), ipsOf(second)],
      "a replica and all fellows": [ipsOf(one), ipsOf(second, ...rest)],
      "a replica and all else": [ipsOf(one), [CLIENTS, ...ipsOf(second, ...rest, ...server.fronts, ...others)]],
      "a replica and other servers": [ipsOf(one), ipsOf(...others)],
      "two servers": [ipsOf(server), ipsOf(dice.pick(others))],
      "a server and the clients": [ipsOf(dice.pick(servers)), [CLIENTS]],
      ...(server.fronts.length > 0 && {
        "a front and its replicas": [ipsOf(dice.pick(server.fronts)), ipsOf(...server.replicas)],
      }),
    };
    const [between, both] = dice.pick(Object.entries(sides));
    const [[these = [], those = []], start] = [dice.shuffled(both), now()];
    const way = dice.pick(["silent", "silent", "one-way", "resetting", "lossy"] as const);
    await cut(these, those, way, () => sleep(500 + dice.below(6000)));
    note({ kind: "fault", what: `${way} cut between ${between}`, start, end: now() });
  }
}
