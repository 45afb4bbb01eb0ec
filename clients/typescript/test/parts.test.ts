// What neither the vectors nor an honest cluster can show.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { inspect } from "node:util";
import { hexToBytes } from "@noble/hashes/utils.js";
import { Ledger } from "../src/client/ledger.js";
import { Links } from "../src/client/link.js";
import {
  Client,
  type Commit,
  Forked,
  type Head,
  Lie,
  type Receipt,
  SecretKey,
  verifyEvidence,
  WebTransport,
} from "../src/index.js";
import { framesOf } from "../src/net/transport.js";
import { Chain } from "../src/verify/chain.js";
import type { Linked } from "../src/verify/slots.js";
import { verifyKept } from "../src/verify/statement.js";
import { encode } from "../src/wire/bcs.js";
import { Evidence } from "../src/wire/evidence.js";
import { Frame } from "../src/wire/frames.js";
import type { Key } from "../src/wire/state.js";
import { type Json, read, vectors } from "./vectors.js";

// These are checked by the compiler.
// @ts-expect-error A head that a server merely sent is no receipt.
export const claimedReceipt = (head: Head): Receipt => head;
// @ts-expect-error A slot is no commit until its frame has passed.
export const claimedCommit = (slot: Linked): Commit => slot;
// @ts-expect-error A chain's fields do not make a chain.
export const claimedChain = (chain: Chain): Chain => ({ ...chain });

async function kinds(hex: string, chunkBytes: number): Promise<string[]> {
  const bytes = hexToBytes(hex);
  async function* body() {
    for (let offset = 0; offset < bytes.length; offset += chunkBytes) yield bytes.subarray(offset, offset + chunkBytes);
  }
  const found: string[] = [];
  for await (const frame of framesOf(body())) found.push(frame.kind);
  return found;
}

test("frames are the same however the response is cut", async () => {
  for (let size = 1; size <= 20; size++) {
    assert.deepEqual(await kinds("0100000005" + "060000000700fa000000" + "0100000006", size), [
      "Renew",
      "Problem",
      "Done",
    ]);
  }
  assert.deepEqual(await kinds("0700000006" + "0102aabb" + "c800", 3), ["Done"], "additions are ignored");
  for (const frame of ["020000000600", "050000000601000100", "04000000060102aa"])
    await assert.rejects(kinds(frame, 3), new Lie("Malformed"));
  for (const cut of ["01", "01000000", "0200000007"]) await assert.rejects(kinds(cut, 3), /ended inside a frame/);
});

test("a frame over the limit is refused at its length", async () => {
  await assert.rejects(kinds("01000003", 4), new Lie("Malformed"));
});

test("two signed histories give evidence that verifies", () => {
  for (const name of ["two heads", "a receipt and a head", "two tenures", "one history"]) {
    const vector = vectors("evidence").evidence.find((candidate: Json) => candidate.name === name);
    const evidence = read(Evidence, vector.hex);
    assert.equal(evidence.kind, "Fork");
    const chain = Chain.verify(evidence.group, evidence.records);
    const ledger = new Ledger();
    ledger.record(chain, verifyKept(chain, evidence.first));
    const second = () => ledger.record(chain, verifyKept(chain, evidence.second));
    if (!vector.finding) assert.doesNotThrow(second);
    else
      assert.throws(
        second,
        (error) =>
          error instanceof Forked &&
          verifyEvidence(error.evidence ?? assert.fail()).position === BigInt(vector.finding.position),
      );
  }
});

test("the web transport calls plain HTTP only on loopback", () => {
  const callable = (web: string) => new WebTransport().addresses({ server: "", web }).length === 1;
  assert.ok(["https://chat.example/", "http://127.0.0.1:80", "http://localhost:1"].every(callable));
  assert.ok(!["http://chat.example", "http://127.0.0.1.example", "ftp://localhost", "nonsense"].some(callable));
});

test("a key does not print its seed, and bad input is named", () => {
  const key = new SecretKey();
  assert.ok(!(inspect(key) + JSON.stringify(key)).includes(key.exportSeed()));
  assert.equal(new SecretKey(`${key.exportSeed()}\r\n`).public, key.public);
  const transport = new WebTransport();
  assert.throws(() => new Client({ key, transport, name: "é".repeat(33) }), /at most 64 bytes/);
  assert.throws(() => new Client({ key, transport }).restore("AAAA"), /not a saved group/);
});

test("a page that comes slowly is asked for once", async () => {
  const [key, done] = ["00".repeat(32) as Key, encode(Frame, { kind: "Done" })];
  let calls = 0;
  const links = new Links(
    {
      addresses: () => ["a:1", "b:1"],
      async *call() {
        calls++;
        yield Uint8Array.of(done.length, 0, 0, 0);
        await setTimeout(2500);
        yield done;
      },
    },
    false,
  );
  const options = { lane: "history", signal: new AbortController().signal } as const;
  const link = links.to(key, [{ server: key }]);
  const { first } = await link.call({ kind: "Chain", group: key, known: 0, last: null }, options);
  assert.deepEqual([first.kind, calls], ["Done", 1]);
});
