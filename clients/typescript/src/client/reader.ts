// Snapshots, pages and listings, each checked against the heads that the user already holds.

import { check, Lie } from "../lie.js";
import { isChannel } from "../rules/channels.js";
import { hash } from "../rules/hashes.js";
import { randomHex } from "../rules/keys.js";
import { LIMITS } from "../rules/limits.js";
import type { Row } from "../rules/map.js";
import type { MapValues, Placed } from "../rules/placed.js";
import { firstPosition, type Numbering } from "../rules/positions.js";
import { isForwards, mapBounds, newest, windowRange } from "../rules/window.js";
import type { Chain } from "../verify/chain.js";
import { secretOf } from "../verify/evidence.js";
import { type Listing, verifyListing } from "../verify/listing.js";
import { type Offers, verifyOffers } from "../verify/offers.js";
import { verifySeal } from "../verify/seal.js";
import type { Commit } from "../verify/slots.js";
import { type Snapshot, type StreamView, setAside, verifySnapshot, wantOf } from "../verify/snapshot.js";
import type { VerifiedStatement } from "../verify/statement.js";
import type { Head } from "../wire/entries.js";
import type { Precedents } from "../wire/evidence.js";
import { type Frame, type Offer, SNAPSHOT_STREAMS_MAX } from "../wire/frames.js";
import type { Ask, MapName, Operation, TailMode, Window } from "../wire/requests.js";
import { type Hash, type Key, type Member, ZERO } from "../wire/state.js";
import { admitterTo } from "./admissions.js";
import { GroupCursors } from "./cursors.js";
import { CallFailed, Forked, PartlyDone, Refused, Unreachable } from "./errors.js";
import { Follows } from "./follows.js";
import { furthest } from "./ledger.js";
import { type Overlap, pagesOf } from "./pages.js";
import { smaller } from "./progress.js";
import { type Held, LEFT, RECEIPTS_MAX } from "./receipts.js";
import type { Reply, Requester } from "./requester.js";
import type { Terms, Won } from "./routed.js";
import { heldIn, type SavedHeads } from "./saved.js";
import { failedAs, type History, isAboutHeads, isBreak, sealWithout, Unsealed } from "./seals.js";
import { disowned, statementsOf } from "./showing.js";
import { excerptStatements, trim } from "./trim.js";
import { Turns } from "./turns.js";

const LISTING_ROWS = 1000;

const NO_SLOTS = newest(0);

export type Opening = Omit<Extract<Operation, { kind: "Open" }>, "kind" | "wants" | "home" | "proof" | "channels"> & {
  /** Streams that the user may be in, beyond those whose head is held. */
  readonly expected: readonly Hash[];
  windowOf(stream: Hash): Window;
};

type ReadTerms = Pick<Terms, "isGap"> & Overlap;

const BARE: Opening = { joins: [], tail: null, expected: [], windowOf: () => NO_SLOTS };

export class GroupReader {
  /** Each stream's last verified head. Every later one must descend from it. */
  readonly heads = new Map<Hash, Held>();
  /**
   * Circles beyond the room for heads that someone else has put the user in. An authority can make up any number, so
   * their heads are neither saved nor kept once hidden.
   */
  private readonly unasked = new Set<Hash>();
  /** The channels that each open asks for. */
  readonly follows = new Follows();
  /** Those whose tail has a mode of its own. */
  readonly modes = new Map<Hash, TailMode>();
  /** For each stream whose floor has been checked, the user's admission. */
  private readonly admitted = new Map<Hash, bigint>();
  /** The user's admission to the group, if that is known well enough for their floors in channels. */
  private ownJoin: bigint | null = null;
  /** The receipts that another process saved. */
  private readonly merged = new WeakSet<Held>();
  /** How often a false history has been given up. */
  private rewinds = 0;
  /** Whether a session is open. */
  tailing = false;
  /** So that concurrent calls do not all ask for the same page of receipts. */
  private readonly checks: Turns;
  /** The most slots that a read asks for. It is lowered for a link too slow for a whole page. */
  private pageSlotsMax: number = LIMITS.slots;

  constructor(
    private readonly requester: Requester,
    private readonly cursors = new GroupCursors(),
  ) {
    this.checks = new Turns(requester.timeLimitMs);
  }

