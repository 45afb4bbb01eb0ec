// What release 0.1.0 wrote opens whole. fixtures/format-1/README.md says what it holds.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { Client, type Commit, parseHint, SecretKey } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { build, findProgram } from "./cluster.js";

const limit = { timeout: 120_000 };
const transport = new PinnedTransport();
const helper = build("--workspace", "--example", "serve_format_1");
const servers = spawn(helper, [findProgram()], { stdio: ["pipe", "pipe", "inherit"] });
const exited = once(servers, "exit");
let fixture: { directory: string; frost: string };

before(async () => {
  for await (const line of createInterface(servers.stdout)) {
    fixture = JSON.parse(line);
    return;
  }
  assert.fail("the fixture's servers did not start");
});

after(async () => {
  transport.close();
  servers.stdin.end();
  await exited;
});

function read(file: string): string {
  return readFileSync(join(fixture.directory, file), "utf8");
}

/** The group-wide stream, as the release printed it. */
function recorded(): { id: string; kind: string; text?: string }[] {
  const answers = read("recorded/answers.jsonl").trim().split("\n");
  return answers.map((line) => JSON.parse(line)).find(({ command }) => command === "history Guild").lines;
}

/** The saved addresses are stale, so the user makes the authority their home. */
async function atFrost(handle: string, key: SecretKey): Promise<Client> {
  const client = new Client({ key, transport, home: parseHint(fixture.frost), name: handle });
  await client.register(handle);
  return client;
}

test("a saved group resumes at the first commit that was not delivered", limit, async () => {
  const client = await atFrost("tess", new SecretKey(read("users/tess/user.key")));
  const group = client.restore(read("libraries/typescript"));
  // Her roster entry names no home, so her requests go direct, to the addresses that the home gives.
  await group.locate();
  const ids = [];
  for await (const event of await group.resume()) {
    if (event.kind === "Commits") ids.push(...event.commits.map(({ id }) => id));
    if (event.kind === "CaughtUp") break;
  }
  const unread = recorded().slice(recorded().findIndex(({ text }) => text === "from the TypeScript library"));
  assert.deepEqual(
    ids.slice(0, unread.length),
    unread.map(({ id }) => id),
  );
  await group.sendText(group.id, "back again");
});

test("a link from before the handoff admits, and all of the old history verifies", limit, async () => {
  const client = await atFrost("newcomer", new SecretKey());
  const { group, session } = await client.join(read("links/before-handoff"));
  session.close();
  const commits: Commit[] = [];
  for await (const page of group.pages(group.id, 0n, BigInt(recorded().length))) commits.push(...page);
  assert.deepEqual(
    commits.map(({ id, entry }) => [id, !entry]),
    recorded().map(({ id, kind }) => [id, kind === "withheld"]),
  );
});
