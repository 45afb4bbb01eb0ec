/** `setTimeout` fires at once if it is given more. */
const TIMER_MAX_MS = 2 ** 31 - 1;
const BACKOFF_FIRST_MS = 20;
const BACKOFF_MAX_MS = 10_000;

/** Waits, or throws the signal's reason. */
export function sleep(ms: number, signal: AbortSignal): Promise<void> {
  return within(new Promise<never>(() => {}), ms, signal).then(() => {});
}

/** The promise's value, or null after `ms`. It throws the signal's reason, and leaves no timer behind. */
export function within<T>(promise: Promise<T>, ms: number, signal: AbortSignal): Promise<T | null> {
  return new Promise((resolve, reject) => {
    const settle =
      <V>(how: (value: V) => void) =>
      (value: V) => {
        clearTimeout(timer);
        signal.removeEventListener("abort", abort);
        how(value);
      };
    const abort = () => settle(reject)(signal.reason);
    const timer = setTimeout(settle(resolve), Math.min(Math.max(ms, 0), TIMER_MAX_MS), null);
    signal.addEventListener("abort", abort);
    promise.then(settle(resolve), settle(reject));
    if (signal.aborted) abort();
  });
}

/** The outcome of whichever task ends first, or null after `ms`. The tasks' signal is then aborted. */
export async function race<T>(
  tasks: (signal: AbortSignal) => Promise<T>[],
  ms: number,
  signal: AbortSignal,
): Promise<T | null> {
  signal.throwIfAborted();
  const over = new AbortController();
  try {
    return await within(Promise.race(tasks(over.signal)), ms, signal);
  } finally {
    over.abort();
  }
}

/** A new one each time, because Node warns of a leak once a signal has more than ten listeners. */
export function never(): AbortSignal {
  return new AbortController().signal;
}

/**
 * The wait after `failures` in a row, on top of what a busy server asked for. It is drawn from the whole range, so
 * that clients who failed together come back apart, and leaves a request a few tries within its time limit.
 */
export function backoffMs(failures: number, timeLimitMs: number, askedMs = 0): number {
  const rangeMs = Math.min(BACKOFF_FIRST_MS * 2 ** (failures - 1), BACKOFF_MAX_MS, timeLimitMs / 2);
  return Math.min(askedMs, BACKOFF_MAX_MS) + rangeMs * Math.random();
}

/** When a byte of some reply last came. */
export class Pulse {
  at = Number.NEGATIVE_INFINITY;

  /**
   * The promise's value, or null once no byte has come for `periodMs` and then `marginMs`. The margin has a timer of
   * its own, so that bytes which came while this thread was busy are read first.
   */
  async watch<T>(
    promise: Promise<T>,
    { periodMs, marginMs, firstMs = periodMs }: { periodMs: number; marginMs: number; firstMs?: number },
    signal: AbortSignal,
  ): Promise<T | null> {
    for (let waitMs = firstMs; ; waitMs = this.at + periodMs - performance.now()) {
      const heard = this.at;
      let value = await within(promise, waitMs, signal);
      if (value === null && this.at <= heard) value = await within(promise, marginMs, signal);
      if (value !== null || this.at <= heard) return value;
    }
  }
}
