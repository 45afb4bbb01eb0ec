// The router, held to the same events and decisions as the Rust one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { gapMs } from "../src/routing/budget.js";
import { Router } from "../src/routing/router.js";
import { type Json, vectors } from "./vectors.js";

/** `"Tick"` or `{"End": {...}}`, as an object with a `type`. */
function flat(variant: Json): Json {
  const [type, fields] = typeof variant === "string" ? [variant] : (Object.entries(variant)[0] as [string, object]);
  return { type, ...fields };
}

test("the waits between dials", () => {
  for (const { spent, reliance, random, gap_ms } of vectors("dials").cases)
    assert.equal(gapMs(spent, reliance, random), gap_ms);
});

for (const { name, has_home, outage_limit, steps } of vectors("routes").cases) {
  test(`routes: ${name}`, () => {
    const router = new Router(has_home, outage_limit);
    for (const [index, [now, random, group, event, decided, woken]] of steps.entries()) {
      const { decisions, wake } = router.handle(now, random, group, flat(event));
      const expected = decided.map(([group, decision]: Json) => [group, flat(decision)]);
      assert.deepEqual({ index, decisions, wake }, { index, decisions: expected, wake: woken ?? Infinity });
    }
  });
}
