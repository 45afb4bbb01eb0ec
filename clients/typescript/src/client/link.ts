// Calls to a server, by way of whichever of its replicas works.

import { concatBytes } from "@noble/hashes/utils.js";
import { type Call, Crowded, type Lane, type Server, type Transport, TransportClosed } from "../net/transport.js";
import { Budget } from "../routing/budget.js";
import type { Outcome } from "../routing/step.js";
import { crowdOf, markOf } from "../rules/crowd.js";
import { randomHex } from "../rules/keys.js";
import { LIMITS } from "../rules/limits.js";
import { bytes, encode, pair, u8 } from "../wire/bcs.js";
import type { Frame } from "../wire/frames.js";
import { Request } from "../wire/requests.js";
import { type Key, WIRE_VERSION } from "../wire/state.js";
import { STAPLES_ADDITION, Wanted } from "../wire/vouches.js";
import { CallFailed, errorOf, isDeclined, Unreachable } from "./errors.js";
import { type Connection, type Listener, Path, ReplicaCall, SILENCE_MS } from "./replica-call.js";
import { backoffMs, race, sleep, untilLate } from "./timing.js";

/** An upload shows no progress, so it is given 128 kbit/s. Writes go beyond a few seconds of that only on a faster link. */
const UPLOAD = { bytesPerSecond: 16_000, mostSeconds: 4 };
const LINKS_MAX = 256;

export interface CallOptions extends Listener {
  readonly lane?: Lane;
  /** Asks one replica, and the next only if that takes no connection. */
  readonly isErrand?: boolean;
  /** Asks the next replica as soon as one is late, even in a crowd. */
  readonly isUrgent?: boolean;
  /** What to have stapled to the answer. */
  readonly wanted?: Wanted | null;
  /** No replica has given a sign of life for longer than a failover takes. The call goes on. */
  silent?(): void;
  /** The call waits in a replica's line. This is repeated for as long as it does. */
  inLine?(): void;
}

/** Ends a call that has not failed, because a better way is known. */
export class Superseded extends Error {}

/** One user's links, so that all of their groups share what is learned of a server. */
export class Links {
  private readonly links = new Map<string, Link>();

  constructor(
    readonly transport: Transport,
    private readonly hasHome: boolean,
  ) {}

  /** The link to `server`, at every address that any of `sources` gives for it. */
  to(server: Key, sources: readonly Server[]): Link {
    const own = sources.filter((source) => source.server === server);
    const addresses = [...new Set(own.flatMap((source) => this.transport.addresses(source)))];
    const name = `${server}@${addresses}`;
    if (this.links.size >= LINKS_MAX && !this.links.has(name)) this.links.clear();
    const link = this.links.get(name) ?? new Link(this.transport, server, addresses, this.hasHome);
    this.links.set(name, link);
    return link;
  }

  refillBudgets(): void {
    for (const link of this.links.values()) link.refillBudget();
  }
}

/**
 * A link starts at a random replica and stays with it while it works. A replica that is working on a request says so,
 * so one that fails or stays silent is passed over for the next. A request must therefore be safe to repeat.
 */
export class Link {
  readonly path = new Path();
  /** Drawn for each link, so that a dead replica's callers go to all the others, and not to its neighbour. */
  private readonly order: string[] = [];
  private preferred = 0;
  private readonly budget: Budget;
  /** The replicas that have been called, and whose connections have not failed or been closed since. */
  private readonly dialled = new Set<string>();

  /** With `isCrowded`, a home's other users may be calling too, and only silence is a reason to ask a second replica. */
  constructor(
    private readonly transport: Transport,
    readonly server: Key,
    readonly addresses: readonly string[],
    private readonly isCrowded = false,
  ) {
    this.budget = new Budget(isCrowded ? "Spare" : "Sole");
    let number = Math.floor(Math.random() * 0xffff_ffff);
    for (const left = [...addresses]; left.length > 0; ) {
      left.push(...left.splice(0, number % left.length));
      number = Math.floor(number / left.length);
      this.order.push(...left.splice(0, 1));
    }
  }

  /** The same server, at one of its replicas. */
  at(address: string): Link {
    return new Link(this.transport, this.server, [address]);
  }

  /** Whether one of those replicas has said to wait for a handshake. */
  isInLine(addresses = this.addresses): boolean {
    return addresses.some((address) => (this.transport.inLineUntil?.(this.server, address) ?? 0) > 0);
  }

