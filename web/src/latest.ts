// Something that the tail only names by a root or a count, and that is read again whenever that changes.

import { Refused } from "guildhall";
import { showProblem } from "./problems.js";
import { outlast } from "./retry.js";

export class Latest<Version, Value> {
  private wanted: Version;
  private isReading = false;

  /** Nothing is read for the version that is `shown`. Readings begin at least `pauseMs` apart. */
  constructor(
    private shown: Version,
    private readonly read: () => Promise<Value>,
    private readonly take: (value: Value) => void,
    private readonly pauseMs = 0,
  ) {
    this.wanted = shown;
  }

  /** One reading at a time, however many versions come meanwhile. */
  async follow(version: Version): Promise<void> {
    this.wanted = version;
    if (this.isReading) return;
    this.isReading = true;
    try {
      while (this.shown !== this.wanted) {
        const begun = this.wanted;
        const pause = this.pauseMs > 0 && new Promise((resolve) => setTimeout(resolve, this.pauseMs));
        const value = await outlast(this.read);
        this.shown = begun;
        this.take(value);
        await pause;
      }
    } catch (error) {
      // The tail tells of a removal.
      if (!(error instanceof Refused)) showProblem(error);
    }
    this.isReading = false;
  }
}

/** The root of a map with no rows. */
export const EMPTY_ROOT = "0".repeat(64);
/** For what every member's page reads after one commit. */
export const CROWD_PAUSE_MS = 2000;
