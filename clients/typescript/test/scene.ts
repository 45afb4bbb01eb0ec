// A client and mock servers that hold a real chain's keys, in virtual time.

import type { TestContext } from "node:test";
import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Client, hash, type Options, SecretKey, type Transport } from "../src/index.js";
import { authorHash, entryHash, signEntry } from "../src/rules/entry.js";
import { bytes, decodeMessage, encode, pair, u8 } from "../src/wire/bcs.js";
import { Frame, type Verdict } from "../src/wire/frames.js";
import type { ChainPart, ChainRecord } from "../src/wire/records.js";
import { Request, type Submit } from "../src/wire/requests.js";
import { ZERO } from "../src/wire/state.js";
import { STAPLES_ADDITION, Staples } from "../src/wire/vouches.js";

export const owner = new SecretKey();
const [first, second] = [new SecretKey(), new SecretKey()];
export const tenureKeys = [new SecretKey(), new SecretKey()] as const;
const charter = owner.signed(hash.charter, {
  version: 1,
  owner: owner.public,
  server: first.public,
  salt: "00".repeat(16),
});
const founding = first.sign(hash.founding([charter, tenureKeys[0].public]));
const genesis: ChainRecord = { kind: "Genesis", charter, key: tenureKeys[0].public, signature: founding };
export const id = hash.record(genesis);
const order = owner.signed(hash.order, { version: 1, group: id, previous: id, tenure: 1, server: second.public });
const succession = second.signed(hash.succession, { order, key: tenureKeys[1].public });
const handoff: ChainRecord = { kind: "Handoff", succession, release: tenureKeys[0].sign(hash.release(succession)) };

export const authority = { server: first.public, addresses: ["a0", "a1", "a2"] };
export const successor = { server: second.public, addresses: ["s0", "s1", "s2"] };
export const home = { server: new SecretKey().public, addresses: ["h0", "h1", "h2"] };

/** The chain up to that tenure. */
export function chainFrame(tenure: 0 | 1, card: ChainPart["card"] = null): Frame {
  return { kind: "Chain", value: { skipped: 0, records: [genesis, handoff].slice(0, tenure + 1), card } };
}

/** The first server's card. */
export function cardAt(addresses: readonly string[], serial: bigint): ChainPart["card"] {
  return first.signed(hash.card, { hint: { server: first.public, addresses }, serial, name: "", web: null });
}

/** What that tenure truly signs: a receipt for each entry, or the refusal of an ask that has expired. */
export function signedAnswer(request: Request, tenure: 0 | 1 = 0): Frame {
  const inner = request.kind === "ViaHome" ? request.request : request;
  let [digest, verdicts]: [string, Verdict[]] = ["", [{ kind: "Refused", value: "DeadlinePassed" }]];
  if (inner.kind === "Ask") digest = hash.ask(("ask" in inner ? inner.ask : inner.value).value);
  if (inner.kind === "Submit") {
    const submit = opened(inner.value, tenureKeys[tenure]);
    digest = hash.submit(submit);
    verdicts = submit.entries.map((sent) => {
      // Each test entry's body is its position.
      const position = BigInt((sent.entry.content.kind === "Message" && sent.entry.content.body[0]) || 0);
      const hashes = {
        previous: ZERO,
        tree: ZERO,
        state: id,
        author: authorHash(sent.entry),
        entry: entryHash(id, sent),
      };
      return {
        kind: "Committed",
        value: { stream: id, position, tenure, time: 0, class: "Message", messages: 0n, ...hashes },
      };
    });
  }
  const statement = { group: id, tenure, time: 0, request: digest, heads: [], verdicts };
  return { kind: "Verdicts", value: tenureKeys[tenure].signed(hash.statement, statement) };
}

