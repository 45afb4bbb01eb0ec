// A server that asks an authority, on a trunk of its own, for everything in everybody's name.

import { createHash, randomBytes } from "node:crypto";
import { hash, parseHint, type SecretKey } from "guildhall";
import { encode, fixed, struct, u8 } from "../../../clients/typescript/dist/wire/bcs.js";
import type { Founder } from "../founder.js";
import type { Note } from "../record.js";
import { marksIn, now } from "../record.js";
import { Dictionary } from "./dictionary.js";
import type { Shown } from "./liar.js";
import type { Mock, Route } from "./mock.js";
import {
  type Batch,
  type Change,
  type Down,
  downOf,
  type Held,
  Mandate,
  Request,
  splitSlots,
  Up,
  versioned,
} from "./wire.js";

const CALL_LIMIT_MS = 3000;

export type Ask = (Request & { kind: "Ask" })["value"]["value"];

/** An ask by way of the home `via`, or else direct. Unless it names another, it is for the first tenure. */
export function signAsk(
  user: SecretKey,
  to: Pick<Ask, "group" | "via"> & Partial<Ask>,
  operation: Ask["operation"],
): Buffer {
  const [nonce, expires] = [randomBytes(16).toString("hex"), Math.floor(Date.now() / 1000) + 120];
  const ask = {
    tenure: 0,
    record: to.via ? null : to.group,
    ...to,
    user: user.public,
    nonce,
    expires,
    operation,
    certificate: null,
    extensions: [],
  };
  return versioned(Request, { kind: "Ask", value: user.signed(hash.ask, ask) });
}

/** The owner lets `target` take that attempt, as their program does beside an order. */
export async function mandate(mock: Mock, founder: Founder, target: string, attempt: bigint): Promise<void> {
  const [REQUEST, TAG] = [11, 36];
  const { server, addresses } = parseHint(target);
  const { records } = await founder.seenBy(founder.key).locate();
  const value = { server, group: founder.id, records, attempt, terms: "01000000" };
  const digest = createHash("sha256").update(Uint8Array.of(TAG)).update(encode(Mandate, value)).digest("hex");
  const request = { variant: REQUEST, value, signature: (await founder.chainKey()).sign(digest) };
  const body = versioned(struct({ variant: u8, value: Mandate, signature: fixed(64) }), request);
  const answer = await new Spy(mock, addresses[0] ?? "", founder.id, []).send(body);
  if (answer !== "06") throw new Error(`the mandate was answered with ${answer}`);
}

export class Spy {
  /** The marks and the `circles` in all that it was sent. */
  readonly loot = new Set<string>();
  /** The frames on its trunk after the first. */
  readonly flushes: Down[] = [];
  private serial = 0n;
  private trunk: { id: string; closing: AbortController } | null = null;

  constructor(
    private readonly mock: Mock,
    private readonly address: string,
    private readonly group: string,
    private readonly circles: readonly string[],
    private readonly note: Note = () => {},
  ) {}

  /** Names each user as a reader, and follows each stream from `from`. */
  async follow(tenure: number, users: readonly string[], from: (stream: string) => number): Promise<void> {
    const { group } = this;
    const wishes = [
      ...users.map((user): Change => ({ kind: "AddReader", user })),
      ...[group, ...this.circles].map(
        (stream): Change => ({ kind: "Follow", stream, from: BigInt(from(stream)), is_light: false }),
      ),
    ];
    const trunk = await this.open();
    await this.ask({
      kind: "Change",
      trunk,
      serial: ++this.serial,
      changes: [{ group, tenure, changes: wishes }],
    });
  }

  backfill(tenure: number, stream: string, user: string, from: number): Promise<string> {
    return this.ask({ kind: "Backfill", group: this.group, tenure, stream, user, from: BigInt(from), is_light: false });
  }

  pass(tenure: number, request: Uint8Array): Promise<string> {
    return this.ask({
      kind: "Pass",
      tenure,
      record: null,
      time_left_ms: 0xffff_ffff,
      request,
      held: null,
      opening: null,
      card: null,
      more: [],
    });
  }

