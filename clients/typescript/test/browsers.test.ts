// A client that can call only web addresses, against mock servers in virtual time.

import assert from "node:assert/strict";
import { Client, type Transport, Unreachable } from "../src/index.js";
import { knownBug } from "./known.js";
import { type Answer, authority, chainFrame, home, id, scene } from "./scene.js";

knownBug("K170: the home kept a browser from the authority")(
  "a newcomer's browser finds the authority although its home is silent",
  async (context) => {
    const source: Answer = (address) => (address[0] === "h" ? null : chainFrame(0));
    const { key, transport, settled } = await scene(context, () => null, {}, source);
    const locate = (transport: Transport) =>
      settled(new Client({ key, transport, home: { ...home, web: "h1" } }).group(id, [authority]).locate());
    assert.ok(!((await locate(transport)) instanceof Error));
    const found = await locate({ ...transport, addresses: ({ web }) => (web ? [web] : []) });
    assert.ok(!(found instanceof Unreachable), "K170: the home kept a browser from the authority");
    assert.ok(!(found instanceof Error));
  },
);
