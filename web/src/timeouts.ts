// Timing someone out, and telling of the timeouts that run: a member of their own, and a moderator of all.

import type { Group, Key, StreamState } from "guildhall";
import { ask, labelled } from "./dialog.js";
import { count, element, span } from "./dom.js";
import { CROWD_PAUSE_MS, EMPTY_ROOT, Latest } from "./latest.js";
import type { Notices } from "./notices.js";
import type { People } from "./people.js";

const LENGTHS_S = [600, 3600, 86_400, 7 * 86_400];
const CALENDAR = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
/** So many are named, and the rest counted. */
const NAMED_MAX = 3;
/** A timer may stand still while the device sleeps. */
const LOOK_MS = 1000;

export class Timeouts {
  private readonly latest: Latest<string, { all: Map<Key, number>; time: number }>;
  private moderates = false;
  /** When each ends, by the authority's time. */
  private running = new Map<Key, number>();
  /** The authority's time, less this device's. */
  private offsetS = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  /** What was last told, so that a banner which the user has closed stays away. */
  private told = { own: 0, others: "" };

  constructor(
    private readonly group: Group,
    private readonly me: Key,
    private readonly people: People,
    private readonly notices: Notices,
  ) {
    this.latest = new Latest(
      EMPTY_ROOT,
      async () => ({ all: await this.read(), time: await group.time() }),
      ({ all, time }) => {
        [this.running, this.offsetS] = [all, time - Date.now() / 1000];
        this.tell();
      },
      CROWD_PAUSE_MS,
    );
  }

  /** Takes the group-wide stream's state. */
  follow({ tip: { roots } }: StreamState, moderates: boolean): void {
    this.moderates = moderates;
    void this.latest.follow(roots.timeouts === EMPTY_ROOT ? EMPTY_ROOT : `${roots.timeouts} ${moderates}`);
  }

  private async read(): Promise<Map<Key, number>> {
    if (this.moderates) return this.group.timeouts();
    const until = await this.group.timeoutOf(this.me);
    return new Map(until ? [[this.me, until]] : []);
  }

  private tell(): void {
    const running = [...this.running].filter(([, until]) => Date.now() / 1000 + this.offsetS < until);
    clearTimeout(this.timer);
    if (running.length > 0) this.timer = setTimeout(() => this.tell(), LOOK_MS);
    const own = running.find(([user]) => user === this.me)?.[1] ?? 0;
    if (own !== this.told.own)
      this.notices.show("timeout", own ? `You are timed out until ${dated(own)}.` : "Your timeout is over.");
    const others = running.filter(([user]) => user !== this.me);
    if (!this.moderates) this.notices.drop("timeouts");
    else if (others.join() !== this.told.others) this.notices.show("timeouts", ...this.describe(others));
    this.told = { own, others: others.join() };
  }

  private describe(others: readonly (readonly [Key, number])[]): (Node | string)[] {
    if (others.length === 0) return ["No other member is timed out any more."];
    const named = others
      .slice(0, NAMED_MAX)
      .flatMap(([user, until]) => [this.people.label(user), ` is timed out until ${dated(until)}. `]);
    return others.length > NAMED_MAX ? [...named, `${count(others.length, "member")} are, in all.`] : named;
  }

  async offer(user: Key): Promise<void> {
    const until = await this.group.timeoutOf(user);
    const length = document.createElement("select");
    length.append(...LENGTHS_S.map((seconds) => new Option(span(seconds), String(seconds))));
    if (until) length.append(new Option("Lift it", "0"));
    const now = until
      ? ` is timed out until ${dated(until)}.`
      : " will be able to read, but not to post anywhere in the group.";
    const parts = [element("div", "", this.people.label(user), now), labelled("From now", length)];
    await ask("Time out", parts, "Save", () => this.group.timeOut(user, Number(length.value)));
  }
}

function dated(time: number): string {
  return CALENDAR.format(time * 1000);
}
