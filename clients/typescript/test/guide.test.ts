// The bots of docs/guide.md, as processes that are killed while they work.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Client, SecretKey } from "../src/index.js";
import { PinnedTransport } from "../src/node.js";
import { build, startCluster } from "./cluster.js";

const fromRoot = (path: string) => fileURLToPath(new URL(`../../../${path}`, import.meta.url));
const MATCHES = 12;

/** A build of its own, since the shared one may be old, or be rewritten by another test while the bot starts. */
function install(file: string, directory: string): void {
  const project = fromRoot("clients/typescript/tsconfig.build.json");
  execFileSync(fromRoot("node_modules/.bin/tsc"), ["--project", project, "--outDir", join(directory, "dist")]);
  copyFileSync(fromRoot("clients/typescript/package.json"), join(directory, "package.json"));
  symlinkSync(fromRoot("node_modules"), join(directory, "node_modules"));
  copyFileSync(fromRoot(file), join(directory, "bot.mjs"));
}

for (const file of ["clients/typescript/examples/tournament.mjs", "crates/client/examples/tournament.rs"]) {
  test(`the guide shows ${file} as it is`, () => {
    assert.ok(readFileSync(fromRoot("docs/guide.md"), "utf8").includes(readFileSync(fromRoot(file), "utf8")));
  });

  test(`${file} makes one circle and one result for each match`, { timeout: 900_000 }, async (context) => {
    const isRust = file.endsWith(".rs");
    const program = isRust ? build("--workspace", "--example", "tournament") : process.execPath;
    const [cluster, transport] = [await startCluster(), new PinnedTransport()];
    const cwd = mkdtempSync(join(tmpdir(), "guildhall-guide-"));
    writeFileSync(join(cwd, "bot.key"), `${new SecretKey().exportSeed()}\n`);
    if (!isRust) install(file, cwd);
    const start = async () => {
      const words = isRust ? [cluster.ember] : ["bot.mjs", cluster.ember];
      const child = spawn(program, words, { cwd, stdio: ["ignore", "pipe", "inherit"] });
      const exited = once(child, "exit");
      const { value: link } = await createInterface(child.stdout)[Symbol.asyncIterator]().next();
      return { link, kill: () => child.kill("SIGKILL") && exited };
    };
    let bot = await start();
    context.after(async () => {
      await Promise.all([bot.kill(), transport.close(), cluster.stop()]);
      rmSync(cwd, { recursive: true });
    });
    const killAfter = async (ms: number) => {
      await setTimeout(ms);
      assert.ok(await bot.kill(), "the bot had ended by itself");
      bot = await start();
    };
    const enter = (name: string, key = new SecretKey()) =>
      new Client({ key, transport, name }).join(bot.link, { signal: context.signal });
    const rival = new SecretKey();
    const [{ group, session }] = [await enter("Ada"), await enter("Bob", rival)];
    for (let match = 0; match < MATCHES; match++) {
      await group.sendText(group.id, `!match ${rival.public}`);
      await killAfter(8 * match);
    }
    const circles = new Set<string>();
    for (; circles.size < MATCHES; await setTimeout(50, null, { signal: context.signal }))
      for await (const { circle } of group.offers()) circles.add(circle);
    for (const [match, circle] of [...circles].entries()) {
      await group.accept(circle);
      await Promise.all([group.sendText(circle, "!won"), group.sendText(circle, "!won")]);
      await killAfter(8 * match);
    }
    let results = 0;
    for await (const { text } of session.texts()) if (text === "Ada has won" && ++results === MATCHES) break;
    await killAfter(1000);
    const referee = new Client({ key: new SecretKey(readFileSync(join(cwd, "bot.key"), "utf8")), transport });
    const { streams } = await referee.group(group.id, group.card ? [group.card.value.hint] : []).snapshot();
    const messages = streams.map(({ state }) => Number(state.tip.messages));
    assert.deepEqual(messages, [2 * MATCHES, ...Array(MATCHES).fill(3)]);

    // A loss takes the bot's answer, and not the command.
    await bot.kill();
    await group.sendText(group.id, `!match ${rival.public}`);
    const restore = await cluster.backUpEmber();
    const offered = async () => {
      for (; ; await setTimeout(50, null, { signal: context.signal })) for await (const it of group.offers()) return it;
    };
    bot = await start();
    await offered().then(() => restore());
    await offered();
  });
}
