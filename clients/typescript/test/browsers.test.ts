// A client that can call only web addresses, against mock servers in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Transport, Unreachable } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { type Answer, authority, chainFrame, home, id, scene } from "./scene.js";

test("a newcomer's browser finds the chain although its home is silent, and tells a link's address nothing", async (context) => {
  const source: Answer = (address) => (address[0] === "h" ? null : chainFrame(0));
  const { key, transport: any, settled } = await scene(context, () => null, {}, source);
  const asked = new Set<string>();
  const transport: Transport = {
    addresses: ({ web }) => (web ? [web] : []),
    call(call) {
      if (call.address === "w1") asked.add(decodeMessage(Request, call.body.subarray(1)).kind);
      return any.call(call);
    },
  };
  const invited = (web: string | null) =>
    new Client({ key, transport, home: { ...home, web: "h1" } }).invited({
      group: id,
      tenure: 0,
      hints: [authority],
      invites: [],
      last: id,
      web,
    });
  assert.ok((await settled(invited(null).locate())) instanceof Unreachable);
  const group = invited("w1");
  assert.ok(!((await settled(group.locate())) instanceof Error));
  // No card names that address.
  assert.ok((await settled(group.snapshot())) instanceof Unreachable);
  assert.deepEqual([...asked], ["Chain"]);
});
