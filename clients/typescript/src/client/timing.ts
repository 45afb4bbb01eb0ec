import { backoffLimit } from "../routing/step.js";

/** `setTimeout` fires at once if it is given more. */
export const TIMER_MAX_MS = 2 ** 31 - 1;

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

/** The wait after `failures` in a row. It is drawn from the whole range, so that clients who failed together part. */
export function backoffMs(failures: number, mostMs?: number): number {
  return backoffLimit(failures, mostMs) * Math.random();
}

/** The wait of work that is tried without end, after `failures` in a row. The signal cuts it short. */
export function pause(failures: number, signal: AbortSignal): Promise<void> {
  return sleep(backoffMs(failures, 30_000), signal).catch(() => {});
}

/**
 * Returns once a byte is `marginMs` later than it was promised. Timers run before sockets are read, so the margin and
 * the verdict each have a turn of their own: time in which this thread did not run is nobody's silence.
 */
export async function untilLate(
  promisedAt: () => number,
  marginMs: () => number,
  signal: AbortSignal,
): Promise<undefined> {
  for (let at = -Infinity; promisedAt() > at; ) {
    at = promisedAt();
    for (const ms of [at - performance.now(), marginMs(), 0]) if (promisedAt() <= at) await sleep(ms, signal);
  }
}
