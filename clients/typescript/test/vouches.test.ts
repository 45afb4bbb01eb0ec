// Hints' vouches come with an answer, so a join asks none of them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { type Call, Client, hash, type Options, parseHint, SecretKey } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { ageOfVouch, dueOf } from "../src/routing/sources.js";
import { signEntry } from "../src/rules/entry.js";
import { signatureHolds } from "../src/rules/keys.js";
import { Chain } from "../src/verify/chain.js";
import { claimOf } from "../src/verify/vouch.js";
import { list } from "../src/wire/bcs.js";
import { ChainRecord } from "../src/wire/records.js";
import { Staple, Wanted } from "../src/wire/vouches.js";
import { startCluster } from "./cluster.js";
import { type Answer, authority, framed, id, scene, signedAnswer, sleep } from "./scene.js";
import { read, shown, vectors } from "./vectors.js";

test("whose word is due", () => {
  const { cases, vouches } = vectors("sources");
  for (const it of cases) assert.equal(dueOf(it, it), it.due, it.name);
  for (const { name, signed_s, now, age } of vouches) assert.equal(ageOfVouch(signed_s, now), age, name);
});

test("staples", () => {
  const { group, records, staples, wanted } = vectors("vouches");
  const chain = Chain.verify(group, read(list(ChainRecord), records));
  for (const { name, staple, valid } of staples) {
    const claim = claimOf(read(Staple, staple), chain);
    assert.equal(claim !== null && signatureHolds(...claim), valid, name);
  }
  for (const { hex, value } of wanted) assert.deepEqual(shown(read(Wanted, hex)), value);
});

for (const [what, ageS, signer, questions] of [
  ["a fresh vouch spares the question", 9, "witness", 0],
  ["an old one does not", 11, "witness", 1],
  ["nor does the authority's forgery", 0, "puppet", 1],
] as const) {
  test(what, async (context) => {
    const keys = { witness: new SecretKey(), puppet: new SecretKey() };
    const witness = keys.witness.public;
    const answer: Answer = (_, request) => {
      const time = Math.ceil(Date.now() / 1000) - ageS;
      const signature = keys[signer].sign(hash.vouch({ witness, time, root: hash.vouchLeaf(id) }));
      const vouches = [{ witness, time, record: id, path: [], signature }];
      return [framed(signedAnswer(request), { vouches, chain: null })];
    };
    const { key, client, settled, located } = await scene(context, answer);
    await settled(sleep(20_000));
    const group = client.group(id, [authority, { server: witness, addresses: ["w0"] }]);
    const entry = signEntry(key, id, id, { kind: "Message", content_type: "", body: Uint8Array.of(1) }, 0);
    assert.ok(Array.isArray(await settled(group.submit([entry]))));
    assert.equal(located.filter(({ address }) => address === "w0").length, questions);
  });
}

test("a join is one request through a home, and two direct, to one server", { timeout: 120_000 }, async (context) => {
  const cluster = await startCluster();
  context.after(() => cluster.stop());
  const pinned = new PinnedTransport();
  /** The requests that a join makes, and the servers that it calls. */
  const costOfJoin = async (link: string, options: Partial<Options>) => {
    const called: string[] = [];
    const call = (it: Call) => {
      called.push(it.server);
      return pinned.call(it);
    };
    const key = new SecretKey();
    const client = new Client({ key, transport: { addresses: pinned.addresses, call }, ...options });
    if (options.home) await client.register(key.public.slice(0, 16));
    called.length = 0;
    (await client.join(link)).session.close();
    return [called.length, new Set(called).size];
  };
  const [hearth, frost] = [parseHint(cluster.hearth), parseHint(cluster.frost)];
  const first = await cluster.found("Vouched");
  for (const home of [hearth, frost]) await costOfJoin(first, { home });
  await setTimeout(5000);
  const { link } = await cluster.owner("invite", "create", "Vouched");
  assert.deepEqual(await costOfJoin(link, { home: hearth }), [1, 1]);
  assert.deepEqual(await costOfJoin(link, {}), [2, 1]);
  assert.deepEqual(await costOfJoin(link, { vouches: false }), [4, 3]);
});
