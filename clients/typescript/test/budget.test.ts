// What one user dials while a server is in trouble, against mocks in virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Link } from "../src/client/link.js";
import { never } from "../src/client/timing.js";
import type { Transport } from "../src/index.js";
import { ZERO } from "../src/wire/state.js";
import { sleep, virtualTime } from "./scene.js";

/** In a minute of one call after another, to five replicas that close each connection, or take none. */
async function dials(context: TestContext, hasHome: boolean, isTaken: boolean): Promise<number> {
  const settled = virtualTime(context);
  let count = 0;
  const transport: Transport = {
    addresses: () => [],
    // biome-ignore lint/correctness/useYield: no replica answers
    async *call({ connected }) {
      count += Date.now() < 60_000 ? 1 : 0;
      if (isTaken) connected?.(10);
      await sleep(20);
      throw new Error("closed");
    },
  };
  const link = new Link(transport, ZERO, ["a0", "a1", "a2", "a3", "a4"], hasHome);
  while (Date.now() < 60_000)
    await settled(link.call({ kind: "Chain", group: ZERO, known: 0, last: null }, { signal: never() }));
  return count;
}

test("a user with a home dials a server that resets ever more rarely", async (context) => {
  assert.equal(await dials(context, true, true), 11);
});

test("one with none dials it every few seconds", async (context) => {
  assert.equal(await dials(context, false, true), 24);
});

test("a refused dial is free, so a server that restarts is found at once", async (context) => {
  assert.ok((await dials(context, true, false)) > 100);
});
