// One round of a request: which address is asked when.

import { concatBytes } from "@noble/hashes/utils.js";
import { type Frames, framesOf, type Lane, type Server, type Transport } from "../net/transport.js";
import { encode } from "../wire/bcs.js";
import type { Frame } from "../wire/frames.js";
import { Request } from "../wire/requests.js";
import { type Hash, type Key, WIRE_VERSION } from "../wire/state.js";
import { Declined, errorOf, Incompatible, Unreachable } from "./errors.js";
import { within } from "./timing.js";

/** How long an address may be silent before the next is asked too. */
const HEDGE_MS = { live: 400, history: 5000 };
/** How long a silent home has a live request to itself, and how long before the end of that it is sent `Crowded`. */
const HOME_ALONE_MS = 1500;
const INQUIRY_LEAD_MS = 500;
/** A page that has begun to come may stand still this long. A second copy would share the reader's link. */
const PAGE_STALL_MS = 10_000;
/** How long an address that failed is asked last. */
const DEMOTION_MS = 30_000;
/** A server cannot make a client wait longer than this between tries. */
const BUSY_WAIT_MAX_MS = 5000;

/** One way to get an answer. `via` is set if the server is asked as the user's home. */
export interface Route {
  readonly server: Key;
  readonly address: string;
  readonly via: Key | null;
}

/** Sends a request along a route. It gives the first frame, and throws `Declined` for a `Problem`. */
export type Send = (request: Request) => Promise<{ first: Frame; rest: Frames }>;

/** Whether the home has called the group's authority crowded. All rounds of a request share it. */
export interface Inquiry {
  readonly group: Hash;
  isCrowded: boolean;
}

export interface Round<T> {
  readonly routes: readonly Route[];
  readonly lane: Lane;
  readonly limitMs: number;
  readonly signal: AbortSignal;
  /** A home that is busy beyond this time is gone around. By default it never is. */
  readonly homeAwaitedUntil?: number;
  /** With this a slow home is asked before it is gone around, and if the authority is crowded it counts as busy. */
  readonly inquiry?: Inquiry | null;
  /** Asks and verifies. If it throws anything but `Busy`, the next route is tried. */
  attempt(send: Send, route: Route): Promise<T>;
}

/** The answer that came first. Its call stays open until `hangUp`. */
export interface Won<T> {
  readonly value: T;
  readonly route: Route;
  hangUp(): void;
}

export class Caller {
  private readonly demotedUntil = new Map<string, number>();
  /** Which of a server's replicas comes first. A client stays with a busy one, so clients must not all begin alike. */
  private readonly turn = Math.random();

  constructor(private readonly transport: Transport) {}

  routes(server: Server, via: Key | null): Route[] {
    const routes = this.transport.addresses(server).map((address) => ({ server: server.server, address, via }));
    const first = Math.floor(this.turn * routes.length);
    return [...routes.slice(first), ...routes.slice(0, first)];
  }

  demote(route: Route): void {
    const now = Date.now();
    for (const [name, until] of this.demotedUntil) if (until <= now) this.demotedUntil.delete(name);
    this.demotedUntil.set(nameOf(route), now + DEMOTION_MS);
  }

  /** How long it is until one of the home's addresses is asked first again. For ever, if none can be called. */
  restMs(home: Server): number {
    const ends = this.routes(home, home.server).map((route) => this.demotedUntil.get(nameOf(route)) ?? 0);
    return Math.min(...ends) - Date.now();
  }

