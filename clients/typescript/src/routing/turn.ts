// When a reader of a large group may call anyone but their home, for a tail that nobody waits for.
//
// A home that dies fails all its readers at once, and an authority is sized for homes. So each draws a turn, within a
// time that grows with the group, and gets one try in it.

import type { Request } from "./request.js";
import { SPREAD, type Step } from "./step.js";

/** If a tenth of the members read through one home, 5,000 leave it each second. */
const MEMBERS_PER_MS = 50;
const SPREAD_MAX = 60_000;
const SPANS_AT_HOME = 4;

export class Turn {
  private spread = 0;
  /** The earliest call to the authority, and the earliest search. */
  private due: { call: number; search: number } | null = null;

  count(members: number): void {
    this.spread = Math.min(Math.floor(members / MEMBERS_PER_MS), SPREAD_MAX);
  }

  /** How much longer than those of a small group its readers take to leave a home. */
  get extraSpread(): number {
    return Math.max(this.spread - SPREAD.tail, 0);
  }

  /** Keeps a turn that is drawn already. */
  draw(step: Step): void {
    this.due ??= { call: step.after([0, this.spread]), search: this.nextSearch(step) };
  }

  clear(): void {
    this.due = null;
  }

  /** A try has failed. */
  called(step: Step): void {
    if (this.due) this.due.call = step.after([0, this.spread]);
  }

  searched(step: Step): void {
    if (this.due) this.due.search = this.nextSearch(step);
  }

  /** Whether `request` has too long to go to wait at a silent home, where it would dial every replica. */
  isFar(step: Step, { kind }: Request): boolean {
    return (kind === "Reopen" || kind === "Upkeep") && (this.due?.call ?? 0) > step.now + SPREAD.tail;
  }

  toCall(request: Request): number {
    return this.due && request.canWait ? this.due.call : 0;
  }

  toSearch(request: Request): number {
    if (!this.due) return 0;
    if (request.canWait) return this.due.search;
    // Its tail is open, and a home that lives searches for all its readers.
    const isAtHome = request.kind === "Upkeep" && request.silentAt === Infinity && this.extraSpread > 0;
    return isAtHome ? this.due.search + SPANS_AT_HOME * this.spread : 0;
  }

  /** A search calls several servers, and those are the largest homes. */
  private nextSearch(step: Step): number {
    return step.after([this.spread, 2 * this.spread]);
  }
}
