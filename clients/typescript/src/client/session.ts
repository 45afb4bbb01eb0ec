// Following a group: one sequence of events across reconnects, renewals and handoffs.

import { Lie } from "../lie.js";
import { LIMITS } from "../rules/limits.js";
import type { Chain } from "../verify/chain.js";
import type { Commit } from "../verify/slots.js";
import { type Snapshot, type StreamState, type StreamView, windowRange } from "../verify/snapshot.js";
import { verifyTail } from "../verify/tail.js";
import type { Addressed } from "../wire/entries.js";
import type { Frame } from "../wire/frames.js";
import type { TailMode, Window } from "../wire/requests.js";
import type { Hash, Key } from "../wire/state.js";
import { type Cursor, cursorAfter, cursorAt, isDue, raised } from "./cursors.js";
import type { Directory, User } from "./directory.js";
import { Declined, Forked, Full, Incompatible, Refused, Stopped, Withheld } from "./errors.js";
import { type GroupReader, NO_SLOTS, newest, PAGE_SLOTS } from "./reader.js";
import type { Reply, Requester } from "./requester.js";
import type { Router, Won } from "./router.js";
import { SpotChecks } from "./spot-check.js";
import { backoffMs, sleep, within } from "./timing.js";

/** Tails that end within `briefMs` make a streak. After `free` of them it is slowed, and after `maxMs` the home is left. */
const STREAK = { briefMs: 1000, free: 3, maxMs: 10_000 };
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
  /** The authority cannot be reached, by the home's word or for a spot check, or can again. The tail stays open. */
  | { readonly kind: "Reachable"; readonly isReachable: boolean }
  /** The user's `offers()` have changed, or they had some at the last snapshot. */
  | { readonly kind: "Offers" }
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
  readonly router: Router;
  readonly requester: Requester;
  readonly reader: GroupReader;
  readonly cursors: Map<Hash, Cursor>;
}

/** A group's events, for `for await`. Leaving the loop closes it. It ends once the user is in no stream. */
export interface Session extends AsyncIterable<Event> {
  /** What the session opened with. Its `refusals` tell which of a link's circles were not joined. */
  readonly snapshot: Snapshot;
  /** Makes the next spot check at once. */
  spotCheck(): void;
  /** Opens the tail again at once, for an application that knows its connection may be dead. */
  reconnect(): void;
  close(): void;
}

type Opened = Won<Reply<Snapshot>>;

export class Follower {
  private readonly closed = new AbortController();
  /** Ends the present tail, or the try to open one. */
  private round = new AbortController();
  private readonly spotChecks: SpotChecks;
  /** Makes a tail that waits for a frame look at its spot checks. */
  private wake = () => {};
  /** Whether the tail's server last said that it cannot reach the authority. */
  private isUpstreamDown = false;
  /** What the application was last told. */
  private isReachable = true;
  private readonly mode: TailMode;
  private readonly screen: Window;
  private readonly followed = new Map<Hash, StreamState>();
  private opened: Opened | null = null;
  private announcedTenure: number | null = null;
  /** If the tail goes around the user's home: for how long at least, and until when. */
  private detour: { readonly spanMs: number; readonly until: number } | null = null;

