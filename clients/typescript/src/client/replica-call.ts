// One call to one replica, and what is known of that replica's path.

import { type Call, framesOf, type Lane, type Stapled, type Transport } from "../net/transport.js";
import type { Budget } from "../routing/budget.js";
import { LIMITS } from "../rules/limits.js";
import { encode } from "../wire/bcs.js";
import { Frame } from "../wire/frames.js";
import { CallFailed, errorOf } from "./errors.js";
import { race, untilLate } from "./timing.js";

/** The timeout before any sample, its least margin over the round trip, and that of a page, which no copy would help. */
const TIMEOUT_MS = { first: 350, margin: 100, page: 10_000 };
/** Any byte promises another within a status period, and this allows half of one more. */
export const SILENCE_MS = LIMITS.statusPeriodMs * 1.5;

type Task = (signal: AbortSignal) => Promise<unknown>;

/** One replica's reply, from its first frame that is no interim one. It stays open until the call's signal ends it. */
export interface Connection {
  readonly address: string;
  readonly first: Stapled;
  /**
   * The next frame, which was promised within `periodMs`, or null at the end. If the replica falls silent, or
   * `pings` find it so, this runs `test`, and throws if that ends before another byte has come.
   */
  next(periodMs: number, pings: Task, test: Task): Promise<Frame | null>;
}

export interface Listener {
  readonly signal: AbortSignal;
  /** Whether a frame is no answer yet. A status never is. */
  isInterim?(frame: Frame, address: string): boolean;
  heard?(bytes: number): void;
}

/** What all calls to one server share. */
export class Path {
  /** The estimator of RFC 6298, over connects and the first bytes of live replies. */
  rtt: { readonly smoothed: number; readonly variation: number } | null = null;
  /** Each replica's last byte, of any reply. On a slow link one reply may be queued behind another. */
  readonly lastBytes = new Map<string, { readonly at: number }>();
  readonly open = new Set<ReplicaCall>();

  /** How much later than it was promised a frame may begin. */
  timeoutMs(lane: Lane = "live"): number {
    if (lane === "history") return TIMEOUT_MS.page - SILENCE_MS;
    return this.rtt ? this.rtt.smoothed + Math.max(this.rtt.variation * 4, TIMEOUT_MS.margin) : TIMEOUT_MS.first;
  }

  sample(tookMs: number): void {
    // An outage is not to be taken for the path.
    const took = Math.min(tookMs, this.timeoutMs() * 2);
    const { smoothed, variation } = this.rtt ?? { smoothed: took, variation: (took * 2) / 3 };
    this.rtt = { smoothed: (smoothed * 7 + took) / 8, variation: (variation * 3 + Math.abs(smoothed - took)) / 4 };
  }
}

export class ReplicaCall {
  readonly own = new AbortController();
  readonly address: string;
  /** Any frame but `Unavailable` is an answer. */
  readonly outcome: Promise<Connection | CallFailed>;
  isLate = false;
  /** Whether the replica's host has taken a connection for it. */
  wasTaken = false;
  /** Whether it was given up before it failed. */
  wasDropped = false;
  private readonly byteBefore: object | undefined;

  /** Its first byte is promised by `dueAt`. */
  constructor(
    private readonly path: Path,
    transport: Transport,
    call: Omit<Call, "signal">,
    listener: Listener,
    public dueAt: number,
    private readonly budget: Budget,
  ) {
    const { own } = this;
    this.address = call.address;
    this.byteBefore = path.lastBytes.get(call.address);
    path.open.add(this);
    own.signal.addEventListener("abort", () => path.open.delete(this));
    listener.signal.addEventListener("abort", () => own.abort(listener.signal.reason), { signal: own.signal });
    this.outcome = this.run(transport, { ...call, signal: own.signal }, listener);
  }

  /** When the replica last sent a byte, since this call began. */
  get heardAt(): number {
    const last = this.path.lastBytes.get(this.address);
    return last && last !== this.byteBefore ? last.at : -Infinity;
  }

  private async run(
    transport: Transport,
    call: Call,
    { heard, isInterim }: Listener,
  ): Promise<Connection | CallFailed> {
    const [{ path, address }, began] = [this, performance.now()];
    const connected = (roundTripMs: number) => {
      path.sample(roundTripMs);
      this.wasTaken = true;
      // The handshake and the request are still to come.
      this.dueAt = Math.max(this.dueAt, performance.now() + 2 * roundTripMs + LIMITS.firstStatusMs);
    };
    // A status is no part of an answer. It is known for one only once it has been heard, so later bytes make up for it.
    let [chunks, isAnswered, statusBytes] = [0, false, 0];
    try {
      const frames = framesOf(transport.call({ ...call, connected }), (bytes) => {
        if (chunks++ === 0 && call.lane === "live") path.sample(performance.now() - began);
        path.lastBytes.set(address, { at: performance.now() });
        if (!isAnswered) heard?.(Math.max(bytes - statusBytes, 0));
        statusBytes = Math.max(statusBytes - bytes, 0);
      });
      const next: Connection["next"] = async (periodMs, pings, test) => {
        const dueAt = performance.now() + periodMs + SILENCE_MS - LIMITS.statusPeriodMs;
        const promisedAt = () => Math.max(dueAt, this.heardAt + SILENCE_MS);
        const late = async (signal: AbortSignal): Promise<undefined> => {
          for (let before = -1; before !== chunks; await test(signal)) {
            await race(
              (signal) => [untilLate(promisedAt, () => path.timeoutMs(), signal), pings(signal)],
              Infinity,
              signal,
            );
            before = chunks;
          }
        };
        const came = await race((signal) => [frames.next(), late(signal)], Infinity, call.signal);
        if (!came) throw new Error("the tail fell silent");
        return came.value ?? null;
      };
      for (let count = 0; ; count++) {
        const { value: first } = await frames.next();
        call.signal.throwIfAborted();
        if (!first) throw new Error("the response had no answer");
        if (first.kind === "Problem" && first.value.kind === "Unavailable") throw errorOf(first.value);
        // A replica that does not serve says to wait before it says that.
        if (first.kind !== "Status" || count > 0) this.budget.refill();
        if (first.kind === "Status") statusBytes += 4 + encode(Frame, first).length;
        isAnswered = !isInterim?.(first, address) && first.kind !== "Status";
        if (isAnswered) return { address, first, next };
      }
    } catch (cause) {
      this.wasDropped = call.signal.aborted;
      this.own.abort();
      return new CallFailed(address, cause, chunks > 0);
    }
  }
}
