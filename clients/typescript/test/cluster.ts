// Real servers for a test: the seven processes of `guildhall demo --keep`, with the command line as the owner.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** Runs `cargo build`, and gives the path of the last program that it made. */
export function build(...targets: string[]): string {
  const cwd = fileURLToPath(new URL("../../..", import.meta.url));
  const command = ["build", "--quiet", "--locked", "--message-format=json-render-diagnostics", ...targets];
  const messages = execFileSync("cargo", command, { cwd, encoding: "utf8", maxBuffer: 64 << 20 })
    .trim()
    .split("\n");
  return messages.map((line) => JSON.parse(line).executable).findLast(Boolean);
}

/** `GUILDHALL_PROGRAM`, or else a fresh build, so that the tests never run against an old one. */
export function findProgram(): string {
  return process.env.GUILDHALL_PROGRAM || build();
}

export type Cluster = Awaited<ReturnType<typeof startCluster>>;

export async function startCluster() {
  const program = findProgram();
  const demo = spawn(program, ["--json", "demo", "--keep"], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(demo, "exit");
  process.once("exit", () => demo.kill());
  let kept: { directory: string; web: string; processes: number[] } | undefined;
  for await (const line of createInterface(demo.stdout)) {
    kept = JSON.parse(line);
    if (kept?.directory) break;
  }
  assert.ok(kept?.directory, "the demo ended early");
  const { directory, web, processes } = kept;
  const restored: ChildProcess[] = [];
  process.once("exit", () => restored.map((replica) => replica.kill("SIGKILL")));

  /** Runs a command as the user of that profile, and gives its results. */
  async function lines(profile: string, ...command: string[]) {
    const { stdout } = await promisify(execFile)(program, [
      "--json",
      "--profile",
      join(directory, profile),
      ...command,
    ]);
    return stdout.split("\n").flatMap((line) => (line ? [JSON.parse(line)] : []));
  }
  /** The same, for its last result. */
  const as = async (profile: string, ...command: string[]) => (await lines(profile, ...command)).at(-1) ?? null;
  const owner = (...command: string[]) => as("owner", ...command);
  const hintOf = async (name: string): Promise<string> =>
    (await owner("server", "show", "--config", join(directory, name, "guildhall.toml"))).server;
  const [ember, frost, hearth] = [await hintOf("ember"), await hintOf("frost"), await hintOf("hearth")];

  const emberConfig = ["--config", join(directory, "ember", "guildhall.toml")];
  async function killEmber() {
    const ended = restored.map((replica) => once(replica, "exit"));
    if (restored.length === 0) for (const id of processes.slice(0, 3)) process.kill(id, "SIGKILL");
    for (const replica of restored.splice(0)) replica.kill("SIGKILL");
    await Promise.all(ended);
  }
  async function startEmberUntil(isDone: () => Promise<unknown>) {
    for (let tries = 0; ; await sleep(100)) {
      // A start fails while the process that was killed still holds the port.
      for (const replica of [0, 1, 2])
        if (restored[replica]?.exitCode !== null)
          restored[replica] = spawn(program, ["serve", ...emberConfig, "--replica", `${replica}`], { stdio: "ignore" });
      if (await isDone().catch((error) => void assert.ok(++tries < 300, error))) return;
    }
  }

  return {
    ember,
    frost,
    hearth,
    lines,
    as,
    owner,
    /** Runs `guildhall admin` at that server. */
    admin: (server: string, ...command: string[]) =>
      owner("admin", ...command, "--config", join(directory, server, "guildhall.toml")),
    /** The home's page with an invite to the demo's own group, as the demo prints it. */
    web,
    emberProcesses: processes.slice(0, 3),
    frostProcesses: processes.slice(3, 6),
    hearthProcess: processes[6] ?? assert.fail("no home"),
    /** Founds a group on ember, and gives an invite to it. */
    async found(name: string, history = "since-join"): Promise<string> {
      await owner("group", "create", name, "--server", ember, "--history", history, "--as", "Olga");
      return (await owner("invite", "create", name)).link;
    },
    /** Kills all of ember's replicas, and starts them again. Each of its streams then jumps. */
    async crashEmber(): Promise<void> {
      await killEmber();
      await startEmberUntil(() => owner("status", ...emberConfig));
    },
    /** Backs ember up. The result replaces it by a restore of that backup, and reopens its groups after `whileHeld`. */
    async backUpEmber(): Promise<(whileHeld?: () => Promise<unknown>) => Promise<void>> {
      const [ember, backup] = [join(directory, "ember"), mkdtempSync(join(directory, "backup-"))];
      await owner("backup", backup, ...emberConfig);
      return async (whileHeld) => {
        await killEmber();
        for (const path of readdirSync(ember, { recursive: true, encoding: "utf8" }))
          if (/(^|\/)replica-\d$/.test(path)) rmSync(join(ember, path), { recursive: true });
        await owner("restore", backup, ...emberConfig, "--replica", "0");
        let isReleased = false;
        const held = Promise.resolve(whileHeld?.()).finally(() => {
          isReleased = true;
        });
        await startEmberUntil(async () => isReleased && owner("server", "reopen", "--anyway", ...emberConfig));
        await held;
      };
    },
    async stop() {
      for (const replica of restored) replica.kill("SIGKILL");
      demo.kill();
      await exited;
    },
  };
}

/** Runs `meanwhile` with the processes stopped. */
export async function frozen(processes: readonly number[], meanwhile: () => Promise<unknown>): Promise<void> {
  for (const id of processes) process.kill(id, "SIGSTOP");
  try {
    await meanwhile();
  } finally {
    for (const id of processes) process.kill(id, "SIGCONT");
  }
}
