// How long to wait before trying again.

/** Longer than an election or a handoff's pause. */
const BRIEF_MS = 2000;
const PAUSE_MIN_MS = 20;
const PAUSE_MAX_MS = 15_000;

/**
 * It delays the end of an election by an eighth at most. In a longer outage it grows faster, since everyone who
 * waits is trying, and their tries alone could keep a server's link full.
 */
function growingPauseMs(lastedMs: number): number {
  return Math.min(Math.max(lastedMs / 8, (lastedMs - BRIEF_MS) / 2, PAUSE_MIN_MS), PAUSE_MAX_MS);
}

/** The wait after `lastedMs` of trying, spread so that clients turned away together come back apart. */
export function retryPauseMs(lastedMs: number, timeLimitMs: number, askedMs: number | null = null): number {
  // A request must get a few tries within its time limit, however long the outage.
  return Math.max(growingPauseMs(Math.min(lastedMs, timeLimitMs / 2)), askedMs ?? 0) * (1 + Math.random() / 2);
}

/**
 * A run of failures with no answer between. All of a group's requests share it, or each new one would begin with
 * quick tries again.
 */
export class Outage {
  private run: { readonly since: number; readonly last: number } | null = null;
  private answeredAt = Number.NEGATIVE_INFINITY;

  /** Notes a failure of a request that `began` then. Returns how long it has lasted, or the outage if that is longer. */
  failed(began: number): number {
    const { run } = this;
    const goesOn = run && began < run.last + BRIEF_MS + growingPauseMs(run.last - run.since) * 2;
    const start = Math.max(began, this.answeredAt);
    this.run = { since: goesOn ? Math.min(run.since, start) : start, last: performance.now() };
    return this.run.last - Math.min(this.run.since, began);
  }

  end(): void {
    this.run = null;
    this.answeredAt = performance.now();
  }
}
