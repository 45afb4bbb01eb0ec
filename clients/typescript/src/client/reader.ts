// Snapshots, pages and listings, each checked against the heads that the user already holds.

import type { Row } from "../rules/map.js";
import { type Listing, type MapValues, verifyListing } from "../verify/listing.js";
import type { Commit } from "../verify/slots.js";
import { type Snapshot, type StreamView, verifySnapshot } from "../verify/snapshot.js";
import type { Head } from "../wire/entries.js";
import type { MapName, Operation, Window } from "../wire/requests.js";
import { type Hash, ZERO } from "../wire/state.js";
import type { Won } from "./caller.js";
import type { Reply, Requester } from "./requester.js";

/** Small enough that checking a page's signatures does not hold up a browser for long. */
export const PAGE_SLOTS = 200;
const LISTING_ROWS = 1000;

export const NO_SLOTS: Window = { kind: "From", start: 0n, count: 0 };

export function newest(count: number): Window {
  return { kind: "Before", end: 2n ** 64n - 1n, count };
}

export type Opening = Omit<Extract<Operation, { kind: "Open" }>, "kind" | "wants"> & {
  /** Streams that the user may be in, beyond those whose head is held. */
  readonly expected: readonly Hash[];
  windowOf(stream: Hash): Window;
};

export class GroupReader {
  /** Each stream's last verified head. Every later one must descend from it. */
  readonly heads = new Map<Hash, Head>();
  /** While a tail is followed it alone moves the heads, so that they stay on one line of descent. */
  tailing = false;

  constructor(private readonly requester: Requester) {}

  hold(head: Head): void {
    if (head.position > (this.heads.get(head.stream)?.position ?? -1n)) this.heads.set(head.stream, head);
  }

  async open({ expected, windowOf, joins, tail }: Opening, signal: AbortSignal): Promise<Won<Reply<Snapshot>>> {
    const streams = [...new Set([...this.heads.keys(), ...expected])];
    const wants = streams.map((stream) => this.want(stream, windowOf(stream)));
    return this.snapshot({ kind: "Open", joins, wants, tail }, signal);
  }

  async read(stream: Hash, window: Window, signal: AbortSignal): Promise<StreamView> {
    const { value, hangUp } = await this.snapshot({ kind: "Read", value: this.want(stream, window) }, signal);
    hangUp();
    // The verifier has checked that there is exactly one.
    return value.answer.streams[0] as StreamView;
  }

  /** The commits in `start..end` that the user may read, oldest first, a page at a time. */
  async *pages(stream: Hash, start: bigint, end: bigint, signal: AbortSignal): AsyncGenerator<readonly Commit[], void> {
    for (let next = start; next < end; ) {
      const count = Math.min(Number(end - next), PAGE_SLOTS);
      const { page } = await this.read(stream, { kind: "From", start: next, count }, signal);
      const wanted = page.filter(({ position }) => position < end);
      const last = wanted.at(-1);
      if (!last) return;
      yield wanted;
      next = last.position + 1n;
    }
  }

  async *list<Name extends MapName>(
    stream: Hash,
    map: Name,
    signal: AbortSignal,
  ): AsyncGenerator<Row<MapValues[Name]>, void> {
    let next: Hash | null = ZERO;
    while (next !== null) {
      const operation: Operation = { kind: "List", stream, map, from: next, rows: LISTING_ROWS };
      const { value, hangUp }: Won<Reply<Listing<Name>>> = await this.requester.ask(
        operation,
        (chain, ask, frame) => verifyListing(chain, ask, map, frame),
        signal,
      );
      hangUp();
      yield* value.answer.rows;
      next = value.answer.next;
    }
  }

  private want(stream: Hash, window: Window) {
    return { stream, known: this.heads.get(stream)?.position ?? null, window };
  }

  private async snapshot(operation: Operation, signal: AbortSignal): Promise<Won<Reply<Snapshot>>> {
    const held = new Map(this.heads);
    const won = await this.requester.ask(
      operation,
      (chain, ask, frame) => verifySnapshot(chain, ask, held, frame),
      signal,
    );
    const { answer, chain } = won.value;
    try {
      this.requester.ledger.record(
        chain,
        answer.statement,
        answer.streams.flatMap(({ page }) => page),
      );
    } catch (forked) {
      won.hangUp();
      throw forked;
    }
    if (!this.tailing || (operation.kind === "Open" && operation.tail)) {
      for (const { state } of answer.streams) this.hold(state.head);
    }
    return won;
  }
}
