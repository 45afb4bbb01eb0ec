// One group's counts. Each header says how many messages its stream has had, so a count is the difference between the
// head's and that at the marker.

import { channelPolicy, isChannel } from "../../rules/channels.js";
import { countLessPurges } from "../../rules/counts.js";
import { type Marker, mergeMarkers } from "../../rules/markers.js";
import { NO_END } from "../../rules/window.js";
import type { StreamState, StreamView } from "../../verify/snapshot.js";
import type { Position } from "../../wire/numbers.js";
import type { Channel, Hash, Key } from "../../wire/state.js";
import { listChannels } from "../channels.js";
import { positionAt } from "../dated.js";
import { Refused } from "../errors.js";
import type { Group } from "../group.js";
import { larger, smaller } from "../progress.js";
import { pause, within } from "../timing.js";
import {
  firstUnread,
  lastOwn,
  markerNames,
  marking,
  messagesBefore,
  nextOf,
  ofOthers,
  unreadRange,
  unreadSince,
} from "./rules.js";

/** How often a user who is out of a group asks whether another device has joined it. Outsiders have no tail. */
const RETURN_PERIOD_MS = 60_000;
/** How many of the last unread messages are read to find the user's own. */
const OWN_SOUGHT_MAX = 1000;

export interface Unread {
  readonly group: Hash;
  readonly stream: Hash;
  readonly name: string;
  /** Others' messages after the marker and the user's admission. Null once they are out of it. */
  readonly count: number | null;
  /** How many offers wait for the user. Only the group-wide stream has any. */
  readonly offers: number;
  /** The number of the group's last declared loss, or 0. When it changes, go through `Group.lost()`. */
  readonly loss: number;
}

type Own = { readonly position: Position; readonly time: number };

interface Tally {
  readonly view: StreamView;
  state: StreamState;
  /** A first unread position, and the messages before it. */
  base: readonly [bigint, bigint] | undefined;
  /** A time, and the first position from then on. */
  dated?: readonly [number, Position] | undefined;
  /** The user's unread messages from other devices, and the position up to which they were looked for. */
  elsewhere: { own: readonly Own[]; end: Position };
}

export interface Board {
  readonly signal: AbortSignal;
  readonly user: Key;
  held(): readonly Marker[];
  /** A marker has moved. */
  marked(): void;
  tell(unread: Unread): void;
}

export class Counter {
  problem: unknown = null;
  private readonly streams = new Map<Hash, Tally>();
  private readonly copy: Group;
  private channels: { root?: Hash | undefined; rows: ReadonlyMap<Hash, Pick<Channel, "name">> } = { rows: new Map() };
  /** The number of the last loss that the group itself has been shown. */
  private loss = 0;
  private offers = 0;
  private round = new AbortController();
  /** Counts are made in turn, so that no older one is told last. */
  private counting: Promise<void> = Promise.resolve();
  /** Ends the wait for the user's return. */
  wake = () => {};
  private readonly acted = (stream?: Hash) => {
    this.wake();
    this.followAlike();
    if (stream && this.streams.has(stream)) void this.recount([stream]);
    else if (stream) this.markOwn(stream);
  };

  constructor(
    readonly group: Group,
    private readonly board: Board,
  ) {
    this.copy = group.aside().copy();
    this.followAlike();
  }

  /** Another device may count a stream that this one does not, and must leave the user's own messages out. */
  private markOwn(stream: Hash): void {
    const own = this.group.aside().fates.messagesIn(stream, 0n, NO_END);
    const markers = [...own].map(({ position, time }) => ({ stream: lastOwn(stream), next: position + 1n, time }));
    if (markers.every(({ next }) => next <= nextOf(this.group.markers, lastOwn(stream)))) return;
    this.group.markers = mergeMarkers(this.group.markers, markers);
    this.board.marked();
  }

  private followAlike(): void {
    for (const channel of this.copy.followed) if (!this.group.followed.has(channel)) this.copy.unfollowChannel(channel);
    for (const channel of this.group.followed) this.copy.followChannel(channel);
  }