  saved(): SavedHeads {
    const lasting = (kept: Iterable<Held>) => [...kept].filter((head) => this.lasts(head));
    const [heads, receipts] = [lasting(this.heads.values()), lasting(this.requester.ledger.receipts.all())];
    const own = receipts.filter(({ isOwn }) => isOwn).map(({ id }) => id);
    const statements = new Set([...heads, ...receipts].flatMap(({ statement }) => statement ?? []));
    return { heads, receipts, own, statements: [...statements] };
  }

  restore(saved: SavedHeads): void {
    const { heads, receipts } = heldIn(saved);
    for (const head of heads) this.hold(head);
    for (const receipt of receipts) this.requester.ledger.receipts.add(receipt);
  }

  /** Keeps what lies beyond the held heads as receipts. Those that an earlier merge brought make way for later ones. */
  merge(saved: SavedHeads): void {
    const [{ heads, receipts }, kept] = [heldIn(saved), this.requester.ledger.receipts];
    const isNews = ({ stream, position, tenure, id }: Held) => {
      const own = this.heads.get(stream);
      // An earlier tenure's may have been given up.
      const isBeyond = !own || (position > own.position && tenure >= own.tenure);
      return isBeyond && !kept.of(stream).some((it) => it.id === id);
    };
    for (const { stream, position } of heads)
      kept.remove(stream, (it) => this.merged.has(it) && it.position < position);
    for (const head of [...heads, ...receipts].filter(isNews)) {
      this.merged.add(head);
      kept.add(head);
    }
  }

  /** Whether the head is to outlast this run, and its stream's being shown. */
  private lasts({ stream, isOwn = false }: Held): boolean {
    return isOwn || !this.unasked.has(stream);
  }

  private has(stream: Hash): boolean {
    return this.heads.has(stream) || this.requester.ledger.receipts.of(stream).length > 0;
  }

  /**
   * Keeps a head that is proven to descend from the head `from`, and from `commits`. If another answer has replaced
   * `from` meanwhile, nothing links the two, so this one waits as a receipt.
   */
  hold(head: Held, from?: Head, commits: readonly Commit[] = []): void {
    const { receipts } = this.requester.ledger;
    const old = this.heads.get(head.stream);
    const isLinked = ({ id }: Head) => id === head.id || id === from?.id || commits.some((commit) => commit.id === id);
    receipts.remove(head.stream, isLinked);
    if (!old || isLinked(old)) this.heads.set(head.stream, head);
    else receipts.add(head);
  }

  /** Hides the heads of `stream` below `floor`. No later head will be proven to descend from them, so they wait as receipts. */
  private hide(stream: Hash, floor: bigint): void {
    const { receipts } = this.requester.ledger;
    const old = this.heads.get(stream);
    if (old && old.position < floor) {
      this.heads.delete(stream);
      receipts.add(old);
    }
    receipts.remove(stream, (kept) => kept.position < floor && !this.lasts(kept));
    if (floor === LEFT) {
      for (const kept of [this.unasked, this.admitted]) kept.delete(stream);
      this.requester.ledger.hindsight.leave(stream);
    }
    receipts.setFloor(stream, floor);
  }

  /** One request. Receipts are not checked. */
  private snapshotOf({ expected, windowOf, joins, tail }: Opening, terms: Terms): Promise<Won<Reply<Snapshot>>> {
    const channels = [...this.follows.channels]
      .sort()
      .map((channel) => [channel, (tail && (this.modes.get(channel) ?? tail)) ?? "Full"] as const);
    const own = () => [...new Set([...this.heads.keys(), ...expected])].filter((stream) => !isChannel(stream));
    const wants = () => [...own(), ...channels.map(([id]) => id)].map((stream) => this.want(stream, windowOf(stream)));
    return this.snapshot(
      () => ({ kind: "Open", joins, wants: wants(), tail, home: null, proof: null, channels }),
      terms,
    );
  }

  /**
   * A snapshot whose history has all of the user's receipts that it makes readable. If a circle turns out to be
   * disputed, it is taken again without that one.
   */
  async open(opening: Opening, terms: Terms): Promise<Won<Reply<Snapshot>>> {
    const { disputed } = this.requester.ledger;
    for (const [known, rewinds] = [new Set(disputed.keys()), this.rewinds]; ; ) {
      try {
        return await this.confirmed(opening, terms);
      } catch (error) {
        const found = [...disputed.keys()].filter((circle) => !known.has(circle));
        // The application must hear of a history that was given up.
        if (found.length === 0 || !isAboutHeads(error) || this.rewinds > rewinds) throw error;
        for (const circle of found) known.add(circle);
      }
    }
  }

