// What the router is told, what it decides, and what one step of it works with. Times are whole milliseconds.

export type Way = "Home" | "Direct";
/**
 * A `Gap` is a page that a session reads by itself. A `Reopen` is a tail's, which nobody waits for. So is `Upkeep`, a
 * spot check or the test of a silent tail, once the home is left. A `Direct` request avoids the home while
 * it can. `Early` is the more frequent `Upkeep` of a tail that looks live: if a home holds those of a crowd, only a few
 * go around it.
 */
export type Kind = "Plain" | "Gap" | "Reopen" | "Upkeep" | "Early" | "Direct";
/** `Unreachable`: no replica took a connection. `Crowded`: one turned it away.
 * `Behind`: it lacks part of the chain, or its tail is too late. `Declined`: its own no. */
export type Failure =
  | { Busy: number }
  | "Unavailable"
  | "Unreachable"
  | "Crowded"
  | "Behind"
  | "CutOff"
  | "Congested"
  | "Declined"
  | "Lied"
  | "Disowned";
/** Of a probe, a check or a call to a source. */
export type Outcome = "Answered" | "Waiting" | "Silent" | "Failed";

/**
 * Of a call. An answered request is an open tail until its `End`. Of a way that it has left, only an answer counts.
 * `SentOn`: the home has told an open tail that it is cut off. `Congested`: that its link is full. `Heard` takes either
 * back. `Down`: the home says that a request waits because it cannot reach the authority.
 */
export type News =
  "Silent" | { Heard: number } | { Failed: Failure } | "Answered" | "Overloaded" | "SentOn" | "Congested" | "Down";

/** What has happened to one group. It is not located until it has `Moved`. */
export type Event =
  | { type: "Tick" | "Challenged" | "Hinted" | "Mended" | "Forget" }
  | { type: "Begin"; request: number; kind: Kind; limit: number | null }
  | { type: "Call"; request: number; way: Way; news: News }
  | { type: "End"; request: number }
  | { type: "Moved"; is_located: boolean }
  | { type: "Counted"; members: number }
  | { type: "Probed" | "Checked"; outcome: Outcome }
  | { type: "Searched"; outcome: Outcome; is_last: boolean };

/**
 * `Send` drops the request's other calls, but one to the home goes on beside a direct one, and the first answer wins.
 * `Recall` drops them all, until it is sent again.
 * A probe and a search are a group's errands. It has one at a time, which `Cancel` drops. A source that has the user
 * in line is waited for up to `line_limit`.
 */
export type Decision =
  | { type: "Send"; request: number; way: Way }
  | { type: "Recall" | "Fail" | "Reopen"; request: number }
  | { type: "Probe" | "Check"; limit: number }
  | { type: "Search"; source: number; limit: number; line_limit: number }
  | { type: "Cancel" | "Vouch" }
  | { type: "Close"; way: Way };

/** A wait that is drawn evenly from the first number up to the second. */
export type Span = readonly [number, number];

/** Users whose home has failed them all at once call the authority within this long. Their tails take longer. */
export const SPREAD = { request: 500, tail: 2000 };
/** How long a home is left alone after a failure, and then between checks. */
export const REST: Span = [30_000, 60_000];
/** Between probes on behalf of a home that only says to wait. */
export const PROBE_GAP: Span = [60_000, 120_000];
/** The longest pause between two tries, and the most that a busy server may add to it. */
export const PAUSE_MAX = 5000;
/** How long a home that cannot answer is given to elect a leader. */
export const FAILOVER: Span = [1500, 2000];
/** A longer time limit does not make a user wait for one server any longer. */
export const HOLD_MAX = 60_000;
/** How long the authority's word that it is overloaded excuses a home. */
export const EXCUSE = 5000;
/** The most that a home is given to answer once the authority is known to be up. */
export const GRACE_MAX = 5000;

/** It grows, or a server that is slow for everyone would only ever see calls that are given up. */
export function errandLimit(failures: number): number {
  return 2000 << Math.min(failures, 3);
}

/** The most that the pause after so many failures in a row may be. */
export function backoffLimit(failures: number, most = PAUSE_MAX): number {
  return Math.min(20 * 2 ** Math.max(failures - 1, 0), most);
}

export function share(whole: number, random: number): number {
  return Math.floor((whole * random) / 65_536);
}

export class Step {
  readonly decisions: [group: number, Decision][] = [];
  wake = Infinity;

  /** `rest` is how long to leave a home alone that is gone. `group` is the one that decisions are for. */
  constructor(
    readonly now: number,
    readonly random: number,
    readonly rest: Span,
    public group: number,
  ) {}

  decide(decision: Decision): void {
    this.decisions.push([this.group, decision]);
  }

  /** Whether `moment` has come. If not, the router is woken then. */
  hasCome(moment: number): boolean {
    if (moment > this.now) this.wake = Math.min(this.wake, moment);
    return moment <= this.now;
  }

  after([least, most]: Span): number {
    return this.now + least + share(most - least, this.random);
  }

  afterBackoff(failures: number, most?: number): number {
    const limit = backoffLimit(failures, most);
    // The last fifth of the longest pause is left for the try. Cutting both ends keeps the mean.
    const cut = Math.max(limit - (PAUSE_MAX * 4) / 5, 0);
    return this.after([cut, limit - cut]);
  }
}
