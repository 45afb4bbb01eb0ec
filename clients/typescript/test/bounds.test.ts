// What a frame may decode to.

import assert from "node:assert/strict";
import { test } from "node:test";
import { decode, encode, list } from "../src/wire/bcs.js";
import { Member, token } from "../src/wire/state.js";

test("all the lists of a frame together are limited, and a listing's whole proof still fits", () => {
  const proofs = list(list(token(Member)));
  const read = (count: number, tokens: number) => {
    const proof = Array.from({ length: tokens }, () => ({ kind: "Empty" }) as const);
    return decode(proofs, encode(proofs, Array(count).fill(proof))).length;
  };
  assert.equal(read(1, 524_288), 1);
  assert.equal(read(2048, 201), 2048);
  assert.throws(() => read(2048, 513), { failure: "Malformed" });
});