  private async confirmed(
    opening: Opening,
    terms: Terms,
    refused: readonly Hash[] = [],
  ): Promise<Won<Reply<Snapshot>>> {
    let isIn = false;
    const joined = () => {
      isIn = true;
    };
    const won = await this.snapshotOf(opening, { ...terms, joined }).catch((error: unknown) => {
      throw isIn && error instanceof Unreachable ? new PartlyDone(error) : error;
    });
    const { answer, breaks } = won.value;
    const [wide] = answer.streams;
    // A join that this request has made can be only as late as its answer.
    const hasJoined = opening.joins.some(
      ({ stream }, at) => stream === wide?.state.head.stream && !answer.refusals[at],
    );
    if (wide && hasJoined && breaks === this.requester.breaks) this.ownJoin = wide.admission;
    for (const view of answer.streams) {
      const { stream } = view.state.head;
      try {
        if (!this.has(stream)) await this.admit(view, breaks, answer.statement, terms.signal);
        await this.checkReceipts(view, terms.signal);
        // A screen that reaches the floor has the commit there.
        const window = opening.windowOf(stream);
        if (isForwards(window) || isChannel(stream)) await this.checkFloor(view, breaks, window, terms.signal);
      } catch (error) {
        won.hangUp();
        if (!isNoAccess(error) || (refused.includes(stream) && breaks === this.requester.breaks)) throw error;
        // The user has been removed since, or there has been a loss, which the next snapshot must show.
        return this.confirmed(opening, terms, [...refused, stream]);
      }
    }
    return won;
  }

  /** Keeps the head of a circle that there was no room for, once the user is proven to have entered it. */
  private async admit(
    view: StreamView,
    breaks: number,
    statement: VerifiedStatement,
    signal: AbortSignal,
  ): Promise<void> {
    const { head } = view.state;
    const admitter = await admitterTo(view, breaks, this.requester, signal);
    if (breaks !== this.requester.breaks) throw new Refused("NoAccess");
    if (admitter !== this.requester.userKey) this.unasked.add(head.stream);
    this.hold({ ...head, tenure: statement.value.tenure, statement }, undefined, view.page);
  }

  /** The user's streams, with no pages and no tail. */
  async probe(signal: AbortSignal): Promise<Snapshot> {
    const { value, hangUp } = await this.open(BARE, { signal });
    hangUp();
    return value.answer;
  }

  async read(
    stream: Hash,
    window: Window,
    signal: AbortSignal,
    isGap = false,
    overlap: Overlap = {},
  ): Promise<StreamView> {
    const bounds = [...("start" in window ? [window.start] : []), ...("end" in window ? [window.end] : [])];
    // The answer itself may be the first to show a loss, and then the window is asked for again.
    for (let tries = 0; tries < 3; tries++) {
      const known = this.requester.losses.numbering(stream);
      const view = await this.readIndexes(
        stream,
        mapBounds(window, (at) => known.index(at)),
        signal,
        { isGap, ...overlap },
      );
      if (bounds.every((at) => view.numbering.index(at) === known.index(at))) return view;
    }
    throw new Unreachable([new CallFailed("the group's authority", new Lie("Settings"))]);
  }

  private async readIndexes(stream: Hash, window: Window, signal: AbortSignal, terms: ReadTerms): Promise<StreamView> {
    const { breaks } = this.requester;
    const view = await this.readPage(stream, window, signal, terms);
    try {
      await this.checkReceipts(view, signal);
      await this.checkFloor(view, breaks, window, signal);
      return view;
    } catch (error) {
      if (!isNoAccess(error) || breaks === this.requester.breaks) throw error;
      return this.readIndexes(stream, window, signal, terms);
    }
  }

