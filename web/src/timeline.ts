// One stream's commits on screen, from the floor or the oldest that was loaded.

import { type Commit, type Member, type Numbering, type Placed, textOf, withholds } from "guildhall";
import { button, count, element } from "./dom.js";
import { showProblem } from "./problems.js";
import { outlast } from "./retry.js";
import { commitRow, continues, dayOf, type RowContext, withheldRow } from "./rows.js";

/** While the reader follows the newest, older rows are dropped. They can be loaded again. */
const ROWS_MAX = 1000;
export const SCREEN_MESSAGES = 50;
/** A reader who is this near the end is at it. */
const SLACK_PX = 80;

interface Row {
  readonly commit: Commit;
  shown: HTMLElement;
  /** The commit that has withheld its text. */
  purge: bigint | null;
}

/** Whether its row has a name or a topic that a purge can take. */
function showsText({ entry }: Commit): boolean {
  const kind = entry?.content.kind;
  return (
    (kind === "Set" || kind === "Create" || kind === "Channel") &&
    entry?.annex.covers.some((it) => it?.kind === "Salt") === true
  );
}

function reaches({ entry }: Commit, position: bigint): boolean {
  const content = entry?.content;
  if (content?.kind === "Retract") return content.position === position;
  return (
    !!content && "ranges" in content && content.ranges.some(({ start, end }) => start <= position && position < end)
  );
}

export class Timeline {
  private readonly top = element("div", "top");
  private readonly list = element("ol", "");
  readonly root = element("div", "timeline", this.top, this.list);
  private rows: Row[] = [];
  /** The position after the last that was shown or skipped. */
  end: bigint;
  /** Where the list stood when it was last at its end. Only scrolling up from there stops it following. */
  private endPx = 0;
  /** Kept for a page that was read just before a purge, and arrives after it. */
  private purgesWhileLoading: Commit[] | null = null;
  /** Set while the way to the first unread message is being loaded. Nothing counts as read meanwhile. */
  private unreadFrom: bigint | null = null;
  private firstNew: bigint | null = null;
  private isSettled = false;

  constructor(
    readonly member: Placed<Member>,
    /** How many commits lie below their floor. */
    private readonly hidden: bigint,
    private readonly context: RowContext,
    private readonly readBefore: (end: bigint) => Promise<readonly Commit[]>,
    private readonly readAt: (position: bigint) => Promise<Commit | undefined>,
    /** Told of the last row whenever the reader is there. */
    private readonly onRead: (last: Commit) => void,
  ) {
    this.end = member.floor;
    this.root.addEventListener("scroll", () => this.isAtEnd && this.noteEnd());
    // A tall draft or an offer takes room from the list.
    new ResizeObserver(() => this.isFollowing && this.scrollToEnd()).observe(this.root);
  }

  private get isAtEnd(): boolean {
    return this.root.scrollHeight - this.root.scrollTop - this.root.clientHeight < SLACK_PX;
  }

  get isFollowing(): boolean {
    // Measuring would lay the whole page out, also for a list that is hidden.
    return Boolean(this.root.hidden) || this.isAtEnd || this.root.scrollTop >= this.endPx;
  }

  private noteEnd(): void {
    this.endPx = this.root.scrollTop;
    const last = this.rows.at(-1);
    if (last && !this.root.hidden && this.unreadFrom === null) this.onRead(last.commit);
  }

  textAt(position: bigint): string | null {
    const row = this.rows.find(({ commit, shown }) => commit.position === position && shown.className === "message");
    return (row && textOf(row.commit)?.text) ?? null;
  }

  /** Shows the newest screen ahead of a long gap, unless the reader has scrolled up. The rest can be loaded as older. */
  jumpTo(commits: readonly Commit[]): void {
    const [first, last] = [commits[0], commits.at(-1)];
    // Less than a screen is the whole gap, which follows at once.
    if (!first || !last || commits.length < SCREEN_MESSAGES || !this.isFollowing || this.purgesWhileLoading) return;
    if (first.position > this.end) for (const { shown } of this.rows.splice(0)) shown.remove();
    this.append(commits, last.position + 1n);
  }

