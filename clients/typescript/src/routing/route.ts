// One group's requests and tails, and the errands that find a way for them.

import { type Cause, Detour } from "./detour.js";
import type { Request } from "./request.js";
import {
  EXCUSE,
  errandLimit,
  FAILOVER,
  type Failure,
  GRACE_MAX,
  HOLD_MAX,
  type Outcome,
  PAUSE_MAX,
  PROBE_GAP,
  type Span,
  type Step,
  type Way,
} from "./step.js";
import { Turn } from "./turn.js";

/** Tails that end within `brief` make a streak. After `free` of them it is slowed, and after `most` the home is left. */
export const STREAK = { brief: 1000, free: 3, most: 10_000 };

/** After so many rounds of all sources that found no other authority. */
function roundGap(rounds: number): Span {
  return [500 << Math.min(rounds, 5), 1000 << Math.min(rounds, 5)];
}

export class Route {
  readonly requests = new Map<number, Request>();
  isLocated = false;
  /** For this group alone. */
  detour: Detour | null = null;
  readonly turn = new Turn();
  /** The last answer came direct, so the user has left the home already. */
  wasDirect = false;
  /** Since a call was answered. All requests share it, or in a long outage each would begin with quick tries again. */
  failures = 0;
  streak = { count: 0, began: 0 };
  errand: "Probe" | "Search" | null = null;
  /** `hasHope`: a source of the latest round may answer later. */
  search = { source: 0, rounds: 0, due: 0, hasHope: false };
  /** How many have failed in a row, and the earliest next for a silent home and for one that says to wait. */
  probes = { failed: 0, silentDue: 0, heldDue: 0 };
  /** Signatures fetched for the home, and the earliest next. */
  vouched = { count: 0, due: 0 };
  wantsCheck = false;
  checkedAt = 0;
  homeMayHelp = false;
  /** A request has no way but direct, and is not getting through. */
  isStuck = false;
  /** How often in a row the authority has turned a call away, and when the next may go. */
  private crowded = { count: 0, due: 0 };
  /** A search has found the authority, or no other, since a call was last answered. */
  private hasSearched = false;
  /** When the authority was first said to be overloaded, unless a call has been answered since. */
  private excusedSince: number | null = null;
  private isConnected = false;
  /** The group has left an authority that failed a probe, and the home has not answered since. */
  private hasOutrunHome = false;

  get all(): Request[] {
    return [...this.requests.values()];
  }

  answered(step: Step, request: Request, way: Way): void {
    [request.way, request.state, request.at, request.isLost] = [way, "Open", step.now, false];
    [request.heldAt, request.silentAt, request.leaveAt, this.failures] = [Infinity, Infinity, Infinity, 0];
    if (way === "Home") [this.probes, this.vouched.count] = [{ failed: 0, silentDue: 0, heldDue: 0 }, 0];
    [this.hasSearched, this.excusedSince] = [false, null];
    this.turn.clear();
    this.wasDirect = way === "Direct";
    if (way === "Direct") this.crowded = { count: 0, due: 0 };
    this.hasOutrunHome &&= way !== "Home";
    if (!this.all.some(({ isLost }) => isLost)) this.restartSearch(step);
  }

  overloaded(step: Step, request: Request): void {
    request.isInLine = request.way === "Direct";
    this.excusedSince ??= step.now;
    // A line is unsigned, and may be a former authority's.
    const isBelieved = request.way === "Home" || this.hasSearched;
    if (isBelieved && step.now < this.excusedSince + HOLD_MAX) request.excuse(step.now + EXCUSE);
  }

  fail(step: Step, id: number, request: Request, failure: Failure): void {
    const { way, state, at, pauseMax } = request;
    let due = step.now;
    if (typeof failure === "object") {
      const isExcused = way === "Home" && step.now < request.excusedUntil;
      due = step.afterBackoff(++request.refusals, pauseMax) + Math.min(failure.Busy, (isExcused ? 2 : 1) * PAUSE_MAX);
      if (isExcused) {
        // The next try has the time to bring a new word, or the answer.
        request.excuse(due + errandLimit(0));
        request.excusedUntil = 0;
      }
    } else if (failure === "Crowded" && way === "Direct") {
      this.turn.draw(step);
      this.wantsCheck = true;
      // A crowd that came back sooner would leave the authority no time for those whom it has let in.
      const gap = 4000 << Math.min(this.crowded.count, 3);
      if (step.now >= this.crowded.due)
        this.crowded = { count: this.crowded.count + 1, due: step.after([gap, 2 * gap]) };
    } else if (failure === "Declined" || failure === "Lied") request.barred.add(way);
    else if (failure === "Disowned") request.barred.add("Home").add("Direct");
    else due = step.afterBackoff(++this.failures, pauseMax);
    [request.state, request.at, request.silentAt, request.isInLine] = ["Due", due, Infinity, false];
    if (way === "Direct") this.turn.called(step);
    if (typeof failure === "object" || failure === "Unavailable" || failure === "Crowded") request.hope = due;
    else if (way === "Direct") request.isLost = true;
    // A home holds requests through the authority's outages, so this one is its own.
    if (way === "Home" && failure === "Unavailable") {
      if (request.heldAt < Infinity) request.heldAt = Math.min(request.heldAt, step.after(FAILOVER));
      request.isHomeUnwell = true;
      // Such a home finds no other authority either, so the search goes on.
      request.isLost ||= this.probes.failed > 0;
      // It may have died with the former authority, so it is worth no more than a silent one.
      if (this.hasOutrunHome) this.probes.heldDue = Math.min(this.probes.heldDue, this.probes.silentDue);
      // A home that only waits for the authority does not say so, and this one may never come back.
      if (this.probes.failed > 0)
        this.probes.heldDue = Math.min(this.probes.heldDue, step.after(roundGap(this.probes.failed)));
    }
    let cause: Cause | null = failure === "Behind" || failure === "Declined" ? "Fault" : null;
    if (failure === "CutOff") cause = "Gone";
    if (failure === "Congested") cause = "Full";
    if (failure === "Lied") cause = "Lie";
    if (state === "Open") {
      this.requests.delete(id);
      const { count, began } = this.streak;
      const goesOn = count > 0 && step.now < at + STREAK.brief;
      this.streak = goesOn ? { count: count + 1, began } : { count: 1, began: step.now };
      if (goesOn && count >= STREAK.free && step.now > began + STREAK.most) cause ??= "Fault";
    }
    if (way !== "Home" || !cause) return;
    this.detour = new Detour(step, cause);
    // A home that is cut off or full tells all its users at once, so they keep their turns.
    if (cause !== "Gone" && cause !== "Full") this.turn.clear();
  }

