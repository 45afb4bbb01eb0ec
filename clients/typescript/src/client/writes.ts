// One user's writes to a group, which commit in the order of their calls.
//
// A request repeats the unanswered entries first, and those commit only once, so whichever request the authority takes
// first puts them in order.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { LIMITS } from "../rules/limits.js";
import type { Receipt } from "../verify/statement.js";
import { encode } from "../wire/bcs.js";
import { Addressed } from "../wire/entries.js";
import type { Refusal } from "../wire/frames.js";
import type { Hash } from "../wire/state.js";
import { Full, OverQuota, Unreachable } from "./errors.js";
import { epochOf } from "./record/kinds.js";

/** Requests under way, which is also how often the authority may have to check one entry. */
const REQUESTS_MAX = 16;
/** The bytes under way are what the link last carried in `ms`. The most leaves room in a request for the chain. */
const WINDOW = { ms: 1000, leastBytes: 64 << 10, mostBytes: 960 << 10 };

export type Result = Receipt | Refusal;

/** The way to the authority. */
export interface Carrier {
  /** Checks receipts until `stream` has room for more, and says whether that took any. The time limit began `since`. */
  makeRoom(stream: Hash, signal: AbortSignal, since: number): Promise<boolean>;
  /** Gives the results of all, or only of the first. */
  send(entries: readonly Addressed[], signal: AbortSignal, limitMs: number): Promise<Result[]>;
  /** Those of the entries past their deadline that never landed. */
  lapsed(late: readonly Addressed[]): Promise<Addressed[]>;
  /** The authority's time, as far as it is known. */
  now(): number;
}

/** What may be done with a call's entries. */
export interface Signing {
  /** Sees an entry just before it first leaves, and gives what is to leave in its place. */
  leaving(entry: Addressed): Addressed;
  /** Whether a late entry may get a new deadline. That happens once, or a call might never end. */
  isRenewable: boolean;
  /** The entry for the present epoch, in place of one that was refused for naming another. */
  renewed(entry: Addressed): Addressed | null;
}

/** A call's place in the order. Nothing behind it leaves until it can `enter`. */
export interface Place {
  enter: ((now: number) => void) | null;
}

interface Write {
  readonly name: string;
  entry: Addressed;
  readonly signing: Signing;
  hasLeft: boolean;
  readonly bytes: number;
  readonly callers: { call: object; resolve(result: Result): void; reject(error: unknown): void }[];
  /** Its time limit runs from here: its latest call, or the last answer to a write ahead of it. */
  since: number;
  /** Whether a full server has turned away a request that held it. It is then sent by itself. */
  metFull: boolean;
}

interface Request {
  readonly writes: readonly Write[];
  readonly bytes: number;
  readonly cancel: AbortController;
}

export class Writes {
  /** Calls in their order, until they and all before them have their entries. */
  private readonly calls: Place[] = [];
  /** By the hash of their bytes, so an entry that is submitted again keeps its place. */
  private readonly unanswered = new Map<string, Write>();
  private readonly requests = new Set<Request>();
  private windowBytes = WINDOW.leastBytes;

  constructor(
    private readonly carrier: Carrier,
    private readonly timeLimitMs: number,
  ) {}

  /** Runs a call that may have to correct its entry, and keeps its place until it has ended. */
  hold<T>(call: (place: Place) => Promise<T>): Promise<T> {
    const place: Place = { enter: null };
    this.calls.push(place);
    return call(place).finally(() => {
      place.enter = () => {};
      this.flush();
    });
  }

  /** Takes its place in the order now, or the one that is `held`, although the entries may have yet to be signed. */
  submit(prepared: Promise<readonly Addressed[]>, signing: Signing, held?: Place): Promise<Result[]> {
    const call: Place = { enter: null };
    this.calls.splice(held ? this.calls.indexOf(held) : this.calls.length, 0, call);
    return new Promise((resolve, reject) => {
      const ready = (enter: (now: number) => void) => {
        call.enter = enter;
        // Calls that were made together get here together, and share a request.
        queueMicrotask(() => this.calls[0]?.enter && this.flush());
      };
      prepared.then(
        (entries) => ready((now) => resolve(Promise.all(entries.map((entry) => this.add(entry, call, signing, now))))),
        (error) => ready(() => reject(error)),
      );
    });
  }

  private add(entry: Addressed, call: object, signing: Signing, now: number): Promise<Result> {
    return new Promise((resolve, reject) => {
      const encoded = encode(Addressed, entry);
      const name = bytesToHex(sha256(encoded));
      const write = this.unanswered.get(name) ?? {
        name,
        entry,
        signing,
        hasLeft: false,
        bytes: encoded.length,
        callers: [],
        since: now,
        metFull: false,
      };
      this.unanswered.set(name, write);
      write.callers.push({ call, resolve, reject });
      write.since = now;
    });
  }

