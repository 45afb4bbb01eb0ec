import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bundle } from "../build.js";

test("the committed bundle is what the sources build", async () => {
  const files = await bundle(false);
  assert.equal(files.length, 4);
  for (const { path, text } of files)
    assert.ok(readFileSync(path, "utf8") === text, `${path} is stale: run \`npm run build\``);
});
