// A home that is cut off from a healthy authority, on real processes.
// It is timed by the real clock, so it runs after the other files, which all start at once.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, parseHint, SecretKey } from "../../src/index.js";
import { PinnedTransport } from "../../src/net/pinned.js";
import { shut, startServers } from "../servers.js";

test("users whose home is cut off write and read again within 5 s", { timeout: 120_000 }, async (context) => {
  const servers = startServers();
  context.after(() => servers.stop());
  const [authority, home] = [await servers.serve("authority", 3), await servers.serve("home", 1)];
  const link = await servers.found("Cut", authority.hint);
  const join = async () => {
    const [key, transport] = [new SecretKey(), new PinnedTransport()];
    context.after(() => transport.close());
    const client = new Client({ key, transport, home: parseHint(home.hint) });
    await client.register(key.public.slice(0, 16));
    return client.join(link, { signal: context.signal });
  };
  const members = await Promise.all([join(), join(), join(), join(), join()]);
  const [{ group }] = members;
  await group.sendText(group.id, "before");

  servers.setGate(shut);
  const began = performance.now();
  const written = group
    .sendText(group.id, "during")
    .then(({ position }) => ({ position, ms: performance.now() - began }));
  // All but one only read, so nothing but the home's word can move them.
  const read = members.map(async ({ session }) => {
    for await (const event of session) {
      const body = event.kind === "Commits" && event.commits.at(-1)?.entry?.content;
      if (body && body.kind === "Message" && Buffer.from(body.body).toString() === "during") break;
    }
    return performance.now() - began;
  });
  const times = [(await written).ms, ...(await Promise.all(read))].map(Math.round);
  context.diagnostic(`the write and each tail, in ms: ${times}`);
  assert.ok(Math.max(...times) < 5000, `${times}`);
});
