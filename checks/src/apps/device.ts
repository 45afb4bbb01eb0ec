// One process of an app, in either language. All that it prints is noted.

import { type ChildProcessWithoutNullStreams, spawn } from "node:child_process";
import { once } from "node:events";
import { basename } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { owned, program } from "../program.js";
import { type Note, now } from "../record.js";
import type { Command, Line, Settings } from "./app.js";

export const LANGUAGES = ["Rust", "TypeScript"] as const;

export class Device {
  readonly name: string;
  /** How often it has been told to drop what it was shown. */
  drops = 0;
  private child: ChildProcessWithoutNullStreams | null = null;
  private readonly waiting: ((value: unknown) => void)[] = [];

  constructor(
    private readonly language: (typeof LANGUAGES)[number],
    private readonly settings: Settings,
    private readonly note: Note,
  ) {
    this.name = basename(settings.store);
    this.start();
  }

  start(): void {
    const [{ name: reader, note }, settings] = [this, JSON.stringify(this.settings)];
    const script = fileURLToPath(new URL("app.ts", import.meta.url));
    const child = owned(
      this.language === "Rust"
        ? spawn(`${program}-check-app`, [settings])
        : spawn(process.execPath, [...process.execArgv, script, settings]),
    );
    this.child = child;
    note({ kind: "started", reader, end: now() });
    createInterface(child.stderr).on("line", (text) => note({ kind: "trouble", what: `${reader}: ${text}` }));
    createInterface(child.stdout).on("line", (text) => {
      // A kill may cut the last line short.
      if (this.child === child || isJson(text)) this.hear(JSON.parse(text));
    });
    child.stdin.on("error", () => {});
    child.once("close", (code) => {
      if (this.child === child) throw new Error(`${reader} ended by itself: ${code}`);
      for (const answer of this.waiting.splice(0)) answer(undefined);
    });
  }

  /** Undefined if it was killed first. */
  ask<T>(command: Command): Promise<T | undefined> {
    this.child?.stdin.write(`${JSON.stringify(command)}\n`);
    return new Promise((answer) => this.waiting.push(answer as (value: unknown) => void));
  }

  signal(signal: "SIGSTOP" | "SIGCONT"): void {
    this.child?.kill(signal);
  }

  async kill(): Promise<void> {
    const { child } = this;
    this.child = null;
    if (child?.kill("SIGKILL")) await once(child, "close");
  }

  private hear(line: Line): void {
    if (line.kind === "dropped") this.drops++;
    if (line.kind === "answer") this.waiting.shift()?.(line.value);
    else if (line.kind !== "error") this.note({ ...line, reader: this.name });
    else {
      const kind = /^(Unreachable|Stopped|Busy)/.test(line.what) ? "unanswered" : "trouble";
      this.note({ kind, what: `${this.name}: ${line.what}` });
    }
  }
}

function isJson(text: string): boolean {
  try {
    JSON.parse(text);
    return true;
  } catch {
    return false;
  }
}
