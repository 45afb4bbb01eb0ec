// Whole exchanges, honest and lying.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { hash } from "../src/rules/hashes.js";
import { Chain } from "../src/verify/chain.js";
import { verifyListing } from "../src/verify/listing.js";
import { verifyOffers } from "../src/verify/offers.js";
import { verifyOwn } from "../src/verify/own.js";
import { verifyPreview } from "../src/verify/preview.js";
import { verifySeal } from "../src/verify/seal.js";
import type { Commit } from "../src/verify/slots.js";
import { type StreamState, verifySnapshot } from "../src/verify/snapshot.js";
import { verifyHeads, verifyReceipts, verifyVerdict } from "../src/verify/statement.js";
import { verifyTail } from "../src/verify/tail.js";
import type { Head } from "../src/wire/entries.js";
import { Frame } from "../src/wire/frames.js";
import { ChainRecord } from "../src/wire/records.js";
import { type Ask, Request } from "../src/wire/requests.js";
import { type Json, nameOf, read, shown, vectors } from "./vectors.js";

const { group, records, cases } = vectors("answers");
const allRecords: ChainRecord[] = records.map((record: string) => read(ChainRecord, record));
const chains = allRecords.map((_, index) => Chain.verify(group, allRecords.slice(0, index + 1)));

function commitShown({ position, id, entry }: Commit) {
  return { position, id, author: entry?.author ?? null, content: entry?.content ?? null };
}

function stateShown({ head, members, settings }: StreamState) {
  return { head, members, settings };
}

/** Takes the frames of one case, and says what each proved. */
class Exchange {
  private chain: Chain;
  private readonly request: Request;
  private readonly held: Map<string, Head>;
  private followed: Map<string, StreamState> | null = null;

  constructor(vector: Json) {
    const own = vector.chain?.records.map((record: string) => read(ChainRecord, record));
    this.chain = own ? Chain.verify(vector.chain.group, own) : (chains[vector.records - 1] ?? assert.fail("no chain"));
    this.request = read(Request, vector.request.slice(2));
    this.held = new Map(vector.known.map((head: Json) => [head.stream, { ...head, position: BigInt(head.position) }]));
  }

  async take(hex: string): Promise<unknown> {
    const frame = read(Frame, hex);
    if (frame.kind === "Chain") {
      this.chain = Chain.merge(group, this.chain, frame.value);
      return { tenure: this.chain.current.number };
    }
    if (this.request.kind === "Ask") return this.answer(this.request.value.value, frame);
    assert.equal(this.request.kind, "Submit");
    const { statement, results } = verifyReceipts(this.chain, this.request.value, frame);
    return {
      time: statement.value.time,
      results: results.map((it) =>
        typeof it === "string" ? { refused: it } : { receipt: { stream: it.stream, position: it.position, id: it.id } },
      ),
    };
  }

  private async answer(ask: Ask, frame: Frame): Promise<unknown> {
    const { operation } = ask;
    if (this.followed && operation.kind === "Open" && operation.tail) {
      const { statement, commits, state } = await verifyTail(this.chain, operation.tail, this.followed, frame);
      this.followed.set(state.head.stream, state);
      return { time: statement.value.time, commits: commits.map(commitShown), ...stateShown(state) };
    }
    if (frame.kind === "Verdicts" && frame.value.value.verdicts[0]?.kind === "Offers") {
      const { offers, next } = verifyOffers(this.chain, ask, frame);
      return { offers, next };
    }
    if (frame.kind === "Verdicts" && frame.value.value.verdicts[0]?.kind === "Preview") {
      const { name, topic, members } = verifyPreview(this.chain, ask, frame);
      return { name, topic, members };
    }
    if (operation.kind === "Own") return { own: verifyOwn(this.chain, ask, frame).own };
    if (operation.kind === "Seal") return { sealed: verifySeal(this.chain, ask, frame).seal !== null };
    if (operation.kind === "Heads") {
      const { time, heads } = verifyHeads(this.chain, ask, frame).statement.value;
      return { time, heads };
    }
    if (frame.kind === "Verdicts") {
      const { statement, verdict } = verifyVerdict(this.chain, ask, frame);
      return { time: statement.value.time, verdict };
    }
    if (operation.kind === "List") {
      const { head, rows, next } = verifyListing(this.chain, ask, operation.map, frame);
      return { head, rows, next };
    }
    const { statement, refusals, streams } = await verifySnapshot(this.chain, ask, this.held, frame);
    this.followed = new Map(streams.map(({ state }) => [state.head.stream, state]));
    return {
      time: statement.value.time,
      refusals,
      streams: streams.map(({ state, storedMember: member, rows, seal, page }) => ({
        ...stateShown(state),
        member,
        rows,
        edits: state.edits,
        seal: seal?.position ?? null,
        page: page.map(commitShown),
      })),
    };
  }
}

for (const vector of cases) {
  test(`${vector.lie ?? "honest"}: ${vector.name}`, async () => {
    const exchange = new Exchange(vector);
    const passing: string[] = vector.lie ? vector.frames.slice(0, -1) : vector.frames;
    const proved: unknown[] = [];
    for (const frame of passing) proved.push(shown(await exchange.take(frame)));
    if (vector.lie) assert.equal(await exchange.take(vector.frames.at(-1)).then(() => null, nameOf), vector.lie);
    else assert.deepEqual(proved, vector.verified);
  });
}

/** A relay may end a listing early. Then what is `proved` must be `honest` up to where it says that it ends. */
function cutLike({ next }: Json, honest: Json): Json {
  if (!next || !honest.rows) return honest;
  return { ...honest, next, rows: honest.rows.filter(([key]: Json) => hash.mapPath(key) < next) };
}

test("a changed byte is a named lie, or changes nothing that is proved", async () => {
  const honest = cases.filter((vector: Json) => !vector.lie && vector.frames.length === 1);
  let refused = 0;
  for (const vector of honest) {
    const bytes = hexToBytes(vector.frames[0]);
    for (let offset = 0; offset < bytes.length; offset += 151) {
      const changed = bytesToHex(bytes.map((byte, index) => (index === offset ? byte ^ 0xff : byte)));
      const proved = await new Exchange(vector).take(changed).then(shown, nameOf);
      if (typeof proved === "string") refused++;
      else assert.deepEqual(proved, cutLike(proved, vector.verified[0]), `${vector.name} at ${offset}`);
    }
  }
  assert.ok(refused > honest.length);
});
