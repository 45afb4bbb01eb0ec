// Real server processes on loopback.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, openSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { reservePort } from "../../clients/typescript/test/ports.js";
import { ipOf } from "./network.js";
import { must, owned, program, run } from "./program.js";
import { marksIn, type Note, now } from "./record.js";

const RECOVERY_LIMIT_MS = 30_000;

export class Replica {
  readonly data: string;
  /** The limit on its open files, from its next start. */
  filesMax: number | null = null;
  private child: ChildProcess | null = null;

  constructor(
    private readonly directory: string,
    readonly name: string,
    readonly number: number,
    readonly ip: string,
    private readonly operatorPort: number,
    private readonly note: Note,
    private readonly kind: "replica" | "front" = "replica",
  ) {
    this.data = join(directory, "data", `replica-${number}`);
  }

  start(): void {
    const log = openSync(join(this.directory, `${this.kind === "front" ? "front-" : ""}${this.number}.log`), "a");
    const words = ["serve", "--config", join(this.directory, "guildhall.toml"), `--${this.kind}`, `${this.number}`];
    const limit = this.filesMax === null ? "" : `ulimit -n ${this.filesMax} && `;
    const child = owned(
      spawn("sh", ["-c", `${limit}exec "$@"`, "sh", program, ...words], { stdio: ["ignore", log, log] }),
    );
    closeSync(log);
    child.once("exit", (code, signal) => {
      if (this.child !== child) return;
      this.child = null;
      this.note({ kind: "trouble", what: `${this.name} ended by itself: ${code ?? signal}` });
    });
    this.child = child;
  }

  signal(signal: "SIGSTOP" | "SIGCONT"): void {
    this.child?.kill(signal);
  }

  async stop(signal: "SIGKILL" | "SIGTERM" = "SIGKILL"): Promise<void> {
    const { child } = this;
    this.child = null;
    if (child?.kill(signal)) await once(child, "exit");
  }

  /** A front's time counts only while any of its `replicas` runs. */
  async serving(replicas: readonly Replica[] = []): Promise<void> {
    for (let limit = now() + RECOVERY_LIMIT_MS; now() < limit; await sleep(50)) {
      if (replicas.length > 0 && replicas.every(({ child }) => !child)) limit += 50;
      if ((await this.operator("health?replica")) !== null) return;
    }
    this.note({ kind: "trouble", what: `${this.name} did not serve within ${RECOVERY_LIMIT_MS} ms` });
  }

  /** Gives the operator's word that the copies on which its server is starting lack nothing, or that two disks are lost. */
  async confirm(doubt: "copies" | "loss"): Promise<void> {
    const words = ["server", `confirm-${doubt}`, "--config", join(this.directory, "guildhall.toml")];
    for (const limit = now() + RECOVERY_LIMIT_MS; now() < limit; await sleep(50)) {
      if ((await run(...words)).code === 0) return;
    }
    this.note({ kind: "trouble", what: `${this.name} did not ask for confirm-${doubt}` });
  }

  /** What its status says of each group that is in a handoff. */
  async unsettled(): Promise<Record<string, unknown>[]> {
    return JSON.parse((await this.operator("status")) ?? "{}").unsettled ?? [];
  }

  async isInHandoff(): Promise<boolean> {
    return (await this.unsettled()).length > 0;
  }

  async counter(name: string): Promise<number> {
    return Number(new RegExp(`^${name} (\\d+)`, "m").exec((await this.operator("metrics")) ?? "")?.[1] ?? 0);
  }

  private async operator(path: string): Promise<string | null> {
    const read = async () => {
      const answer = await fetch(`http://127.0.0.1:${this.operatorPort}/${path}`, {
        signal: AbortSignal.timeout(2000),
      });
      const text = await answer.text();
      return answer.ok ? text : null;
    };
    return read().catch(() => null);
  }

  /** The most memory that its process has held. */
  peakMiB(): number {
    const status = readFileSync(`/proc/${this.child?.pid}/status`, "utf8");
    return Number(/VmHWM:\s*(\d+)/.exec(status)?.[1]) >> 10;
  }

  files(): string[] {
    const entries = readdirSync(this.data, { recursive: true, withFileTypes: true });
    return entries.filter((entry) => entry.isFile()).map((file) => join(file.parentPath, file.name));
  }

  /** The marks in its files and its log. It is paused meanwhile, so that no file moves. */
  async marks(): Promise<string[]> {
    this.signal("SIGSTOP");
    await sleep(20);
    const files = [join(this.directory, `${this.number}.log`), ...this.files()];
    const marks = files.flatMap((file) => marksIn(readFileSync(file)));
    this.signal("SIGCONT");
    return [...new Set(marks)];
  }
}

export interface Server {
  name: string;
  directory: string;
  /** `KEY@ADDRESSES` */
  hint: string;
  replicas: Replica[];
  fronts: Replica[];
}

export const configOf = ({ directory }: Server): string[] => ["--config", join(directory, "guildhall.toml")];

/** For a server at which one key stands for a crowd, and must reach the limits that lie behind a member's quotas. */
export function liftQuotas(directory: string): void {
  const config = join(directory, "guildhall.toml");
  const quotas = "[quotas]\nmember_mib_per_hour = 1000000000\nmember_circles = 1000000000";
  writeFileSync(config, readFileSync(config, "utf8").replace("# [quotas]", quotas));
}

/** Has a server that is being set up name this witness. */
export const witnessedBy =
  ({ hint }: Server) =>
  (directory: string): void => {
    const config = join(directory, "guildhall.toml");
    writeFileSync(config, `witness = "${hint}"\n${readFileSync(config, "utf8")}`);
  };

/** Kills all of the replicas at once, and starts them again. */
export async function restartAll(replicas: readonly Replica[], meanwhile: () => unknown): Promise<void> {
  await Promise.all(replicas.map((replica) => replica.stop()));
  await meanwhile();
  for (const replica of replicas) replica.start();
  await Promise.all(replicas.map((replica) => replica.serving()));
}

export async function startServer(
  root: string,
  name: string,
  size: 1 | 3,
  note: Note,
  prepare?: (directory: string) => void,
): Promise<Server> {
  const directory = join(root, name);
  const reserve = () => Promise.all(Array.from({ length: size }, reservePort));
  const [ports, operatorPorts] = [await reserve(), await reserve()];
  const hint = await must(
    ...["server", "init", directory, "--name", name],
    ...["--replicas", ports.map((port) => `${ipOf(port)}:${port}`).join()],
    ...["--registrations", "anyone", ...(size === 3 ? ["--groups", "anyone", "--handoffs", "anyone"] : [])],
  );
  // `server init` takes only consecutive ports for the operator.
  const [config, unused] = [join(directory, "guildhall.toml"), [...operatorPorts]];
  const operator = () => `operator = "127.0.0.1:${unused.shift()}"`;
  const text = readFileSync(config, "utf8");
  writeFileSync(
    config,
    text.replace(/^operator = .*/gm, operator).replace(/^address = "(.*):\d+"$/gm, '$&\nsource_ip = "$1"'),
  );
  prepare?.(directory);
  const replicas = operatorPorts.map(
    (port, at) => new Replica(directory, `${name} ${at}`, at, ipOf(ports[at] ?? 0), port, note),
  );
  for (const replica of replicas) replica.start();
  await Promise.all(replicas.map((replica) => replica.serving()));
  return { name, directory, hint, replicas, fronts: [] };
}
