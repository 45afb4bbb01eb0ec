// Closing the Node transport ends the questions that nobody waits for, which would keep the process alive.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { Links, runErrand } from "../src/client/link.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { ZERO } from "../src/wire/state.js";

test("a call to a silent server ends with its transport, and tries no other replica", async ({ signal }) => {
  const [silent, transport] = [createServer((socket) => socket.on("error", () => {}).resume()), new PinnedTransport()];
  await once(silent.listen(0, "127.0.0.1"), "listening");
  const addresses = Array(3).fill(`127.0.0.1:${(silent.address() as AddressInfo).port}`);
  const link = new Links(transport, false).to(ZERO, [{ server: ZERO, addresses }]);
  const request = { kind: "Chain", group: ZERO, known: 0, last: null } as const;
  const asking = runErrand((options) => link.call(request, { ...options, isErrand: false }), 10_000, signal);
  await once(silent, "connection");
  transport.close();
  const { errors } = await asking;
  silent.close();
  assert.match(errors.at(-1)?.message ?? "", /the transport was closed/);
});