  /** Throws if the view's floor keeps the user from some of `window`, and the commit that it goes by is not their admission. */
  private async checkFloor(view: StreamView, breaks: number, window: Window, signal: AbortSignal): Promise<void> {
    const [{ stream, position }, { floor, joined }] = [view.state.head, view.storedMember];
    if (isChannel(stream)) {
      if (floor > windowRange(window, 0n, position + 1n).start) await this.checkAdmission(view, breaks, signal);
      return;
    }
    // One that goes back for messages has no start of its own, and if the floor stops it, its page has the commit there.
    if (window.kind === "MessagesBefore" && view.page.length > 0) return;
    if (floor <= windowRange(window, 0n, position + 1n).start || this.admitted.get(stream) === joined) return;
    await admitterTo(view, breaks, this.requester, signal);
    if (breaks === this.requester.breaks) this.admitted.set(stream, joined);
  }

  /** Throws unless the group-wide commit that a channel's floor goes by is the user's join. */
  private async checkAdmission({ state, admission }: StreamView, breaks: number, signal: AbortSignal): Promise<void> {
    if (this.ownJoin === admission) return;
    const wide = await this.readPage(state.tip.group, { kind: "From", start: admission, count: 1 }, signal);
    // Only leaving and coming back meanwhile, or a loss, gives them another. The verifier has held that commit to their row.
    if (wide.admission !== admission || breaks !== this.requester.breaks) throw new Refused("NoAccess");
    this.ownJoin = admission;
  }

  /** Checks receipts of `stream` until there is room for another, and says whether that took any. */
  async makeRoomForReceipt(stream: Hash, signal: AbortSignal, since: number): Promise<boolean> {
    const { receipts } = this.requester.ledger;
    const next = () => {
      const floor = receipts.floor(stream);
      return receipts.within(stream, floor, LEFT).length < RECEIPTS_MAX
        ? null
        : receipts.oldestWindow(stream, floor, LEFT);
    };
    try {
      return await this.readReceipts(stream, LEFT, next, signal, since);
    } catch (error) {
      if (!isNoAccess(error) && !this.requester.ledger.disputed.has(stream)) throw error;
      // Only a snapshot shows that the user has left. The write may be their way back.
      (await this.snapshotOf(BARE, { signal })).hangUp();
      await this.readReceipts(stream, LEFT, next, signal, since);
      return true;
    }
  }

  /** Throws unless every receipt from the view's floor to its head is part of its history. */
  private checkReceipts({ state: { head }, storedMember }: StreamView, signal: AbortSignal): Promise<void> {
    return this.checkReceiptsIn(head.stream, storedMember.floor, head.position, signal);
  }

  /**
   * The same for those in `start..end`, and any before them that are not hidden. It throws `NoAccess` if the authority
   * now hides one in `start..end`.
   */
  private async checkReceiptsIn(stream: Hash, start: bigint, end: bigint, signal: AbortSignal): Promise<void> {
    const { receipts } = this.requester.ledger;
    const next = () => receipts.oldestWindow(stream, smaller(receipts.floor(stream), start), end);
    await this.readReceipts(stream, start, next, signal);
  }

  /**
   * A page starts where it was asked to, or at the floor, so each read throws, or settles or hides the oldest receipt.
   * None may be hidden from `due` on.
   */
  private readReceipts(
    stream: Hash,
    due: bigint,
    next: () => Window | null,
    signal: AbortSignal,
    since?: number,
  ): Promise<boolean> {
    const check = (window: Window) => async (signal: AbortSignal) => {
      const { floor } = (await this.readPage(stream, window, signal)).storedMember;
      if (this.requester.ledger.receipts.within(stream, due, floor).length > 0) throw new Refused("NoAccess");
    };
    const nextCheck = () => {
      const window = next();
      return window && check(window);
    };
    return this.checks.untilDone(nextCheck, signal, since);
  }