  /** Lists the channels again if any is counted, and their list has changed. */
  private async nameChannels(): Promise<void> {
    const root = this.streams.get(this.group.id)?.state.tip.roots.channels;
    if (root === this.channels.root || ![...this.streams.keys()].some(isChannel)) return;
    this.channels = { root, rows: await listChannels(this.copy) };
    await this.recount();
  }

  async run(): Promise<void> {
    const { board, copy, group } = this;
    group.onActed.add(this.acted);
    for (let failures = 1; !board.signal.aborted; failures++) {
      this.round = new AbortController();
      copy.clearCursors();
      const mayBeBack = new Promise<void>((resolve) => {
        this.wake = resolve;
      });
      const signal = AbortSignal.any([board.signal, this.round.signal]);
      const wasMember = await this.follow(signal).catch((error) => this.round.abort(error));
      this.problem = this.round.signal.reason ?? null;
      if (!this.round.signal.aborted) this.drop([...this.streams.keys()]);
      const closed = AbortSignal.any([board.signal]);
      await (wasMember === false
        ? within(mayBeBack, RETURN_PERIOD_MS, closed).catch(() => {})
        : pause(failures, closed));
    }
    group.onActed.delete(this.acted);
  }

  /** Returns once the user is in no stream, and says whether they were in any. */
  private async follow(signal: AbortSignal): Promise<boolean> {
    const session = await this.copy.resume({ mode: "Heads", screen: 0, signal }).catch((error: unknown) => {
      if (!(error instanceof Refused && error.refusal === "NoAccess")) throw error;
    });
    if (!session) await this.passLossOn(false);
    for await (const event of session ?? []) {
      if (event.kind === "Reconnecting") this.problem = event.cause;
      if (event.kind === "StreamRemoved") this.drop([event.stream]);
      if (event.kind === "Snapshot") {
        await this.passLossOn(event.snapshot.streams.length > 0);
        const views = new Map(event.snapshot.streams.map((view) => [view.state.head.stream, view]));
        this.drop([...this.streams.keys()].filter((stream) => !views.has(stream)));
        for (const [stream, view] of views)
          this.streams.set(stream, {
            base: undefined,
            elsewhere: { own: [], end: 0n },
            ...this.streams.get(stream),
            ...(view.numbering.base !== this.streams.get(stream)?.view.numbering.base && { dated: undefined }),
            view,
            state: view.state,
          });
        this.problem = null;
        // A new tail does not tell that there are none.
        if (this.offers > 0) await this.countOffers();
        await this.nameChannels();
        await this.recount();
      }
      if (event.kind === "Offers") {
        await this.countOffers();
        await this.recount([this.group.id]);
      }
      const tally = event.kind === "Commits" && this.streams.get(event.stream);
      if (tally) {
        tally.state = event.state;
        await this.nameChannels();
        await this.recount([event.stream]);
      }
    }
    return session !== undefined;
  }

  private async countOffers(): Promise<void> {
    let offers = 0;
    for await (const _ of this.streams.has(this.group.id) ? this.copy.offers() : []) offers++;
    this.offers = offers;
  }

  /** Has the group itself meet a loss that its copy has, so that it repeats erasures and lists the rest. */
  private async passLossOn(isMember: boolean): Promise<void> {
    const [{ group }, loss] = [this, this.copy.chain?.current.loss ?? 0];
    if (loss === this.loss) return;
    this.loss = loss;
    // A failure leaves the rest to the group's next call.
    await group
      .aside()
      .meetLoss(this.copy)
      .catch(() => {});
    // A user who is out has no other stream to be told by.
    if (!isMember) this.board.tell({ group: group.id, stream: group.id, name: "", count: null, offers: 0, loss });
  }

  /** A failure has the group opened again. */
  recount(streams = [...this.streams.keys()]): Promise<void> {
    const { round } = this;
    const countAll = async () => {
      for (const stream of streams) await this.count(stream);
    };
    this.counting = this.counting.then(countAll).catch((error: unknown) => round.abort(error));
    return this.counting;
  }

