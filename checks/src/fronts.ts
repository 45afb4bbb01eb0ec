// Servers with fronts, set up as docs/operating.md says, and the faults of those.

import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { setTimeout as sleep } from "node:timers/promises";
import { reservePort } from "../../clients/typescript/test/ports.js";
import { Replica, type Server, startServer, witnessedBy } from "./cluster.js";
import type { Dice } from "./dice.js";
import { ipOf } from "./network.js";
import { type Note, now } from "./record.js";

/** Deals connections out in turn. It checks no health, so callers also meet dead and paused fronts. */
function balance(port: number, targets: readonly number[]): void {
  let next = 0;
  const relay = createServer({ noDelay: true }, (caller) => {
    const target = targets[next++ % targets.length] ?? 0;
    const front = connect({ host: ipOf(target), port: target, noDelay: true });
    pipeline(caller, front, caller, () => {});
  });
  relay.listen(port, "127.0.0.1").unref();
}

/** Three replicas and three fronts. Everyone calls a `balancer` or the `listed` fronts, or only its `own users` do. */
export async function startWithFronts(
  root: string,
  name: string,
  way: "balancer" | "listed" | "own users",
  note: Note,
  prepare?: (directory: string) => void,
): Promise<Server> {
  const reserve = () => Promise.all([0, 1, 2].map(() => reservePort()));
  const [ports, operatorPorts, shared] = [await reserve(), await reserve(), await reservePort()];
  const addresses = ports.map((port) => (way === "balancer" ? `127.0.0.1:${shared}` : `${ipOf(port)}:${port}`));
  const config = join(root, name, "guildhall.toml");
  const edit = (change: (text: string) => string) => writeFileSync(config, change(readFileSync(config, "utf8")));
  const server = await startServer(root, name, 3, note, (directory) => {
    prepare?.(directory);
    if (way !== "own users") edit((text) => `public_addresses = ${JSON.stringify(addresses)}\n${text}`);
  });
  if (way === "balancer") balance(shared, ports);
  for (const [at, operator] of operatorPorts.entries()) {
    const ip = ipOf(ports[at] ?? 0);
    const address = `"${ip}:${ports[at]}"`;
    edit(
      (text) =>
        `${text}\n[[front]]\naddress = ${address}\nlisten = ${address}\nsource_ip = "${ip}"\noperator = "127.0.0.1:${operator}"\n`,
    );
    const front = new Replica(server.directory, `${name} front ${at}`, at, ip, operator, note, "front");
    front.start();
    await front.serving();
    server.fronts.push(front);
  }
  return { ...server, hint: server.hint.replace(/@.*/, `@${addresses}`) };
}

/** A rescue needs a third server, so the home may be the authority's witness. */
export async function startAuthorityAndHome(root: string, hasFronts: boolean, isWitnessed: boolean, note: Note) {
  const home = await (hasFronts
    ? startWithFronts(root, "hearth", "own users", note)
    : startServer(root, "hearth", 1, note));
  const prepare = isWitnessed ? witnessedBy(home) : undefined;
  const authority = await (hasFronts
    ? startWithFronts(root, "ember", "listed", note, prepare)
    : startServer(root, "ember", 3, note, prepare));
  return [authority, home] as const;
}

/** Kills, drains or pauses one front after another. */
export async function harassFronts({ fronts, replicas }: Server, dice: Dice, note: Note, until: number): Promise<void> {
  while (fronts.length > 0 && now() < until) {
    await dice.pause(4000);
    const [front, signal, start] = [dice.pick(fronts), dice.pick(["SIGKILL", "SIGTERM", "SIGSTOP"] as const), now()];
    await (signal === "SIGSTOP" ? front.signal(signal) : front.stop(signal));
    await sleep(500 + dice.below(3000));
    if (signal === "SIGSTOP") front.signal("SIGCONT");
    else front.start();
    await front.serving(replicas);
    note({ kind: "fault", what: `${signal} of a front`, start, end: now() });
  }
}
