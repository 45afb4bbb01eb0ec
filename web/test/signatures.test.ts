// A browser's own Ed25519 has another rule than the protocol's, and must change no verdict.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";
import { launch } from "./browser.js";

const inRepository = (path: string) => fileURLToPath(new URL(`../../${path}`, import.meta.url));

test("each signature of the vectors gets its verdict, with the browser's verifier and without", async (context) => {
  const checks: { key: string; digest: string; signature: string; valid: boolean }[] = JSON.parse(
    readFileSync(inRepository("vectors/signatures.json"), "utf8"),
  ).checks;
  const entryPoints = [inRepository("clients/typescript/src/rules/keys.ts")];
  const [script] = buildSync({ entryPoints, bundle: true, write: false, globalName: "keys" }).outputFiles;
  const browser = await launch();
  context.after(() => browser.close());
  const page = await browser.newPage();
  await page.route("**", (route) => route.fulfill({ contentType: "text/html", body: "" }));
  const claims = JSON.stringify(checks.map(({ key, digest, signature }) => [key, digest, signature]));
  for (const [scheme, hasVerifier] of [
    ["https", true],
    ["http", false],
  ]) {
    await page.goto(`${scheme}://guildhall.invalid/`);
    await page.addScriptTag({ content: script?.text ?? "" });
    const verdicts = await page.evaluate(`Promise.all(${claims}.map((claim) => keys.allHold([claim])))`);
    assert.deepEqual(
      [await page.evaluate("!!crypto.subtle"), verdicts],
      [hasVerifier, checks.map(({ valid }) => valid)],
    );
  }
});
