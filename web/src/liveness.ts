// Whether what is on screen is current. The tail is green only while nothing that the page knows says otherwise.

import { type Event, type Session, Unreachable } from "guildhall";
import type { Checks } from "./checks.js";
import { byId } from "./dom.js";
import { explain } from "./problems.js";

export class Liveness {
  /** What the tail is doing in place of following, if anything. */
  private pause: string | null = "Catching up";
  private isOut = false;
  private isBehind = false;
  private readonly ended = new AbortController();

  constructor(private readonly checks: Checks) {}

  /** A connection that died while the device slept or changed networks would take half a minute to fall silent. */
  watch(session: Session): void {
    const { signal } = this.ended;
    const reconnect = (why: string) => {
      session.reconnect();
      this.pause = why;
      this.draw();
    };
    addEventListener("offline", () => reconnect("This device is offline"), { signal });
    addEventListener("online", () => reconnect("Reconnecting"), { signal });
    document.addEventListener("visibilitychange", () => document.hidden || reconnect("Reconnecting"), { signal });
  }

  handle(event: Event): void {
    if (event.kind === "Snapshot") [this.pause, this.isOut] = ["Catching up", false];
    else if (event.kind === "CaughtUp") this.pause = null;
    else if (event.kind === "Reachable") this.isOut = !event.isReachable;
    else if (event.kind === "Reconnecting") {
      this.pause = `Reconnecting. ${explain(event.cause)}`;
      this.isOut ||= event.cause instanceof Unreachable;
    } else return;
    this.draw();
  }

  /** Whether there is a receipt for a commit that the tail has yet to bring. */
  setBehind(isBehind: boolean): void {
    this.isBehind = isBehind;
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
    byId("outage").textContent = this.isOut ? "This group cannot be reached. It will catch up by itself." : "";
    const doubt =
      this.pause ??
      (this.isOut ? "Waiting for the authority" : this.isBehind ? "Waiting for a message that is saved" : null);
    this.checks.set("tail", doubt ? "running" : "passed", doubt ?? "Each commit links to the last");
  }
}
