// A server whose replicas are added, removed and moved, by the steps of docs/replicas.md.

import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseHint } from "guildhall";
import { reservePort } from "../../clients/typescript/test/ports.js";
import { configOf, Replica, type Server, startServer } from "./cluster.js";
import type { Dice } from "./dice.js";
import { erase, FAULTS } from "./faults.js";
import { ipOf } from "./network.js";
import { run } from "./program.js";
import { type Note, now } from "./record.js";

/** The promised 3 s, and what a busy machine may add. */
const VOTE_OUT_MS = 6000;
const HOSTS = 8;
const TABLE = "\n[[replica]]";

export class Placement {
  voters: Replica[];
  private learners: Replica[] = [];

  private constructor(
    readonly server: Server,
    /** Each host, with its table of the config. */
    private readonly hosts: Map<Replica, string>,
    private readonly head: string,
    private readonly note: Note,
  ) {
    this.voters = [...server.replicas];
  }

  static async start(
    root: string,
    name: string,
    note: Note,
    prepare?: (directory: string) => void,
  ): Promise<Placement> {
    const server = await startServer(root, name, 3, note, prepare);
    const [head = "", ...tables] = readFileSync(join(server.directory, "guildhall.toml"), "utf8").split(TABLE);
    const hosts = new Map(server.replicas.map((replica, at) => [replica, tables[at] ?? ""]));
    while (hosts.size < HOSTS) {
      const [port, operator, at] = [await reservePort(), await reservePort(), hosts.size];
      const ip = ipOf(port);
      hosts.set(
        new Replica(server.directory, `${name} ${at}`, at, ip, operator, note),
        `\naddress = "${ip}:${port}"\nsource_ip = "${ip}"\noperator = "127.0.0.1:${operator}"\n`,
      );
    }
    return new Placement(server, hosts, head, note);
  }

  /** Draws other replicas, and strikes one of those that stay. Replica 0 always does, for the old links. */
  async change(dice: Dice): Promise<void> {
    const [start, before] = [now(), this.server.replicas];
    const [first, ...others] = [...this.hosts.keys()] as [Replica, ...Replica[]];
    const voters = dice.pick([3, 5]);
    const after = dice.shuffled([first, ...dice.shuffled(others).slice(0, voters - 1 + dice.below(3))]);
    [this.voters, this.learners] = [after.slice(0, voters), after.slice(voters)];
    const table = (it: Replica) =>
      `${TABLE}\nnumber = ${it.number}\nlearner = ${this.learners.includes(it)}${this.hosts.get(it)}`;
    const tables = after.toSorted((a, b) => a.number - b.number).map(table);
    writeFileSync(join(this.server.directory, "guildhall.toml"), this.head + tables.join(""));
    this.note({ kind: "moved", server: parseHint(this.server.hint).server });

    for (const replica of after.filter((it) => !before.includes(it))) replica.start();
    const staying = after.filter((it) => before.includes(it));
    await Promise.all([
      this.arrange(),
      dice.pause(500).then(() => this.strike(dice.pick(staying), dice, "in a change")),
    ]);
    for (const replica of before.filter((it) => !after.includes(it))) {
      await replica.stop();
      await Promise.all([replica.data, `${replica.data}.old`].map(erase));
    }
    this.server.replicas = after;
    await Promise.all(after.map((replica) => replica.serving()));
    this.note({ kind: "fault", what: `change to ${voters} voters`, start, end: now() });
  }

  /** As many voters as may go silent. Another is struck, and must serve again before they are back. */
  async outage(dice: Dice): Promise<void> {
    const [struck, ...others] = dice.shuffled(this.voters) as [Replica, ...Replica[]];
    const [dark, start] = [others.slice(0, others.length / 2), now()];
    for (const replica of dark) replica.signal("SIGSTOP");
    await sleep(VOTE_OUT_MS);
    await this.strike(struck, dice, "in an outage");
    await Promise.all(dark.map((replica) => replica.stop()));
    for (const replica of dark) replica.start();
    await Promise.all(dark.map((replica) => replica.serving()));
    this.note({ kind: "fault", what: `outage of ${dark.length}`, start, end: now() });
  }

  private async strike(replica: Replica, dice: Dice, occasion: string): Promise<void> {
    const older = existsSync(`${replica.data}.old`) ? "rollback" : "kill";
    const [name, start] = [dice.pick(["kill", "drain", "pause", "wipe", older, older] as const), now()];
    await FAULTS[name](replica, this.server, dice);
    await replica.serving();
    this.note({ kind: "fault", what: `${name} ${occasion}`, start, end: now() });
  }

  /** The manual says that the command can be repeated, which it must be if its replica was struck. */
  private async arrange(): Promise<void> {
    let errors = "";
    for (const limit = now() + 60_000; now() < limit; ) {
      const outcome = await run("server", "replicas", "--wait", "30s", ...configOf(this.server));
      if (outcome.code === 0) return;
      errors = outcome.errors;
    }
    this.note({ kind: "trouble", what: `the replicas of ${this.server.name} were not changed: ${errors}` });
  }
}
