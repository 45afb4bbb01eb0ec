// Following a group: one sequence of events across reconnects, renewals and handoffs.

import type { Chain } from "../verify/chain.js";
import type { Commit } from "../verify/slots.js";
import { type Snapshot, type StreamState, type StreamView, windowRange } from "../verify/snapshot.js";
import { type TailUpdate, verifyTail } from "../verify/tail.js";
import type { Addressed } from "../wire/entries.js";
import type { TailMode, Window } from "../wire/requests.js";
import type { Hash, Key } from "../wire/state.js";
import type { Route, Won } from "./caller.js";
import { type Cursor, cursorAfter, cursorAt, wasDelivered } from "./cursors.js";
import type { Directory, User } from "./directory.js";
import { Declined, Forked, Full, Incompatible, Refused, Stopped } from "./errors.js";
import { retryPauseMs } from "./outage.js";
import { type GroupReader, NO_SLOTS, newest, PAGE_SLOTS } from "./reader.js";
import type { Reply, Requester } from "./requester.js";
import { sleep, within } from "./timing.js";

/** Three missed heartbeats, and a little. */
const STALL_MS = 10_000;
/**
 * A direct tail tries the home again after this and up to as long again, or after an outage the authority would
 * carry every tail for good. Each try that fails doubles it.
 */
const DETOUR_MS = 30_000;
const DETOUR_MAX_MS = 16 * 60_000;

export type Event =
  /** First, and after each reconnect: all of the user's streams. */
  | { readonly kind: "Snapshot"; readonly snapshot: Snapshot }
  /** A first screen, a gap or the tail. Each position comes once and in order. */
  | {
      readonly kind: "Commits";
      readonly stream: Hash;
      readonly commits: readonly Commit[];
      readonly state: StreamState;
    }
  /** Everything up to the last snapshot has been delivered. */
  | { readonly kind: "CaughtUp" }
  | { readonly kind: "StreamRemoved"; readonly stream: Hash }
  /** The group has a new authority: `chain.current`. */
  | { readonly kind: "Handoff"; readonly chain: Chain }
  /** The tail broke, or could not be opened. It is being tried again. */
  | { readonly kind: "Reconnecting"; readonly cause: unknown };

export interface View {
  /** How many of the newest slots a stream starts with, unless it has a cursor. The default is 50. */
  readonly screen?: number;
  /** `Messages` skips state changes with proof, and `Heads` delivers no commits. The default is `Full`. */
  readonly mode?: TailMode;
  /** Closes the session, also while it is being opened. */
  readonly signal?: AbortSignal;
}

export interface GroupParts {
  readonly user: User;
  readonly directory: Directory;
  readonly requester: Requester;
  readonly reader: GroupReader;
  readonly cursors: Map<Hash, Cursor>;
}

/** A group's events, for `for await`. Leaving the loop closes it. It ends once the user is in no stream. */
export interface Session extends AsyncIterable<Event> {
  /** What the session opened with. Its `refusals` tell which of a link's circles were not joined. */
  readonly snapshot: Snapshot;
  close(): void;
}

type Opened = Won<Reply<Snapshot>>;

export class Follower {
  private readonly closed = new AbortController();
  private readonly signal: AbortSignal;
  private readonly mode: TailMode;
  private readonly screen: Window;
  private readonly followed = new Map<Hash, StreamState>();
  private opened: Opened | null = null;
  private announcedTenure: number | null = null;
  /** If the tail goes around the user's home: for how long at least, and until when. */
  private detour: { readonly spanMs: number; until: number } | null = null;

  constructor(
    private readonly parts: GroupParts,
    view: View,
  ) {
    const { reader } = parts;
    if (reader.tailing) throw new Error("this group already has an open session");
    view.signal?.throwIfAborted();
    this.mode = view.mode ?? "Full";
    this.screen = newest(view.screen ?? 50);
    this.signal = this.closed.signal;
    reader.tailing = true;
    const close = () => this.close();
    view.signal?.addEventListener("abort", close);
    this.signal.addEventListener("abort", () => {
      view.signal?.removeEventListener("abort", close);
      reader.tailing = false;
      this.opened?.hangUp();
    });
  }

  close(): void {
    this.closed.abort();
  }