  constructor(
    private readonly parts: GroupParts,
    view: View,
  ) {
    const { reader } = parts;
    if (reader.tailing) throw new Error("this group already has an open session");
    view.signal?.throwIfAborted();
    this.mode = view.mode ?? "Full";
    this.screen = newest(view.screen ?? 50);
    this.spotChecks = new SpotChecks(parts, () => this.wake());
    reader.tailing = true;
    const close = () => this.close();
    view.signal?.addEventListener("abort", close);
    this.closed.signal.addEventListener("abort", () => {
      this.round.abort();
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
      this.round.signal,
    );
    this.opened = opened;
    this.announcedTenure ??= opened.value.chain.current.number;
    if (this.round.signal.aborted) opened.hangUp();
    return opened;
  }

  session(first: Opened): Session {
    const events = this.events(first);
    return {
      snapshot: first.value.answer,
      spotCheck: () => this.spotChecks.hasten(),
      reconnect: () => {
        this.parts.user.links.transport.forgetConnections?.();
        this.round.abort();
      },
      close: () => this.close(),
      [Symbol.asyncIterator]: () => events,
    };
  }

  private windowOf(stream: Hash): Window {
    if (this.mode === "Heads") return NO_SLOTS;
    const cursor = this.parts.cursors.get(stream);
    if (!cursor) return this.screen;
    return { kind: "From", start: this.mode === "Full" ? cursor.commits : cursor.messages, count: PAGE_SLOTS };
  }

  private async *events(first: Opened): AsyncGenerator<Event, void> {
    const { router, user } = this.parts;
    let opened: Opened | null = first;
    let streak = { ends: 0, since: performance.now() };
    try {
      while (!this.closed.signal.aborted) {
        const start = performance.now();
        try {
          opened ??= await this.open();
          this.planDetour(opened);
          yield* this.catchUp(opened.value.answer, opened.value.chain);
          if (this.followed.size === 0) return;
          yield* this.tail(opened);
        } catch (cause) {
          if (!this.round.signal.aborted) yield this.blame(opened, cause);
        }
        opened?.hangUp();
        // A server that ends every tail at once must not be asked in a tight loop.
        const now = performance.now();
        const isBrief = !this.round.signal.aborted && (!opened || now - start < STREAK.briefMs);
        streak = isBrief ? { ...streak, ends: streak.ends + 1 } : { ends: 0, since: now };
        if (streak.ends > STREAK.free) {
          if (opened?.isViaHome && now - streak.since > STREAK.maxMs) router.restHome();
          await sleep(backoffMs(streak.ends - STREAK.free, user.timeLimitMs), this.round.signal).catch(() => {});
        }
        opened = null;
        this.round.abort();
        this.round = new AbortController();
      }
    } finally {
      this.close();
    }
  }

  /** Steers the next tail away from what ended this one. Throws if no other tail would do better. */
  private blame(opened: Opened | null, cause: unknown): Event {
    if (cause instanceof Stopped || cause instanceof Incompatible || cause instanceof Full) throw cause;
    // `NoAccess` comes from a gap in a stream that the user has just left, and the next snapshot says so.
    if (cause instanceof Forked || (cause instanceof Refused && cause.refusal !== "NoAccess")) throw cause;
    opened?.link.avoid(opened.address);
    if (opened?.isViaHome && (cause instanceof Lie || cause instanceof Withheld)) this.parts.router.restHome(cause);
    return { kind: "Reconnecting", cause };
  }

  private planDetour({ isViaHome }: Opened): void {
    const spanMs = this.detour ? Math.min(this.detour.spanMs * 2, DETOUR_MAX_MS) : DETOUR_MS;
    const until = Math.max(this.parts.router.homeRestsUntil, performance.now() + spanMs) + spanMs * Math.random();
    this.detour = isViaHome || !this.parts.user.home ? null : { spanMs, until };
  }

  private *setUpstreamDown(isDown: boolean): Generator<Event> {
    if (this.isUpstreamDown && !isDown) this.spotChecks.retry();
    this.isUpstreamDown = isDown;
    yield* this.tellReachable();
  }

  private *tellReachable(): Generator<Event> {
    const isReachable = !this.isUpstreamDown && this.spotChecks.isAnswered;
    if (this.isReachable === isReachable) return;
    this.isReachable = isReachable;
    yield { kind: "Reachable", isReachable };
  }

  private *announce(chain = this.parts.directory.chain): Generator<Event> {
    if (!chain || chain.current.number <= (this.announcedTenure ?? -1)) return;
    this.announcedTenure = chain.current.number;
    yield { kind: "Handoff", chain };
  }

  private async *catchUp(snapshot: Snapshot, chain: Chain): AsyncGenerator<Event> {
    this.spotChecks.settle();
    yield* this.setUpstreamDown(false);
    // The group may have moved on since the snapshot, which must not look like going back.
    yield* this.announce(chain);
    this.followed.clear();
    for (const { state } of snapshot.streams) this.followed.set(state.head.stream, state);
    for (const stream of [...this.parts.cursors.keys()]) if (!this.followed.has(stream)) yield this.remove(stream);
    for (const view of snapshot.streams) yield* this.skipToFloor(view);
    yield { kind: "Snapshot", snapshot };
    yield* this.announce();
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
        yield this.deliver(this.mode, commits, state, commits[0]?.position ?? size, commits.at(-1));
      }
      if (!this.parts.cursors.has(stream)) this.parts.cursors.set(stream, cursorAt(size));
    }
    yield { kind: "CaughtUp" };
  }

  /** A cursor below the floor means that the user left and came back. What was delivered from there on stays so. */
  private *skipToFloor({ state: { head }, member }: StreamView): Generator<Event> {
    const cursor = this.parts.cursors.get(head.stream);
    if (!cursor || cursor.commits >= member.floor) return;
    this.parts.cursors.set(head.stream, raised(cursor, member.floor));
    yield { kind: "StreamRemoved", stream: head.stream };
  }

  /** From the cursor, or the start of the first screen, to the head. The snapshot's page may be any part of that. */
  private async *backlog({ state: { head }, member, page }: StreamView): AsyncGenerator<readonly Commit[]> {
    const { reader } = this.parts;
    const size = head.position + 1n;
    const { start } = windowRange(this.windowOf(head.stream), member.floor, size);
    yield* reader.pages(head.stream, start, page[0]?.position ?? size, this.round.signal);
    if (page.length > 0) yield page;
    yield* reader.pages(head.stream, (page.at(-1) ?? head).position + 1n, size, this.round.signal);
  }

  /** `commits` are what `mode` has of the positions from `start` up to `through`. */
  private deliver(
    mode: TailMode,
    commits: readonly Commit[],
    state: StreamState,
    start: bigint,
    through = state.head,
  ): Event {
    const { stream, position } = through;
    const before = this.parts.cursors.get(stream) ?? cursorAt(start);
    const after = cursorAfter(before, mode, start, position + 1n, commits);
    this.parts.cursors.set(stream, after);
    const due = commits.filter((commit) => isDue(before, after, commit));
    return { kind: "Commits", stream, commits: due, state };
  }

  private remove(stream: Hash): Event {
    this.followed.delete(stream);
    this.parts.cursors.delete(stream);
    return { kind: "StreamRemoved", stream };
  }

  /** The tail's next frame, which was promised within `periodMs`. Null once it is time to resume. */
  private async *nextFrame({ rest, pulse, link, isViaHome }: Opened, periodMs: number) {
    const { signal } = this.round;
    // Any byte counts, because a large frame on a slow link is late and not lost.
    const limits = { periodMs: periodMs + LIMITS.statusPeriodMs / 2, marginMs: link.marginMs() };
    let coming: Promise<IteratorResult<Frame, void> | null> | undefined;
    for (;;) {
      const checkMs = this.spotChecks.poll(this.followed, isViaHome, signal);
      yield* this.tellReachable();
      const start = performance.now();
      const detourMs = (this.detour?.until ?? Infinity) - start;
      if (checkMs === null || detourMs <= 0) return null;
      coming ??= pulse.watch(rest.next(), limits, signal);
      const woken = new Promise<{ next: Awaited<typeof coming> } | null>((resolve, reject) => {
        this.wake = () => resolve(null);
        coming?.then((next) => resolve({ next }), reject);
      });
      const came = await within(woken, Math.min(checkMs, detourMs), signal);
      this.spotChecks.waited(performance.now() - start);
      if (came?.next) return came.next;
      if (came) throw new Error("the tail fell silent");
    }
  }

  /** Returns when it is time to resume, and throws if this way is at fault. */
  private async *tail(opened: Opened): AsyncGenerator<Event> {
    const { directory, requester, reader, user } = this.parts;
    const openedUnder = opened.value.chain;
    for (let isIdle = false; this.followed.size > 0; ) {
      const next: IteratorResult<Frame, void> | null = yield* this.nextFrame(
        opened,
        isIdle ? LIMITS.idleStatusPeriodMs : LIMITS.statusPeriodMs,
      );
      if (!next) return;
      const chain = directory.chain ?? openedUnder;
      if (next.done && chain.current.number > openedUnder.current.number) return;
      if (next.done) throw new Error("the server ended the tail");
      const frame: Frame = next.value;
      isIdle = frame.kind === "Status";
      if (frame.kind === "Renew") return;
      if (frame.kind === "Problem") throw new Declined(frame.value);
      if (frame.kind === "Chain") directory.learn(frame.value);
      if (frame.kind === "Status") yield* this.setUpstreamDown(!["Waiting", "Idle"].includes(frame.value.kind));
      if (frame.kind === "Offers") yield { kind: "Offers" };
      yield* this.announce();
      if (frame.kind === "Chain" || frame.kind === "Status" || frame.kind === "Offers") continue;
      // Such a frame may lie beyond a seal, and a direct tail would end at the seals anyway.
      if (!opened.isViaHome && frame.kind === "Tail" && frame.statement.value.tenure < chain.current.number) return;

      const { statement, commits, state } = verifyTail(chain, this.mode, this.followed, frame);
      const { stream } = state.head;
      requester.ledger.record(chain, statement, commits);
      const from = (this.followed.get(stream) ?? state).head;
      const start = from.position + 1n;
      this.followed.set(stream, state);
      reader.hold({ ...state.head, tenure: statement.value.tenure }, from, commits);
      // A removal in the tail ends the stream, so nothing is left to a later session.
      const removal = commits.find((commit) => removes(commit, user.key.public));
      if (start <= state.head.position) yield this.deliver(removal ? "Full" : this.mode, commits, state, start);
      if (!removal) continue;
      this.spotChecks.noteRemoval(removal);
      yield this.remove(stream);
    }
  }
}

function removes({ entry }: Commit, user: Key): boolean {
  const content = entry?.content;
  if (content?.kind === "Leave") return entry?.author === user;
  return (content?.kind === "Kick" || content?.kind === "Ban" || content?.kind === "Removal") && content.user === user;
}
