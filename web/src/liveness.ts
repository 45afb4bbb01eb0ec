// Whether what is on screen is current. The tail is green only while nothing that the page knows says otherwise.

import { type Event, type Session, Stopped, Unreachable } from "guildhall";
import type { Checks } from "./checks.js";
import { byId } from "./dom.js";
import { explain, isSaid, showProblem } from "./problems.js";
import { lieIn } from "./retry.js";

const WAITS = { receipt: "Waiting for a receipt", tail: "Waiting for a message that is saved" };
const OUTAGE = "This group cannot be reached. It will catch up by itself.";
const OTHER_HISTORY =
  "The group's server no longer shows the history that this browser has checked. Tell the group's owner";
/** A commit that is this old when it is shown has a backlog behind it, until the tail has been quiet for a moment. */
const [LATE_S, QUIET_MS] = [5, 2000];

export class Liveness {
  /** What the tail is doing in place of following, if anything. */
  private pause: string | null = "Catching up";
  private isOut = false;
  /** Whether an answer has lacked a verified head since the last snapshot. */
  private isBroken = false;
  /** The authority's time, less this page's own. */
  private offsetS = 0;
  /** Set while commits come late. */
  private backlog: ReturnType<typeof setTimeout> | undefined;
  private isRegistering = false;
  private awaited: "receipt" | "tail" | null = null;
  private session: Session | null = null;
  private readonly ended = new AbortController();

  constructor(
    private readonly checks: Checks,
    private readonly register: () => Promise<void>,
  ) {}

  /** A connection that died while the device slept or changed networks would take half a minute to fall silent. */
  watch(session: Session): void {
    const { signal } = this.ended;
    this.session = session;
    addEventListener("offline", () => this.reconnect("This device is offline"), { signal });
    addEventListener("online", () => this.reconnect(), { signal });
    document.addEventListener("visibilitychange", () => document.hidden || this.reconnect(), { signal });
  }

  reconnect(why = "Reconnecting"): void {
    this.session?.reconnect();
    this.pause = why;
    this.draw();
  }

  handle(event: Event): void {
    if (event.kind === "Snapshot") {
      [this.pause, this.isOut, this.isBroken] = ["Catching up", false, false];
      this.offsetS = event.snapshot.statement.value.time - performance.now() / 1000;
    } else if (event.kind === "Commits" && !this.pause) this.noteAge(event.state.tip.time);
    else if (event.kind === "CaughtUp") this.pause = null;
    else if (event.kind === "Reachable") this.isOut = !event.isReachable;
    else if (event.kind === "Reconnecting") {
      this.pause = `Reconnecting. ${explain(event.cause)}`;
      this.isOut ||= event.cause instanceof Unreachable || event.cause instanceof Stopped;
      this.isBroken ||= ["Rollback", "Fork"].includes(lieIn(event.cause)?.failure ?? "");
      if (isSaid(event.cause, "NotRegistered")) void this.registerAgain();
    } else return;
    this.draw();
  }

  get isFollowing(): boolean {
    return !this.ended.signal.aborted;
  }

  /** Throws while a new message would be saved in another history than the one on screen. */
  checkHistory(): void {
    if (this.isBroken) throw new Error("nothing is sent until the server shows this history again");
  }

  private noteAge(time: number): void {
    const end = () => {
      this.backlog = undefined;
      this.draw();
    };
    clearTimeout(this.backlog);
    this.backlog = performance.now() / 1000 + this.offsetS - time > LATE_S ? setTimeout(end, QUIET_MS) : undefined;
  }

  /** The home has lost its accounts. If it gives no answer, the tail's next failure leads here again. */
  private async registerAgain(): Promise<void> {
    if (this.isRegistering) return;
    this.isRegistering = true;
    await this.register().catch((error) => error instanceof Unreachable || showProblem(error));
    this.isRegistering = false;
  }

  /** What some message of the user's still waits for. */
  setAwaited(awaited: "receipt" | "tail" | null): void {
    this.awaited = awaited;
    this.draw();
  }

  /** The session is over, so nothing will catch up. */
  end(): void {
    this.ended.abort();
    byId("outage").replaceChildren();
    this.checks.set("tail", "waiting", "Ended");
  }

  private draw(): void {
    if (this.ended.signal.aborted) return;
    const outage = this.isBroken ? `${OTHER_HISTORY}.` : this.isOut ? OUTAGE : "";
    if (byId("outage").textContent !== outage) byId("outage").textContent = outage;
    const wait = this.backlog ? "Catching up" : this.awaited && WAITS[this.awaited];
    const doubt = this.pause ?? (this.isOut ? "Waiting for the authority" : wait);
    this.checks.set("tail", doubt ? "running" : "passed", doubt ?? "Each commit links to the last");
  }
}
