// A leave keeps its place among a stream's writes.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { type Call, Client, parseLink, SecretKey } from "../src/index.js";
import { decode } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { type Cluster, startCluster } from "./cluster.js";
import { pinned } from "./resident.js";

let cluster: Cluster;

before(async () => {
  cluster = await startCluster();
});

after(async () => {
  pinned.close();
  await cluster.stop();
});

test("a write does not overtake a leave after a join that got no answer", { timeout: 120_000 }, async ({ signal }) => {
  const link = await cluster.found("Overtaken");
  let giveUp: AbortController | undefined;
  async function* call(call: Call) {
    const request = decode(Request, call.body.subarray(1));
    const operation = request.kind === "Ask" && request.value.value.operation;
    if (giveUp && operation && operation.kind === "Open" && operation.joins.length > 0) giveUp.abort();
    else yield* pinned.call(call);
  }
  const client = new Client({ key: new SecretKey(), transport: { addresses: pinned.addresses, call } });
  const { group, session } = await client.join(link, { signal });
  session.close();
  giveUp = new AbortController();
  await assert.rejects(group.join(parseLink(link), { signal: giveUp.signal }));

  const [left, sent] = await Promise.allSettled([
    group.write(group.id, { kind: "Leave" }),
    group.sendText(group.id, "after the leave"),
  ]);
  assert.equal(left.status, "fulfilled");
  assert.equal(sent.status, "rejected", "the message was saved ahead of the leave");
});