  /**
   * Receipts outside the page are not checked. If time runs out while it is arriving, this asks for as many slots as
   * are sure to arrive. Later reads ask for as few, and for twice as many after each quick one.
   */
  private async readPage(
    stream: Hash,
    window: Window,
    signal: AbortSignal,
    terms: ReadTerms = {},
  ): Promise<StreamView> {
    const [count, began] = [Math.min(window.count, this.pageSlotsMax), performance.now()];
    let heardBytes = 0;
    const heard = (bytes: number) => {
      heardBytes += bytes;
    };
    try {
      const read = (): Operation => ({ kind: "Read", value: this.want(stream, { ...window, count }) });
      const { value, hangUp } = await this.snapshot(read, { ...terms, signal, heard });
      hangUp();
      if (count === this.pageSlotsMax && performance.now() - began < this.requester.timeLimitMs / 4)
        this.pageSlotsMax = Math.min(2 * count, LIMITS.slots);
      // The verifier has checked that there is exactly one.
      return value.answer.streams[0] as StreamView;
    } catch (error) {
      const slots = Math.floor(heardBytes / LIMITS.bodyBytes);
      if (!(error instanceof Unreachable) || slots === 0 || count <= 1) throw error;
      this.pageSlotsMax = Math.ceil(Math.min(slots, count) / 2);
      return this.readPage(stream, { ...window, count: this.pageSlotsMax }, signal, terms);
    }
  }

  /** The commits in `start..end` that the user may read, oldest first, a page at a time. Pages of messages skip. */
  pages(
    stream: Hash,
    start: bigint,
    end: bigint,
    signal: AbortSignal,
    { isGap = false, ofMessages = false } = {},
  ): AsyncGenerator<readonly Commit[], void> {
    const read = (window: Window, signal: AbortSignal, overlap: Overlap) =>
      this.read(stream, window, signal, isGap, overlap);
    return pagesOf(read, [start, end], signal, { isGap, ofMessages });
  }

  async members(stream: Hash, all: readonly Key[], signal: AbortSignal): Promise<Map<Key, Placed<Member>>> {
    const rows = new Map<Key, Placed<Member>>();
    for (let start = 0; start < all.length; start += LIMITS.namedUsers) {
      const users = all.slice(start, start + LIMITS.namedUsers);
      const ask = (): Operation => ({ kind: "Members", want: this.want(stream, NO_SLOTS), users });
      const { value, hangUp } = await this.snapshot(ask, { signal });
      hangUp();
      const view = value.answer.streams[0] as StreamView;
      await this.checkReceipts(view, signal);
      for (const [user, row] of view.rows) rows.set(user, row);
    }
    return rows;
  }

  /** Pages of rows as they are stored, each with the numbering of its moment. */
  async *list<Name extends MapName>(
    stream: Hash,
    map: Name,
    signal: AbortSignal,
    { from = ZERO, rows = LISTING_ROWS } = {},
  ): AsyncGenerator<{ rows: readonly Row<MapValues[Name]>[]; numbering: Numbering }, void> {
    let next: Hash | null = from;
    while (next !== null) {
      const operation: Operation = { kind: "List", stream, map, from: next, rows };
      const [held, { breaks }] = [this.heads.get(stream), this.requester];
      const promised = [...this.requester.ledger.receipts.of(stream), ...(held ? [held] : [])];
      const verify = (chain: Chain, ask: Ask, frame: Frame) => {
        const listing = verifyListing(chain, ask, map, frame);
        if (breaks === this.requester.breaks) checkNotBefore(promised, [listing.head]);
        return listing;
      };
      const { value, hangUp }: Won<Reply<Listing<Name>>> = await this.requester
        .ask(operation, verify, { signal })
        .catch((error) => this.yieldToSeals(error, signal, stream));
      hangUp();
      this.checkUndisputed(stream);
      // A listing has no proof of descent, so its head is checked as a receipt is.
      const head = { ...value.answer.head, tenure: value.chain.current.number, statement: value.answer.statement };
      if (head.id !== this.heads.get(stream)?.id) this.requester.ledger.receipts.add(head);
      await this.checkReceiptsIn(stream, head.position, head.position + 1n, signal);
      let numbering = this.requester.losses.numbering(stream);
      // Other settings may have more jumps.
      if (this.requester.losses.numbered.get(stream) !== value.answer.roots.settings)
        ({ numbering } = await this.read(stream, NO_SLOTS, signal));
      // Rows from before a loss have no place in a later numbering.
      if (value.breaks !== this.requester.breaks) continue;
      yield { rows: value.answer.rows, numbering };
      next = value.answer.next;
    }
  }

  async *offers(signal: AbortSignal): AsyncGenerator<Offer, void> {
    let after: Hash | null = ZERO;
    while (after !== null) {
      const { value, hangUp }: Won<Reply<Offers>> = await this.requester.ask({ kind: "Offers", after }, verifyOffers, {
        signal,
      });
      hangUp();
      yield* value.answer.offers;
      after = value.answer.next;
    }
  }

