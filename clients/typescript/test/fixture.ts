// The servers of an archive in fixtures/. Each start is a restore of the same backup.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { Client, type Options, parseHint, type SecretKey } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { build, findProgram } from "./cluster.js";

export type Fixture = Awaited<ReturnType<typeof startFixture>>;

export async function startFixture(format = "1", ...options: "no-jump"[]) {
  const helper = build("--workspace", "--example", "serve_released");
  const program = findProgram();
  const servers = spawn(helper, [program, format, ...options], { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(servers, "exit");
  const { value: line } = await createInterface(servers.stdout)[Symbol.asyncIterator]().next();
  assert.ok(line, "the fixture's servers did not start");
  const { directory, frost } = JSON.parse(line);
  // Format 1 saved no time, so its upgrade ends with the operator's word on how old the data is.
  for (const server of format === "1" ? ["ember", "frost", "hearth"] : []) {
    const [now, config] = [`${new Date().toISOString().slice(0, 19)}Z`, join(directory, server, "guildhall.toml")];
    await promisify(execFile)(program, ["server", "confirm-time", now, "--config", config]);
  }
  const transport = new PinnedTransport();
  return {
    frost: parseHint(frost),
    read: (file: string) => readFileSync(join(directory, file), "utf8"),
    /** Saved addresses are stale, so each user makes the authority their home. */
    async client(handle: string, key: SecretKey, options?: Partial<Options>): Promise<Client> {
      const client = new Client({ key, transport, home: parseHint(frost), name: handle, ...options });
      await client.register(handle);
      return client;
    },
    /** The owner hands the group from frost back to ember. */
    async handOff() {
      const profile = ["--json", "--profile", join(directory, "users/bob")];
      const run = async (...command: string[]) => (await promisify(execFile)(program, [...profile, ...command])).stdout;
      const ember = JSON.parse(await run("server", "show", "--config", join(directory, "ember/guildhall.toml")));
      await run("register", frost, "bob");
      await run("handoff", "Guild", ember.server);
    },
    async stop() {
      transport.close();
      servers.stdin.end();
      await exited;
    },
  };
}
