// What the client makes of an operator's blocks, tokens and quotas, against real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Blocked, Client, Declined, parseHint, SecretKey } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };

function newcomer(): Client {
  return new Client({ key: new SecretKey(), transport, name: "Tess", home: parseHint(cluster.hearth) });
}

test("a token registers one user, who can repeat that", limit, async () => {
  const [{ token }, first] = [await cluster.admin("hearth", "token", "create"), newcomer()];
  await first.register("first", token);
  await first.register("first", token);
  await assert.rejects(newcomer().register("second", token), new Declined({ kind: "BadToken" }));
});

test("a session, a write and a join are told that their group is blocked", limit, async () => {
  const [link, client] = [await cluster.found("Doomed"), newcomer()];
  await client.register("tess");
  const { group, session } = await client.join(link);
  await cluster.admin("ember", "group", "block", "Doomed", "--reason", "spam");
  const told = new Blocked({ what: "Group", reason: "spam" });
  await assert.rejects(async () => {
    for await (const _ of session);
  }, told);
  await assert.rejects(group.sendText(group.id, "no"), told);
  const entry = await group.sign(group.id, { kind: "Decline" });
  await assert.rejects(group.submit([entry]), told);
  await assert.rejects(newcomer().join(link), told);
  await cluster.admin("ember", "group", "unblock", "Doomed");
  assert.deepEqual(await group.submit([entry]), ["Withdrawn"]);
  await cluster.admin("ember", "group", "block", "Doomed", "--reason", "spam");
  await cluster.admin("ember", "group", "delete", "Doomed");
  await assert.rejects(group.snapshot(), new Blocked({ what: "DeletedGroup", reason: "spam" }));
});
