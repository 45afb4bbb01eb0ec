// The servers of fixtures/format-1. Each start is a restore of the same backup.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { Client, parseHint, type SecretKey } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { build, findProgram } from "./cluster.js";

export type Fixture = Awaited<ReturnType<typeof startFixture>>;

export async function startFixture() {
  const helper = build("--workspace", "--example", "serve_format_1");
  const servers = spawn(helper, [findProgram()], { stdio: ["pipe", "pipe", "inherit"] });
  const exited = once(servers, "exit");
  const { value: line } = await createInterface(servers.stdout)[Symbol.asyncIterator]().next();
  assert.ok(line, "the fixture's servers did not start");
  const { directory, frost } = JSON.parse(line);
  const transport = new PinnedTransport();
  return {
    read: (file: string) => readFileSync(join(directory, file), "utf8"),
    /** Saved addresses are stale, so each user makes the authority their home. */
    async client(handle: string, key: SecretKey): Promise<Client> {
      const client = new Client({ key, transport, home: parseHint(frost), name: handle });
      await client.register(handle);
      return client;
    },
    async stop() {
      transport.close();
      servers.stdin.end();
      await exited;
    },
  };
}