  /**
   * Tries the routes in order, without waiting on a silent one. Throws `Unreachable` if none succeeds, or once one
   * is busy: asking on would add to the load, and that replica may hold a place for the next round.
   */
  async race<T>(round: Round<T>): Promise<Won<T>> {
    const { routes, lane, limitMs, signal, homeAwaitedUntil = Infinity, inquiry, attempt } = round;
    const rank = (route: Route) => Math.max(this.demotedUntil.get(nameOf(route)) ?? 0, start);
    const start = Date.now();
    let waiting = routes.toSorted((a, b) => rank(a) - rank(b));
    const running = new Map<
      Route,
      { hangUp(): void; outcome: Promise<{ route: Route } & ({ value: T } | { error: unknown })> }
    >();
    const errors: Error[] = [];
    const failed = (route: Route, cause: unknown) => {
      this.demote(route);
      errors.push(failureOf(route, cause));
    };
    const deadline = performance.now() + limitMs;
    let flowedAt = Number.NEGATIVE_INFINITY;
    const flowed = () => {
      if (lane === "history") flowedAt = performance.now();
    };
    // A server that only drips a page is gone around once half the time is up.
    const isFlowing = () => performance.now() < Math.min(flowedAt + PAGE_STALL_MS, deadline - limitMs / 2);
    const aloneMs = inquiry && waiting[0]?.via ? Math.min(HOME_ALONE_MS, limitMs / 2) : 0;
    const aloneUntil = Math.min(performance.now() + aloneMs, homeAwaitedUntil);
    /** For how much longer the next route must wait, because it goes around the home. */
    const heldMs = () =>
      aloneMs > 0 && waiting[0]?.via === null && [...running.keys()].every(({ via }) => via)
        ? (inquiry?.isCrowded ? homeAwaitedUntil : aloneUntil) - performance.now()
        : 0;
    let asking: AbortController | undefined;
    const inquire = async (inquiry: Inquiry) => {
      const [slow] = running.keys();
      if (!slow?.via || inquiry.isCrowded || waiting.every(({ via }) => via)) return;
      asking = new AbortController();
      const request = { kind: "Crowded", group: inquiry.group } as const;
      const answer = await this.send(slow, request, { lane, signal: asking.signal, flowed }).catch((error) => error);
      if (askedWaitMs(answer) !== null && performance.now() < aloneUntil) inquiry.isCrowded = true;
    };
    const leadMs = Math.min(INQUIRY_LEAD_MS, aloneMs / 2);
    const timer =
      inquiry && performance.now() < aloneUntil ? setTimeout(inquire, aloneMs - leadMs, inquiry) : undefined;
    try {
      while (waiting.length + running.size > 0 && performance.now() < deadline) {
        const isHeld = running.size > 0 && heldMs() > 0;
        const next = isHeld || (running.size > 0 && isFlowing()) ? undefined : waiting.shift();
        if (next) {
          const controller = new AbortController();
          const call = { lane, signal: controller.signal, flowed };
          const outcome = attempt((request) => this.send(next, request, call), next).then(
            (value) => ({ route: next, value }),
            (error: unknown) => ({ route: next, error }),
          );
          running.set(next, { hangUp: () => controller.abort(), outcome });
        }
        const hedgeMs = Math.max(heldMs(), isHeld ? 0 : HEDGE_MS[lane]);
        const waitMs = Math.min(waiting.length > 0 ? hedgeMs : limitMs, deadline - performance.now());
        const done = await within(Promise.race([...running.values()].map(({ outcome }) => outcome)), waitMs, signal);
        const call = done && running.get(done.route);
        if (!done || !call) continue;
        const overtaken = [...running.keys()].slice(0, [...running.keys()].indexOf(done.route));
        running.delete(done.route);
        if ("value" in done) {
          for (const route of overtaken) this.demote(route);
          return { ...done, hangUp: call.hangUp };
        }
        call.hangUp();
        // A home gives up on a crowded authority sooner than the user should give up on the home.
        const gaveUp = done.error instanceof Declined && done.error.problem.kind === "Unavailable";
        if (gaveUp && done.route.via && inquiry?.isCrowded && running.size === 0 && heldMs() > 0) {
          done.error = new Declined({ kind: "Busy", retry_after_ms: 0 });
        }
        const askedMs = askedWaitMs(done.error);
        if (askedMs === null) {
          failed(done.route, done.error);
        } else if (done.route.via && performance.now() + askedMs > homeAwaitedUntil) {
          for (const route of routes) if (route.via) this.demote(route);
          waiting = waiting.filter(({ via }) => !via);
          errors.push(failureOf(done.route, done.error));
        } else {
          for (const route of overtaken) failed(route, "no answer");
          this.demotedUntil.delete(nameOf(done.route));
          throw new Unreachable([...errors, failureOf(done.route, done.error)]);
        }
      }
      for (const route of running.keys()) failed(route, "no answer");
      throw new Unreachable(errors);
    } finally {
      clearTimeout(timer);
      asking?.abort();
      for (const call of running.values()) call.hangUp();
    }
  }

  private async send(
    { server, address }: Route,
    request: Request,
    { lane, signal, flowed }: { lane: Lane; signal: AbortSignal; flowed(): void },
  ): ReturnType<Send> {
    const body = concatBytes(Uint8Array.of(WIRE_VERSION), encode(Request, request));
    const rest = framesOf(this.transport.call({ server, address, lane, body, signal }), flowed);
    const { value: first } = await rest.next();
    if (!first) throw new Error("the response was empty");
    if (first.kind === "Problem") throw errorOf(first.value);
    return { first, rest };
  }
}

function nameOf({ server, address, via }: Route): string {
  return `${server} ${address} ${via}`;
}

function failureOf({ address }: Route, cause: unknown): Error {
  return new Error(`${address}: ${cause instanceof Error ? cause.message : cause}`, { cause });
}

function askedWaitMs(error: unknown): number | null {
  if (!(error instanceof Declined) || error.problem.kind !== "Busy") return null;
  return Math.min(error.problem.retry_after_ms, BUSY_WAIT_MAX_MS);
}

/** The longest wait that a server asked for in a failed round, or null if none was busy. */
export function busyMs(error: Unreachable): number | null {
  const asked = declines(error).flatMap((declined) => askedWaitMs(declined) ?? []);
  return asked.length > 0 ? Math.max(...asked) : null;
}

/** The servers' own answers, among the reasons why a round failed. */
export function declines(error: Unreachable): Declined[] {
  return error.errors.map(({ cause }: Error) => cause).filter((cause) => cause instanceof Declined);
}

/** The version error of a failed round, unless some server in it might yet help. */
export function incompatibility(error: Unreachable): Incompatible | undefined {
  const causes = error.errors.map(({ cause }: Error) => cause);
  const helpful = causes.filter((cause) => !(cause instanceof Declined && cause.problem.kind === "UnknownGroup"));
  return helpful.every((cause) => cause instanceof Incompatible) ? helpful.at(-1) : undefined;
}
