// Timing someone out, and telling the user of their own timeout.

import type { Group, Key } from "guildhall";
import { ask, labelled } from "./dialog.js";
import { element, span } from "./dom.js";
import type { Notices } from "./notices.js";
import type { People } from "./people.js";

const LENGTHS_S = [600, 3600, 86_400, 7 * 86_400];
const CALENDAR = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export class Timeouts {
  /** The outbox's items that a timeout has refused. */
  private readonly refused = new Set<string>();

  /** The user hears of their own once it has refused a write. To ask at each timeout would have every member ask. */
  constructor(
    private readonly group: Group,
    private readonly me: Key,
    private readonly people: People,
    private readonly notices: Notices,
  ) {
    group.outbox.onChange(() => {
      const known = this.refused.size;
      for (const { id, failure } of group.outbox.items()) if (failure === "TimedOut") this.refused.add(id);
      // The item itself says why it failed.
      if (this.refused.size > known) this.tellOwn().catch(() => {});
    });
  }

  private async tellOwn(): Promise<void> {
    const until = await this.group.timeoutOf(this.me);
    if (until) this.notices.show("timeout", `You are timed out until ${CALENDAR.format(until * 1000)}.`);
  }

  async offer(user: Key): Promise<void> {
    const until = await this.group.timeoutOf(user);
    const length = document.createElement("select");
    length.append(...LENGTHS_S.map((seconds) => new Option(span(seconds), String(seconds))));
    if (until) length.append(new Option("Lift it", "0"));
    const now = until
      ? ` is timed out until ${CALENDAR.format(until * 1000)}.`
      : " will be able to read, but not to post anywhere in the group.";
    const parts = [element("div", "", this.people.label(user), now), labelled("From now", length)];
    await ask("Time out", parts, "Save", () => this.group.timeOut(user, Number(length.value)));
  }
}