  private async count(stream: Hash): Promise<void> {
    const [{ group, board }, tally] = [this, this.streams.get(stream)];
    if (!tally || board.signal.aborted) return;
    const [{ storedMember }, { tip, settings, numbering }] = [tally.view, tally.state];
    // No commit of a channel is the user's admission.
    const admitted = isChannel(stream) ? larger(storedMember.floor - 1n, 0n) : storedMember.joined;
    const names = markerNames(stream, numbering);
    const shared = board.held().filter((it) => names.includes(it.stream) && it.next > nextOf(group.markers, it.stream));
    if (shared.length > 0) group.markers = mergeMarkers(group.markers, shared);
    const [marked, ownEnd] = [await this.firstUnread(tally), nextOf(group.markers, lastOwn(stream))];
    const { start, end } = unreadRange(numbering, marked, admitted, tip.tree.size);
    const total = countLessPurges(tip.messages);
    const known = start >= end ? total : tally.base?.[0] === start ? tally.base[1] : null;
    const before = known ?? (await this.messagesBefore(stream, start)) ?? total;
    tally.base = start <= end ? [start, before] : undefined;
    await this.findOwn(tally, start, smaller(ownEnd, end));
    const all = [...group.aside().fates.messagesIn(stream, start, end), ...tally.elsewhere.own];
    const count = ofOthers(total - before, [...new Set(all.map((it) => it.position))], { start, end }, numbering);
    const last = all
      .filter((it) => numbering.has(it.position))
      .sort((one, other) => Number(one.position - other.position))
      .at(-1);
    if (last && (count === 0 || last.position >= ownEnd)) {
      const { position, time } = last;
      const markers =
        count === 0
          ? marking(stream, numbering, position, time)
          : [{ stream: lastOwn(stream), next: position + 1n, time }];
      group.markers = mergeMarkers(group.markers, markers);
      board.marked();
    }
    const { name } = this.channels.rows.get(stream) ?? settings;
    const offers = stream === group.id ? this.offers : 0;
    if (this.streams.has(stream)) board.tell({ group: group.id, stream, name, count, offers, loss: this.loss });
  }

  /** By the user's markers, and in a channel that shows its whole past also by the time of their join. */
  private async firstUnread(tally: Tally): Promise<Position> {
    const [{ markers, id }, { head, numbering }] = [this.group, tally.state];
    const [names, next] = [markerNames(head.stream, numbering), firstUnread(markers, head.stream, numbering)];
    const time = markers.find((it) => it.next === next && names.includes(it.stream))?.time ?? 0;
    const joinedAt = channelPolicy(head.stream) === "Full" ? (this.streams.get(id)?.view.member.joined_at ?? 0) : 0;
    const at = async (from: number) => {
      if (tally.dated?.[0] !== from)
        tally.dated = [from, await positionAt(tally.view, from, (window) => this.copy.read(head.stream, window))];
      return tally.dated[1];
    };
    if (time < joinedAt) return larger(next, await at(joinedAt));
    const since = unreadSince({ next, time }, numbering);
    return since === null ? next : smaller(next, await at(since));
  }

  /** Headers do not show whose they are. So a marker follows the user's last, and up to there they are read. */
  private async findOwn(tally: Tally, unread: Position, end: Position): Promise<void> {
    const [start, own] = [
      larger(unread, tally.elsewhere.end),
      tally.elsewhere.own.filter((it) => it.position >= unread),
    ];
    if (start < end) {
      const window = { kind: "MessagesBefore", start, end, count: OWN_SOUGHT_MAX } as const;
      for (const { position, header, entry } of (await this.copy.read(tally.state.head.stream, window)).page)
        if (entry?.author === this.board.user && header.class === "Message") own.push({ position, time: header.time });
    }
    tally.elsewhere = { own, end: larger(tally.elsewhere.end, end) };
  }

  private async messagesBefore(stream: Hash, start: Position): Promise<bigint | undefined> {
    const header = (await this.copy.read(stream, { kind: "From", start, count: 1 })).page[0]?.header;
    return header && messagesBefore(header);
  }

  private drop(streams: readonly Hash[]): void {
    for (const stream of streams) {
      const name = this.streams.has(stream)
        ? (this.channels.rows.get(stream) ?? this.streams.get(stream)?.state.settings)?.name
        : undefined;
      this.streams.delete(stream);
      if (name !== undefined)
        this.board.tell({ group: this.group.id, stream, name, count: null, offers: 0, loss: this.loss });
    }
  }
}
