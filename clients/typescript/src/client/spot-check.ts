// Tests a tail against heads that the authority signs for this reader alone, now.
//
// A tail's frames are signed for everyone, so they cannot show that a relay is holding some back.

import { TERM_MS } from "../routing/sources.js";
import { isChannel } from "../rules/channels.js";
import { LIMITS } from "../rules/limits.js";
import type { StreamState } from "../verify/snapshot.js";
import { checkOf, verifyCheck } from "../verify/statement.js";
import type { Head } from "../wire/entries.js";
import type { Statement } from "../wire/frames.js";
import type { Hash } from "../wire/state.js";
import { Forked, Unreachable } from "./errors.js";
import { GRACE_MS, Owed } from "./owed.js";
import type { ReadingParts } from "./parts.js";

/** How long a tail has to bring a commit that its reader has a receipt for, before a check asks why it has not. */
const RECEIPT_GRACE_MS = 2000;

/** What the authority said, with what it had signed for the reader before it was asked. Or why it said nothing. */
type Outcome =
  | { readonly shown: Statement; readonly before: readonly Head[]; readonly isViaHome: boolean }
  | { readonly error: unknown };

/**
 * The spot checks of one session. They keep to their times, however long a server holds one up.
 *
 * A check passes only once the tail has brought what it showed. One that fails for good ends the tail, so that a
 * snapshot takes its place. One that gets no answer, or that the tail is late for, leaves it open, but unconfirmed.
 */
export class SpotChecks {
  /** Whether the authority has answered since a check last went unanswered. */
  private isAnswered = true;
  private dueAt: number;
  /** When one is due if the tail looks live then. */
  private earlyAt: number;
  private looksLive = false;
  /** The oldest, which is left the time to go around a home, and the newest. */
  private underWay: { readonly began: number; readonly own: AbortController }[] = [];
  /** What they came to, until the tail has taken note. */
  private outcomes: Outcome[] = [];
  private owed: Owed | null = null;
  /** The receipt whose commit is being waited for, and the one whose turn is next. */
  private receipt: { readonly head: Head; graceMs: number } | null = null;
  private newestReceipt: Head | null = null;
  /** The streams of the open tail that ended with the reader's removal, each with its position. */
  private readonly removals = new Map<Hash, bigint>();
  /** When every word that the first snapshot rested on has lapsed, and whether a check since then has been answered. */
  private lapse: { readonly at: number; isChecked: boolean } | null = null;

  constructor(
    private readonly parts: ReadingParts,
    private readonly wake: () => void,
  ) {
    [this.dueAt, this.earlyAt] = [this.nextDue(), this.nextEarly()];
  }

  /**
   * Whether a home on another server says that all is well. Only that word can be false unknown to the application, so
   * it is checked more often. In an outage that would add to the crowd, and all hear of its end at once.
   */
  setLooksLive(looksLive: boolean): void {
    if (looksLive && !this.looksLive && this.earlyAt <= performance.now()) this.earlyAt = this.nextEarly();
    this.looksLive = looksLive;
  }

  /** Whether the last check was answered, and the tail is not late for it. Nothing else shows that it is live. */
  get isConfirmed(): boolean {
    return this.isAnswered && !this.owed?.isLate;
  }

  /** The tail's server has told of a delay, or has fallen silent. That is no lie. */
  excuse(): void {
    if (this.owed) this.owed.isAdmitted = true;
  }

  hasten(): void {
    this.dueAt = Number.NEGATIVE_INFINITY;
    this.wake();
  }

  /** The home says that an outage is over. If that cost a check, another follows at a random time soon. */
  retry(): void {
    if (!this.isAnswered) this.dueAt = Math.min(this.dueAt, performance.now() + GRACE_MS * Math.random());
  }

  /** A new snapshot has overtaken all that was shown. */
  settle(): void {
    if (!this.lapse) {
      this.lapse = { at: performance.now() + TERM_MS.alone, isChecked: false };
      if (this.parts.requester.restsOnVouches) this.dueAt = Math.min(this.dueAt, this.lapse.at);
    }
    this.removals.clear();
    [this.owed, this.isAnswered] = [null, true];
    this.outcomes = this.outcomes.filter((outcome) => "error" in outcome && outcome.error instanceof Forked);
  }

  noteRemoval({ stream, position }: Head): void {
    this.removals.set(stream, position);
  }

  /** A receipt blames nobody by itself, since an outage may have begun just after it. */
  noteReceipt(head: Head): void {
    this.newestReceipt = head;
    this.wake();
  }

  waited(ms: number): void {
    if (this.owed) this.owed.waitedMs += ms;
    if (this.receipt) this.receipt.graceMs -= ms;
  }

