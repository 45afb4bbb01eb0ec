// A user of real servers, whose own transport plays a bad home.

import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { type Call, Client, type Event, type Group, type Options, parseHint, SecretKey } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { type Frames, framesOf } from "../src/net/transport.js";
import { decodeMessage, encode } from "../src/wire/bcs.js";
import { Frame } from "../src/wire/frames.js";
import { Request } from "../src/wire/requests.js";
import type { Cluster } from "./cluster.js";

export const IDLE: Frame = { kind: "Status", value: { kind: "Idle" } };
export const WAITING: Frame = { kind: "Status", value: { kind: "Waiting" } };
export const pinned = new PinnedTransport();

/**
 * A user who has joined a new group through the home, whose responses pass through `change`.
 * One who `isConfined` can reach no other server, as in a browser.
 */
export async function resident(
  cluster: Cluster,
  name: string,
  signal: AbortSignal,
  { isConfined, ...options }: Partial<Options> & { isConfined?: boolean } = {},
  change = (frames: Frames, _: Call): AsyncIterable<Frame> => frames,
) {
  const [key, home] = [new SecretKey(), parseHint(cluster.hearth)];
  await cluster.as(name, "group", "create", name, "--server", cluster.ember, "--as", "Olga");
  /** Each request, as "home Open" or "direct Chain". */
  const requests: string[] = [];
  async function* call(call: Call) {
    const request = decodeMessage(Request, call.body.subarray(1));
    const inner = request.kind === "ViaHome" ? request.request : request;
    const ask = inner.kind === "Ask" ? ("ask" in inner ? inner.ask : inner.value).value : null;
    requests.push(`${call.server === home.server ? "home" : "direct"} ${ask?.operation.kind ?? inner.kind}`);
    if (isConfined && call.server !== home.server) throw new Error("no route");
    const frames = framesOf(pinned.call(call));
    for await (const frame of call.server === home.server ? change(frames, call) : frames) {
      const bytes = encode(Frame, frame);
      yield Buffer.concat([new Uint8Array(Uint32Array.of(bytes.length).buffer), bytes]);
    }
  }
  const client = new Client({ key, home, transport: { addresses: pinned.addresses, call }, ...options });
  await client.register(key.public.slice(0, 16));
  const owner = (...command: string[]) => cluster.as(name, ...command);
  const { group, session } = await client.join((await owner("invite", "create", name)).link, { signal });
  const [events, texts] = [[] as Event[], [] as string[]];
  const reading = async () => {
    for await (const event of session) {
      events.push(event);
      for (const { entry } of event.kind === "Commits" ? event.commits : [])
        if (entry?.content.kind === "Message") texts.push(Buffer.from(entry.content.body).toString());
    }
  };
  const failed = reading().then(() => new Promise<never>(() => {}));
  const until = async (holds: () => unknown, limitMs = Infinity) => {
    for (const began = performance.now(); !holds(); ) {
      assert.ok(performance.now() - began < limitMs, `not within ${limitMs} ms: ${holds}`);
      await Promise.race([failed, setTimeout(10, null, { signal })]);
    }
  };
  const only = <Kind extends Event["kind"]>(kind: Kind) =>
    events.filter((event): event is Extract<Event, { kind: Kind }> => event.kind === kind);
  const count = (request: string) => requests.filter((it) => it === request).length;
  /** Makes a circle, and takes a place in it. */
  const enter = async (circle: string): Promise<string> => {
    await owner("circle", "create", name, circle);
    await owner("add", `${name}/${circle}`, key.public);
    for await (const offer of group.offers()) return (await group.write(offer.circle, { kind: "Accept" })).stream;
    return assert.fail("no offer");
  };
  return { key, client, group, session, owner, requests, texts, until, only, count, enter };
}

export async function textsIn(group: Group, stream: string): Promise<string[]> {
  const all = [];
  for await (const page of group.messages(stream))
    for (const { entry } of page) if (entry?.content.kind === "Message") all.push(`${Buffer.from(entry.content.body)}`);
  return all;
}
