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
    const timer = setTimeout(settle(resolve), ms, null);
    signal.addEventListener("abort", abort);
    promise.then(settle(resolve), settle(reject));
    if (signal.aborted) abort();
  });
}

/** A new one each time, because Node warns of a leak once a signal has more than ten listeners. */
export function never(): AbortSignal {
  return new AbortController().signal;
}
