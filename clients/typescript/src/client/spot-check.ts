// Tests a tail against heads that the authority signs for this reader alone, now.
//
// A tail's frames are signed for everyone, so they cannot show that a relay is holding some back.

import { LIMITS } from "../rules/limits.js";
import type { StreamState } from "../verify/snapshot.js";
import { verifyHeads } from "../verify/statement.js";
import type { Head } from "../wire/entries.js";
import type { Hash } from "../wire/state.js";
import { Forked, Withheld } from "./errors.js";
import type { GroupParts } from "./session.js";

/** How long a tail has to bring what a check showed. Only waiting for it counts, so a slow reader blames nobody. */
const GRACE_MS = 10_000;
/** The first check, and one in so many after it, also ask a second source for the chain. */
const CHECKS_PER_SECOND_SOURCE = 40;

/** The spot checks of one session. They keep to their times, however long a server holds one up. */
export class SpotChecks {
  private made = 0;
  private dueAt: number;
  /** The oldest, which is left the time to go around a home, and the newest. */
  private underWay: AbortController[] = [];
  /** What the last one came to, until the tail has taken note. */
  private result: { heads: readonly Head[]; before: ReadonlyMap<Hash, Head> } | Forked | null = null;
  private owed: { readonly heads: readonly Head[]; graceMs: number } | null = null;
  /** The streams that the open tail began with. */
  private began = new Set<Hash>();

  constructor(
    private readonly parts: GroupParts,
    private readonly wake: () => void,
  ) {
    this.dueAt = this.nextDue();
  }

  hasten(): void {
    this.dueAt = Number.NEGATIVE_INFINITY;
    this.wake();
  }

  /** A new snapshot has overtaken all that was shown. */
  settle(streams: Iterable<Hash>): void {
    this.began = new Set(streams);
    this.owed = null;
    if (!(this.result instanceof Forked)) this.result = null;
  }

  waited(ms: number): void {
    if (this.owed) this.owed.graceMs -= ms;
  }

  /**
   * Starts a check if one is due, and gives the time until it must be called again, unless woken. Null means that the
   * tail must be opened anew. Throws `Withheld` if the tail is too late with what a check showed.
   */
  poll(followed: ReadonlyMap<Hash, StreamState>, isViaHome: boolean, signal: AbortSignal): number | null {
    const { result } = this;
    this.result = null;
    if (result instanceof Forked) throw result;
    if (result) {
      // A new snapshot makes the most of a head that has gone back.
      const wentBack = ({ stream, position, id }: Head) => {
        const old = result.before.get(stream);
        return old !== undefined && position <= old.position && id !== old.id;
      };
      // A home that had to be gone around for the check is no way for the tail either.
      if (result.heads.some(wentBack) || (isViaHome && this.parts.router.isHomeResting)) return null;
      // What an earlier check showed stays due when it was.
      this.owed ??= { heads: result.heads, graceMs: GRACE_MS };
    }
    if (this.owed && this.isMet(this.owed.heads, followed)) this.owed = null;
    if (this.owed && this.owed.graceMs <= 0) throw new Withheld();
    if (performance.now() >= this.dueAt) void this.check(signal);
    return Math.min(this.dueAt - performance.now(), this.owed?.graceMs ?? Infinity);
  }

  /** A stream that the tail began with and no longer follows has ended with the reader's removal. */
  private isMet(heads: readonly Head[], followed: ReadonlyMap<Hash, StreamState>): boolean {
    const isReached = ({ stream, position }: Head) => {
      const state = followed.get(stream);
      return state ? state.head.position >= position : this.began.has(stream);
    };
    return heads.every(isReached) && heads.filter(({ stream }) => followed.has(stream)).length >= followed.size;
  }

  private async check(round: AbortSignal): Promise<void> {
    const { directory, reader, requester } = this.parts;
    const own = new AbortController();
    const signal = AbortSignal.any([round, own.signal]);
    this.underWay.splice(1, 1, own)[0]?.abort();
    // Each is given a moment before another joins it.
    const dueAt = this.nextDue();
    this.dueAt = Math.max(dueAt, performance.now() + LIMITS.statusPeriodMs);
    if (this.made % CHECKS_PER_SECOND_SOURCE === 0) directory.askSecondSource();
    const number = ++this.made;
    const before = new Map(reader.heads);
    try {
      const { value, hangUp } = await requester.ask({ kind: "Heads" }, verifyHeads, signal);
      hangUp();
      if (!signal.aborted) this.result ??= { heads: value.answer.statement.value.heads, before };
    } catch (error) {
      // With no answer there is nothing to hold against the tail.
      if (error instanceof Forked) this.result = error;
    }
    this.underWay = this.underWay.filter((other) => other !== own);
    if (this.underWay.length === 0 && this.made === number) this.dueAt = Math.min(this.dueAt, dueAt);
    this.wake();
  }

  private nextDue(): number {
    return performance.now() + this.parts.user.spotCheckAfterMs * (1 + Math.random());
  }
}
