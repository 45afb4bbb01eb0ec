// Following a group: one sequence of events across reconnects, renewals and handoffs.

import type { Kind } from "../routing/step.js";
import { isChannel } from "../rules/channels.js";
import { shutOutBy } from "../rules/entry.js";
import { LIMITS } from "../rules/limits.js";
import { isForwards, NO_END, newest, newestMessages, skips, windowRange } from "../rules/window.js";
import { foresee } from "../verify/ahead.js";
import type { Chain } from "../verify/chain.js";
import { admitterOf, type Commit, headOfCommit, lastAfterCounted } from "../verify/slots.js";
import type { Snapshot, StreamState, StreamView } from "../verify/snapshot.js";
import { verifyTail } from "../verify/tail.js";
import type { Addressed, Head } from "../wire/entries.js";
import type { Frame } from "../wire/frames.js";
import type { Position } from "../wire/numbers.js";
import type { TailMode, Window } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import { BotChannels } from "./bot-channels.js";
import type { Courier } from "./courier/courier.js";
import type { GroupCursors, SessionCursors } from "./cursors.js";
import type { Erasures } from "./erasures.js";
import { Blocked, Declined, Forked, Full, Incompatible, isOutdated, Refused, Unreachable } from "./errors.js";
import type { Event } from "./events.js";
import { LostRanges } from "./lost-ranges.js";
import { newestOf } from "./newest.js";
import { OfferWatch } from "./offer-watch.js";
import type { ReadingParts } from "./parts.js";
import { type Cursor, cursorAfter, cursorAt, isDue, left, pageMode, renumbered } from "./progress.js";
import type { Reply } from "./requester.js";
import type { Terms, Won } from "./routed.js";
import { beforePurged, lacking, lastWithheld, PURGES_MAX, trimmed } from "./screens.js";
import { SpotChecks } from "./spot-check.js";
import { type Start, startOf } from "./start.js";
import { type Text, textsOf } from "./texts.js";
import { backoffMs, sleep, within } from "./timing.js";

/** Of each stream's gap, with the snapshot. The rest is paged, since a snapshot is of no use until all of it has come. */
const GAP_SLOTS = { least: 16, most: 200, together: 256 };
/** More than the statuses and the usual chain that come before an answer. */
const ANSWER_BYTES_MIN = 4096;

export interface View {
  /**
   * How many of the newest commits a stream starts with, unless it has a cursor. In a light mode, how many messages.
   * The default is 50. In a group that has been read before, a new stream also gets all from the user's first admission since then.
   */
  readonly screen?: number;
  /** `Messages` skips comings and goings with proof, and `Heads` all but first screens. The default is `Full`. */
  readonly mode?: TailMode;
  /** Shows the last `screen` messages of each long gap before any is filled. It costs one request for each. */
  readonly newestFirst?: boolean;
  /** Closes the session, also while it is being opened. */
  readonly signal?: AbortSignal;
}

export interface GroupParts extends ReadingParts {
  readonly cursors: GroupCursors;
  readonly courier: Courier;
  readonly erasures: Erasures;
  /** Is told that a session has reached the authority. */
  reached(): void;
  /** Has an outbox that is in use try at once. */
  hastenOutbox(): void;
  /** Those of the open session. */
  spotChecks?: SpotChecks;
  /** Has the open session take a new snapshot. */
  renew?(): void;
}

/** A group's events, for `for await`. Leaving the loop closes it. It ends once the user is in no stream. */
export interface Session extends AsyncIterable<Event> {
  /** What the session opened with. Its `refusals` tell which of a link's circles were not joined. */
  readonly snapshot: Snapshot;
  /**
   * Only the text messages, in place of the events. Each counts as delivered once the next is asked for, and the group's
   * `Store` is kept up to date. So after a crash the last few come again, and none is missed. A channel that is newly
   * followed begins at the user's join. `inAllChannels` follows every channel, also those that are made later.
   */
  texts(options?: { readonly inAllChannels?: boolean }): AsyncIterable<Text>;
  /** Makes the next spot check at once. */
  spotCheck(): void;
  /** Opens the tail again at once, for an application that knows its connection may be dead. */
  reconnect(): void;
  close(): void;
}

type Opened = Won<Reply<Snapshot>>;
/** An event. One that moves a cursor is made only as it is handed over, so a closed session moves none. */
type Pending = Event | (() => Event);

