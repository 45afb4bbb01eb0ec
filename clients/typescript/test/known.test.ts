import assert from "node:assert/strict";
import { test } from "node:test";
import { failsWith } from "./known.js";

test("an expected failure passes only if it fails in the stated way", async () => {
  const expecting = (body: () => void | Promise<void>) => failsWith("K0: got 2", body);
  await expecting(async () => assert.fail("K0: got 2"));
  await assert.rejects(
    expecting(() => {}),
    /no longer fails/,
  );
  await assert.rejects(
    expecting(() => assert.fail("K0: got 3")),
    /got 3/,
  );
  await assert.rejects(
    expecting(() => Promise.reject(new TypeError("K0: got 2"))),
    TypeError,
  );
});
