// Servers as real processes that a test can kill, restore and replace, with a network between them that it can cut.

import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer, type Server, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { findProgram } from "./cluster.js";
import { listening, reservePort } from "./ports.js";

export type Servers = ReturnType<typeof startServers>;
export type Site = Awaited<ReturnType<Servers["serve"]>>;

export function startServers(program = findProgram()) {
  const directory = mkdtempSync(join(tmpdir(), "guildhall-servers-"));
  const [sockets, relays, children] = [new Set<Socket>(), [] as Server[], [] as ChildProcess[]];
  process.once("exit", () => children.map((child) => child.kill("SIGKILL")));
  /** Each server's outgoing connections come from an address of its own, which tells them from users'. */
  const addresses: string[] = [];
  let gate: () => unknown = () => {};

  const owner = async (...words: string[]) => {
    const { stdout } = await promisify(execFile)(program, ["--json", "--profile", join(directory, "owner"), ...words]);
    return JSON.parse(stdout.trim().split("\n").at(-1) || "null");
  };
  const kill = (all: ChildProcess[]) => Promise.all(all.map((child) => child.kill("SIGKILL") && once(child, "exit")));

  async function* gated(chunks: AsyncIterable<Buffer>) {
    for await (const chunk of chunks) {
      await gate();
      yield chunk;
    }
  }

  function relay(port: number, own: string): Promise<number> {
    const server = createServer({ noDelay: true }, (near) => {
      const far = connect({ port, host: "127.0.0.1", noDelay: true });
      const isOtherServer = addresses.some((address) => address === near.remoteAddress && address !== own);
      const pass = (from: Socket, to: Socket) => {
        sockets.add(from);
        const end = () => to.destroy();
        return isOtherServer ? pipeline(from, gated, to, end) : pipeline(from, to, end);
      };
      pass(near, far);
      pass(far, near);
    });
    relays.push(server);
    return listening(server);
  }

  /** A home, or with three replicas also an authority, that admits anyone. */
  async function serve(name: string, size: number, { tables: more = "", env = {} } = {}) {
    const [root, ip] = [join(directory, name), `127.0.0.${9 + addresses.length}`];
    const config = ["--config", join(root, "guildhall.toml")] as const;
    addresses.push(ip);
    const replicas = await Promise.all(
      Array.from({ length: size }, async () => {
        const [listen, operator, web] = [await reservePort(), await reservePort(), await reservePort()];
        return { address: await relay(listen, ip), listen, operator, web };
      }),
    );
    const named = replicas.map(({ address }) => `127.0.0.1:${address}`).join();
    const allowed = ["registrations", ...(size > 1 ? ["groups", "handoffs"] : [])].map((what) => `--${what}=anyone`);
    await owner("server", "init", root, "--name", name, "--replicas", named, ...allowed);
    const url = `http://127.0.0.1:${replicas[0]?.web}`;
    const tables = replicas.flatMap((ports) => [
      `[[replica]]\nsource_ip = "${ip}"`,
      ...Object.entries(ports).map(([key, port]) => `${key} = "127.0.0.1:${port}"`),
    ]);
    const rest = [...tables, `[web]\nurl = "${url}"\n`, more].join("\n");
    writeFileSync(config[1], readFileSync(config[1], "utf8").replace(/^\[\[replica\]\].*/ms, rest));

    const askAll = (path: string) =>
      Promise.all(replicas.map(({ operator }) => fetch(`http://127.0.0.1:${operator}/${path}`).catch(() => null)));
    let running: ChildProcess[] = [];
    async function start(): Promise<void> {
      running = replicas.map((_, at) =>
        spawn(program, ["serve", ...config, "--replica", `${at}`], {
          stdio: "ignore",
          env: { ...process.env, ...env },
        }),
      );
      children.push(...running);
      while (!(await askAll("health?replica")).every((answer) => answer?.ok)) await setTimeout(50);
    }
    await start();
    return {
      hint: (await owner("server", "show", ...config)).server as string,
      url,
      start,
      kill: () => kill(running),
      /** Starts its one front, which `kill` spares, and gives its address. */
      async front(): Promise<string> {
        const [address, operator] = [`127.0.0.1:${await reservePort()}`, `127.0.0.1:${await reservePort()}`];
        const keys = Object.entries({ address, listen: address, operator, source_ip: ip });
        appendFileSync(config[1], ["[[front]]\n", ...keys.map(([key, value]) => `${key} = "${value}"\n`)].join(""));
        children.push(spawn(program, ["serve", ...config, "--front", "0"], { stdio: "ignore" }));
        while (!(await fetch(`http://${operator}/health`).catch(() => null))?.ok) await setTimeout(50);
        return address;
      },
      /** Whether a replica has a group in that phase of a handoff. */
      async isIn(phase: string): Promise<boolean> {
        const statuses = await Promise.all((await askAll("status")).map((answer) => answer?.text().catch(() => "")));
        return statuses.join().includes(`"phase":"${phase}`);
      },
      /** The result replaces the server by a restore of that backup, which holds its groups. */
      async backUp(): Promise<() => Promise<void>> {
        const backup = mkdtempSync(join(directory, "backup-"));
        await owner("backup", backup, ...config);
        return async () => {
          await kill(running);
          for (const path of readdirSync(root, { recursive: true, encoding: "utf8" }))
            if (/(^|\/)replica-\d$/.test(path)) rmSync(join(root, path), { recursive: true });
          await owner("restore", backup, ...config, "--replica", "0");
          await start();
        };
      },
      /** The result takes all replicas back to their files of now. Nothing is held, as after a snapshot of their disks. */
      async snapshot(): Promise<() => Promise<void>> {
        const copy = mkdtempSync(join(directory, "snapshot-"));
        await kill(running);
        cpSync(root, copy, { recursive: true });
        await start();
        return async () => {
          await kill(running);
          rmSync(root, { recursive: true });
          cpSync(copy, root, { recursive: true });
          const started = start().then(() => true);
          while (!(await Promise.race([started, setTimeout(200, false)])))
            await owner("server", "confirm", "copies", ...config).catch(() => {});
        };
      },
      reopenAnyway: () => owner("server", "reopen", "--anyway", ...config),
    };
  }

  return {
    serve,
    /** Runs a command as the owner, and gives its last result. */
    owner,
    /** Gives an invite to a new group. */
    async found(name: string, authority: string): Promise<string> {
      await owner("group", "create", name, "--server", authority, "--as", "Olga");
      return (await owner("invite", "create", name)).link;
    },
    /** Bytes between two servers wait for what `next` gives, as TCP would send them again. Users reach all either way. */
    setGate(next: () => unknown): void {
      gate = next;
    },
    /** For later commands and starts. */
    setProgram(next: string): void {
      program = next;
    },
    async stop(): Promise<void> {
      await kill(children);
      for (const socket of sockets) socket.destroy();
      for (const server of relays) server.close();
      rmSync(directory, { recursive: true });
    },
  };
}

/** A gate that never opens. */
export function shut(): Promise<never> {
  return new Promise(() => {});
}
