// A leave keeps its place among a stream's writes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Call, Client, parseLink, SecretKey } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { pinned, resident } from "./resident.js";
import { cluster } from "./running.js";

test("a write does not overtake a leave after a join that got no answer", { timeout: 120_000 }, async ({ signal }) => {
  const link = await cluster.found("Overtaken");
  let giveUp: AbortController | undefined;
  async function* call(call: Call) {
    const request = decodeMessage(Request, call.body.subarray(1));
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

test("a join that one device gave up does not undo another's leave", { timeout: 120_000 }, async ({ signal }) => {
  const [link, key, kept, giveUp] = [
    await cluster.found("Twice"),
    new SecretKey(),
    [] as Call[],
    new AbortController(),
  ];
  async function* call(call: Call) {
    const request = decodeMessage(Request, call.body.subarray(1));
    const operation = request.kind === "Ask" && request.value.value.operation;
    if (operation && operation.kind === "Open" && operation.joins.length > 0) {
      kept.push(call);
      giveUp.abort();
    } else yield* pinned.call(call);
  }
  const first = new Client({ key, transport: { addresses: pinned.addresses, call } });
  await assert.rejects(first.join(link, { signal: giveUp.signal }));
  const { group, session } = await new Client({ key, transport: pinned }).join(link, { signal });
  session.close();
  await group.write(group.id, { kind: "Leave" });
  for (const call of kept)
    for await (const _ of pinned.call({ ...call, signal })) if ((await group.snapshot()).streams.length > 0) break;
  assert.deepEqual([kept.length, (await group.snapshot()).streams.length], [1, 0]);
  (await group.join(parseLink(link), { signal })).close();
});

test("a member with no way but a home can leave a full server just after a join has failed", {
  timeout: 120_000,
}, async ({ signal }) => {
  let isFull = false;
  const user = await resident(cluster, "Packed", signal, { isConfined: true }, async function* (frames, { body }) {
    const request = decodeMessage(Request, body.subarray(1));
    const inner = request.kind === "ViaHome" ? request.request : null;
    const operation = inner?.kind === "Ask" ? inner.ask.value.operation : null;
    const entries = inner?.kind === "Submit" ? inner.value.entries : operation?.kind === "Open" ? operation.joins : [];
    const isJoin = entries.some(({ entry }) => entry.content.kind === "Join");
    for await (const frame of frames) yield isFull && isJoin ? { kind: "Problem", value: { kind: "Full" } } : frame;
  });
  const link = parseLink((await user.owner("invite", "create", "Packed")).link);
  user.session.close();
  isFull = true;
  await assert.rejects(user.group.join(link, { signal }));
  const left = await user.group.write(user.group.id, { kind: "Leave" }).catch((error: Error) => error);
  assert.ok(!(left instanceof Error), `the leave gave ${(left as Error).name}`);
});