/** `submit` with the signatures that were sealed to `key`. */
function opened({ sealed, ...submit }: Submit, key: SecretKey): Submit {
  if (!sealed) return { ...submit, sealed };
  const own = ed25519.utils.toMontgomerySecret(hexToBytes(key.exportSeed()));
  const shared = bytesToHex(x25519.getSharedSecret(own, ed25519.utils.toMontgomery(hexToBytes(sealed.from))));
  const secret = hash.parcelKey({ use: "parcel", shared, receiver: key.public, salt: sealed.parcel.salt });
  const content = chacha20poly1305(hexToBytes(secret), new Uint8Array(12)).decrypt(sealed.parcel.bytes);
  const signature = (at: number) => bytesToHex(content.subarray(64 * (at - submit.entries.length)).subarray(0, 64));
  const entries = submit.entries.map((it, at) =>
    at ? { ...it, entry: { ...it.entry, signature: signature(at) } } : it,
  );
  return { ...submit, entries, sealed: null };
}

/** Stops the clocks, and makes every random draw a half. Gives the way to let time pass until a promise has settled. */
export function virtualTime(context: TestContext) {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  context.mock.method(Math, "random", () => 0.5);
  // Other threads take real time, so signatures are checked on this one.
  context.mock.method(crypto.subtle, "importKey", () => Promise.reject());
  return async (promise: Promise<unknown>): Promise<unknown> => {
    const outcomes: unknown[] = [];
    promise.catch((error) => error).then((outcome) => outcomes.push(outcome));
    for (let turn = 0; ; turn++) {
      await new Promise(setImmediate);
      if (outcomes.length > 0) return outcomes[0];
      // Every other turn runs only the timers that were set for no time at all.
      context.mock.timers.tick(turn % 2 ? 10 : 0);
    }
  };
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** Null is silence. A list is sent in order, where a number is a pause, and a last status is repeated each second. */
export type Reply = Frame | Error | null | readonly (Frame | Uint8Array | number)[];
export type Answer = (address: string, request: Request) => Reply;

export function framed(frame: Frame, staples?: Staples): Uint8Array {
  const added = staples ? [encode(pair(u8, bytes), [STAPLES_ADDITION, encode(Staples, staples)])] : [];
  const body = Buffer.concat([encode(Frame, frame), ...added]);
  return Buffer.concat([new Uint8Array(Uint32Array.of(body.length).buffer), body]);
}

/** Servers that give the chain as `source` says, and `answer` to all else. Each link begins at its replica 1. */
export async function scene(
  context: TestContext,
  answer: Answer,
  options?: Partial<Options>,
  source: Answer = () => chainFrame(0),
) {
  const settled = virtualTime(context);
  const asked: { address: string; atMs: number; request: Request }[] = [];
  const located: { address: string; atMs: number }[] = [];
  const connected = new Set<string>();
  const open = new Set<{ address: string }>();
  const transport: Transport = {
    addresses: ({ addresses }) => addresses ?? [],
    disconnect: (_, address) => [...open].some((it) => it.address === address) || connected.delete(address),
    async *call({ address, body, signal }) {
      const call = { address, atMs: Date.now(), request: decodeMessage(Request, body.subarray(1)) };
      const wantsChain = ["Chain", "Lookup"].includes(call.request.kind);
      (wantsChain ? located : asked).push(call);
      connected.add(address);
      open.add(call);
      signal.addEventListener("abort", () => open.delete(call));
      const reply = (wantsChain ? source : answer)(address, call.request) ?? [Infinity];
      if (reply instanceof Error) throw reply;
      const steps = "kind" in reply ? [reply] : reply;
      for (const step of steps) {
        if (typeof step === "number") await (step < Infinity ? sleep(step) : new Promise(() => {}));
        else yield step instanceof Uint8Array ? step : framed(step);
      }
      for (const last = steps.at(-1) as Frame; last.kind === "Status" && !signal.aborted; yield framed(last))
        await sleep(1000);
    },
  };
  const key = new SecretKey();
  const client = new Client({ key, transport, ...options });
  const group = client.group(id, [authority, successor]);
  await settled(group.locate());
  located.length = 0;
  const times = (address: string) => asked.filter((it) => it.address === address).map(({ atMs }) => atMs);
  const addresses = () => asked.map(({ address }) => address);
  /** Submits a message that the mocks commit at `position`. */
  const write = (position: number, bytes = 1) => {
    const content = { kind: "Message", content_type: "", body: new Uint8Array(bytes).fill(position) } as const;
    return group.submit([signEntry(key, id, id, content, 0)]);
  };
  return { key, transport, client, group, settled, asked, times, addresses, located, connected, write };
}
