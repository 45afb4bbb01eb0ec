// The `guildhall` program, as a user at a shell meets it.

import { type ChildProcess, execFile } from "node:child_process";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { now } from "./record.js";

/** The build that servers and commands are started from. */
export let program = "";

export function useProgram(path = process.env.GUILDHALL_PROGRAM ?? "target/release/guildhall"): void {
  program = resolve(process.env.INIT_CWD ?? ".", path);
}
useProgram();

const children = new Set<ChildProcess>();
process.on("exit", () => {
  // A script must get to end its own servers.
  for (const child of children) child.kill(child.connected ? "SIGTERM" : "SIGKILL");
});
for (const signal of ["SIGINT", "SIGTERM", "disconnect"]) process.on(signal, () => process.exit(130));

/** Ends the child with this process. */
export function owned<Child extends ChildProcess>(child: Child): Child {
  children.add(child);
  child.once("exit", () => children.delete(child));
  return child;
}

export interface Outcome {
  code: number;
  output: string;
  errors: string;
}

export function run(...words: string[]): Promise<Outcome> {
  return new Promise((done) => {
    const options = { maxBuffer: 1 << 28, timeout: 90_000 };
    const child = execFile(program, words, options, (error, output, errors) =>
      done({ code: child.exitCode ?? -1, output: output.trim(), errors: errors.trim() || (error?.message ?? "") }),
    );
    owned(child);
  });
}

export async function must(...words: string[]): Promise<string> {
  const { code, output, errors } = await run(...words);
  if (code !== 0) throw new Error(`guildhall ${words.join(" ")} exited with ${code}: ${errors}`, { cause: code });
  return output;
}

/** Wrong usage, a lie and a panic, which no fault excuses. */
const FINAL_CODES: unknown[] = [2, 5, 101];

export async function repeated(command: () => Promise<unknown>, limitMs = 30_000): Promise<unknown> {
  for (const limit = now() + limitMs; now() < limit; await sleep(200)) {
    try {
      return await command();
    } catch (error) {
      if (error instanceof Error && FINAL_CODES.includes(error.cause)) throw error;
    }
  }
  return command();
}