  /**
   * Starts a check if one is due, and gives the time until it must be called again, unless woken. Null means that the
   * tail must be opened anew. Throws `Withheld` or `Late` if the tail is too late with what a check showed.
   */
  poll(followed: ReadonlyMap<Hash, StreamState>, signal: AbortSignal, isViaHome = false): number | null {
    for (const outcome of this.outcomes.splice(0)) {
      if ("error" in outcome) {
        if (outcome.error instanceof Forked) throw outcome.error;
        if (!(outcome.error instanceof Unreachable)) return null;
        this.isAnswered = false;
        continue;
      }
      // A new snapshot makes the most of a head that has gone back.
      if (goesBack(outcome.shown, outcome.before)) return null;
      this.isAnswered = true;
      // What an earlier check showed stays due when it was.
      this.owed ??= new Owed(outcome.shown, isViaHome && !outcome.isViaHome);
    }
    if (this.owed && this.isMet(this.owed.shown, followed)) this.owed = null;
    this.owed?.judge(followed);
    const now = performance.now();
    if (this.isReceiptLate(followed) && !this.owed && this.underWay.length === 0) this.dueAt = now;
    if (now >= this.due) {
      // Under a long time limit, a check that is held up would never fail.
      if (now - (this.underWay[0]?.began ?? now) > GRACE_MS) this.isAnswered = false;
      void this.check(signal, [...followed.keys()].filter(isChannel));
    }
    return Math.min(this.due - performance.now(), this.owed?.leftMs ?? Infinity, this.receipt?.graceMs ?? Infinity);
  }

  private get due(): number {
    return this.looksLive && this.underWay.length === 0 ? Math.min(this.dueAt, this.earlyAt) : this.dueAt;
  }

  /** Says so once for each receipt. */
  private isReceiptLate(followed: ReadonlyMap<Hash, StreamState>): boolean {
    const isAhead = (head: Head) => (followed.get(head.stream)?.head ?? head).position < head.position;
    const { receipt, newestReceipt: head } = this;
    const isAwaited = receipt !== null && isAhead(receipt.head);
    if (isAwaited && receipt.graceMs > 0) return false;
    [this.receipt, this.newestReceipt] = [head && isAhead(head) ? { head, graceMs: RECEIPT_GRACE_MS } : null, null];
    return isAwaited;
  }

  private isMet({ heads, tenure }: Statement, followed: ReadonlyMap<Hash, StreamState>): boolean {
    const isReached = ({ stream, position }: Head) => {
      const state = followed.get(stream);
      // A head beyond the removal means that the reader has come back.
      if (!state) return position < (this.removals.get(stream) ?? 0n);
      // A former authority can sign any number of commits, but none of its successor's.
      return state.head.position >= position && state.tip.tenure >= tenure;
    };
    return heads.every(isReached) && heads.filter(({ stream }) => followed.has(stream)).length >= followed.size;
  }

  private async check(round: AbortSignal, channels: readonly Hash[]): Promise<void> {
    const { reader, requester } = this.parts;
    const check = { began: performance.now(), own: new AbortController() };
    const signal = AbortSignal.any([round, check.own.signal]);
    this.underWay.splice(1, 1, check)[0]?.own.abort();
    // Each is given a moment before another joins it.
    const dueAt = this.nextDue();
    this.dueAt = Math.max(dueAt, performance.now() + LIMITS.statusPeriodMs);
    this.earlyAt = this.nextEarly();
    const purpose = this.lapse?.isChecked ? "Check" : "FirstCheck";
    const before = [...reader.heads.values(), ...requester.ledger.receipts.all()];
    const held = [...reader.heads.values()].filter(({ stream }) => !isChannel(stream) || channels.includes(stream));
    const answer = requester.ask(checkOf(held, channels), (chain, ask, frame) => verifyCheck(chain, ask, held, frame), {
      signal,
      kind: this.looksLive ? "Early" : "Upkeep",
      purpose,
    });
    const outcome = await answer.then(
      ({ value, hangUp, isViaHome }): Outcome => {
        hangUp();
        if (this.lapse) this.lapse.isChecked ||= this.lapse.at <= check.began;
        const shown = value.answer.statement.value;
        const heads = value.answer.heads.filter(({ stream }) => !requester.ledger.disputed.has(stream));
        return { shown: { ...shown, heads }, before, isViaHome };
      },
      (error: unknown) => ({ error }),
    );
    if (!signal.aborted || ("error" in outcome && outcome.error instanceof Forked)) this.outcomes.push(outcome);
    // It has overtaken any older one.
    for (const { own } of this.underWay.splice(0, this.underWay.indexOf(check) + 1)) own.abort();
    if (this.underWay.length === 0) this.dueAt = Math.min(this.dueAt, dueAt);
    this.wake();
  }

  private nextEarly(): number {
    return performance.now() + Math.max(GRACE_MS, this.parts.user.spotCheckAfterMs / 4) * (1 + Math.random());
  }

  private nextDue(): number {
    return performance.now() + this.parts.user.spotCheckAfterMs * (1 + Math.random());
  }
}

function goesBack({ heads }: Statement, before: readonly Head[]): boolean {
  const shown = new Map(heads.map((head) => [head.stream, head]));
  return before.some((old) => {
    const head = shown.get(old.stream);
    return head !== undefined && head.position <= old.position && head.id !== old.id;
  });
}
