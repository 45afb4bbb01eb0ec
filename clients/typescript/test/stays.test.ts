// How far back the search for a missed stay reads.

import assert from "node:assert/strict";
import { test } from "node:test";
import { firstAdmission } from "../src/client/stays.js";
import { SecretKey } from "../src/index.js";
import type { StreamView } from "../src/verify/snapshot.js";

test("a ban before the first entry does not take the search past the last look", async () => {
  const [user, author] = [new SecretKey().public, new SecretKey().public];
  const page = [
    { position: 1000n, header: { time: 10 } },
    { position: 1001n, header: { time: 30 }, entry: { author, content: { kind: "Ban", user } } },
  ];
  const view = { member: { floor: 0n, joined: 1002n }, page } as unknown as StreamView;
  assert.equal(await firstAdmission(view, user, 20, () => assert.fail("it read on")), 1002n);
});
