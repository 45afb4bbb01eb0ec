// A client that can call only web addresses, against mock servers in virtual time.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Client, type Transport, Unreachable } from "../src/index.js";
import { decodeMessage } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { knownBug } from "./known.js";
import { type Answer, authority, chainFrame, home, id, scene } from "./scene.js";

async function behindSilentHome(context: TestContext) {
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
  return { invited, settled, asked };
}

knownBug("K170: the home kept a browser from the authority")(
  "a newcomer's browser finds an authority with no web address although its home is silent",
  async (context) => {
    const { invited, settled } = await behindSilentHome(context);
    const found = await settled(invited(null).locate());
    assert.ok(!(found instanceof Unreachable), "K170: the home kept a browser from the authority");
    assert.ok(!(found instanceof Error));
  },
);

test("a link's web address gives a browser the chain, and is asked for nothing else", async (context) => {
  const { invited, settled, asked } = await behindSilentHome(context);
  const group = invited("w1");
  assert.ok(!((await settled(group.locate())) instanceof Error));
  // No card names that address.
  assert.ok((await settled(group.snapshot())) instanceof Unreachable);
  assert.deepEqual([...asked], ["Chain"]);
});