  private leave(detour: Detour): void {
    this.detour = detour;
    this.turn.clear();
  }

  relocate(step: Step, isLocated: boolean): void {
    for (const request of this.all) {
      if (request.state === "Open") continue;
      request.barred.delete("Direct");
      if (request.way === "Direct") request.turn(step, "Direct");
      else if (request.isLost && request.silentAt === Infinity) [request.state, request.at] = ["Due", step.now];
      request.isLost = false;
    }
    this.hasOutrunHome ||= this.isLocated && this.probes.failed > 0;
    this.probes.failed = Math.min(this.probes.failed, 1);
    // What the home itself has said is no reason to doubt it sooner.
    if (this.errand === "Search") this.probes = { failed: 0, silentDue: 0, heldDue: 0 };
    [this.isLocated, this.failures] = [isLocated, 0];
    [this.hasSearched, this.crowded] = [this.errand === "Search", { count: 0, due: 0 }];
    this.restartSearch(step);
  }

  restartSearch(step: Step): void {
    if (this.errand === "Search") this.cancel(step);
    this.search = { source: 0, rounds: 0, due: 0, hasHope: false };
  }

  /** The authority has answered a probe for a home that holds requests. */
  probeAnswered(step: Step): void {
    [this.probes.failed, this.probes.heldDue] = [0, step.now + GRACE_MAX];
    for (const request of this.all) if (request.way === "Home" && step.hasCome(request.heldAt)) request.giveGrace(step);
  }

  /** The authority cannot be reached from here either, so it may be somewhere else by now. */
  probeFailed(step: Step): void {
    const failed = this.probes.failed + 1;
    this.turn.called(step);
    this.probes = { failed, silentDue: step.afterBackoff(failed), heldDue: step.after(PROBE_GAP) };
    for (const request of this.all) if (request.isDoubted(step)) request.isLost = true;
  }

  searched(step: Step, outcome: Outcome, isLast: boolean): void {
    const { search } = this;
    search.hasHope ||= outcome === "Waiting" || outcome === "Silent";
    search.source = isLast ? 0 : search.source + 1;
    if (!isLast) return;
    this.hasSearched = true;
    this.turn.searched(step);
    const gap = roundGap(search.rounds++);
    search.due = this.isLocated ? step.after(gap) : step.afterBackoff(search.rounds);
    for (const request of this.all) {
      request.isLost &&= request.way === "Direct";
      if (request.kind === "Direct" && !this.isLocated) request.kind = "Plain";
    }
  }

  /** Whether the home is silent, and whether it has held a request for too long. */
  doubts(step: Step): { isSilent: boolean; isHeld: boolean } {
    const atHome = this.all.filter((it) => it.way === "Home" && step.hasCome(this.turn.toCall(it)));
    const haveCome = (moment: "silentAt" | "heldAt") => atHome.filter((it) => step.hasCome(it[moment])).length > 0;
    return { isSilent: haveCome("silentAt"), isHeld: haveCome("heldAt") };
  }

