// A join that finds its user in the group already, with another home.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, parseHint, parseLink, SecretKey, type Transport } from "../src/index.js";
import { pinned } from "./resident.js";
import { cluster } from "./running.js";

test("a member's home is changed by a new profile, and not by a join", async () => {
  const [link, key] = [await cluster.found("Moved"), new SecretKey()];
  const named = async () => (await cluster.lines("owner", "roster", "Moved")).find(({ name }) => name === "Wren").home;
  const joinThrough = async (home: string) => {
    const client = new Client({ key, name: "Wren", home: parseHint(home), transport: pinned });
    await client.register("wren");
    const { group, session } = await client.join(link);
    for await (const { kind } of session) if (kind === "CaughtUp") break;
    return group;
  };
  const stale = await joinThrough(cluster.hearth);
  const moved = await joinThrough(cluster.frost);
  assert.equal(await named(), parseHint(cluster.hearth).server);
  await moved.write(moved.id, { kind: "SetProfile", value: { name: "Wren", home: parseHint(cluster.frost).server } });
  await joinThrough(cluster.hearth);
  (await stale.join(parseLink(link))).close();
  assert.equal(await named(), parseHint(cluster.frost).server);
});

test("a user who can call only their new home names it", async () => {
  const [key, home] = [new SecretKey(), parseHint(cluster.hearth)];
  const { group, session } = await new Client({ key, transport: pinned }).join(await cluster.found("Confined"));
  session.close();
  const transport: Transport = {
    addresses: (server) => (server.server === home.server ? pinned.addresses(server) : []),
    call: (call) => pinned.call(call),
  };
  const client = new Client({ key, home, transport });
  await client.register("confined");
  const moved = client.restore(group.save());
  await moved.write(group.id, { kind: "SetProfile", value: { name: "Wren", home: home.server } });
  assert.equal((await moved.snapshot()).streams.length, 1);
});
