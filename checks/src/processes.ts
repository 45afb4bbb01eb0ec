// Parts of the check that run as processes of their own.

import { type ForkOptions, fork } from "node:child_process";
import { once } from "node:events";
import type { Orders } from "./load.js";
import { owned } from "./program.js";

/** What a script mounts under these options is its own, and goes with it. */
export const OWN_MOUNTS = {
  execPath: "unshare",
  execArgv: ["--map-root-user", "--mount", process.execPath, ...process.execArgv],
};

export function start(file: string, orders: unknown, options: ForkOptions = {}) {
  const child = owned(fork(new URL(file, import.meta.url), [JSON.stringify(orders)], options));
  const ended = once(child, "exit").then(([code]) => {
    if (code !== 0) throw new Error(`${file} ended with ${code}`);
  });
  return { child, ended };
}

export async function startLoad(file: string, orders: Orders) {
  const { child, ended } = start(file, orders);
  const [group] = await once(child, "message");
  return {
    group: group as string,
    profile: orders.profile,
    ended,
    stop: () => child.send("stop"),
    writePlainly: () => child.send("plain"),
  };
}