  async open(joins: readonly Addressed[] = []): Promise<Opened> {
    const { reader, directory } = this.parts;
    this.opened?.hangUp();
    const expected = [directory.group, ...joins.map(({ stream }) => stream)];
    const opened = await reader.open(
      { joins, tail: this.mode, expected, windowOf: (stream) => this.windowOf(stream) },
      this.signal,
    );
    this.opened = opened;
    this.announcedTenure ??= opened.value.chain.current.number;
    if (this.signal.aborted) opened.hangUp();
    return opened;
  }

  session(first: Opened): Session {
    const events = this.events(first);
    return { snapshot: first.value.answer, close: () => this.close(), [Symbol.asyncIterator]: () => events };
  }

  private windowOf(stream: Hash): Window {
    if (this.mode === "Heads") return NO_SLOTS;
    const cursor = this.parts.cursors.get(stream);
    if (!cursor) return this.screen;
    return { kind: "From", start: this.mode === "Full" ? cursor.commits : cursor.messages, count: PAGE_SLOTS };
  }

  private async *events(first: Opened): AsyncGenerator<Event, void> {
    let opened: Opened | null = first;
    let streak = { ends: 0, since: performance.now() };
    try {
      while (!this.signal.aborted) {
        const start = performance.now();
        try {
          opened ??= await this.open();
          this.planDetour(opened.route);
          yield* this.catchUp(opened.value.answer);
          if (this.followed.size === 0) return;
          yield* this.tail(opened);
        } catch (cause) {
          if (this.signal.aborted) return;
          if (cause instanceof Stopped || cause instanceof Incompatible || cause instanceof Full) throw cause;
          // `NoAccess` comes from a gap in a stream that the user has just left, and the next snapshot says so.
          if (cause instanceof Forked || (cause instanceof Refused && cause.refusal !== "NoAccess")) throw cause;
          if (opened) this.parts.user.caller.demote(opened.route);
          yield { kind: "Reconnecting", cause };
        }
        opened?.hangUp();
        // A server that ends every tail at once must not be asked in a tight loop.
        const now = performance.now();
        streak = opened && now - start > 1000 ? { ends: 0, since: now } : { ...streak, ends: streak.ends + 1 };
        opened = null;
        const pauseMs = retryPauseMs(now - streak.since, this.parts.user.timeLimitMs);
        if (streak.ends > 1) await sleep(pauseMs, this.signal).catch(() => {});
      }
    } finally {
      this.close();
    }
  }

  private planDetour({ via }: Route): void {
    const spanMs = this.detour ? Math.min(this.detour.spanMs * 2, DETOUR_MAX_MS) : DETOUR_MS;
    this.detour = via ? null : { spanMs, until: performance.now() + spanMs * (1 + Math.random()) };
  }

  /** While the home rests, a new tail would only go direct again. Many clients' rests end together. */
  private detourLeftMs(): number {
    const { home, caller } = this.parts.user;
    if (!home || !this.detour) return Infinity;
    const [now, restMs] = [performance.now(), caller.restMs(home)];
    if (restMs > 0 && now + restMs > this.detour.until) this.detour.until = now + restMs + DETOUR_MS * Math.random();
    return this.detour.until - now;
  }

  private *announce(): Generator<Event> {
    const { chain } = this.parts.directory;
    if (!chain || chain.current.number === this.announcedTenure) return;
    this.announcedTenure = chain.current.number;
    yield { kind: "Handoff", chain };
  }

  private async *catchUp(snapshot: Snapshot): AsyncGenerator<Event> {
    yield* this.announce();
    this.followed.clear();
    for (const { state } of snapshot.streams) this.followed.set(state.head.stream, state);
    for (const stream of [...this.parts.cursors.keys()]) if (!this.followed.has(stream)) yield this.remove(stream);
    yield { kind: "Snapshot", snapshot };
    for (const view of snapshot.streams) {
      const { state, member } = view;
      const { stream, position } = state.head;
      const size = position + 1n;
      if (this.mode === "Heads") {
        // A later session in another mode starts with the screen that this one would have shown.
        const { start } = windowRange(this.screen, member.floor, size);
        if (!this.parts.cursors.has(stream)) this.parts.cursors.set(stream, cursorAt(start));
        continue;
      }
      for await (const commits of this.backlog(view)) {
        yield this.deliver(commits, state, commits[0]?.position ?? size, commits.at(-1));
      }
      if (!this.parts.cursors.has(stream)) this.parts.cursors.set(stream, cursorAt(size));
    }
    yield { kind: "CaughtUp" };
  }

