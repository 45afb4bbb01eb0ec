// `FileStore` between real processes.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, rmSync, statSync, symlinkSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { FileStore } from "../src/file-store.js";

const limit = { timeout: 120_000 };

function scene(context: TestContext) {
  const directory = mkdtempSync(join(tmpdir(), "guildhall-store-"));
  const path = join(directory, "state");
  context.after(() => rmSync(directory, { recursive: true }));
  const start = (code: string) => {
    const script = `import { FileStore } from "${new URL("../src/file-store.ts", import.meta.url)}";
      const store = new FileStore(${JSON.stringify(path)}); ${code}`;
    const words = ["--import", "tsx", "--input-type=module", "--eval", script];
    const child = spawn(process.execPath, words, { stdio: ["ignore", "pipe", "inherit"] });
    context.after(() => child.kill("SIGKILL"));
    return child;
  };
  return { path, store: new FileStore(path), start };
}

test("a file store is private, and keeps the order of updates", async (context) => {
  const { path, store } = scene(context);
  assert.equal(await store.read(), null);
  await Promise.all([1, 2, 3].map((digit) => store.update((stored) => `${stored ?? ""}${digit}`)));
  assert.deepEqual([await store.read(), statSync(path).mode & 0o777], ["123", 0o600]);
});

test("four processes lose none of each other's updates", limit, async (context) => {
  const { store, start } = scene(context);
  const append = (letter: string) =>
    once(start(`for (let n = 0; n < 50; n++) await store.update((stored) => (stored ?? "") + "${letter}")`), "exit");
  const exits = await Promise.all([..."abcd"].map(append));
  assert.deepEqual([(await store.read())?.length, exits], [200, Array(4).fill([0, null])]);
});

test("a process that hangs in an update holds nobody up, and leaves nothing behind", limit, async (context) => {
  const { path, store, start } = scene(context);
  const hang = "console.log(); Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0);";
  await once(start(`await store.update(() => { ${hang} })`).stdout, "data");
  await store.update(() => "later");
  assert.deepEqual([await store.read(), readdirSync(`${path}.staged`)], ["later", []]);
});

test("a store whose path is a link keeps its state in the file that the link names", async (context) => {
  const { path, store } = scene(context);
  symlinkSync("state", `${path}.link`);
  for (const text of ["made", "replaced"]) {
    await new FileStore(`${path}.link`).update(() => text);
    assert.equal(await store.read(), text);
  }
});