  private want(stream: Hash, window: Window) {
    return { stream, known: this.heads.get(stream)?.position ?? null, window };
  }

  /**
   * Throws `error`, or `Forked` if an ended tenure explains it. The next call then goes on from the sealed history. If
   * that cannot be looked into, it throws the reason why.
   */
  private async yieldToSeals(error: unknown, signal: AbortSignal, asked?: Hash): Promise<never> {
    const { chain, ledger } = this.requester;
    if (!chain || !isAboutHeads(error)) throw error;
    if (asked) this.checkUndisputed(asked);
    await this.requester.showing.finish();
    if (failedAs(error, "Fork")) await this.seekProof(signal);
    // It takes the authority's history as it is, and holds its answers to each other.
    const reader = new GroupReader(this.requester.blank());
    const isEarlier = ({ stream, tenure }: Held) => tenure < chain.current.number && !ledger.disputed.has(stream);
    const earlier = [...this.heads.values(), ...ledger.receipts.all()].filter(isEarlier);
    earlier.sort((one, other) => Number(one.position - other.position));
    const found: Forked[] = error instanceof Forked ? [error] : [];
    const sealOf = async ({ stream, tenure, statement }: Held) => {
      const operation = { kind: "Seal", stream, tenure, shown: statement ?? null } as const;
      const { value, hangUp } = await this.requester.ask(operation, verifySeal, { signal });
      hangUp();
      return value.answer;
    };
    for (const stream of new Set(earlier.map(({ stream }) => stream))) {
      const history: History = {
        readAt: (start) => reader.readPage(stream, { kind: "From", start, count: 1 }, signal),
        sealOf,
      };
      let position = 0n;
      try {
        for (const old of earlier.filter((old) => old.stream === stream)) {
          position = old.position;
          const seal = await sealWithout(old, history);
          if (!seal) continue;
          const evidence = earlier.map((it) => (it.tenure === old.tenure ? ledger.beyondSeal(chain, it, seal) : null));
          found.push(new Forked(evidence.find(Boolean) ?? null));
          this.giveUp(old, smaller(old.position, seal.position), reader.heads.get(stream));
          break;
        }
      } catch (failed) {
        // A stream that the user has left has no head in the answer that failed.
        if (isNoAccess(failed)) continue;
        if (failed instanceof Unsealed) {
          if (stream !== chain.group) ledger.disputed.set(stream, position);
          continue;
        }
        if (found.length === 0) throw failed;
        break;
      }
    }
    if (asked && found.length === 0) this.checkUndisputed(asked);
    // A proof of two signers does not say which of them lied.
    const isItsOwn = ledger.proof?.tenures.every((tenure) => tenure === chain.current.number);
    if (isItsOwn && found.every((it) => it === error)) found.push(new Forked(ledger.proof?.evidence ?? null));
    throw found.find(({ evidence }) => evidence) ?? found[0] ?? error;
  }

  private checkUndisputed(stream: Hash): void {
    if (this.requester.ledger.disputed.has(stream)) throw new Forked(null);
  }

  /** Takes the disputed circles out of a snapshot of all streams. A dispute ends once the user has left, or has a floor above it. */
  private withoutDisputed(all: Snapshot): Snapshot {
    const { disputed } = this.requester.ledger;
    const snapshot = setAside(
      all,
      ({ state, storedMember }) => storedMember.floor <= (disputed.get(state.head.stream) ?? -1n),
    );
    for (const circle of disputed.keys()) if (!snapshot.disputed.includes(circle)) disputed.delete(circle);
    for (const circle of snapshot.disputed) this.hide(circle, LEFT);
    return snapshot;
  }

  /** An authority can leave the proof of descent out. A page at the held position shows as much. */
  private async seekProof(signal: AbortSignal): Promise<void> {
    const { requester, heads } = this;
    const verify = async (chain: Chain, ask: Ask, frame: Frame) => {
      const snapshot = await verifySnapshot(chain, ask, new Map(), frame);
      requester.ledger.keepProof(chain, heads, frame);
      return snapshot;
    };
    for (const { stream, position, statement } of [...heads.values()]) {
      if (requester.ledger.proof) return;
      if (!statement) continue;
      const want = { stream, known: null, window: { kind: "From", start: position, count: 1 } } as const;
      try {
        (await requester.ask({ kind: "Read", value: want }, verify, { signal })).hangUp();
      } catch (error) {
        if (!isNoAccess(error)) return;
      }
    }
  }