  /** From the cursor, or the start of the first screen, to the head. The snapshot's page may be any part of that. */
  private async *backlog({ state: { head }, member, page }: StreamView): AsyncGenerator<readonly Commit[]> {
    const { reader } = this.parts;
    const size = head.position + 1n;
    const { start } = windowRange(this.windowOf(head.stream), member.floor, size);
    yield* reader.pages(head.stream, start, page[0]?.position ?? size, this.signal);
    if (page.length > 0) yield page;
    yield* reader.pages(head.stream, (page.at(-1) ?? head).position + 1n, size, this.signal);
  }

  /** `commits` are what the session's mode has of the positions from `start` up to `through`. */
  private deliver(commits: readonly Commit[], state: StreamState, start: bigint, through = state.head): Event {
    const { stream, position } = through;
    const before = this.parts.cursors.get(stream) ?? cursorAt(start);
    this.parts.cursors.set(stream, cursorAfter(before, this.mode, start, position + 1n, commits));
    return { kind: "Commits", stream, commits: commits.filter((commit) => !wasDelivered(before, commit)), state };
  }

  private remove(stream: Hash): Event {
    this.followed.delete(stream);
    this.parts.cursors.delete(stream);
    return { kind: "StreamRemoved", stream };
  }

  /** Returns when it is time to resume, and throws if this route is at fault. */
  private async *tail({ value: { answer, rest, chain: openedUnder } }: Opened): AsyncGenerator<Event> {
    const { directory, requester, reader, user } = this.parts;
    const pulse = new Pulse(answer.statement.value.time);
    while (this.followed.size > 0) {
      const leftMs = this.detourLeftMs();
      const next = leftMs > 0 && (await pulse.watch(rest.next(), this.followed.keys(), leftMs, this.signal));
      if (!next) return;
      const chain = directory.chain ?? openedUnder;
      if (next.done && chain.current.number > openedUnder.current.number) return;
      if (next.done) throw new Error("the server ended the tail");
      const frame = next.value;
      if (frame.kind === "Renew") return;
      if (frame.kind === "Problem") throw new Declined(frame.value);
      if (frame.kind === "Chain") directory.learn(frame.value);
      yield* this.announce();
      if (frame.kind === "Chain") continue;

      const update = verifyTail(chain, this.mode, this.followed, frame);
      const { statement, commits, state } = update;
      const { stream } = state.head;
      requester.ledger.record(chain, statement, commits);
      // A former tenure that kept its key could go on signing heartbeats.
      if (statement.value.tenure === chain.current.number) pulse.beat(stream, statement.value.time);
      const start = (this.followed.get(stream) ?? state).head.position + 1n;
      this.followed.set(stream, state);
      reader.hold(state.head);
      requester.ledger.receipts.confirm(state.head, commits);
      if (start <= state.head.position) yield this.deliver(commits, state, start);
      if (removes(update, user.key.public)) yield this.remove(stream);
    }
  }
}

function removes({ commits }: TailUpdate, user: Key): boolean {
  return commits.some(({ entry }) => {
    const content = entry?.content;
    if (content?.kind === "Leave") return entry?.author === user;
    return (
      (content?.kind === "Kick" || content?.kind === "Ban" || content?.kind === "Removal") && content.user === user
    );
  });
}

/** Notices a stream whose signed time stands still. Only time spent waiting counts, so a slow reader blames nobody. */
class Pulse {
  private waitedMs = 0;
  private readonly beats = new Map<Hash, { time: number; atMs: number }>();

  constructor(private readonly startTime: number) {}

  beat(stream: Hash, time: number): void {
    if (time > (this.beats.get(stream)?.time ?? this.startTime)) this.beats.set(stream, { time, atMs: this.waitedMs });
  }

  /** Null if `limitMs` is up before the tail counts as stalled. */
  async watch<T>(next: Promise<T>, streams: Iterable<Hash>, limitMs: number, signal: AbortSignal): Promise<T | null> {
    const oldestMs = Math.min(...Array.from(streams, (stream) => this.beats.get(stream)?.atMs ?? 0));
    const start = performance.now();
    const stallMs = oldestMs + STALL_MS - this.waitedMs;
    const value = await within(next, Math.min(stallMs, limitMs), signal);
    if (stallMs < 0 || (value === null && stallMs <= limitMs)) throw new Error("the tail stalled");
    this.waitedMs += performance.now() - start;
    return value;
  }
}