  /** Draws a line at the first message from `position` on, and goes there. With no such message it goes to the end. */
  async showUnread(position: bigint): Promise<void> {
    this.unreadFrom = position;
    const oldest = () => this.rows[0]?.commit.position ?? 0n;
    for (let last = -1n; oldest() > position && oldest() !== last && this.rows.length < ROWS_MAX; ) {
      last = oldest();
      if (!this.purgesWhileLoading) await this.loadOlder(last);
    }
    const isNew = ({ commit }: Row) => commit.position >= position && commit.header.class === "Message";
    const first = this.rows.find((row) => isNew(row) && row.commit.entry?.author !== this.context.me);
    // The first of all may lie further back than was loaded.
    [this.firstNew, this.unreadFrom] = [first && oldest() <= position ? first.commit.position : null, null];
    this.divide(0, this.rows.length);
    if (!first || this.root.hidden) return this.scrollToEnd();
    first.shown.scrollIntoView({ block: "start" });
    this.endPx = Number.POSITIVE_INFINITY;
    if (this.isAtEnd) this.scrollToEnd();
  }

  /** The session has caught up to `end`. It delivers nothing of a stream that is empty, or that it had read before. */
  async settle(end: bigint): Promise<void> {
    if (this.isSettled) return;
    this.isSettled = true;
    if (this.rows.length > 0 || this.purgesWhileLoading) return;
    if (end > this.end) this.end = end;
    if (this.end > this.member.floor) await this.loadOlder(this.end);
    else this.drawTop();
    this.scrollToEnd();
  }

  append(delivered: readonly Commit[], end: bigint): void {
    const commits = delivered.filter(({ position }) => position >= this.end);
    if (end > this.end) this.end = end;
    const following = this.isFollowing;
    // After a jump, a purge in the gap gets no row.
    this.context.purges.note(delivered);
    const rows = this.rowsOf(commits);
    this.list.append(...rows.map(({ shown }) => shown));
    this.rows.push(...rows);
    const purges = commits.filter(({ header }) => header.class === "Purge");
    this.withhold(purges);
    this.purgesWhileLoading?.push(...purges);
    if (following && !this.purgesWhileLoading) {
      for (const { shown } of this.rows.splice(0, Math.max(0, this.rows.length - ROWS_MAX))) shown.remove();
    }
    this.divide(0, 1);
    this.divide(Math.max(this.rows.length - rows.length, 0), this.rows.length);
    this.drawTop();
    if (following) this.scrollToEnd();
    else this.endPx = Number.POSITIVE_INFINITY;
  }

  /** `parting` is the first index whose position has changed. Commits that a later copy brings back come from there. */
  keepOnly(numbering: Numbering, parting: bigint): void {
    const survives = (position: bigint) => numbering.has(position);
    const back = numbering.position(parting);
    if (back < this.end) this.end = back;
    this.end = numbering.keptBefore(this.end);
    for (const { commit, shown } of this.rows) if (!survives(commit.position)) shown.remove();
    this.rows = this.rows.filter(({ commit }) => survives(commit.position));
    // What a lost commit had withheld is read again. Only a text that had expired or was missing then shows.
    const outdated = this.rows.splice(
      0,
      this.rows.findLastIndex(({ purge }) => purge !== null && !survives(purge)) + 1,
    );
    for (const { shown } of outdated) shown.remove();
    // A page that is on its way is from before the loss.
    const isShort = outdated.length > 0 || this.rows.length === 0 || this.purgesWhileLoading !== null;
    const oldest = this.rows[0]?.commit.position ?? this.end;
    this.purgesWhileLoading = null;
    this.drawTop();
    if (isShort && oldest > this.member.floor) void this.loadOlder(oldest);
  }

  scrollToEnd(): void {
    if (this.root.hidden) return;
    this.root.scrollTop = this.root.scrollHeight;
    this.noteEnd();
  }

  private rowsOf(commits: readonly Commit[]): Row[] {
    return commits.map((commit) => ({ commit, shown: commitRow(commit, this.context), purge: commit.purge }));
  }

