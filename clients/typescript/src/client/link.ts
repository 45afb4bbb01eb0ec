// Calls to a server, by way of whichever of its replicas works.

import { concatBytes } from "@noble/hashes/utils.js";
import { type Call, type Frames, framesOf, type Lane, type Server, type Transport } from "../net/transport.js";
import { LIMITS } from "../rules/limits.js";
import { encode } from "../wire/bcs.js";
import type { Frame } from "../wire/frames.js";
import { Request } from "../wire/requests.js";
import { type Key, WIRE_VERSION } from "../wire/state.js";
import { errorOf, Unreachable } from "./errors.js";
import { backoffMs, Pulse } from "./timing.js";

/** How long a page may stand still. The trouble is likely to be the reader's own link, which a copy would share. */
const PAGE_SILENCE_MS = 10_000;
/** The timeout before any sample, which allows for two handshakes, and its least margin over the round trip. */
const TIMEOUT_MS = { first: 350, margin: 100 };
const LINKS_MAX = 256;

/** One replica's reply, from its first frame that is no status. It stays open until `hangUp`. */
export interface Connection {
  readonly link: Link;
  readonly address: string;
  readonly pulse: Pulse;
  readonly first: Frame;
  readonly rest: Frames;
  hangUp(): void;
}

/** One user's links, so that all of their groups share what is learned of a server. */
export class Links {
  private readonly links = new Map<string, Link>();

  constructor(readonly transport: Transport) {}

  /** The link to `server`, at every address that any of `sources` gives for it. */
  to(server: Key, sources: readonly Server[]): Link {
    const own = sources.filter((source) => source.server === server);
    const addresses = [...new Set(own.flatMap((source) => this.transport.addresses(source)))];
    const name = `${server}@${addresses}`;
    if (this.links.size >= LINKS_MAX && !this.links.has(name)) this.links.clear();
    const link = this.links.get(name) ?? new Link(this.transport, server, addresses);
    this.links.set(name, link);
    return link;
  }
}

/**
 * A link starts at a random replica and stays with it while it works. A replica that is working on a request says so,
 * so one that fails or stays silent is passed over for the next. A request must therefore be safe to repeat.
 */
export class Link {
  private preferred: number;
  /** The estimator of RFC 6298, over the first frames of live replies. */
  private rtt: { readonly smoothed: number; readonly variation: number } | null = null;

  constructor(
    private readonly transport: Transport,
    readonly server: Key,
    readonly addresses: readonly string[],
  ) {
    this.preferred = Math.floor(Math.random() * addresses.length);
  }

  /** How much later than it was promised a frame may begin. */
  marginMs(lane: Lane = "live"): number {
    if (lane === "history") return PAGE_SILENCE_MS;
    return this.rtt ? this.rtt.smoothed + Math.max(this.rtt.variation * 4, TIMEOUT_MS.margin) : TIMEOUT_MS.first;
  }

  avoid(address: string): void {
    if (this.addresses[this.preferred] === address) this.preferred = (this.preferred + 1) % this.addresses.length;
  }

  /**
   * Any frame but `Unavailable` is an answer, and goes to `accept`. Throws `Unreachable` if that throws, or once every
   * replica has failed. While one stays silent the others are tried again, so the caller sets the time limit.
   */
  async call<T>(
    request: Request,
    { lane = "live", pulse = new Pulse(), signal }: { lane?: Lane; pulse?: Pulse; signal: AbortSignal },
    accept: (connection: Connection) => T | Promise<T>,
  ): Promise<T> {
    const connection = await this.connect(request, lane, pulse, signal);
    signal.addEventListener("abort", connection.hangUp);
    try {
      signal.throwIfAborted();
      return await accept(connection);
    } catch (cause) {
      connection.hangUp();
      throw new Unreachable([failureAt(connection.address, cause)]);
    } finally {
      signal.removeEventListener("abort", connection.hangUp);
    }
  }

  private async connect(request: Request, lane: Lane, pulse: Pulse, signal: AbortSignal): Promise<Connection> {
    const body = concatBytes(Uint8Array.of(WIRE_VERSION), encode(Request, request));
    type Outcome = Connection | { address: string; cause: unknown };
    const running = new Map<string, { hangUp(): void; outcome: Promise<Outcome> }>();
    const failed = new Map<string, Error>();
    try {
      for (let silences = 0, rounds = 0; ; ) {
        signal.throwIfAborted();
        const order = [...this.addresses.slice(this.preferred), ...this.addresses.slice(0, this.preferred)];
        const address = order.find((address) => !running.has(address) && !failed.has(address));
        const limits = { periodMs: LIMITS.statusPeriodMs, marginMs: this.marginMs(lane), firstMs: 0 };
        if (address !== undefined) {
          const controller = new AbortController();
          const hangUp = () => controller.abort();
          const outcome = this.firstFrame({ address, lane, body, signal: controller.signal }, pulse).then(
            (frames) => ({ link: this, address, pulse, hangUp, ...frames }),
            (cause: unknown) => ({ address, cause }),
          );
          running.set(address, { hangUp, outcome });
          // Two silent replicas point to load, which more copies would add to.
          const waitMs = ((this.rtt ? LIMITS.firstStatusMs : 0) + limits.marginMs) * 2 ** Math.min(silences, 2);
          limits.firstMs = lane === "live" ? waitMs - limits.marginMs : limits.periodMs;
        } else if (running.size > 0) {
          // Those that failed may be in an election, which a silent one has missed.
          failed.clear();
          limits.firstMs = backoffMs(++rounds, 2 * LIMITS.statusPeriodMs);
        } else throw new Unreachable([...failed.values()]);

        const done = await pulse.watch(Promise.race([...running.values()].map((it) => it.outcome)), limits, signal);
        if (done && "first" in done) {
          running.delete(done.address);
          this.preferred = this.addresses.indexOf(done.address);
          return done;
        }
        if (done) {
          running.get(done.address)?.hangUp();
          running.delete(done.address);
          failed.set(done.address, failureAt(done.address, done.cause));
          this.avoid(done.address);
          // A refusal is no sign that an answer is on its way.
          Object.assign(pulse, new Pulse());
        } else if (address !== undefined) {
          silences++;
          this.avoid(address);
        }
      }
    } finally {
      for (const call of running.values()) call.hangUp();
    }
  }

  private async firstFrame(call: Omit<Call, "server">, pulse: Pulse) {
    const began = performance.now();
    const rest = framesOf(this.transport.call({ server: this.server, ...call }), () => {
      pulse.at = performance.now();
    });
    for (let isSample = call.lane === "live"; ; isSample = false) {
      const { value: first } = await rest.next();
      if (!first) throw new Error("the response was empty");
      if (isSample) this.sample(performance.now() - began);
      if (first.kind === "Problem" && first.value.kind === "Unavailable") throw errorOf(first.value);
      if (first.kind !== "Status") return { first, rest };
    }
  }

  private sample(tookMs: number): void {
    // An outage is not to be taken for the path.
    const took = Math.min(tookMs, this.marginMs() * 2);
    const { smoothed, variation } = this.rtt ?? { smoothed: took, variation: (took * 2) / 3 };
    this.rtt = { smoothed: (smoothed * 7 + took) / 8, variation: (variation * 3 + Math.abs(smoothed - took)) / 4 };
  }
}

/** The frame, unless it is a problem, which is thrown. */
export function unlessProblem(frame: Frame): Frame {
  if (frame.kind === "Problem") throw errorOf(frame.value);
  return frame;
}

export function failureAt(address: string, cause: unknown): Error {
  return new Error(`${address}: ${cause instanceof Error ? cause.message : cause}`, { cause });
}
