// Requests that many calls need at once, and that one makes for all.

import { Unreachable } from "./errors.js";
import { race } from "./timing.js";

/** Runs one job at a time, so that each call can see whether its own is still needed. */
export class Turns {
  private running: Promise<unknown> | null = null;
  /** If the last job that came to an end met an outage: when it ended, and how. */
  private failure: { readonly at: number; readonly error: Unreachable } | null = null;

  constructor(private readonly limitMs: number) {}

  /**
   * Runs the jobs that `next` gives until it gives none, and says whether there were any. Waiting behind jobs that
   * succeed is no failure. Behind one that fails, a call gives up once its time limit has passed `since`.
   */
  async untilDone(
    next: () => ((signal: AbortSignal) => Promise<unknown>) | null,
    signal: AbortSignal,
    since = performance.now(),
  ): Promise<boolean> {
    let hasWaited = false;
    for (let job = next(); job; job = next()) {
      const [own, failure] = [job, this.failure && this.failure.at >= since ? this.failure : null];
      const leftMs = failure ? since + this.limitMs - performance.now() : Infinity;
      const wait = (signal: AbortSignal) => [(this.running ?? this.run(own(signal))).then(() => true)];
      if (leftMs <= 0 || !(await race(wait, leftMs, signal))) throw failure?.error;
      hasWaited = true;
    }
    return hasWaited;
  }

  /** Only the job's own caller gets its error. */
  private run(job: Promise<unknown>): Promise<unknown> {
    const end = (error?: unknown) => {
      this.running = null;
      if (error instanceof Unreachable) this.failure = { at: performance.now(), error };
      else if (error === undefined) this.failure = null;
    };
    this.running = job.then(() => end(), end);
    return job;
  }
}
