// The formats that a dishonest server speaks. A client's are the TypeScript client's own, which it does not export.

import {
  bool,
  bytes,
  type Codec,
  decodeMessage,
  encode,
  fixed,
  type Infer,
  list,
  option,
  pair,
  Reader,
  struct,
  u32,
  u64,
  variants,
} from "../../../clients/typescript/dist/wire/bcs.js";
import { Class, Entry, Opening, Slot } from "../../../clients/typescript/dist/wire/entries.js";
import { Frame, Statement, Status } from "../../../clients/typescript/dist/wire/frames.js";
import {
  Card,
  ChainPart,
  ChainRecord,
  Hint,
  Order,
  Succession,
} from "../../../clients/typescript/dist/wire/records.js";
import { Relayed, Request } from "../../../clients/typescript/dist/wire/requests.js";
import { Hash, Key, RootChange, Signature, signed } from "../../../clients/typescript/dist/wire/state.js";
import type { Dictionary } from "./dictionary.js";

export { Frame, Relayed, Request, Slot };

const WIRE_VERSION = 6;
const DOWN_TAG = 0x7e;
/** It is only searched for text, and weighed. */
const THIN = 5;

const Change = variants({
  AddReader: { user: Key },
  RemoveReader: { user: Key },
  Follow: { stream: Hash, from: u64, is_light: bool },
  Unfollow: { stream: Hash },
  Close: {},
});
export type Change = Infer<typeof Change>;

/** What a home says that it has, so that the answer is thin. */
const Held = struct({
  trunk: option(fixed(8)),
  streams: list(
    pair(
      Hash,
      struct({
        runs: list(pair(u64, u64)),
        messages: pair(u64, u64),
        purges_from: u64,
        skips: pair(u64, u64),
        is_flowing: bool,
        settings: option(Hash),
        seal: option(u64),
      }),
    ),
  ),
  staples: option(Hash),
  wants_short: bool,
});
export type Held = Infer<typeof Held>;

/** From a home, on its trunk. */
export const Up = variants({
  Open: { trunk: fixed(8), card: option(signed(Card)), seen: list(signed(Statement)) },
  Change: { trunk: fixed(8), serial: u64, changes: list(struct({ group: Hash, tenure: u32, changes: list(Change) })) },
  Ping: {},
  // With no `held`, the answer is whole.
  Pass: {
    tenure: u32,
    record: option(Hash),
    time_left_ms: u32,
    request: bytes,
    held: option(Held),
    opening: option(u64),
    card: option(signed(Card)),
    more: list(bytes),
  },
  Backfill: { group: Hash, tenure: u32, stream: Hash, user: Key, from: u64, is_light: bool },
});
export type Up = Infer<typeof Up>;

/** From a handoff's source. A `Copy` here has no runs or refusals, and asks for no next step. */
export const Peer = variants({
  Offer: { attempt: u64, records: list(ChainRecord), order: signed(Order), source: Hint },
  Copy: { group: Hash, tenure: u32, attempt: u64, nothing: fixed(3) },
});

/** From an owner to a handoff's target. Its `terms` here are present, and their three lists are empty. */
export const Mandate = struct({ server: Key, group: Hash, records: list(ChainRecord), attempt: u64, terms: fixed(4) });

/** The start of a target's answer to an `Offer` that it takes. */
export function successionOf(body: Uint8Array) {
  return struct({ tags: fixed(2), succession: signed(Succession) }).read(new Reader(body)).succession;
}

const Skipped = list(
  struct({
    before: bytes,
    position: u64,
    tenure: u32,
    time: u32,
    class: Class,
    author: Hash,
    entry: Hash,
    changes: list(RootChange),
  }),
);

const Batch = struct({
  stream: Hash,
  tenure: u32,
  start: u64,
  opening: option(Opening),
  slots: bytes,
  skipped: Skipped,
  warrants: list(Entry),
  signature: Signature,
});
export type Batch = Infer<typeof Batch>;