export class Follower {
  private readonly closed = new AbortController();
  /** Ends the present tail, or the try to open one. */
  private round = new AbortController();
  private readonly offers: OfferWatch;
  private readonly spotChecks: SpotChecks;
  /** Makes a tail that waits for a frame look at its spot checks. */
  private wake = () => {};
  /** Whether the tail's server last said that it cannot reach the authority. */
  private isUpstreamDown = false;
  /** Whether the tail is late with a frame, and has yet to be given up. */
  private isSilent = false;
  /** What the application was last told. */
  private isReachable = true;
  private readonly cursors: SessionCursors;
  private readonly mode: TailMode;
  /** The channels that had a mode of their own at the last opening. */
  private modes: ReadonlyMap<Hash, TailMode> = new Map();
  /** The root of the list of channels that the application was last shown. */
  private channelsRoot: Hash | undefined;
  /** Set once the session is read for its texts. */
  private bot: BotChannels | null = null;
  /** The first screen in a light mode. */
  private readonly screen: Window;
  private readonly isNewestFirst: boolean;
  private readonly followed = new Map<Hash, StreamState>();
  private opened: Opened | null = null;
  /** The last snapshot's first screens of messages. */
  private readonly screens = new Map<Hash, readonly Commit[]>();
  /** The directory's `breaks` at the last snapshot that was told. */
  private breaks: number | null = null;
  readonly lost: LostRanges;
  private announcedTenure: number | null = null;

