// An authority and a home as real processes, with a network between them that a test can cut.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer, type Server, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { findProgram } from "./cluster.js";
import { listening, reservePort } from "./ports.js";

/** The home's outgoing connections come from here, which tells them from everyone else's. */
const HOME_IP = "127.0.0.9";

export async function startPartitionable() {
  const [program, directory] = [findProgram(), mkdtempSync(join(tmpdir(), "guildhall-partition-"))];
  const run = async (...words: string[]) => {
    const { stdout } = await promisify(execFile)(program, ["--json", "--profile", join(directory, "owner"), ...words]);
    return JSON.parse(stdout.trim().split("\n").at(-1) || "null");
  };
  const ofHome = new Set<Socket>();
  const relays: Server[] = [];
  const stops: (() => Promise<unknown>)[] = [];
  let isCut = false;

  /** Bytes that are cut off are held back, as TCP would send them again. */
  function relay(port: number): Promise<number> {
    const server = createServer({ noDelay: true }, (near) => {
      const far = connect({ port, host: "127.0.0.1", noDelay: true });
      for (const [from, to] of [
        [near, far],
        [far, near],
      ] as const) {
        from
          .on("data", (bytes) => to.write(bytes))
          .on("error", () => {})
          .on("close", () => to.destroy());
        if (near.remoteAddress !== HOME_IP) continue;
        ofHome.add(from);
        if (isCut) from.pause();
      }
    });
    relays.push(server);
    return listening(server);
  }

  async function serve(name: string, size: number): Promise<string> {
    const config = join(directory, name, "guildhall.toml");
    const replicas = [];
    for (let count = 0; count < size; count++) {
      const [listen, operator] = [await reservePort(), await reservePort()];
      replicas.push({ listen, operator, address: await relay(listen) });
    }
    const addresses = replicas.map(({ address }) => `127.0.0.1:${address}`).join();
    const allowed = ["--registrations", "anyone", ...(size > 1 ? ["--groups", "anyone"] : [])];
    await run("server", "init", join(directory, name), "--name", name, "--replicas", addresses, ...allowed);
    const tables = replicas.map(
      ({ address, listen, operator }) =>
        `[[replica]]\naddress = "127.0.0.1:${address}"\nlisten = "127.0.0.1:${listen}"\noperator = "127.0.0.1:${operator}"\n` +
        (size === 1 ? `source_ip = "${HOME_IP}"\n` : ""),
    );
    writeFileSync(config, readFileSync(config, "utf8").replace(/^\[\[replica\]\].*/ms, tables.join("\n")));
    for (const number of replicas.keys()) {
      const child = spawn(program, ["serve", "--config", config, "--replica", `${number}`], { stdio: "ignore" });
      const exited = once(child, "exit");
      process.once("exit", () => child.kill("SIGKILL"));
      stops.push(() => (child.kill("SIGKILL") ? exited : Promise.resolve()));
    }
    for (const { operator } of replicas) {
      const isServing = () =>
        fetch(`http://127.0.0.1:${operator}/health`).then(
          ({ ok }) => ok,
          () => false,
        );
      while (!(await isServing())) await setTimeout(50);
    }
    return (await run("server", "show", "--config", config)).server;
  }

  const [authority, home] = [await serve("authority", 3), await serve("home", 1)];
  return {
    home,
    async found(name: string): Promise<string> {
      await run("group", "create", name, "--server", authority, "--as", "Olga");
      return (await run("invite", "create", name)).link;
    },
    /** Whether the home and the authority hear each other. Users reach both either way. */
    setCut(cut: boolean): void {
      isCut = cut;
      for (const socket of ofHome) socket[cut ? "pause" : "resume"]();
    },
    async stop(): Promise<void> {
      await Promise.all(stops.map((stop) => stop()));
      for (const socket of ofHome) socket.destroy();
      for (const server of relays) server.close();
      rmSync(directory, { recursive: true });
    },
  };
}
