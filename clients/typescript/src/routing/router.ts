// Which way each of one client's requests and tails goes, and when. There is no I/O and no clock here.
//
// `docs/spec/protocol.md` has the rule, and `vectors/routes.json` holds both libraries to it.

import { type Cause, Detour, Trouble } from "./detour.js";
import { Request } from "./request.js";
import { Route, STREAK } from "./route.js";
import { type Event, errandLimit, type Outcome, REST, type Span, Step } from "./step.js";

/** Requests that go direct have the home checked sooner, but no more often than this. */
const CHECK_GAP = 1000;
/** Between checks of a dead home, for a user who is not getting through without it. */
const VIGIL: Span = [1000, 4000];

export class Router {
  /** By ascending group. */
  private routes = new Map<number, Route>();
  /** The home is silent or takes no calls, which is so for every group. */
  private away: Detour | null = null;
  /** The group that the one check of the home is under way for. */
  private checking: number | null = null;
  /** The earliest next check for a new request's sake, for one that is stuck, if the home is gone, and in any case. */
  private checkDue = { wanted: 0, stuck: 0, gone: 0, regular: 0 };
  private readonly trouble = new Trouble();

  constructor(
    private readonly hasHome: boolean,
    private readonly outageLimit: number,
  ) {}

  /** Takes a time that never falls, and a uniform `random` below 65,536. The step's `wake` wants a `Tick`. */
  handle(now: number, random: number, group: number, event: Event): Pick<Step, "decisions" | "wake"> {
    const wasAtHome = !this.isAnyAway;
    if (!wasAtHome) this.trouble.goOn(now);
    const step = new Step(now, random, this.trouble.rest(now), group);
    if ((event.type === "Begin" || event.type === "Moved") && !this.routes.has(group))
      this.routes = new Map([...this.routes.set(group, new Route())].sort(([a], [b]) => a - b));
    const route = this.routes.get(group);
    if (route) this.take(step, route, event);
    if (wasAtHome) this.putOffCheck(step);
    // Only what is still waited for after the event may wake the router.
    step.wake = Infinity;
    this.settle(step);
    if (this.isAnyAway) this.trouble.noteAway(now);
    return step;
  }

  deadlineOf(group: number, request: number): number {
    return this.routes.get(group)?.requests.get(request)?.deadline ?? 0;
  }

  /** Whether the requests of `group` go through the home now. */
  isAtHome(group: number): boolean {
    return this.hasHome && !this.away && !this.routes.get(group)?.detour;
  }

  private isAway(route: Route): boolean {
    return (this.away ?? route.detour) !== null;
  }

  private get isAnyAway(): boolean {
    return [...this.routes.values()].some((route) => this.isAway(route));
  }

  private get isAnyStuck(): boolean {
    return [...this.routes.values()].some((route) => route.isStuck);
  }

  private begin(step: Step, route: Route, event: Extract<Event, { type: "Begin" }>): void {
    const kind = event.kind === "Early" ? "Upkeep" : event.kind;
    // With nothing under way the home was not checked, so it gets the benefit of the doubt.
    const hasLapsed = (it: Detour | null) => it && kind !== "Reopen" && step.now >= it.until;
    if (hasLapsed(this.away) && [...this.routes.values()].every((it) => it.requests.size === 0)) this.away = null;
    if (hasLapsed(route.detour) && route.requests.size === 0) route.detour = null;
    const over = route.streak.count - STREAK.free;
    const due = kind === "Reopen" && over > 0 ? step.afterBackoff(over) : step.now;
    const isLeaving = this.hasHome && !route.wasDirect && !route.detour;
    if (isLeaving && (kind === "Reopen" || kind === "Upkeep")) route.turn.draw(step);
    const way = this.hasHome && !this.isAway(route) && kind !== "Direct" ? "Home" : "Direct";
    const request = new Request(step, kind, event.limit ?? Infinity, way, due);
    if (event.kind === "Early" && way === "Home" && route.turn.isFar(step, request)) request.heldAt = Infinity;
    route.requests.set(event.request, request);
    // The server that is called may be a former authority, and the home may know.
    route.wantsCheck ||= kind !== "Reopen";
  }

  private called(step: Step, route: Route, { request: id, way, news }: Extract<Event, { type: "Call" }>): void {
    const request = route.requests.get(id);
    if (news === "Answered") {
      if (request) route.answered(step, request, way);
      [route.detour, this.away] = [route.detour?.afterAnswer(way) ?? null, this.away?.afterAnswer(way) ?? null];
    } else if (request?.way !== way || request.state === "Due") return;
    else if (news === "Silent") {
      request.fallSilent(step);
      if (way === "Home" && route.turn.isFar(step, request)) this.leave(step, "Gone");
    } else if (news === "SentOn" || news === "Congested") {
      if (request.sentOnAt < Infinity) return;
      request.sentOnAt = step.after([0, route.turn.extraSpread]);
      request.sentOnFor = news === "SentOn" ? "Gone" : "Full";
    } else if (news === "Overloaded") {
      // The home's trunk is open, and has room for orders.
      if (way === "Direct" && this.hasHome && request.kind === "Direct") request.kind = "Plain";
      route.overloaded(step, request);
    } else if (news === "Down") request.leaveFor = "Outrun";
    else if ("Heard" in news) {
      request.hear(step.now, news.Heard);
      // The home has only stood still.
      if (request.state === "Open" && way === "Home" && this.away?.isUntried) this.away = null;
    } else {
      route.fail(step, id, request, news.Failed);
      if (way === "Home" && (news.Failed === "Unreachable" || news.Failed === "Crowded")) this.leave(step, "Gone");
    }
  }