  /** Sends the oldest unanswered writes that fit the window, if one of them is not under way. */
  private flush(): void {
    const now = performance.now();
    const signing = this.calls.findIndex(({ enter }) => !enter);
    for (const { enter } of this.calls.splice(0, signing < 0 ? Infinity : signing)) enter?.(now);
    if (this.requests.size >= REQUESTS_MAX) return;
    const roomBytes = [...this.requests].reduce((room, { bytes }) => room - bytes, this.windowBytes);
    const writes: Write[] = [];
    let bytes = 0;
    let epoch: number | null = null;
    let hasLate = false;
    for (const write of this.unanswered.values()) {
      const isAlone = writes.length === 0 && this.requests.size === 0;
      if (writes[0]?.metFull) break;
      const isLate = write.hasLeft && write.signing.isRenewable && write.entry.entry.deadline < this.carrier.now();
      // It could land while one that is late, or names an ended epoch, is signed anew.
      if ((epoch !== null && epoch !== epochOf(write.entry.entry)) || (hasLate && !isLate)) break;
      [epoch, hasLate] = [epochOf(write.entry.entry), isLate];
      if (writes.length === LIMITS.entries || (bytes + write.bytes > roomBytes && !isAlone)) break;
      writes.push(write);
      bytes += write.bytes;
    }
    const underWay = new Set([...this.requests].flatMap((request) => request.writes));
    const since = Math.min(...writes.filter((write) => !underWay.has(write)).map((write) => write.since));
    if (since < Infinity) void this.run({ writes, bytes, cancel: new AbortController() }, since);
  }

  private async run(request: Request, since: number): Promise<void> {
    const { signal } = request.cancel;
    this.requests.add(request);
    let ready = since;
    for (const stream of new Set(request.writes.flatMap(({ entry, hasLeft }) => (hasLeft ? [] : [entry.stream])))) {
      try {
        if (await this.carrier.makeRoom(stream, signal, ready)) ready = this.restartLimits();
      } catch (error) {
        if (signal.aborted) return;
        const unsent = request.writes.filter(({ entry, hasLeft }) => !hasLeft && entry.stream === stream);
        this.fail((error instanceof Unreachable && this.overdue(ready)) || unsent, error);
        return this.end(request);
      }
    }
    await this.send(request, ready);
    if (!signal.aborted) this.end(request);
  }

  private async send({ writes: chosen, bytes, cancel }: Request, since: number): Promise<void> {
    // A write that has ended meanwhile may have been reported as never sent.
    const [writes, began] = [chosen.filter(({ callers }) => callers.length > 0), performance.now()];
    if (writes.length === 0) return;
    for (const write of writes)
      if (!write.hasLeft) [write.entry, write.hasLeft] = [write.signing.leaving(write.entry), true];
    const entries = writes.map(({ entry }) => entry);
    try {
      // The router's clock is rounded down, and its limit must not pass before this one.
      const results = await this.carrier.send(entries, cancel.signal, since + this.timeLimitMs - began + 1);
      const late = entries.filter((_, at) => results[at] === "DeadlinePassed" && writes[at]?.signing.isRenewable);
      const lapsed = late.length > 0 ? await this.carrier.lapsed(late) : [];
      // An earlier request may have carried an earlier signing.
      for (const [index, write] of writes.slice(0, results.length).entries())
        if (write.entry === entries[index]) this.answer(write, results[index] as Result, lapsed);
      const carriedBytes = (bytes * WINDOW.ms) / Math.max(this.restartLimits() - began, 1);
      this.windowBytes = Math.min(Math.max(carriedBytes, WINDOW.leastBytes), WINDOW.mostBytes);
    } catch (error) {
      if (cancel.signal.aborted) return;
      if (!(error instanceof Full || error instanceof OverQuota)) this.fail(this.overdue(since) ?? writes, error);
      else if (writes.length === 1) this.fail(writes, error);
      // A full server still takes removals, but not beside a message.
      else for (const write of writes) write.metFull = true;
    }
  }

  private answer(write: Write, result: Result, lapsed: readonly Addressed[]): void {
    const renewed = result === "StaleChain" && write.signing.renewed(write.entry);
    if (renewed) [write.entry, write.hasLeft] = [renewed, false];
    else if (lapsed.includes(write.entry)) [write.hasLeft, write.signing.isRenewable] = [false, false];
    else for (const { resolve } of this.take(write)) resolve(result);
  }

  /** The server has answered, so those who wait are only waiting for their turn. Gives the time. */
  private restartLimits(): number {
    const now = performance.now();
    for (const write of this.unanswered.values()) write.since = now;
    return now;
  }

  private end(request: Request): void {
    this.requests.delete(request);
    for (const other of this.requests) {
      if (other.writes.some(({ callers }) => callers.length > 0)) continue;
      other.cancel.abort();
      this.requests.delete(other);
    }
    this.flush();
  }

  /** If a request's limit has passed `since`, its failure is that of all writes whose limits have. The rest go in another. */
  private overdue(since: number): Write[] | null {
    const latest = performance.now() - this.timeLimitMs;
    return since > latest ? null : [...this.unanswered.values()].filter((write) => write.since <= latest);
  }

  private fail(writes: readonly Write[], error: unknown): void {
    // The rest of a failed call stays unsent, or it would land ahead of those that are submitted again.
    const failed = new Set(writes.flatMap(({ callers }) => callers.map(({ call }) => call)));
    const rest = [...this.unanswered.values()].filter(({ callers }) => callers.every(({ call }) => failed.has(call)));
    for (const write of [...writes, ...rest]) for (const { reject } of this.take(write)) reject(error);
    this.windowBytes = WINDOW.leastBytes;
  }

  /** Ends a write, and gives those who still wait for it. */
  private take(write: Write): Write["callers"] {
    if (write.callers.length > 0) this.unanswered.delete(write.name);
    return write.callers.splice(0);
  }
}