  constructor(
    private readonly parts: GroupParts,
    view: View,
  ) {
    const { reader } = parts;
    if (reader.tailing) throw new Error("this group already has an open session");
    view.signal?.throwIfAborted();
    this.cursors = parts.cursors.openSession();
    this.lost = new LostRanges(this.cursors, parts.cursors);
    this.mode = view.mode ?? "Full";
    this.screen = newestMessages(view.screen ?? 50);
    this.isNewestFirst = view.newestFirst ?? false;
    this.spotChecks = new SpotChecks(parts, () => this.wake());
    parts.spotChecks = this.spotChecks;
    this.offers = new OfferWatch(reader, this.closed.signal, () => this.wake());
    parts.renew = () => this.round.abort();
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

  async open(joins: readonly Addressed[], terms: Omit<Terms, "signal"> = {}): Promise<Opened> {
    const { reader, directory } = this.parts;
    this.opened?.hangUp();
    this.modes = new Map(reader.modes);
    const expected = [directory.group, ...joins.map(({ stream }) => stream)];
    let heardBytes = 0;
    const heard = (bytes: number) => {
      heardBytes += bytes;
    };
    const ask = (windowOf: (stream: Hash) => Window) =>
      reader.open({ joins, tail: this.mode, expected, windowOf }, { ...terms, signal: this.round.signal, heard });
    // A gap can wait, so its start does not cross the user's link twice before they are back.
    const once = (window: Window) =>
      isForwards(window) && heardBytes > ANSWER_BYTES_MIN ? { ...window, count: 0 } : window;
    const opened = await ask((stream) => once(this.windowOf(stream))).catch((error: unknown) => {
      if (!(error instanceof Unreachable) || heardBytes < LIMITS.bodyBytes) throw error;
      // Time ran out while it was arriving, so its pages are read apart.
      return ask((stream) => ({ ...this.windowOf(stream), count: 0 }));
    });
    this.opened = opened;
    this.parts.reached();
    void this.parts.erasures.review(opened.value.answer);
    this.announcedTenure ??= opened.value.chain.current.number;
    if (this.round.signal.aborted) opened.hangUp();
    this.screens.clear();
    for (const view of opened.value.answer.streams) {
      const { stream } = view.state.head;
      if (skips(this.screenOf(stream)) && !this.cursors.get(stream))
        this.screens.set(stream, await this.wholeScreen(view));
    }
    return opened;
  }

  /** Reads what `view` lacks of a screen of messages, since only the whole shows where it starts. */
  private async wholeScreen(view: StreamView): Promise<readonly Commit[]> {
    const [{ stream }, start] = [view.state.head, view.member.floor];
    const read = (window: Window) =>
      this.parts.reader.read(stream, window, this.round.signal, true).catch((error: unknown) => {
        if (!(error instanceof Refused) || isFinal(error)) throw error;
      });
    let laterPurges: readonly Commit[] = [];
    for (let [page, reads] = [view.page, 0]; ; reads++) {
      const [count, withheld] = [lacking(this.screen, page), lastWithheld(page)];
      let end = page[0]?.position ?? endOf(view);
      // A page that goes backwards has only the purges of its own slots. A large raid has many more.
      if (withheld && count > 0 && end > start && reads === 1) {
        const later = await read({
          kind: "MessagesFrom",
          start: withheld.position,
          end: endOf(view),
          count: PURGES_MAX,
        });
        laterPurges = later?.page ?? [];
      }
      if (withheld) end = beforePurged(end, [...page, ...laterPurges]);
      if (count === 0 || end <= start) return page;
      const earlier = await read({ kind: "MessagesBefore", start, end, count });
      // The user has been removed since, or there has been a loss. The tail will show that.
      if (earlier?.page.at(-1)?.index !== view.numbering.index(end) - 1n) return page;
      page = trimmed(this.screen, [...earlier.page, ...page]);
    }
  }

  session(first: Opened): Session {
    const { streams } = first.value.answer;
    // No event tells of these, so none is waited for: a state that is saved before the first must not look like that of
    // a group which has never been read.
    const { isResumed } = this.cursors;
    if (!isResumed) {
      const starts = streams.map((view) => [view.state.head.stream, this.start(view).cursor] as const);
      for (const [stream, cursor] of starts) this.cursors.move(stream, cursor);
      this.cursors.confirm();
    }
    const events = this.handOver(this.events(first, isResumed));
    return {
      snapshot: first.value.answer,
      texts: ({ inAllChannels = false } = {}) => {
        this.bot = new BotChannels(this.parts.reader, inAllChannels);
        return textsOf(events, this.cursors, this.parts.keeper);
      },
      spotCheck: () => this.spotChecks.hasten(),
      reconnect: () => {
        this.parts.user.links.transport.forgetConnections?.();
        this.parts.user.links.refillBudgets();
        this.parts.user.home?.refillBudget();
        this.round.abort();
      },
      close: () => this.close(),
      [Symbol.asyncIterator]: () => events,
    };
  }

  private modeOf(stream: Hash): TailMode {
    return this.modes.get(stream) ?? this.mode;
  }

  private screenOf(stream: Hash): Window {
    return this.modeOf(stream) === "Full" ? newest(this.screen.count) : this.screen;
  }

  private windowOf(stream: Hash): Window {
    const [cursor, mode] = [this.cursors.get(stream), this.modeOf(stream)];
    if (!cursor) return this.screenOf(stream);
    const share = Math.floor(GAP_SLOTS.together / this.cursors.count);
    const slots = Math.min(Math.max(share, GAP_SLOTS.least), GAP_SLOTS.most);
    // A cursor that is lost asks for the wrong page, and the gap is then read from the loss slot.
    const gap = {
      start: this.parts.requester.losses.indexOf(stream, this.nextOf(stream, cursor)),
      count: mode === "Heads" ? 0 : slots,
    };
    return mode === "Messages" ? { kind: "MessagesFrom", ...gap, end: NO_END } : { kind: "From", ...gap };
  }

  private nextOf(stream: Hash, { commits, messages }: Cursor): bigint {
    return this.modeOf(stream) === "Full" ? commits : messages;
  }

  /** Whether the stream's cursor is behind `start`, as after another call has given up a false history. */
  private wouldSkip(stream: Hash, start: Position): boolean {
    const cursor = this.cursors.get(stream);
    if (this.breaks !== this.parts.directory.breaks) return true;
    if (this.modeOf(stream) === "Heads" || cursor === undefined) return false;
    return this.parts.requester.losses.numbering(stream).renumbered(this.nextOf(stream, cursor)) < start;
  }

  /** What `snapshot` shows to be lost of all that may have been delivered, and each stream that has newly lost a commit of the user's. */
  private async *tellLost(snapshot: Snapshot, chain: Chain, breaks: number, isResumed: boolean): AsyncGenerator<Event> {
    const isFirst = breaks !== this.breaks;
    const own = isFirst ? this.parts.requester.fates.lost() : [];
    const untold = new Set(own.map(({ addressed }) => addressed.stream));
    // A branch that wins may have fewer tenures.
    if (isFirst) this.announcedTenure = Math.min(this.announcedTenure ?? 0, chain.current.number);
    const hasLoss = breaks > 0 || chain.current.loss > 0 || this.lost.hasMetLoss;
    // A later copy may bring back what the application is about to drop. Only a state that has this loss would then deliver it again.
    if (hasLoss && isFirst) await this.parts.keeper.persist();
    [this.breaks, this.cursors.loss] = [breaks, chain.current.loss];
    for (const lost of hasLoss && isResumed ? this.lost.settle(snapshot, chain, isFirst) : []) {
      untold.delete(lost.stream);
      yield { kind: "Lost", ...lost };
    }
    if (hasLoss) this.cursors.confirmLosses();
    for (const stream of untold) yield { kind: "Lost", stream, start: 0n, end: 0n, isCertain: true };
  }

  private async *handOver(events: AsyncIterable<Pending>): AsyncGenerator<Event, void> {
    for await (const pending of events) {
      if (this.closed.signal.aborted) return;
      const event = typeof pending === "function" ? pending() : pending;
      if ("commits" in event) this.cursors.noteDelivery(event.stream, event.commits);
      if ("notices" in event) this.cursors.noteDelivery(event.stream, event.notices);
      yield event;
      this.cursors.confirm();
    }
  }

  private async *events(first: Opened, isResumed: boolean): AsyncGenerator<Pending, void> {
    let opened: Opened | null = first;
    try {
      for (let failures = 0, isAsked = false; !this.closed.signal.aborted; ) {
        try {
          opened ??= yield* this.reopen(isAsked ? "Plain" : "Reopen");
          failures = 0;
          const isWhole = yield* this.catchUp(opened.value, isResumed || opened !== first);
          if (this.followed.size === 0) return;
          if (isWhole) yield* this.tail(opened);
          opened.end();
        } catch (cause) {
          if (!this.round.signal.aborted) {
            if (isFinal(cause)) throw cause;
            opened?.end(cause);
            yield { kind: "Reconnecting", cause };
            // The router paces tails that end, but gives up at once on one that every server lies to.
            if (!opened) await sleep(backoffMs(++failures), this.round.signal).catch(() => {});
          }
        }
        opened?.hangUp();
        // Someone is waiting for a tail that the application has asked for.
        [opened, isAsked] = [null, this.round.signal.aborted];
        this.round.abort();
        this.round = new AbortController();
      }
    } finally {
      this.close();
    }
  }

  /** Opens the tail again. If that is held up, the application is told, since it believes the tail to be live. */
  private async *reopen(kind: Kind): AsyncGenerator<Event, Opened> {
    let troubled = () => {};
    const trouble = new Promise<void>((resolve) => {
      troubled = resolve;
    });
    const opening = this.open([], { kind, troubled });
    if (!(await Promise.race([opening, trouble]))) yield* this.setUpstreamDown(true);
    return opening;
  }

  private *setUpstreamDown(isDown: boolean): Generator<Event> {
    if (this.isUpstreamDown && !isDown) this.spotChecks.retry();
    this.isUpstreamDown = isDown;
    yield* this.tellReachable();
  }

  private *tellReachable(): Generator<Event> {
    const isReachable = !this.isUpstreamDown && !this.isSilent && this.spotChecks.isConfirmed;
    if (this.isReachable === isReachable) return;
    this.isReachable = isReachable;
    yield { kind: "Reachable", isReachable };
  }

  private *announce(chain = this.parts.directory.chain): Generator<Event> {
    if (!chain || chain.current.number <= (this.announcedTenure ?? -1)) return;
    this.announcedTenure = chain.current.number;
    yield { kind: "Handoff", chain };
  }

  /** Returns false if a gap can no longer be read as the snapshot has it, so that a new one is needed. */
  private async *catchUp(
    { answer: snapshot, chain, breaks }: Reply<Snapshot>,
    isResumed: boolean,
  ): AsyncGenerator<Pending, boolean> {
    const { cursors } = this;
    this.spotChecks.settle();
    this.parts.requester.noteSize(snapshot.streams[0]?.state.members ?? 0n);
    this.isSilent = false;
    yield* this.setUpstreamDown(false);
    // The group may have moved on since the snapshot, which must not look like going back.
    yield* this.announce(chain);
    yield* this.tellLost(snapshot, chain, breaks, isResumed);
    this.followed.clear();
    for (const { state } of snapshot.streams) this.followed.set(state.head.stream, state);
    for (const [stream] of cursors.saved().cursors) if (!this.followed.has(stream)) yield () => this.remove(stream);
    const views = this.bot ? await this.bot.fromJoin(snapshot, cursors, this.round.signal) : snapshot.streams;
    const starts = views.map((view) => ({ view, ...this.start(view) }));
    const rejoined = new Set([...this.followed.keys()].filter((stream) => cursors.progress(stream)?.isLeft));
    // The cursor is taken as it is by then, since another call may set it back.
    const place = ({ view, cursor }: (typeof starts)[number]) => {
      const [{ stream }, { floor }] = [view.state.head, view.member];
      const before = cursors.progress(stream) ?? cursorAt(0n);
      if (before.commits < floor)
        for (const trail of cursors.trailsOf(stream, cursor.commits)) trail.noteRise(floor, before);
      if (cursors.progress(stream) === undefined) cursors.move(stream, cursor);
      else if (breaks === this.parts.directory.breaks) cursors.move(stream, this.start(view).cursor);
    };
    for (const start of starts.filter(({ kind }) => kind === "Returned")) {
      yield () => {
        place(start);
        return { kind: "StreamRemoved", stream: start.view.state.head.stream };
      };
    }
    yield () => {
      starts.forEach(place);
      return { kind: "Snapshot", snapshot };
    };
    yield* this.announce();
    yield* this.tellChannels();
    const gaps = starts.filter(
      ({ kind, view }) => this.isNewestFirst && kind !== "First" && this.modeOf(view.state.head.stream) !== "Heads",
    );
    yield* newestOf(gaps, this.screen.count, this.parts.reader, this.round.signal);
    for (const { view, cursor } of starts) {
      const [{ state, numbering }, { stream }] = [view, view.state.head];
      const [screen, mode] = [this.screens.get(stream), pageMode(this.modeOf(stream), isResumed)];
      let next = this.nextOf(stream, cursor);
      if (this.modeOf(stream) === "Heads" && !(screen?.[0] && screen[0].position <= next)) continue;
      // A screen skips purges. Those before the reader's time are owed to no session, and any other takes a gap's read.
      const parted = mode === "Full" ? undefined : lastAfterCounted(screen ?? []);
      const isShort = parted && (rejoined.has(parted.stream) || parted.position > view.firstJoined);
      for await (let commits of this.backlog(view, isShort ? [] : (screen ?? view.page), next)) {
        const [unowed, from] = [commits.slice(0, parted ? commits.indexOf(parted) + 1 : 0), next];
        if (parted && unowed.length > 0) {
          yield () => this.deliver("Full", unowed, state, from, parted);
          [commits, next] = [commits.slice(unowed.length), numbering.renumbered(parted.position + 1n)];
          if (commits.length === 0) continue;
        }
        const [start, last] = [next, commits.at(-1)];
        if (!last || this.wouldSkip(last.stream, start)) return false;
        yield () => this.deliver(mode, commits, state, start, last);
        next = numbering.renumbered(last.position + 1n);
      }
      if (next < endOf(view)) return false;
    }
    if (starts.some(({ view }) => this.wouldSkip(view.state.head.stream, endOf(view)))) return false;
    yield { kind: "CaughtUp" };
    if (this.bot) await this.followNewChannels(this.bot);
    return true;
  }

  private start(view: StreamView): Start {
    const [{ cursors }, { member, numbering }, { stream, position }] = [this, view, view.state.head];
    const screen = skips(this.screenOf(stream))
      ? (this.screens.get(stream)?.[0]?.position ?? endOf(view))
      : numbering.position(windowRange(this.screenOf(stream), view.storedMember.floor, position + 1n).start);
    const admission = { floor: member.floor, first: view.firstJoined, joined: member.joined, end: endOf(view) };
    return startOf(admission, renumbered(cursors.progress(stream), numbering), cursors.isResumed, screen);
  }

  /**
   * From `start` to the head, of which `page` may be any part. It stops before a hole, which means that the user has
   * left and come back since the snapshot.
   */
  private async *backlog(
    view: StreamView,
    page: readonly Commit[],
    start: Position,
  ): AsyncGenerator<readonly Commit[]> {
    const [{ head }, { numbering }] = [view.state, view];
    const read = (from: bigint, end: Position) =>
      this.parts.reader.pages(head.stream, from, end, this.round.signal, {
        isGap: true,
        ofMessages: this.modeOf(head.stream) !== "Full",
      });
    const [held, size] = [page.filter(({ position }) => position >= start), endOf(view)];
    const rest = numbering.position((held.at(-1)?.index ?? head.position) + 1n);
    const parts = [read(start, held[0]?.position ?? size), [held], read(rest, size)];
    let next = start;
    for (const part of parts) {
      for await (const commits of part) {
        if (commits[0]?.position !== next) return;
        next = numbering.position((commits.at(-1) ?? commits[0]).index + 1n);
        yield commits;
      }
    }
  }

  /** `brought` is what `mode` has of the positions from `start` up to `through`. */
  private deliver(
    mode: TailMode,
    brought: readonly Commit[],
    state: StreamState,
    start: Position,
    through: Pick<Commit, "stream" | "position">,
  ): Event {
    const [{ stream, position }, user] = [through, this.parts.user.key.public];
    // A page brings its first and last slot, whatever they hold.
    const isOwn = (commit: Commit) => admitterOf(commit, user) || (commit.entry && shutOutBy(commit.entry) === user);
    const commits = brought.filter((commit) => this.modeOf(stream) === "Full" || !commit.isSkippable || isOwn(commit));
    const before = this.cursors.get(stream) ?? cursorAt(start);
    const after = cursorAfter(before, mode, start, position + 1n, commits, state.numbering.jumps);
    this.cursors.move(stream, after);
    this.lost.delivered.set(stream, after.messages);
    if (this.parts.erasures.noteCommits(this.breaks, commits)) this.parts.erasures.repeat()?.catch(() => {});
    const isCounted = ({ header }: Commit) => header.class === "Message" || header.class === "Purge";
    const due = new Set(commits.filter((commit) => isDue(before, after, commit.position, isCounted(commit))));
    const isTold = ({ isSkippable, entry }: Commit) => !isSkippable || (entry && shutOutBy(entry));
    const notices = commits.filter((commit) => !due.has(commit) && !isCounted(commit) && isTold(commit));
    return { kind: "Commits", stream, commits: [...due], notices, end: position + 1n, state };
  }

  private *tellChannels(): Generator<Event> {
    const [told, root] = [this.channelsRoot, this.followed.get(this.parts.directory.group)?.tip.roots.channels];
    this.channelsRoot = root ?? told;
    if (told && root && root !== told) yield { kind: "Channels" };
  }

  /** Has the session go on with a new snapshot, if a bot is to follow channels that it lacks. */
  private async followNewChannels(bot: BotChannels): Promise<void> {
    const wide = this.followed.get(this.parts.directory.group);
    if (wide && (await bot.followNew(wide, this.round.signal))) this.round.abort();
  }

  private remove(stream: Hash): Event {
    this.followed.delete(stream);
    const cursor = this.cursors.progress(stream);
    this.cursors.move(stream, cursor && left(cursor));
    return { kind: "StreamRemoved", stream };
  }

  /** The tail's next frame, which was promised within `periodMs`, or null at its end. Spot checks may put in a `Renew`. */
  private async *nextFrame(opened: Opened, periodMs: number): AsyncGenerator<Event, Frame | null> {
    const { signal } = this.round;
    let coming: Promise<Frame | null> | undefined;
    for (;;) {
      this.spotChecks.setLooksLive(this.isReachable && this.parts.requester.isRelayed);
      if (this.isSilent) this.spotChecks.excuse();
      const checkMs = this.spotChecks.poll(this.followed, signal, opened.isViaHome);
      yield* this.tellReachable();
      while (this.offers.takeNews()) yield { kind: "Offers" };
      if (checkMs === null) return { kind: "Renew" };
      const start = performance.now();
      coming ??= opened.next(periodMs, () => {
        this.isSilent = true;
        this.wake();
      });
      const woken = new Promise<{ frame: Frame | null } | null>((resolve, reject) => {
        this.wake = () => resolve(null);
        coming?.then((frame) => resolve({ frame }), reject);
      });
      const came = await within(woken, checkMs, signal);
      this.spotChecks.waited(performance.now() - start);
      if (!came) continue;
      this.isSilent = false;
      return came.frame;
    }
  }

  /** Returns when it is time to resume, and throws if this way is at fault. */
  private async *tail(opened: Opened): AsyncGenerator<Pending> {
    const { directory, requester, reader, user } = this.parts;
    const openedUnder = opened.value.chain;
    const isSetAside = (head?: Head) => head && opened.value.answer.disputed.includes(head.stream);
    for (let isIdle = false; this.followed.size > 0; ) {
      const frame: Frame | null = yield* this.nextFrame(
        opened,
        isIdle ? LIMITS.idleStatusPeriodMs : LIMITS.statusPeriodMs,
      );
      if (frame) await foresee(directory.group, directory.chain, frame);
      const chain = directory.chain ?? openedUnder;
      if (!frame && chain.current.number > openedUnder.current.number) return;
      if (!frame) throw new Error("the server ended the tail");
      isIdle = frame.kind === "Status";
      if (frame.kind === "Renew") return;
      if (frame.kind === "Problem") throw new Declined(frame.value);
      if (frame.kind === "Chain") directory.learn(frame.value);
      // No tail crosses a loss.
      if (this.breaks !== directory.breaks) return;
      if (frame.kind === "Status" && !["Idle", "Overloaded"].includes(frame.value.kind)) this.spotChecks.excuse();
      if (frame.kind === "Status")
        yield* this.setUpstreamDown(!["Waiting", "Idle", "Overloaded", "Congested"].includes(frame.value.kind));
      if (frame.kind === "Offers") this.offers.announce();
      yield* this.announce();
      if (frame.kind === "Chain" || frame.kind === "Status" || frame.kind === "Offers") continue;
      // Such a frame may lie beyond a seal, and a direct tail would end at the seals anyway.
      if (!opened.isViaHome && frame.kind === "Tail" && frame.statement.value.tenure < chain.current.number) return;

      if (frame.kind === "Tail" && isSetAside(frame.statement.value.heads[0])) continue;

      const about = frame.kind === "Tail" ? frame.statement.value.heads[0] : undefined;
      const mode = about ? this.modeOf(about.stream) : this.mode;
      const { statement, commits, state } = await verifyTail(chain, mode, this.followed, frame);
      if (this.breaks !== directory.breaks) return;
      const { stream } = state.head;
      requester.ledger.record(chain, statement, commits);
      requester.ledger.hindsight.check(chain, commits);
      const [{ head: from, numbering: old }, { numbering }] = [this.followed.get(stream) ?? state, state];
      if (numbering !== old) requester.losses.followJump(stream, numbering);
      const [start, position] = [numbering.position(from.position + 1n), numbering.position(state.head.position)];
      this.followed.set(stream, state);
      reader.hold({ ...state.head, tenure: statement.value.tenure, statement }, from, commits);
      const removal = commits.find(({ entry }) => entry && shutOutBy(entry) === user.key.public);
      if (this.wouldSkip(stream, start)) return;
      if (removal) {
        const last = commits.slice(0, commits.indexOf(removal) + 1);
        yield () => this.deliver(mode, last, state, start, removal);
        this.spotChecks.noteRemoval(headOfCommit(removal));
        const channels = stream === directory.group ? [...this.followed.keys()].filter(isChannel) : [];
        for (const ended of [stream, ...channels]) yield () => this.remove(ended);
      } else if (start <= position) yield () => this.deliver(mode, commits, state, start, { stream, position });
      const listed = this.channelsRoot;
      yield* this.tellChannels();
      // One that is followed may have been made just now, or made again after a loss.
      if (listed !== this.channelsRoot && [...reader.follows.channels].some((it) => !this.followed.has(it))) return;
      if (this.bot) await this.followNewChannels(this.bot);
    }
  }
}

/** The position after the head. */
function endOf({ state, numbering }: StreamView): bigint {
  return numbering.position(state.head.position + 1n);
}

/** Whether no other tail would do better. One would after a hold, which a reopening ends. */
function isFinal(cause: unknown): boolean {
  // `NoAccess` comes from a gap in a stream that the user has just left, and the next snapshot says so.
  if (cause instanceof Refused) return cause.refusal !== "NoAccess";
  return isOutdated(cause) || [Incompatible, Full, Blocked, Forked].some((kind) => cause instanceof kind);
}