  private take(step: Step, route: Route, event: Event): void {
    if (event.type === "Begin") this.begin(step, route, event);
    else if (event.type === "Call") this.called(step, route, event);
    else if (event.type === "End") route.requests.delete(event.request);
    else if (event.type === "Moved") route.relocate(step, event.is_located);
    else if (event.type === "Counted") route.turn.count(event.members);
    else if (event.type === "Hinted") route.restartSearch(step);
    else if (event.type === "Mended") route.detour = null;
    else if (event.type === "Checked" && this.checking === step.group) this.checked(step, route, event.outcome);
    else if (event.type === "Challenged" && route.isLocated && step.now >= route.vouched.due) {
      route.vouched.due = step.now + (1000 << Math.min(route.vouched.count++, 6));
      step.decide({ type: "Vouch" });
    } else if (event.type === "Probed" && route.errand === "Probe") {
      route.errand = null;
      if (event.outcome !== "Answered") route.probeFailed(step);
      else if (route.doubts(step).isSilent) this.leave(step, "Outrun");
      else route.probeAnswered(step);
    } else if (event.type === "Searched" && route.errand === "Search") {
      route.errand = null;
      route.searched(step, event.outcome, event.is_last);
    } else if (event.type === "Forget") {
      route.requests.clear();
      route.runErrands(step);
      if (this.hasHome) route.hangUp(step);
      this.routes.delete(step.group);
      if (this.checking === step.group) this.checking = null;
    }
  }

  private checked(step: Step, route: Route, outcome: Outcome): void {
    this.checking = null;
    this.putOffCheck(step);
    route.homeMayHelp = outcome === "Waiting" || outcome === "Silent";
    const unlessOver = (it: Detour | null, isStuck: boolean) =>
      it && !isStuck && step.now < it.checkedFrom ? it : null;
    if (outcome === "Answered") {
      [this.away, route.detour] = [unlessOver(this.away, this.isAnyStuck), unlessOver(route.detour, route.isStuck)];
      // A check that came too early must not put the return off.
      this.checkDue.regular = Math.min(this.checkDue.regular, (this.away ?? route.detour)?.checkedFrom ?? Infinity);
    } else if (outcome === "Waiting") {
      // An outage of the authority is waited out at the home.
      this.away = this.isAnyStuck ? null : this.away;
      if (route.isStuck && route.detour?.cause !== "Lie") route.detour = null;
    } else if (this.away) step.decide({ type: "Close", way: "Home" });
  }

  private putOffCheck(step: Step): void {
    const [stuck, gone, regular] = [step.after(VIGIL), step.after(step.rest), step.after(REST)];
    this.checkDue = { wanted: step.now + CHECK_GAP, stuck, gone, regular };
  }

  /** Takes the whole client away from its home. */
  private leave(step: Step, cause: Cause): void {
    this.away = new Detour(step, cause);
    step.decide({ type: "Close", way: "Home" });
  }

  /** Decides all that follows from the state and the time. */
  private settle(step: Step): void {
    for (const [group, route] of this.routes) {
      step.group = group;
      route.send(step, this.hasHome, this.away);
      route.runErrands(step);
      const isAway = this.isAway(route);
      route.wantsCheck &&= isAway;
      route.giveUp(
        step,
        this.outageLimit,
        route.wantsCheck || this.checking === group || (isAway && route.homeMayHelp),
      );
      if (this.hasHome && !isAway) route.hangUp(step);
    }
    if (this.checking === null) this.check(step);
  }

  /** One check at a time watches for the home's return. The groups take turns. */
  private check(step: Step): void {
    const [first] = [...this.routes]
      .filter(([, route]) => this.isAway(route) && (route.wantsCheck || route.requests.size > 0))
      .sort(([, a], [, b]) => Number(b.wantsCheck) - Number(a.wantsCheck) || a.checkedAt - b.checkedAt);
    if (!first) return;
    const [group, route] = first;
    const { wanted, stuck, gone, regular } = this.checkDue;
    // A home that has sent its users away itself is alive, and has enough to do.
    const isWatched = [...this.routes.values()].some(
      (it) => it.isStuck && (this.away || it.detour?.cause === "Held" || it.detour?.cause === "Outrun"),
    );
    const isGone = this.away || [...this.routes.values()].some((it) => it.detour?.isForOutage);
    const usual = Math.min(regular, isGone ? gone : Infinity, isWatched ? stuck : Infinity);
    if (!step.hasCome(route.wantsCheck ? wanted : usual)) return;
    [route.wantsCheck, route.checkedAt, this.checking, step.group] = [false, step.now, group, group];
    step.decide({ type: "Check", limit: errandLimit(route.search.rounds) });
  }
}
