// How soon a user may dial a server again. Every dial of theirs is paid from here: a request's, its copies to other
// replicas, a probe's, a search's and a question to a hint.
//
// A server in trouble fails all its callers, and each dial costs it more than a request would. `vectors/dials.json`
// holds both libraries to the waits.

import { share } from "./step.js";

/** So two failed replicas cost no wait. */
const FREE = 3;
const FIRST_GAP_MS = 1000;
/** A trouble that has cost nothing for this long is taken to be over. */
const MEMORY_MS = 60_000;

/** `Sole`: the user's home, or any server if they have none. The home watches for the return of a `Spare` one. */
export type Reliance = "Sole" | "Spare";

/** The wait after so many dials, drawn from its upper half. */
export function gapMs(spent: number, reliance: Reliance, random: number): number {
  const half = spent < FREE ? 0 : (FIRST_GAP_MS / 2) << Math.min(spent - FREE, reliance === "Sole" ? 2 : 4);
  return half + share(half, random);
}

export class Budget {
  /** When the next dial may be made. */
  due = 0;
  /** Dials since the server last did more than to say that it cannot answer. */
  private spent = 0;

  constructor(private readonly reliance: Reliance) {}

  spend(now: number, random: number): void {
    this.spent = now - this.due > MEMORY_MS ? 1 : this.spent + 1;
    this.due = now + gapMs(this.spent, this.reliance, random);
  }

  /** For a dial that shows no trouble of a living server. */
  refund(now: number): void {
    [this.spent, this.due] = [Math.max(this.spent - 1, 0), now];
  }

  refill(): void {
    [this.spent, this.due] = [0, 0];
  }
}