  /** Sends each request that is due the way that it should go now. `away` is the whole client's. */
  send(step: Step, hasHome: boolean, away: Detour | null): void {
    const [sentOn] = this.all.filter((it) => it.sentOnAt < Infinity).sort((a, b) => a.sentOnAt - b.sentOnAt);
    if (sentOn && step.hasCome(sentOn.sentOnAt) && !this.detour) this.leave(new Detour(step, sentOn.sentOnFor));
    const [late] = this.all.filter((it) => it.leaveAt < Infinity).sort((a, b) => a.leaveAt - b.leaveAt);
    if (late && step.hasCome(late.leaveAt) && !this.detour) this.leave(new Detour(step, late.leaveFor));
    const left = this.detour ?? away;
    const usual = hasHome && !left ? "Home" : "Direct";
    this.isStuck = false;
    for (const [id, request] of this.requests) {
      // Another request's lateness is no fault of a tail, whose own would show in a spot check.
      const isKept = this.detour ? !away && this.detour.cause === "Held" : away?.isUntried;
      const stays = request.way === usual || (request.way === "Home" && isKept);
      if (step.hasCome(request.deadline)) this.end(step, id, "Fail");
      else if (request.state === "Open" && !stays) this.end(step, id, "Reopen");
      if (request.state === "Open" || !this.requests.has(id)) continue;
      if (request.kind === "Direct" && this.isLocated && request.isFailing(step)) request.kind = "Plain";
      const way = request.kind === "Direct" || request.barred.has("Home") ? "Direct" : usual;
      if (way === "Direct" && request.way === "Home" && request.state === "Sent" && this.turn.isFar(step, request))
        step.decide({ type: "Recall", request: id });
      if (way !== request.way) request.turn(step, way);
      const ownTurn = way === "Direct" ? this.turn.toCall(request) : 0;
      if (request.state === "Due") {
        // All requests share the wait, or each new one would dial at once.
        const isCrowded = way === "Direct" && step.now < this.crowded.due;
        const due = isCrowded ? Math.max(request.at, this.crowded.due) : request.at;
        if (isCrowded && this.hasSearched) request.excuse(due + EXCUSE);
        const turn = Math.max(left?.turnOf(request.kind) ?? 0, ownTurn);
        const isBlocked = way === "Direct" && (!this.isLocated || request.barred.has(way));
        const isItsTurn = step.hasCome(turn);
        request.hope = Math.max(request.hope, turn);
        request.isLost ||= isBlocked && isItsTurn;
        if (!isBlocked && isItsTurn && step.hasCome(due)) {
          request.state = "Sent";
          this.isConnected ||= way === "Direct";
          step.decide({ type: "Send", request: id, way });
        }
      }
      const isKeptOut = ownTurn > 0 || (way === "Direct" && this.crowded.count > 0);
      if (request.isFailing(step) || request.isInLine || isKeptOut) this.isStuck = true;
    }
  }

  /** Begins the errand that is needed, or ends one that no longer is. */
  runErrands(step: Step): void {
    const { isSilent, isHeld } = this.doubts(step);
    const { probes, search } = this;
    const isProbeDue =
      !this.errand && ((isSilent && step.hasCome(probes.silentDue)) || (isHeld && step.hasCome(probes.heldDue)));
    if (isProbeDue && !this.isLocated) this.probeFailed(step);
    const lost = this.all.filter((it) => it.isLost || (it.state !== "Open" && it.isFailing(step)));
    const isLost = lost.filter((it) => step.hasCome(this.turn.toSearch(it))).length > 0;
    if (this.errand && !(this.errand === "Search" ? isLost : isSilent || isHeld)) this.cancel(step);
    if (!isLost) search.source = 0;
    if (!this.errand && isLost && step.hasCome(search.due)) {
      if (search.source === 0) [search.hasHope, this.wantsCheck] = [false, true];
      this.errand = "Search";
      // A link's first hint is the authority. A crowd that left its line would swamp the other hints too.
      const isPatient = search.source === 0 && !this.isLocated;
      const until = isPatient ? this.all.reduce((first, it) => Math.min(first, it.halfTime), Infinity) : 0;
      const limit = errandLimit(search.rounds);
      step.decide({ type: "Search", source: search.source, limit, line_limit: Math.max(limit, until - step.now) });
    } else if (isProbeDue && this.isLocated) {
      // Also one that is dropped has cost the authority a handshake. One for a silence does not count, since the
      // home can have it dropped at will.
      if (isHeld) probes.heldDue = step.after(PROBE_GAP);
      [this.errand, this.isConnected] = ["Probe", true];
      step.decide({ type: "Probe", limit: errandLimit(probes.failed) });
    }
  }

  /** Ends the requests that no server can help. Only between rounds of the search. */
  giveUp(step: Step, outageLimit: number, homeMayHelp: boolean): void {
    if (this.errand || this.search.hasHope) return;
    for (const [id, { way, isLost, state, barred, hope }] of this.requests) {
      if (way !== "Direct" || !isLost || state === "Sent" || (homeMayHelp && !barred.has("Home"))) continue;
      if (barred.has("Direct") || step.hasCome(hope + outageLimit)) this.end(step, id, "Fail");
    }
  }

  /** For a group that goes through the home. */
  hangUp(step: Step): void {
    if (!this.isConnected || this.errand === "Probe" || this.all.some(({ way }) => way === "Direct")) return;
    this.isConnected = false;
    step.decide({ type: "Close", way: "Direct" });
  }

  private end(step: Step, request: number, type: "Fail" | "Reopen"): void {
    this.requests.delete(request);
    step.decide({ type, request });
  }

  private cancel(step: Step): void {
    this.errand = null;
    step.decide({ type: "Cancel" });
  }
}