  avoid(address: string): void {
    if (this.order[this.preferred] === address) this.preferred = (this.preferred + 1) % this.order.length;
  }

  /** Closes the connections that carry no call. */
  disconnect(addresses = this.addresses): void {
    for (const address of addresses) {
      this.dialled.delete(address);
      this.transport.disconnect?.(this.server, address);
    }
  }

  /** Forgets what dials have cost, for a user whose own network has changed. */
  refillBudget(): void {
    this.budget.refill();
  }

  /**
   * Throws `Unreachable` once every replica that the budget allows has failed. While one stays silent the others are tried again, so the
   * caller sets the time limit.
   */
  async call(request: Request, options: CallOptions): Promise<Connection> {
    const added = options.wanted ? [encode(pair(u8, bytes), [STAPLES_ADDITION, encode(Wanted, options.wanted)])] : [];
    const body = concatBytes(Uint8Array.of(WIRE_VERSION), encode(Request, request), ...added);
    const [running, crowd] = [new Set<ReplicaCall>(), crowdOf(request)];
    const mark = crowd ? () => markOf(crowd, randomHex(8)) : undefined;
    const watch = async (signal: AbortSignal): Promise<never> => {
      for (let since = performance.now() + uploadMs(body); ; since = performance.now()) {
        await this.untilSilent(running, () => since + SILENCE_MS, options, signal);
        options.silent?.();
      }
    };
    const watchLine = async (signal: AbortSignal): Promise<never> => {
      for (;;) {
        await sleep(2 * LIMITS.statusPeriodMs, signal);
        if (this.isInLine([...running].map(({ address }) => address))) options.inLine?.();
      }
    };
    try {
      const tasks = (signal: AbortSignal) => [
        this.ask({ body, mark }, running, options, signal),
        watch(signal),
        watchLine(signal),
      ];
      return (await race(tasks, Infinity, options.signal)) as Connection;
    } finally {
      for (const call of running) {
        call.own.abort();
        if (options.isErrand && call.heardAt < 0) this.avoid(call.address);
      }
    }
  }

  private async ask(
    { body, mark }: Pick<Call, "body" | "mark">,
    running: Set<ReplicaCall>,
    options: CallOptions,
    signal: AbortSignal,
  ) {
    const [{ path, server }, { lane = "live", isErrand, isUrgent }] = [this, options];
    const failed = new Map<string, CallFailed>();
    for (let silences = 0, rounds = 0; ; ) {
      const order = [...this.order.slice(this.preferred), ...this.order.slice(0, this.preferred)];
      const unasked = order.filter((it) => !failed.has(it) && ![...running].some(({ address }) => address === it));
      const dialInMs = this.budget.due - performance.now();
      const address = unasked.find((it) => dialInMs <= 0 || this.dialled.has(it));
      let newest: Pick<ReplicaCall, "dueAt" | "isLate">;
      if (address !== undefined) {
        // Two silent replicas point to load, which more copies would add to.
        const waitMs = ((path.rtt ? LIMITS.firstStatusMs : 0) + path.timeoutMs()) * 2 ** Math.min(silences, 2);
        const firstMs = isErrand
          ? Infinity
          : (this.isCrowded && !isUrgent) || lane === "history"
            ? SILENCE_MS
            : waitMs - path.timeoutMs();
        const dueAt = performance.now() + uploadMs(body) + firstMs;
        const call = new ReplicaCall(
          path,
          this.transport,
          { server, address, lane, body, mark },
          options,
          dueAt,
          this.budget,
        );
        this.payFor(call);
        running.add(call);
        newest = call;
      } else if (running.size > 0) {
        // Those that failed may be in an election, which a silent one has missed.
        failed.clear();
        newest = { dueAt: performance.now() + backoffMs(++rounds, 2 * LIMITS.statusPeriodMs), isLate: false };
      } else {
        // A call makes at least one try, and the next dial only if that is due soon.
        const isUnheard = [...failed.values()].every((it) => !it.wasHeard);
        const isWorth = failed.size === 0 || (isUnheard && dialInMs <= LIMITS.statusPeriodMs);
        if (unasked.length === 0 || !isWorth) throw new Unreachable([...failed.values()]);
        // Another call may find the server well meanwhile.
        await sleep(Math.min(Math.ceil(dialInMs), LIMITS.firstStatusMs), signal);
        continue;
      }

      const late = (signal: AbortSignal) => this.untilSilent(running, () => newest.dueAt, options, signal);
      const done = await race(
        (signal) => [...[...running].map((call) => call.outcome.then(() => call)), late(signal)],
        Infinity,
        signal,
      );
      if (done) {
        const outcome = await done.outcome;
        running.delete(done);
        if (!(outcome instanceof CallFailed)) return this.win(outcome, running);
        this.avoid(done.address);
        failed.set(done.address, outcome);
        const isCrowded = outcome.cause instanceof Crowded && running.size === 0;
        if ((isErrand && outcome.wasHeard) || isCrowded || outcome.cause instanceof TransportClosed)
          throw new Unreachable([...failed.values()]);
      } else if (address !== undefined) {
        [newest.isLate, silences] = [true, silences + 1];
        this.avoid(address);
      }
    }
  }

