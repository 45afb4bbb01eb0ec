// The packed package, as a user gets it.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { startCluster } from "./cluster.js";

const here = fileURLToPath(new URL("..", import.meta.url));

test("it installs outside the checkout, has types, and runs the example", async (context) => {
  const outside = mkdtempSync(join(tmpdir(), "guildhall-package-"));
  context.after(() => rmSync(outside, { recursive: true }));
  const run = (cwd: string, program: string, ...words: string[]) =>
    execFileSync(program, words, { cwd, encoding: "utf8" });
  const tarball = run(here, "npm", "pack", "--silent", "--pack-destination", outside).trim();
  writeFileSync(join(outside, "package.json"), '{ "type": "module" }');
  run(outside, "npm", "install", "--silent", "--prefer-offline", "--no-audit", `./${tarball}`);

  const typed = `import { Client, SecretKey } from "guildhall";
    import { PinnedTransport } from "guildhall/node";
    const { group } = await new Client({ key: new SecretKey(), transport: new PinnedTransport() }).join("");
    export const position: bigint = (await group.sendText(group.id, "")).position;`;
  writeFileSync(join(outside, "typed.ts"), typed);
  run(outside, join(here, "../../node_modules/.bin/tsc"), "--strict", "--noEmit", "--module", "nodenext", "typed.ts");

  const cluster = await startCluster();
  context.after(cluster.stop);
  copyFileSync(join(here, "examples/join-and-tail.mjs"), join(outside, "example.mjs"));
  const example = spawn(process.execPath, ["example.mjs", cluster.web], {
    cwd: outside,
    stdio: ["ignore", "pipe", "inherit"],
    timeout: 120_000,
  });
  context.after(() => example.kill());
  for await (const line of createInterface(example.stdout)) if (line.endsWith("Hello from Node!")) return;
  assert.fail("the example never saw its own message");
});

test("the lock file names no registry", () => {
  assert.doesNotMatch(readFileSync(join(here, "../../package-lock.json"), "utf8"), /"resolved": "http/);
});
