// A home that is cut off from a healthy authority, on real processes.
// It is timed by the real clock, so it runs after the other files, which all start at once.

import assert from "node:assert/strict";
import { test } from "node:test";
import { type Call, Client, parseHint, SecretKey } from "../../src/index.js";
import { PinnedTransport } from "../../src/net/pinned.js";
import { encode } from "../../src/wire/bcs.js";
import { Frame } from "../../src/wire/frames.js";
import { shut, startServers } from "../servers.js";

const status = encode(Frame, { kind: "Status", value: { kind: "CutOff" } });
const CUT_OFF = Buffer.of(status.length, 0, 0, 0, ...status);

test("users whose home is cut off take its word at once, and write and read again within 5 s", {
  timeout: 120_000,
}, async (context) => {
  const servers = startServers();
  context.after(() => servers.stop());
  const [authority, home] = [await servers.serve("authority", 3), await servers.serve("home", 1)];
  const link = await servers.found("Cut", authority.hint);
  const heard = { cutOff: 0, afterIt: 0 };
  const join = async () => {
    const [key, pinned] = [new SecretKey(), new PinnedTransport()];
    context.after(() => pinned.close());
    async function* call(call: Call) {
      let isCutOff = false;
      for await (const chunk of pinned.call(call)) {
        heard.afterIt += Number(isCutOff);
        isCutOff = Buffer.from(chunk).subarray(-CUT_OFF.length).equals(CUT_OFF);
        heard.cutOff += Number(isCutOff);
        yield chunk;
      }
    }
    const transport = { addresses: pinned.addresses, call };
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
  assert.deepEqual([heard.cutOff > 0, heard.afterIt], [true, 0]);
});