const Section = struct({
  group: Hash,
  tenure: u32,
  terms: list(struct({ stream: Hash, size: u64, floor: option(u64) })),
  readers: list(pair(Key, list(struct({ number: u32, joined: u64 })))),
  offers: list(pair(Key, Hash)),
  early: list(struct({ stream: Hash, user: Key, end: u64 })),
  batches: list(
    struct({
      tenure: u32,
      start: u64,
      opening: option(Opening),
      packed: bytes,
      skipped: Skipped,
      warrants: list(Entry),
      signature: Signature,
    }),
  ),
  skips: list(pair(Hash, u64)),
  successor: option(signed(Card)),
  end: option(variants({ Moved: { value: ChainPart }, Renew: {} })),
});

const Packed = variants({
  Accepted: { value: signed(Card) },
  Flush: { sections: list(Section) },
  Outage: { value: option(Status) },
  Done: {},
  Batch: { value: Batch },
});

export function versioned<T>(codec: Codec<T>, request: T): Buffer<ArrayBuffer> {
  return Buffer.concat([Uint8Array.of(WIRE_VERSION), encode(codec, request)]);
}

/** A relayed request as the authority sees it. */
export function bare(request: Relayed): Buffer {
  return versioned(Request, request.kind === "Ask" ? { kind: "Ask", value: request.ask } : request);
}

export function requestOf(body: Uint8Array): Request {
  return decodeMessage(Request, body.subarray(1));
}

/** A frame, without its length. */
export function frameOf(body: Uint8Array): Frame {
  return decodeMessage(Frame, body);
}

/** The frames of one trunk need its `dictionary`, in their order. */
export function downOf(body: Uint8Array, dictionary: Dictionary) {
  const down = body[0] === DOWN_TAG && body[1] !== THIN ? decodeMessage(Packed, body.subarray(1)) : null;
  if (down?.kind !== "Flush") return down;
  const sections = down.sections.map(({ terms, readers, ...section }) => ({
    ...section,
    grants: readers.map(([user, all]) => {
      const own = all.map(({ number, joined }) => {
        const shared = terms[number];
        if (!shared) throw new RangeError("a grant names terms that are not listed");
        return { ...shared, floor: shared.floor ?? joined, joined };
      });
      return [user, own] as const;
    }),
    batches: section.batches.map(({ packed, ...batch }): Batch => ({ ...batch, ...dictionary.unpack(packed) })),
  }));
  return { ...down, sections };
}

export type Down = ReturnType<typeof downOf>;

export function prefixed(frame: Frame | Uint8Array): Buffer {
  const body = frame instanceof Uint8Array ? frame : encode(Frame, frame);
  return Buffer.concat([encode(u32, body.length), body]);
}

export async function* bodiesOf(chunks: AsyncIterable<Uint8Array>): AsyncGenerator<Buffer> {
  let rest = Buffer.alloc(0);
  for await (const chunk of chunks) {
    rest = Buffer.concat([rest, chunk]);
    while (rest.length >= 4 && rest.length >= 4 + rest.readUInt32LE()) {
      const end = 4 + rest.readUInt32LE();
      yield rest.subarray(4, end);
      rest = rest.subarray(end);
    }
  }
}

export function splitSlots(packed: Uint8Array): Slot[] {
  const slots: Slot[] = [];
  for (let rest = Buffer.from(packed); rest.length > 0; rest = rest.subarray(2 + rest.readUInt16LE()))
    slots.push(decodeMessage(Slot, rest.subarray(2, 2 + rest.readUInt16LE())));
  return slots;
}

export function packSlots(slots: readonly Slot[]): Uint8Array {
  const bodies = slots.map((slot) => encode(Slot, slot));
  return Buffer.concat(bodies.flatMap((body) => [Uint8Array.of(body.length, body.length >> 8), body]));
}
