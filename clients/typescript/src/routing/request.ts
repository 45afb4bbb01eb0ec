// One request or tail, as the router sees it. A moment that never comes is `Infinity`.

import {
  errandLimit,
  FAILOVER,
  GRACE_MAX,
  HOLD_MAX,
  type Kind,
  PAUSE_MAX,
  SPREAD,
  type Step,
  type Way,
} from "./step.js";

/** A reply that comes at this pace, 32 kbit/s, uses up none of its request's time. */
const BYTES_PER_MS = 4;
/** Bytes that have earned this much are more than statuses. */
const ANSWER_BEGUN = 500;

export class Request {
  state: "Due" | "Sent" | "Open" = "Due";
  /** When it is due, or since when it has been an open tail. */
  at = 0;
  /** From then on its way is doubted, whatever signs of life it gives, since a liar can give any. */
  heldAt = Infinity;
  /** The authority is up, and the home is left if it has not answered by then. */
  leaveAt = Infinity;
  /** The home has sent the tail on, which goes then unless it has moved again. */
  sentOnAt = Infinity;
  sentOnFor: "Gone" | "Full" = "Gone";
  /** Why the home is left, if that comes to it. */
  leaveFor: "Held" | "Outrun" = "Held";
  /** The home has said that it cannot answer, so the authority is not what it waits for. */
  isHomeUnwell = false;
  /** The server is silent, and from then on that is acted on. */
  silentAt = Infinity;
  /** It waits in the authority's line. */
  isInLine = false;
  /** The authority was not found where it was sought. */
  isLost = false;
  /** Ways that have refused it for good. */
  readonly barred = new Set<Way>();
  /** Until then, some server had shown that it might answer. */
  hope = 0;
  /** How often it has been told `Busy`. */
  refusals = 0;
  /** Until then, the home is known to wait for an overloaded authority. */
  excusedUntil = 0;
  private readonly began: number;
  private earned = 0;
  /** How long after a probe the home is left. */
  private grace = 0;

  constructor(
    step: Step,
    public kind: Kind,
    private readonly limit: number,
    public way: Way,
    due: number,
  ) {
    this.began = step.now;
    this.turn(step, way, due);
  }

  get deadline(): number {
    return this.state === "Open" ? Infinity : this.began + this.limit + this.earned;
  }

  /** When half of its time is gone. */
  get halfTime(): number {
    return this.began + Math.floor(Math.min(this.limit, HOLD_MAX) / 2);
  }

  /** Whether it goes by the group's `Turn`. */
  get canWait(): boolean {
    return this.kind === "Reopen" || (this.kind === "Upkeep" && this.way === "Direct");
  }

  /** A request gets a few tries within its time limit, however long the outage. */
  get pauseMax(): number {
    return Math.min(PAUSE_MAX, Math.floor(this.limit / 2));
  }

  /**
   * Starts afresh on `way`, which gets 60 to 70% of the time that is left, a home's grace included. With no limit, a
   * home only stands in.
   */
  turn(step: Step, way: Way, due = step.now): void {
    [this.way, this.state, this.at, this.hope, this.silentAt, this.isLost] = [way, "Due", due, due, Infinity, false];
    const part = (percent: number) =>
      Math.floor((Math.min(Math.max(this.deadline - step.now, 0), HOLD_MAX) * percent) / 100);
    this.grace = way === "Home" ? Math.min(part(20), GRACE_MAX) : 0;
    // An honest home may take long over a page of a gap, so there its grace is extra.
    const sooner = this.kind === "Gap" ? 0 : this.grace;
    if (this.limit < Infinity) this.heldAt = step.after([part(60), part(70)]) - sooner;
    else this.heldAt = way === "Home" ? step.after(FAILOVER) : Infinity;
    [this.leaveAt, this.isHomeUnwell, this.isInLine, this.leaveFor] = [Infinity, false, false, "Held"];
  }

  /** The authority may have come back this moment, so an honest home gets the time to find that out too. */
  giveGrace(step: Step): void {
    // What remains must be enough for a call like the probe.
    const left = Math.max(this.deadline - step.now - errandLimit(0), 0);
    this.heldAt = Infinity;
    if (this.leaveAt === Infinity) this.leaveAt = step.now + (this.isHomeUnwell ? 0 : Math.min(left, this.grace));
  }

  /** Bytes at most double the limit, so that a liar cannot buy time without end. */
  hear(now: number, bytes: number): void {
    const time = this.limit < Infinity ? Math.min(Math.floor(bytes / BYTES_PER_MS), this.limit - this.earned) : 0;
    this.leaveAt += time;
    // A home that is sending the answer waits for no authority, so it has its grace before the probe.
    if (this.earned + time >= ANSWER_BEGUN && this.kind !== "Gap" && this.heldAt > now && this.heldAt < Infinity)
      [this.heldAt, this.grace] = [this.heldAt + this.grace, 0];
    // A home that has held it too long stays in doubt, or a few bytes would end the probe that this began.
    if (this.way === "Direct" || this.heldAt > now) this.heldAt += time;
    [this.earned, this.silentAt, this.sentOnAt] = [this.earned + time, Infinity, Infinity];
    // A home that holds a request could otherwise end each search with a status.
    this.isLost &&= this.way === "Home";
  }

  /** Going direct would gain nothing before `until`, and cost the authority a handshake. */
  excuse(until: number): void {
    [this.excusedUntil, this.heldAt, this.leaveAt] = [
      until,
      Math.max(this.heldAt, until),
      Math.max(this.leaveAt, until),
    ];
  }

  fallSilent(step: Step): void {
    if (this.silentAt === Infinity) this.silentAt = step.after([0, this.way === "Home" ? SPREAD.request : 0]);
  }

  isDoubted(step: Step): boolean {
    return step.hasCome(this.silentAt) || step.hasCome(this.heldAt);
  }

  isFailing(step: Step): boolean {
    return this.way === "Direct" && (this.isLost || this.isDoubted(step));
  }
}