  /** Gives each row in `start..end` what depends on the one before it: the line that begins a day, and its heading. */
  private divide(start: number, end: number): void {
    this.rows.slice(start, end).forEach(({ commit, shown }, at) => {
      const [before, day] = [this.rows[start + at - 1], dayOf(commit)];
      const isNewDay = !before || dayOf(before.commit) !== day;
      shown.querySelector(".day")?.remove();
      const isFirstNew = commit.position === this.firstNew;
      const words = [isFirstNew && "New", isNewDay && day].filter(Boolean).join(" · ");
      if (words) shown.prepend(element("div", isFirstNew ? "day new" : "day", words));
      const isRun = !isNewDay && !isFirstNew && [before.shown, shown].every(({ className }) => className === "message");
      shown.toggleAttribute("data-continues", isRun && continues(before.commit, commit));
    });
  }

  private withhold(purges: readonly Commit[]): void {
    if (purges.length === 0) return;
    for (const [at, row] of this.rows.entries()) {
      const reaching = showsText(row.commit) && purges.find((it) => reaches(it, row.commit.position));
      if (reaching) this.reread(row, reaching.position).catch(showProblem);
      const purge = row.shown.className === "message" && purges.find((candidate) => withholds(candidate, row.commit));
      if (!purge) continue;
      this.context.purges.purgeOf(row.commit);
      const shown = withheldRow(row.commit, purge.position);
      row.shown.replaceWith(shown);
      [row.shown, row.purge] = [shown, purge.position];
      this.divide(at, at + 2);
    }
  }

  /** Whether a purge takes a name or a topic depends on whether that was in use, which the rows may not show. */
  private async reread(row: Row, purge: bigint): Promise<void> {
    const commit = await outlast(() => this.readAt(row.commit.position));
    const at = this.rows.indexOf(row);
    if (at < 0 || commit?.id !== row.commit.id || showsText(commit)) return;
    const shown = commitRow(commit, this.context);
    row.shown.replaceWith(shown);
    this.rows[at] = { commit, shown, purge: commit.purge ?? purge };
    this.divide(at, at + 2);
  }

  private async loadOlder(end: bigint): Promise<void> {
    const purges: Commit[] = [];
    this.purgesWhileLoading = purges;
    this.drawTop();
    const commits = await this.readBefore(end).catch((error) => showProblem(error));
    // A loss has had the rows read anew.
    if (this.purgesWhileLoading !== purges) return;
    const belowPx = this.root.scrollHeight - this.root.scrollTop;
    this.context.purges.note(commits ?? []);
    const rows = this.rowsOf(commits ?? []);
    this.list.prepend(...rows.map(({ shown }) => shown));
    this.rows.unshift(...rows);
    this.divide(0, rows.length + 1);
    this.withhold(purges);
    this.purgesWhileLoading = null;
    this.drawTop();
    this.root.scrollTop = this.root.scrollHeight - belowPx;
    this.endPx = Number.POSITIVE_INFINITY;
  }

  private drawTop(): void {
    const { floor } = this.member;
    const oldest = this.rows[0]?.commit.position ?? floor;
    const state = `${oldest} ${this.purgesWhileLoading !== null}`;
    // Redrawing for each new message would take the button away from under a click.
    if (this.top.dataset.state === state) return;
    this.top.dataset.state = state;
    if (oldest > floor) {
      const older = button(
        "older",
        () => this.loadOlder(oldest),
        `Load older (${count((this.rows[0]?.commit.index ?? 0n) - this.hidden, "commit")} above your floor)`,
      );
      older.disabled = this.purgesWhileLoading !== null;
      this.top.replaceChildren(older);
      return;
    }
    const { hidden } = this;
    const words =
      hidden === 0n
        ? "This is the start of the stream."
        : `The ${count(hidden, "commit")} before it ${hidden === 1n ? "is" : "are"} not yours to read.`;
    this.top.replaceChildren(element("p", "floor", element("strong", "", `Your floor is #${floor}.`), ` ${words}`));
  }
}
