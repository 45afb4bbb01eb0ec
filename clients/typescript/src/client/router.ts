// Which way a request goes.
//
// It goes through the user's home, which holds it through outages and carries it across handoffs. It also goes direct,
// after a random wait, if the home is silent, refuses it or lies, or says nothing but "wait" for most of the time
// limit. Going direct means calling the last tenure's server, and asking every source for the chain if that fails.

import { Lie } from "../lie.js";
import type { Lane } from "../net/transport.js";
import { LIMITS } from "../rules/limits.js";
import type { Request } from "../wire/requests.js";
import type { Key } from "../wire/state.js";
import type { Directory, User } from "./directory.js";
import {
  askedWaitMs,
  causes,
  Full,
  Incompatible,
  incompatibility,
  isDeclined,
  Refused,
  Stopped,
  Unreachable,
  Withheld,
} from "./errors.js";
import { type Connection, failureAt, type Link } from "./link.js";
import { backoffMs, Pulse, race, sleep } from "./timing.js";

/** Users whose home has died go direct at random moments within this long. Sources are asked no more often. */
const SPREAD_MS = 500;
/** A longer time limit does not make a user trust "wait" any longer. */
const HELD_MAX_MS = 60_000;
/** How long requests go direct first, after a home that failed and after one that will not mend by itself. */
const HOME_REST_MS = { failed: 30_000, lasting: 600_000 };

/** One try at a request. `accept` throws for a false answer, and gives null if the group has moved on meanwhile. */
export type Attempt<T> = (via: Key | null) => { request: Request; accept(connection: Connection): Promise<T | null> };

/** The answer that came first. Its call stays open until `hangUp`. */
export interface Won<T> extends Connection {
  readonly value: T;
  readonly isViaHome: boolean;
}

/** What one group's requests share. */
export class Router {
  homeRestsUntil = Number.NEGATIVE_INFINITY;
  /** Failed calls since the last answer, so that a new request in an outage does not begin with quick tries. */
  failures = 0;

  constructor(
    readonly user: User,
    readonly directory: Directory,
  ) {}

  get isHomeResting(): boolean {
    return performance.now() < this.homeRestsUntil;
  }

  restHome(cause?: unknown): void {
    const isLasting = isFinal(cause) || cause instanceof Withheld || isDeclined(cause, "NotRegistered");
    const until = performance.now() + (isLasting ? HOME_REST_MS.lasting : HOME_REST_MS.failed);
    this.homeRestsUntil = Math.max(this.homeRestsUntil, until);
  }

  exchange<T>(lane: Lane, signal: AbortSignal, attempt: Attempt<T>): Promise<Won<T>> {
    return new Exchange(this, lane, attempt).run(signal);
  }
}

/** How one request has fared through the home, or direct. */
class Way {
  readonly pulse = new Pulse();
  /** Why its last call failed. Empty if it has not been tried. */
  errors: readonly Error[] = [];
  /** Whether only a longer chain could help. */
  isHopeless = false;
  /** Settles at the first failure that waiting will not mend, with whether a server refused or lied. */
  readonly failed: Promise<{ isAnswered: boolean }>;
  fail!: (how: { isAnswered: boolean }) => void;

  constructor() {
    this.failed = new Promise((resolve) => {
      this.fail = resolve;
    });
  }
}

class Exchange<T> {
  private readonly began = performance.now();
  /** The part of the time limit for which any way is waited for alone, counted from the start. */
  private readonly share = 3 / 5 + Math.random() / 4;
  private readonly home = new Way();
  private readonly direct = new Way();
  private sourceErrors: readonly Error[] = [];
  private failures = 0;
  /** Both ways may get an answer in the same moment, and only one is handed on. */
  private readonly answers: Won<T>[] = [];

  constructor(
    private readonly router: Router,
    private readonly lane: Lane,
    private readonly attempt: Attempt<T>,
  ) {}

  async run(signal: AbortSignal): Promise<Won<T>> {
    const { router } = this;
    const { home, timeLimitMs } = router.user;
    const isHomeFirst = !router.isHomeResting;
    const byHome = async (home: Link, signal: AbortSignal) => {
      if (!isHomeFirst) await this.untilFailing(this.direct, router.directory.authority, signal);
      return this.keepAsking(this.home, home, () => false, signal);
    };
    const direct = async (signal: AbortSignal) => {
      if (home && isHomeFirst && !(await this.untilFailing(this.home, home, signal))?.isAnswered) {
        await sleep(Math.min(SPREAD_MS, timeLimitMs / 8) * Math.random(), signal);
      }
      return this.goDirect(signal);
    };
    let won: Won<T> | null = null;
    try {
      won = await race(
        (signal): Promise<Won<T> | null>[] => [...(home ? [byHome(home, signal)] : []), direct(signal)],
        timeLimitMs,
        signal,
      );
    } finally {
      for (const answer of this.answers) if (answer !== won) answer.hangUp();
    }
    if (!won) throw this.failure();
    router.failures = 0;
    if (!won.isViaHome && this.home.errors.length > 0) router.restHome(this.home.errors[0]?.cause);
    return won;
  }

