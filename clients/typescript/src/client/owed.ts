// What a tail has yet to bring of what a spot check showed, and what to make of its lateness.
//
// Being slow is no lie, and a crowd that left every slow home would swamp the authority. So a late tail stays open
// while it gains. Only one that stands still, and is called idle, is taken to hold commits back.

import type { StreamState } from "../verify/snapshot.js";
import type { Statement } from "../wire/frames.js";
import type { Hash } from "../wire/state.js";
import { Late, Withheld } from "./errors.js";

/** How long a tail has to bring what a check showed, and a late one to bring any more of it. */
export const GRACE_MS = 10_000;
/** How long it has to bring all of it, however steadily it gains. */
const LATE_MAX_MS = 40_000;

export class Owed {
  /** Only waiting for the tail counts, so a slow reader blames nobody. */
  waitedMs = 0;
  /** The server has said that frames wait for their turn or for the authority, or is plainly slow. */
  isAdmitted: boolean;
  /** The grace is over. */
  isLate = false;
  /** How many commits the tail lacks, and when that last fell. */
  private shortfall: { readonly commits: bigint; readonly atMs: number } | null = null;

  private readonly graceMs: number;

  /** A home that `hasHeld` the check, so that it went direct, has had its grace. The tail stays only if it moves. */
  constructor(
    readonly shown: Statement,
    hasHeld: boolean,
  ) {
    [this.isAdmitted, this.graceMs] = [hasHeld, hasHeld ? GRACE_MS / 2 : GRACE_MS];
  }

  /** Until it must be judged again. */
  get leftMs(): number {
    return (
      (this.isLate ? Math.min((this.shortfall?.atMs ?? 0) + this.graceMs, LATE_MAX_MS) : this.graceMs) - this.waitedMs
    );
  }

  /** Throws if the tail, which has not brought it all, must end. */
  judge(followed: ReadonlyMap<Hash, StreamState>): void {
    const lacked = this.shown.heads.map((it) => it.position - (followed.get(it.stream)?.head ?? it).position);
    const commits = lacked.reduce((sum, it) => (it > 0n ? sum + it : sum), 0n);
    if (!this.shortfall || commits < this.shortfall.commits) this.shortfall = { commits, atMs: this.waitedMs };
    if (this.leftMs > 0) return;
    if (!this.isLate && !this.isAdmitted && this.shortfall.atMs < GRACE_MS / 2) throw new Withheld();
    this.isLate = true;
    if (this.leftMs <= 0) throw new Late();
  }
}
