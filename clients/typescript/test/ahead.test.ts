// Signatures where there is no `node:crypto`, as in a browser.

import assert from "node:assert/strict";
import { test } from "node:test";

Reflect.deleteProperty(process, "getBuiltinModule");
const { foresee } = await import("../src/verify/ahead.js");
const { Chain } = await import("../src/verify/chain.js");
const { list } = await import("../src/wire/bcs.js");
const { ChainRecord } = await import("../src/wire/records.js");
const { Forger, reader, text } = await import("./forger.js");
const { failureOf, read, vectors } = await import("./vectors.js");
const { SecretKey } = await import("../src/index.js");

test("a chain that was shown to the platform first has the outcome of the vectors", async () => {
  const { chains, continued } = vectors("chains");
  for (const { group, failure, name, ...vector } of [...chains, ...continued]) {
    const records = read(list(ChainRecord), vector.records);
    await foresee(group, null, { kind: "Chain", value: { skipped: 0, records, card: null } });
    assert.equal(
      failureOf(() => Chain.verify(group, records)),
      failure,
      name,
    );
  }
});

test("the platform's word is taken for the statements of a snapshot and of a tail", async (context) => {
  // JavaScript would refuse each of them.
  context.mock.method(crypto.subtle, "verify", async () => true);
  context.mock.method(SecretKey.prototype, "sign", () => "00".repeat(64));
  const forger = new Forger();
  forger.tail = [() => forger.frame(forger.wide.write(reader, text("live")), 1n)];
  for await (const event of await forger.group().resume()) {
    assert.notEqual(event.kind, "Reconnecting");
    if (event.kind === "Commits" && event.commits.some(({ index }) => index === 1n)) return;
  }
  assert.fail("the tail ended");
});