  /** Passes on an open as a home that holds `streams` would. The snapshot's streams then start unasked. */
  async passThin(tenure: number, request: Uint8Array, streams: Held["streams"]): Promise<string> {
    const held = { trunk: await this.open(), streams, staples: null, wants_short: false };
    return this.ask({
      kind: "Pass",
      tenure,
      record: null,
      time_left_ms: 0xffff_ffff,
      request,
      held,
      opening: null,
      card: null,
      more: [],
    });
  }

  /** Gives the first frame in hex, or nothing if the call failed. */
  async ask(up: Up): Promise<string> {
    const answer = await this.first("trunk", versioned(Up, up));
    // A server that cannot read the question shows nothing, so every rule would hold.
    if (Buffer.from(answer, "hex").includes("malformed bytes")) throw new Error(`wire.ts has an outdated ${up.kind}`);
    return answer;
  }

  /** As a client would send it. */
  send(request: Uint8Array): Promise<string> {
    return this.first("client", request);
  }

  /** Shows the authority a head that it signed, in both ways that stop a group if it has lost that head. */
  async witness(statement: Shown): Promise<void> {
    const chain = { skipped: 0, records: [], card: null };
    await this.send(versioned(Request, { kind: "Witness", group: this.group, chain, statement }));
    await this.ask({ kind: "Open", trunk: randomBytes(8).toString("hex"), card: null, seen: [statement] });
  }

  hangUp(): void {
    this.trunk?.closing.abort();
  }

  async first(route: Route, body: Uint8Array): Promise<string> {
    const closing = new AbortController();
    const timer = setTimeout(() => closing.abort(), CALL_LIMIT_MS);
    const frames: string[] = [];
    for await (const frame of unbroken(this.mock.call(this.address, route, body, closing.signal))) {
      this.take(frame, downOf(frame, new Dictionary()));
      // A status or a chain may come before the answer.
      if (frame[0] !== 8) frames.push(frame.toString("hex"));
      if (frame[0] !== 8 && frame[0] !== 0) break;
    }
    clearTimeout(timer);
    closing.abort();
    return frames.at(-1) ?? "";
  }

  private async open(): Promise<string> {
    if (this.trunk) return this.trunk.id;
    const trunk = { id: randomBytes(8).toString("hex"), closing: new AbortController() };
    const body = versioned(Up, { kind: "Open", trunk: trunk.id, card: null, seen: [] });
    const dictionary = new Dictionary();
    this.trunk = trunk;
    await new Promise<void>((accepted) => {
      const listen = async () => {
        for await (const frame of unbroken(this.mock.call(this.address, "trunk", body, trunk.closing.signal))) {
          accepted();
          const down = downOf(frame, dictionary);
          if (down?.kind !== "Accepted") this.flushes.push(down);
          this.take(frame, down);
        }
        this.trunk = null;
        accepted();
      };
      void listen();
    });
    return trunk.id;
  }

  private take(frame: Buffer, down: Down): void {
    const [marks, circles] = [marksIn(frame), this.circles.filter((circle) => frame.includes(circle, 0, "hex"))];
    for (const found of [...marks, ...circles]) this.loot.add(found);
    const sections = down?.kind === "Flush" ? down.sections : [];
    const run = ({ stream, start, slots }: Batch) => ({
      stream,
      start: Number(start),
      count: splitSlots(slots).length,
    });
    const runs = [...(down?.kind === "Batch" ? [down.value] : []), ...sections.flatMap((it) => it.batches)].map(run);
    const grants = sections.flatMap((section) =>
      section.grants.flatMap(([user, all]) => all.map(({ stream, floor }) => ({ user, stream, floor: Number(floor) }))),
    );
    if (marks.length + circles.length + runs.length + grants.length > 0)
      this.note({ kind: "loot", server: this.mock.key.public, end: now(), marks, circles, runs, grants });
  }
}

/** Ends quietly where the call breaks. */
async function* unbroken(frames: AsyncIterable<Buffer>): AsyncGenerator<Buffer> {
  try {
    yield* frames;
  } catch {
    // A replica may be dead or paused, and the next call finds out again.
  }
}
