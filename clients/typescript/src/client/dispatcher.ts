// Runs one client's router: gives it the time and random numbers, and hands its decisions to the groups.

import { Router } from "../routing/router.js";
import type { Decision, Event } from "../routing/step.js";
import type { Link } from "./link.js";
import { TIMER_MAX_MS } from "./timing.js";

export interface Actor {
  act(decision: Decision): void;
}

export class Dispatcher {
  private readonly router: Router;
  /** A group is let go with its last reference, so each is `held` while it has a request. */
  private readonly groups = new Map<number, WeakRef<Actor>>();
  private readonly held = new Map<number, Actor>();
  private readonly dropped = new FinalizationRegistry<number>((group) => {
    this.groups.delete(group);
    this.tell(group, { type: "Forget" });
  });
  private lastId = 0;
  /** An event that a decision causes waits until the decisions before it have been carried out. */
  private readonly events: [number, Event][] = [];
  private timer: ReturnType<typeof setTimeout> | undefined;

  /** A server that takes no connection is tried for the whole time limit, since a browser cannot tell why it did not. */
  constructor(
    private readonly home: Link | null,
    timeLimitMs: number,
  ) {
    this.router = new Router(home !== null, timeLimitMs);
  }

  /** Gives the group's id. */
  add(group: Actor): number {
    this.groups.set(++this.lastId, new WeakRef(group));
    this.dropped.register(group, this.lastId);
    return this.lastId;
  }

  /** Gives the id of a new request of `group`. */
  hold(group: Actor): number {
    this.held.set(++this.lastId, group);
    return this.lastId;
  }

  release(request: number): void {
    this.held.delete(request);
  }

  timeLeftMs(group: number, request: number): number {
    return this.router.deadlineOf(group, request) - Math.floor(performance.now());
  }

  isAtHome(group: number): boolean {
    return this.router.isAtHome(group);
  }

  tellAll(event: Event): void {
    for (const group of this.groups.keys()) this.tell(group, event);
  }

  tell(group: number, event: Event): void {
    if (this.events.push([group, event]) > 1) return;
    for (let next = this.events[0]; next; this.events.shift(), next = this.events[0]) {
      const now = Math.floor(performance.now());
      const { decisions, wake } = this.router.handle(now, Math.floor(Math.random() * 65_536), ...next);
      clearTimeout(this.timer);
      if (wake < Infinity)
        this.timer = setTimeout(() => this.tell(0, { type: "Tick" }), Math.min(wake - now, TIMER_MAX_MS));
      // Only a connection with no call is closed, so that comes last.
      decisions.sort(([, one], [, other]) => Number(one.type === "Close") - Number(other.type === "Close"));
      for (const [group, decision] of decisions) {
        if (decision.type === "Close" && decision.way === "Home") this.home?.disconnect();
        else this.groups.get(group)?.deref()?.act(decision);
      }
    }
  }
}
