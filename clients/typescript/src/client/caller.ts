// One round of a request: which address is asked when.

import { concatBytes } from "@noble/hashes/utils.js";
import { type Frames, framesOf, type Lane, type Server, type Transport } from "../net/transport.js";
import { encode } from "../wire/bcs.js";
import type { Frame } from "../wire/frames.js";
import { Request } from "../wire/requests.js";
import { type Key, VERSION } from "../wire/state.js";
import { Declined, Unreachable } from "./errors.js";
import { within } from "./timing.js";

/** How long an address may be silent before the next is asked too. */
const HEDGE_MS = { live: 400, history: 5000 };
/** A page that has begun to come may stand still this long. A second copy would share the reader's link. */
const PAGE_STALL_MS = 10_000;
/** How long an address that failed is asked last. */
const DEMOTION_MS = 30_000;

/** One way to get an answer. `via` is set if the server is asked as the user's home. */
export interface Route {
  readonly server: Key;
  readonly address: string;
  readonly via: Key | null;
}

/** Sends a request along a route. It gives the first frame, and throws `Declined` for a `Problem`. */
export type Send = (request: Request) => Promise<{ first: Frame; rest: Frames }>;

export interface Round<T> {
  readonly routes: readonly Route[];
  readonly lane: Lane;
  readonly limitMs: number;
  readonly signal: AbortSignal;
  /** Asks and verifies. If it throws, the next route is tried. */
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

  constructor(private readonly transport: Transport) {}

  routes(server: Server, via: Key | null): Route[] {
    return this.transport.addresses(server).map((address) => ({ server: server.server, address, via }));
  }

  demote(route: Route): void {
    const now = Date.now();
    for (const [name, until] of this.demotedUntil) if (until <= now) this.demotedUntil.delete(name);
    this.demotedUntil.set(nameOf(route), now + DEMOTION_MS);
  }

  /** Tries the routes in order, without waiting on a silent one. Throws `Unreachable` if none succeeds. */
  async race<T>({ routes, lane, limitMs, signal, attempt }: Round<T>): Promise<Won<T>> {
    const rank = (route: Route) => Math.max(this.demotedUntil.get(nameOf(route)) ?? 0, start);
    const start = Date.now();
    const waiting = routes.toSorted((a, b) => rank(a) - rank(b));
    const running = new Map<
      Route,
      { hangUp(): void; outcome: Promise<{ route: Route } & ({ value: T } | { error: unknown })> }
    >();
    const errors: Error[] = [];
    const failed = (route: Route, cause: unknown) => {
      this.demote(route);
      errors.push(new Error(`${route.address}: ${cause instanceof Error ? cause.message : cause}`, { cause }));
    };
    const deadline = performance.now() + limitMs;
    let flowedAt = Number.NEGATIVE_INFINITY;
    const flowed = () => {
      if (lane === "history") flowedAt = performance.now();
    };
    // A server that only drips a page is gone around once half the time is up.
    const isFlowing = () => performance.now() < Math.min(flowedAt + PAGE_STALL_MS, deadline - limitMs / 2);
    try {
      while (waiting.length + running.size > 0 && performance.now() < deadline) {
        const next = running.size > 0 && isFlowing() ? undefined : waiting.shift();
        if (next) {
          const controller = new AbortController();
          const call = { lane, signal: controller.signal, flowed };
          const outcome = attempt((request) => this.send(next, request, call), next).then(
            (value) => ({ route: next, value }),
            (error: unknown) => ({ route: next, error }),
          );
          running.set(next, { hangUp: () => controller.abort(), outcome });
        }
        const waitMs = Math.min(waiting.length > 0 ? HEDGE_MS[lane] : limitMs, deadline - performance.now());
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
        failed(done.route, done.error);
      }
      for (const route of running.keys()) failed(route, "no answer");
      throw new Unreachable(errors);
    } finally {
      for (const call of running.values()) call.hangUp();
    }
  }

  private async send(
    { server, address }: Route,
    request: Request,
    { lane, signal, flowed }: { lane: Lane; signal: AbortSignal; flowed(): void },
  ): ReturnType<Send> {
    const body = concatBytes(Uint8Array.of(VERSION), encode(Request, request));
    const rest = framesOf(this.transport.call({ server, address, lane, body, signal }), flowed);
    const { value: first } = await rest.next();
    if (!first) throw new Error("the response was empty");
    if (first.kind === "Problem") throw new Declined(first.value);
    return { first, rest };
  }
}

function nameOf({ server, address, via }: Route): string {
  return `${server} ${address} ${via}`;
}

/** The servers' own answers, among the reasons why a round failed. */
export function declines(error: Unreachable): Declined[] {
  return error.errors.map(({ cause }: Error) => cause).filter((cause) => cause instanceof Declined);
}