  /**
   * A dial that ends before it could be called silent is refunded, unless the server took it and failed it. Otherwise a
   * home could use the budget up, by having probes begun and dropped.
   */
  private payFor(call: ReplicaCall): void {
    const [{ address, outcome }, began, isDial] = [call, performance.now(), !this.dialled.has(call.address)];
    if (isDial) this.budget.spend(began, Math.floor(Math.random() * 65_536));
    this.dialled.add(address);
    void outcome.then((it) => {
      if (!(it instanceof CallFailed)) return;
      const now = performance.now();
      if (!call.wasDropped && !isDeclined(it.cause, "Unavailable")) this.dialled.delete(address);
      const hasFailed = !call.wasDropped && (call.wasTaken || it.wasHeard);
      if (isDial && !hasFailed && now - began < SILENCE_MS + this.path.timeoutMs()) this.budget.refund(now);
    });
  }

  private untilSilent(running: Set<ReplicaCall>, dueAt: () => number, { lane }: CallOptions, signal: AbortSignal) {
    const promiseOf = ({ address, heardAt }: ReplicaCall) =>
      Math.max(heardAt + SILENCE_MS, this.transport.inLineUntil?.(this.server, address) ?? 0);
    const promisedAt = () => Math.max(dueAt(), ...[...running].map(promiseOf));
    return untilLate(promisedAt, () => this.path.timeoutMs(lane), signal);
  }

  /** A replica that lost in silence may be frozen, and a tail there would take half a minute to find that out. */
  private win(winner: Connection, losers: Set<ReplicaCall>): Connection {
    this.preferred = this.order.indexOf(winner.address);
    for (const { own, address, isLate, heardAt } of losers) {
      own.abort();
      for (const other of this.path.open)
        if (isLate && heardAt < 0 && other.address === address) other.own.abort(new Superseded());
      this.disconnect([address]);
    }
    return winner;
  }
}

function uploadMs({ length }: Uint8Array): number {
  return Math.min(Math.floor(length / UPLOAD.bytesPerSecond), UPLOAD.mostSeconds) * 1000;
}

/** The frame, unless it is a problem, which is thrown. */
export function unlessProblem(frame: Frame): Frame {
  if (frame.kind === "Problem") throw errorOf(frame.value);
  return frame;
}

export type Errand = (options: CallOptions) => Promise<unknown>;

/**
 * Runs calls that are never repeated, within a limit, and hangs up. `link` is named in an error, and has `lineLimitMs`
 * if it has the user in line.
 */
export async function runErrand(errand: Errand, limitMs: number, signal: AbortSignal, link?: Link, lineLimitMs = 0) {
  let outcome = "Silent" as Outcome;
  const heard = () => {
    outcome = "Waiting";
  };
  try {
    const overdue = async (signal: AbortSignal) => {
      await sleep(limitMs, signal);
      if (lineLimitMs > limitMs && link?.isInLine()) await sleep(lineLimitMs - limitMs, signal);
      return false;
    };
    const isDone = await race(
      (signal) => [errand({ signal, isErrand: true, heard }).then(() => true), overdue(signal)],
      Infinity,
      signal,
    );
    if (isDone) return { outcome: "Answered", errors: [] } as const;
    if (link?.isInLine()) heard();
    return { outcome, errors: [new CallFailed(`${link?.addresses}`, "no answer")] };
  } catch (error) {
    const errors = error instanceof Unreachable ? error.errors : [new CallFailed(`${link?.addresses}`, error)];
    const mayAnswer = errors.some(({ cause }) => isDeclined(cause, "Busy") || isDeclined(cause, "Unavailable"));
    return { outcome: mayAnswer ? "Waiting" : "Failed", errors } as const;
  }
}