  /**
   * Drops the guilty tenure's heads of one stream, and has it delivered again from `position`. What any other tenure
   * signed still binds, and so does the head under which the sealed history was `shown`.
   */
  giveUp({ stream, tenure }: Held, position: bigint, shown?: Held): void {
    if (this.heads.get(stream)?.tenure === tenure) this.heads.delete(stream);
    this.requester.ledger.forget(stream, tenure);
    if (shown) this.hold(shown);
    this.cursors.rewind(stream, this.requester.losses.giveUp(stream, position));
    this.rewinds++;
  }

  /** Follows the chain across a loss. The heads wait until a snapshot shows which of them have survived. */
  crossLoss(old: Chain, next: Chain): void {
    const { ledger, losses } = this.requester;
    losses.setAside(old, [...this.heads.values()], ledger.receipts.all());
    for (const kept of [this.heads, this.unasked, this.admitted, ledger]) kept.clear();
    this.ownJoin = null;
    // Only `--anyway` gives two branches one number. Their positions are then not to be told apart.
    const left = old.tenures.filter(({ copied, record }) => copied !== null && !next.has(record));
    const shared = left.find(({ loss }) => next.tenures.some((it) => it.loss === loss));
    const { cursors, left: gone } = this.cursors.saved();
    if (shared) for (const [stream] of [...cursors, ...gone]) this.cursors.rewind(stream, firstPosition(shared));
  }

  private snapshot(make: () => Operation, terms: Terms & Overlap): Promise<Won<Reply<Snapshot>>> {
    const operation = make();
    const asked = wantOf(operation)?.stream;
    return this.continuation(make, terms).catch((error) => this.yieldToSeals(error, terms.signal, asked));
  }

