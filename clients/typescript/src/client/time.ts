// The authority's time, as this machine counts it forward.

/** The machine's clocks may part by this much before neither is trusted. */
const DRIFT_MAX_MS = 10_000;
/** How long a signed time may be counted forward from. */
const FRESH_MS = 60_000;

export class AuthorityTime {
  /** The last signed time, and when it arrived by each clock. */
  private last: { readonly time: number; readonly steadyMs: number; readonly wallMs: number } | null = null;

  set(time: number): void {
    this.last = { time, steadyMs: performance.now(), wallMs: Date.now() };
  }

  /** The wall clock jumps when it is set, and the steady one stands still in a suspend. Both look the same from here. */
  get isKnown(): boolean {
    const { last } = this;
    if (!last) return false;
    const [wallMs, steadyMs] = [Date.now() - last.wallMs, performance.now() - last.steadyMs];
    return steadyMs < FRESH_MS && Math.abs(wallMs - steadyMs) < DRIFT_MAX_MS;
  }

  /** In seconds. Until a time has been signed it is the wall clock's. */
  guess(): number {
    const { last } = this;
    if (last) return Math.floor(last.time + (performance.now() - last.steadyMs) / 1000);
    return wallTime();
  }
}

/** The wall clock's seconds, as far as the protocol can say them. */
export function wallTime(): number {
  return Math.min(Math.max(Math.floor(Date.now() / 1000), 0), 2 ** 31);
}
