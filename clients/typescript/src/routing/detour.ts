// A time away from the home.

import { type Kind, REST, SPREAD, type Span, type Step, share, type Way } from "./step.js";

/** How long a home is left alone after a fault that waiting is unlikely to mend. */
const LONG_REST: Span = [600_000, 660_000];
/** A home that was gone is left alone for about as long again, but at least so long. */
const REST_MIN = 2000;

/**
 * `Gone`: it takes no calls, is silent or is cut off, and so has failed all its users at once. `Outrun`: it was
 * silent, or said that the authority is down, when that answered a probe.
 * `Full`: it has sent users on. `Held`: it has held a request for too long.
 */
export type Cause = "Gone" | "Full" | "Outrun" | "Held" | "Fault" | "Lie";

export class Detour {
  /** From then on, a user with nothing under way goes back with no check. */
  readonly until: number;
  /** No check takes the user back sooner, unless the authority cannot be reached without the home. */
  readonly checkedFrom: number;
  /** Until the authority has answered: the step in which a crowd left, which draws this user's turn. */
  private crowd: Step | null;

  constructor(
    step: Step,
    readonly cause: Cause,
  ) {
    this.until = step.after(cause === "Lie" ? LONG_REST : REST);
    this.checkedFrom = this.isForOutage ? step.after(step.rest) : this.until;
    this.crowd = cause === "Gone" || cause === "Full" ? step : null;
  }

  /** A home that was only late makes up for it by answering first. */
  afterAnswer(way: Way): Detour | null {
    if (way === "Home") return this.cause === "Outrun" || this.cause === "Held" ? null : this;
    // The connection is there, so the others need not wait their turn.
    this.crowd = null;
    return this;
  }

  /** Whether it is likely to end by itself, and soon. */
  get isForOutage(): boolean {
    return this.cause === "Gone" || this.cause === "Outrun";
  }

  /** Whether nothing shows yet that the authority would do better. */
  get isUntried(): boolean {
    return this.crowd !== null;
  }

  turnOf(kind: Kind): number {
    return this.crowd ? this.crowd.now + share(kind === "Reopen" ? SPREAD.tail : SPREAD.request, this.crowd.random) : 0;
  }
}

/** How long the home has been in trouble. That ends once the user has been back for a whole rest. */
export class Trouble {
  private since = 0;
  private lastAway = -Infinity;

  noteAway(now: number): void {
    [this.since, this.lastAway] = [this.began(now), now];
  }

  /**
   * How long to leave a home alone that is gone: half to all of the trouble so far. So its users come back about as
   * slowly as they left, and ever more rarely to one that comes and goes.
   */
  rest(now: number): Span {
    const least = Math.min(Math.max(Math.floor((now - this.began(now)) / 2), REST_MIN), REST[0]);
    return [least, 2 * least];
  }

  /** The user was away until `now`. */
  goOn(now: number): void {
    this.lastAway = now;
  }

  private began(now: number): number {
    return now < this.lastAway + REST[1] ? this.since : now;
  }
}