  /** A snapshot that continues every head that is held. */
  private async continuation(
    make: () => Operation,
    { linked, turn, ...terms }: Terms & Overlap,
  ): Promise<Won<Reply<Snapshot>>> {
    const { ledger } = this.requester;
    const { receipts } = ledger;
    const binds = ({ stream }: Held) => !ledger.disputed.has(stream);
    const anchors = () => ({
      operation: make(),
      held: new Map([...this.heads].filter(([, head]) => binds(head))),
      promised: receipts.all().filter(binds),
      breaks: this.requester.breaks,
    });
    let { operation, held, promised, breaks } = anchors();
    const current = () => {
      if (breaks !== this.requester.breaks) ({ operation, held, promised, breaks } = anchors());
      return operation;
    };
    const tries = new Map<string, { named: Held[]; precedents: Precedents }>();
    const secret = () => {
      const named = furthest(
        [...held.values(), ...promised].filter(({ stream }) => stream === (wantOf(operation)?.stream ?? stream)),
      );
      const signatures = [...new Set(named.flatMap(({ statement }) => statement?.signature ?? []))];
      const precedents = { salt: randomHex(16), signatures };
      const derived = secretOf(precedents);
      tries.set(hash.nonce(derived).slice(0, 32), { named, precedents });
      return derived;
    };
    const frames = new WeakMap<Snapshot, Frame>();
    const verify = async (chain: Chain, ask: Ask, frame: Frame) => {
      try {
        const snapshot = await verifySnapshot(chain, ask, held, frame, linked);
        checkNotBefore(promised, snapshot.statement.value.heads);
        frames.set(snapshot, frame);
        return snapshot;
      } catch (error) {
        if (!isBreak(error)) throw error;
        if (frame.kind === "Snapshot")
          void this.requester.showing.show(disowned([...held.values(), ...promised], frame.statement.value.heads));
        ledger.keepProof(chain, held, frame);
        const tried = tries.get(ask.nonce);
        if (tried) ledger.keepRollback(chain, tried.named, { ask, precedents: tried.precedents }, frame);
        throw error;
      }
    };
    const won = await this.requester.ask(current, verify, { ...terms, secret }).finally(() => turn);
    const { chain } = won.value;
    // The tenure may have ended while the answer waited for its turn.
    if (chain.current.record !== this.requester.chain?.current.record) {
      won.hangUp();
      return this.continuation(make, terms);
    }
    const answer = operation.kind === "Open" ? this.withoutDisputed(won.value.answer) : won.value.answer;
    const { statement } = answer;
    try {
      const read = wantOf(operation);
      if (read) this.checkUndisputed(read.stream);
      const commits = answer.streams.flatMap(({ page }) => page);
      ledger.record(chain, statement, commits);
      // Only now, since another history may well have an entry in another place.
      for (const view of answer.streams) ledger.hindsight.checkPage(chain, view);
    } catch (error) {
      won.hangUp();
      if (error instanceof Lie) throw new Unreachable([new CallFailed("the group's authority", error)]);
      ledger.keepProof(chain, held, frames.get(won.value.answer) as Frame);
      throw error;
    }
    const vanished = operation.kind === "Open" ? this.vanished(answer, held, promised) : [];
    const hasRoom = operation.kind !== "Open" || this.hasRoomFor(statement.value.heads);
    for (const { state, storedMember, page } of answer.streams) {
      const { survivors, rewind } = this.requester.losses.follow(chain, state);
      for (const head of survivors) receipts.add(head);
      if (rewind !== null) this.cursors.renumber(state.head.stream, rewind);
      // Its head waits for `admit`.
      const isCircle = state.head.stream !== chain.group && !isChannel(state.head.stream);
      if (!hasRoom && isCircle && !this.has(state.head.stream)) continue;
      const from = held.get(state.head.stream);
      this.hide(state.head.stream, storedMember.floor);
      receipts.trees.set(state.head.stream, state.tip.tree);
      this.hold(
        { ...state.head, tenure: chain.current.number, statement },
        from && from.position >= storedMember.floor ? from : undefined,
        page,
      );
    }
    if (operation.kind === "Open") {
      // Only an open lists all of the user's streams, and so shows which they have left.
      const present = new Set(answer.streams.map(({ state }) => state.head.stream));
      // A channel that is not followed is still theirs.
      const isTheirs = (stream: Hash) => present.has(stream) || (isChannel(stream) && present.size > 0);
      for (const { stream } of [...held.values(), ...promised]) if (!isTheirs(stream)) this.hide(stream, LEFT);
    }
    trim(receipts);
    excerptStatements(receipts, chain);
    if (vanished.length > 0) await this.requester.showing.show(statementsOf(vanished));
    return { ...won, value: { answer, chain, breaks } };
  }

  /**
   * The heads that an open has newly put out of the user's reach. A removal does that, and so does a rollback to before a
   * circle was made, or before they entered.
   */
  private vanished({ streams, statement }: Snapshot, held: ReadonlyMap<Hash, Held>, promised: readonly Held[]): Held[] {
    const { receipts, disputed } = this.requester.ledger;
    const floors = new Map(streams.map(({ state, storedMember }) => [state.head.stream, storedMember.floor]));
    // Receipts of streams that were left are kept for good, and an earlier open has seen to those.
    const since = held.get(statement.value.group)?.statement?.value.time ?? 0;
    return [...held.values(), ...promised.filter((it) => (it.statement?.value.time ?? 0) >= since)].filter(
      ({ stream, position }) =>
        !isChannel(stream) &&
        !disputed.has(stream) &&
        position >= receipts.floor(stream) &&
        position < (floors.get(stream) ?? LEFT),
    );
  }

  /** Whether the streams of `heads` can be kept on the authority's word alone. So many push no other stream's heads out. */
  private hasRoomFor(heads: readonly Head[]): boolean {
    const all = [...this.heads.values(), ...this.requester.ledger.receipts.all(), ...heads];
    return new Set(all.map(({ stream }) => stream)).size <= SNAPSHOT_STREAMS_MAX;
  }
}

function isNoAccess(error: unknown): boolean {
  return error instanceof Refused && error.refusal === "NoAccess";
}

/** No head may be earlier than what the authority had signed for its stream when it was asked. */
function checkNotBefore(promised: readonly Head[], heads: readonly Head[]): void {
  const reached = new Map(heads.map(({ stream, position }) => [stream, position]));
  for (const { stream, position } of promised) check(position <= (reached.get(stream) ?? position), "Rollback");
}
