// Whether what is on screen is current. The tail is green only while nothing that the page knows says otherwise.

import { type Event, type Session, Unreachable } from "guildhall";
import type { Checks } from "./checks.js";
import { byId } from "./dom.js";
import { explain } from "./problems.js";

const WAITS = { receipt: "Waiting for a receipt", tail: "Waiting for a message that is saved" };

export class Liveness {
  /** What the tail is doing in place of following, if anything. */
  private pause: string | null = "Catching up";
  private isOut = false;
  private awaited: "receipt" | "tail" | null = null;
  private session: Session | null = null;
  private readonly ended = new AbortController();

  constructor(private readonly checks: Checks) {}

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
    if (event.kind === "Snapshot") [this.pause, this.isOut] = ["Catching up", false];
    else if (event.kind === "CaughtUp") this.pause = null;
    else if (event.kind === "Reachable") this.isOut = !event.isReachable;
    else if (event.kind === "Reconnecting") {
      this.pause = `Reconnecting. ${explain(event.cause)}`;
      this.isOut ||= event.cause instanceof Unreachable;
    } else return;
    this.draw();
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
    byId("outage").textContent = this.isOut ? "This group cannot be reached. It will catch up by itself." : "";
    const doubt = this.pause ?? (this.isOut ? "Waiting for the authority" : this.awaited && WAITS[this.awaited]);
    this.checks.set("tail", doubt ? "running" : "passed", doubt ?? "Each commit links to the last");
  }
}