  /** Returns once `way` has failed, has been silent for longer than a failover takes, or has held the request too long. */
  private untilFailing(way: Way, link: Link | null, signal: AbortSignal) {
    const limits = { periodMs: LIMITS.statusPeriodMs * 1.5, marginMs: link?.marginMs(this.lane) ?? 0 };
    const limitMs = Math.min(this.router.user.timeLimitMs, HELD_MAX_MS);
    // A server that lies cannot hold its user for good, and a shorter outage costs the others no connection.
    const held = async (signal: AbortSignal) => {
      await sleep(Math.max(0, this.began + limitMs * this.share - performance.now()), signal);
      return { isAnswered: true };
    };
    return race((signal) => [way.pulse.watch(way.failed, limits, signal), held(signal)], Infinity, signal);
  }

  private async goDirect(signal: AbortSignal): Promise<Won<T>> {
    const { directory } = this.router;
    for (;;) {
      const { tenure, authority } = directory;
      const hasMoved = () => directory.tenure !== tenure || directory.authority !== authority;
      const search = async (signal: AbortSignal) => {
        if (authority) await this.untilFailing(this.direct, authority, signal);
        return this.search(hasMoved, signal);
      };
      const asking = (signal: AbortSignal) =>
        authority ? [this.keepAsking(this.direct, authority, hasMoved, signal)] : [];
      const won = await race((signal) => [...asking(signal), search(signal)], Infinity, signal);
      if (won) return won;
      this.home.isHopeless = this.direct.isHopeless = false;
      this.direct.errors = this.sourceErrors = [];
    }
  }

  /** Asks every source for the chain until the authority `hasMoved`. Throws if none knows better and no way is left. */
  private async search(hasMoved: () => boolean, signal: AbortSignal): Promise<null> {
    const { directory, user } = this.router;
    while (!hasMoved()) {
      const heard = async (signal: AbortSignal) => {
        const errors = await directory.askSources(hasMoved);
        if (hasMoved() || signal.aborted) return;
        this.sourceErrors = errors;
        const isOver = directory.usable ? this.direct.isHopeless : incompatibility(errors);
        if (isOver && (!user.home || this.home.isHopeless)) throw this.failure();
        await sleep(Infinity, signal);
      };
      await race((signal) => [heard(signal)], Math.max(SPREAD_MS, (performance.now() - this.began) / 4), signal);
    }
    return null;
  }

  /** Gives null once the authority `hasMoved`. A server that lied is not asked twice. */
  private async keepAsking(way: Way, link: Link, hasMoved: () => boolean, signal: AbortSignal): Promise<Won<T> | null> {
    const [{ router, lane }, isViaHome] = [this, way === this.home];
    if (way.errors.length === 0) way.errors = [failureAt(link.addresses.join(), "no answer")];
    while (!hasMoved()) {
      const { request, accept } = this.attempt(isViaHome ? link.server : null);
      let isAnswered = false;
      try {
        const won = await link.call(request, { lane, pulse: way.pulse, signal }, async (connection) => {
          isAnswered = true;
          // Another replica may know the group already.
          const { first, address } = connection;
          if (first.kind === "Problem" && first.value.kind === "UnknownGroup") link.avoid(address);
          const value = await accept(connection);
          signal.throwIfAborted();
          if (value === null) return connection.hangUp();
          this.answers.push({ ...connection, value, isViaHome });
          return this.answers.at(-1);
        });
        if (won) return won;
      } catch (error) {
        if (signal.aborted || !(error instanceof Unreachable)) throw error;
        const [reasons, askedMs] = [causes(error.errors), askedWaitMs(error.errors)];
        way.errors = error.errors;
        way.isHopeless = reasons.every(isHopeless);
        if (askedMs === null && !reasons.some((it) => isDeclined(it, "Unavailable"))) way.fail({ isAnswered });
        if (reasons.every(isFinal)) await sleep(Infinity, signal);
        // An outage is the same for all of a group's requests, and a full queue is not.
        const failures = isAnswered ? ++this.failures : ++router.failures;
        const pauseMs = backoffMs(failures, router.user.timeLimitMs, askedMs ?? 0);
        Object.assign(way.pulse, new Pulse(), askedMs === null ? {} : { at: performance.now() + pauseMs });
        await sleep(pauseMs, signal);
      }
    }
    return null;
  }

  private failure(): Error {
    // Once the chain is known, a source's failure is not what stands in the way.
    const { home, direct, sourceErrors } = this;
    const errors = [...home.errors, ...(this.router.directory.usable ? direct.errors : sourceErrors)];
    if (causes(errors).some((cause) => isDeclined(cause, "Stopped"))) return new Stopped();
    if (causes(errors).some((cause) => isDeclined(cause, "Full"))) return new Full();
    return incompatibility(errors) ?? new Unreachable(errors);
  }
}

/** A lie, or the authority's word that the user has another home, which is the only refusal that a way meets. */
function isFinal(cause: unknown): boolean {
  return cause instanceof Lie || cause instanceof Refused;
}

function isHopeless(cause: unknown): boolean {
  return isFinal(cause) || cause instanceof Incompatible || isDeclined(cause, "Stopped") || isDeclined(cause, "Full");
}
