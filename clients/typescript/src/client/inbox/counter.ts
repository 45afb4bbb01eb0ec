// One group's counts. Each header says how many messages its stream has had, so a count is the difference between the
// head's and that at the marker.

import { isChannel } from "../../rules/channels.js";
import { countLessPurges } from "../../rules/counts.js";
import { type Marker, mergeMarkers, prefixOf } from "../../rules/markers.js";
import type { StreamState, StreamView } from "../../verify/snapshot.js";
import type { Channel, Hash } from "../../wire/state.js";
import { listChannels } from "../channels.js";
import { Refused } from "../errors.js";
import type { Group } from "../group.js";
import { larger } from "../progress.js";
import { pause, within } from "../timing.js";
import { messagesBefore, ofOthers, unreadRange } from "./rules.js";

/** How often a user who is out of a group asks whether another device has joined it. Outsiders have no tail. */
const RETURN_PERIOD_MS = 60_000;

export interface Unread {
  readonly group: Hash;
  readonly stream: Hash;
  readonly name: string;
  /** Others' messages after the marker and the user's admission. Null once they are out of it. */
  readonly count: number | null;
}

interface Tally {
  readonly view: StreamView;
  state: StreamState;
  /** A first unread position, and the messages before it. */
  base: readonly [bigint, bigint] | undefined;
}

export interface Board {
  readonly signal: AbortSignal;
  held(): readonly Marker[];
  /** A marker has moved. */
  marked(): void;
  tell(unread: Unread): void;
}

export class Counter {
  problem: unknown = null;
  private readonly streams = new Map<Hash, Tally>();
  private readonly copy: Group;
  private channels: { root?: Hash | undefined; rows: ReadonlyMap<Hash, Channel> } = { rows: new Map() };
  private round = new AbortController();
  /** Counts are made in turn, so that no older one is told last. */
  private counting: Promise<void> = Promise.resolve();
  /** Ends the wait for the user's return. */
  wake = () => {};
  private readonly acted = (stream?: Hash) => {
    this.wake();
    this.followAlike();
    if (stream) void this.recount([stream]);
  };

  constructor(
    readonly group: Group,
    private readonly board: Board,
  ) {
    this.copy = group.aside().copy();
    this.followAlike();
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
    for await (const event of session ?? []) {
      if (event.kind === "Reconnecting") this.problem = event.cause;
      if (event.kind === "StreamRemoved") this.drop([event.stream]);
      if (event.kind === "Snapshot") {
        const views = new Map(event.snapshot.streams.map((view) => [view.state.head.stream, view]));
        this.drop([...this.streams.keys()].filter((stream) => !views.has(stream)));
        for (const [stream, view] of views)
          this.streams.set(stream, { view, state: view.state, base: this.streams.get(stream)?.base });
        this.problem = null;
        await this.nameChannels();
        await this.recount();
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
    const isIts = (marker: Marker) => marker.stream === prefixOf(stream);
    const [own, shared] = [group.markers.find(isIts)?.next ?? 0n, board.held().find(isIts)];
    if (shared && shared.next > own) group.markers = mergeMarkers(group.markers, [shared]);
    const [{ numbering, storedMember }, { tip, settings }] = [tally.view, tally.state];
    // No commit of a channel is the user's admission.
    const admitted = isChannel(stream) ? larger(storedMember.floor - 1n, 0n) : storedMember.joined;
    const { start, end } = unreadRange(numbering, larger(own, shared?.next ?? 0n), admitted, tip.tree.size);
    const total = countLessPurges(tip.messages);
    const known = start >= end ? total : tally.base?.[0] === start ? tally.base[1] : null;
    const before = known ?? (await this.messagesBefore(stream, start)) ?? total;
    tally.base = start <= end ? [start, before] : undefined;
    const kept = group.aside().fates.messagesIn(stream, start, end);
    const written = kept.filter(({ position }) => numbering.has(position));
    const count = ofOthers(
      total - before,
      kept.map((it) => it.position),
      { start, end },
      numbering,
    );
    // The user's other devices cannot tell whose these are.
    if (count === 0 && written.length > 0) {
      const past = written.map(({ position, time }) => ({ stream: prefixOf(stream), next: position + 1n, time }));
      group.markers = mergeMarkers(group.markers, past);
      board.marked();
    }
    const { name } = this.channels.rows.get(stream) ?? settings;
    if (this.streams.has(stream)) board.tell({ group: group.id, stream, name, count });
  }

  private async messagesBefore(stream: Hash, start: bigint): Promise<bigint | undefined> {
    const header = (await this.copy.read(stream, { kind: "From", start, count: 1 })).page[0]?.header;
    return header && messagesBefore(header);
  }

  private drop(streams: readonly Hash[]): void {
    for (const stream of streams) {
      const name = this.streams.has(stream)
        ? (this.channels.rows.get(stream) ?? this.streams.get(stream)?.state.settings)?.name
        : undefined;
      this.streams.delete(stream);
      if (name !== undefined) this.board.tell({ group: this.group.id, stream, name, count: null });
    }
  }
}
