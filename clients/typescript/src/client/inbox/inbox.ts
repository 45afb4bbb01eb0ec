// Unread counts for all of a user's groups, with read markers that their devices share.

import { hash } from "../../rules/hashes.js";
import { type Marker, mergeMarkers, sharedWith } from "../../rules/markers.js";
import { decode, u64 } from "../../wire/bcs.js";
import type { Position } from "../../wire/numbers.js";
import type { Hash } from "../../wire/state.js";
import type { User } from "../directory.js";
import type { Group } from "../group.js";
import { soleCall } from "../sole-call.js";
import { sleep } from "../timing.js";
import { Counter, type Unread } from "./counter.js";
import { marking } from "./rules.js";

/** How often markers are exchanged with the home, while any has moved or anything is unread. */
const SYNC_PERIOD_MS = 15_000;
/** Exchanges in one sync. Each after the first means that another device came between. */
const EXCHANGES_MAX = 4;

/**
 * Yields each stream's count once, and then whenever anything in it changes. Leaving the loop closes it. Through a
 * home all groups share its connection. It moves no cursor, and works beside open sessions.
 */
export class Inbox implements AsyncIterable<Unread> {
  private readonly closed = new AbortController();
  private readonly counters: ReadonlyMap<Hash, Counter>;
  private readonly counts = new Map<Hash, Unread>();
  private readonly untold = new Map<Hash, Unread>();
  private wake = () => {};
  /** What the home had last. A restored one repeats versions, so `tag`, the end of the cipher's, tells contents apart. */
  private held = { version: 0n, tag: 0n, markers: [] as readonly Marker[] };
  private readonly marks = { made: 1, synced: 0 };
  private syncing: Promise<unknown> = Promise.resolve();

  /** Use `Client.inbox`. */
  constructor(
    private readonly user: User,
    private readonly groups: readonly Group[],
  ) {
    const marked = () => this.marks.made++;
    const board = {
      signal: this.closed.signal,
      user: user.key.public,
      held: () => this.held.markers,
      marked,
      tell: this.tell.bind(this),
    };
    this.counters = new Map(groups.map((group) => [group.id, new Counter(group, board)]));
    void this.keepInSync();
    for (const counter of this.counters.values()) void counter.run();
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Unread, void> {
    try {
      while (!this.closed.signal.aborted) {
        const [unread] = this.untold.values();
        if (unread && this.untold.delete(unread.stream)) yield unread;
        else
          await new Promise<void>((resolve) => {
            this.wake = resolve;
          });
      }
    } finally {
      this.close();
    }
  }

  /** Notes that the user has read its stream up to `commit`. A marker never moves back. */
  markRead(group: Hash, commit: { stream: Hash; position: Position; header: { time: number } }): void {
    const counter = this.counters.get(group);
    if (!counter) throw new RangeError("that group is not in this inbox");
    const numbering = counter.group.aside().losses.numbering(commit.stream);
    const markers = marking(commit.stream, numbering, commit.position, commit.header.time);
    counter.group.markers = mergeMarkers(counter.group.markers, markers);
    this.marks.made++;
    void counter.recount([commit.stream]);
  }

  /**
   * Stores the markers, and exchanges them with the home now. That happens by itself within 15 s. Without a home or a
   * recovery key they stay on this device.
   */
  sync(): Promise<void> {
    const synced = this.syncing.then(async () => {
      const { made, synced } = this.marks;
      for (const group of made > synced ? this.groups : []) await group.aside().persist();
      for (let exchanges = 1; !(await this.exchange()); exchanges++) if (exchanges === EXCHANGES_MAX) return;
      this.marks.synced = made;
    });
    this.syncing = synced.catch(() => {});
    return synced;
  }

  /** Why the counts of `group` may be stale, or null. It is being tried again. */
  problem(group: Hash): unknown {
    return this.counters.get(group)?.problem ?? null;
  }

  close(): void {
    this.closed.abort();
    for (const counter of this.counters.values()) counter.wake();
    this.wake();
  }

  private async keepInSync(): Promise<void> {
    for (const { signal } = this.closed; !signal.aborted; await sleep(SYNC_PERIOD_MS, signal).catch(() => {})) {
      const isDue = this.marks.made > this.marks.synced || [...this.counts.values()].some(({ count }) => count);
      // A failure leaves it due.
      if (isDue) await this.sync().catch(() => {});
    }
  }

  /** Says whether the home then has all of this device's markers that it ever will. */
  private async exchange(): Promise<boolean> {
    const { key, home, timeLimitMs } = this.user;
    const [vault, own] = [key.vault([]), this.groups.flatMap(({ markers }) => markers)];
    if (!home || !vault) return true;
    const [{ version, tag }, news] = [this.held, sharedWith(this.held.markers, own)];
    const markers = news
      ? { version: version + 1n, bytes: key.sealMarkers(news) }
      : { version: tag, bytes: new Uint8Array() };
    const value = key.signed(hash.deposit, { home: home.server, vault: { ...vault, notes: [], markers }, untold: [] });
    const { value: held } = await soleCall(home, { kind: "Deposit", value }, "Markers", timeLimitMs);
    if ((held.version === 0n && tag !== 0n) || held.bytes.length > 0) {
      const end = held.bytes.length < 8 ? 0n : decode(u64, held.bytes.slice(-8));
      this.held = { version: held.version, tag: end, markers: key.openMarkers(held.bytes) };
      await Promise.all([...this.counters.values()].map((counter) => counter.recount()));
    }
    return !sharedWith(this.held.markers, own);
  }

  private tell(unread: Unread): void {
    const before = this.counts.get(unread.stream);
    if ((["count", "name", "offers", "loss"] as const).every((it) => before?.[it] === unread[it])) return;
    if (unread.count === null) this.counts.delete(unread.stream);
    else this.counts.set(unread.stream, unread);
    this.untold.set(unread.stream, unread);
    this.wake();
  }
}
