// The library's outbox on screen. Each item stays in view until the tail shows it or the user drops it.

import {
  type Commit,
  type Content,
  type Group,
  type Hash,
  hash,
  isChannel,
  type Key,
  type Lost,
  NotMember,
  type Outbox,
  type Outgoing,
  Refused,
} from "guildhall";
import { button, byId, count, element, quoted } from "./dom.js";
import { explain, explainWait, showProblem } from "./problems.js";
import type { SeenPurges } from "./seen-purges.js";
import type { Timeline } from "./timeline.js";
import { addToOutbox } from "./unstored.js";

export interface Screen {
  /** Undefined if the user is not in it, or does not follow it. */
  stream(id: Hash): { readonly timeline: Timeline; readonly slowS: number } | undefined;
  nameOf(id: Hash): string | undefined;
  /** Whether it is one of the group's channels now, followed or not. */
  hasChannel(id: Hash): boolean;
  /** What some item still waits for, if anything: its receipt, or the tail that is to bring it. */
  setAwaited(awaited: "receipt" | "tail" | null): void;
}

interface Row {
  readonly shown: HTMLElement;
  /** The outbox forgets this once it is sent, and the screen the name once the user is out. */
  readonly content: Content | null;
  streamName: string;
  status: string;
}

export class Pending {
  private readonly rows = new Map<string, Row>();
  /** The waiting items that the tail has shown, whether or not their receipts come, and even if they are purged. */
  private readonly seen = new Set<string>();
  /** Until the first screens are in, it is not known what they show. */
  private isStarted = false;
  private readonly outbox: Outbox;
  /** One action for all the failed items. */
  private readonly summary = Object.assign(element("p", "offer"), { id: "unsent", hidden: true });

  constructor(
    private readonly user: Key,
    private readonly group: Group,
    private readonly purges: SeenPurges,
    private readonly screen: Screen,
  ) {
    this.outbox = group.outbox;
    this.outbox.onChange(() => this.draw());
    const forAll = (label: string, act: (item: Outgoing) => unknown) =>
      button("link", () => Promise.all(this.failed().map(act)).catch(showProblem), label);
    this.summary.append(
      element("span", ""),
      forAll("Send all again", (item) => item.content && !this.mayBePurged(item) && this.outbox.retry(item.id)),
      forAll("Discard all", ({ id }) => this.outbox.discard(id)),
    );
    byId("outbox").before(this.summary);
  }

  private failed(): Outgoing[] {
    return this.outbox.items().filter((item) => item.failure && !this.isNeedless(item));
  }

  private isNeedless({ isNeedless, failure, authorHash }: Outgoing): boolean {
    return isNeedless || (failure !== null && this.purges.has(authorHash));
  }

  /** Whether a loss has taken it from a stream that the user had left or stopped following, so that a purge went unseen. */
  private mayBePurged({ stream, failure }: Outgoing): boolean {
    const isLeave = ({ addressed }: Lost) => addressed.stream === stream && addressed.entry.content.kind === "Leave";
    return failure === "Lost" && (!this.screen.stream(stream) || this.group.lost().some(isLeave));
  }

  start(): void {
    this.isStarted = true;
    this.draw();
  }

  send(stream: Hash, text: string): void {
    this.add(crypto.randomUUID(), stream, {
      kind: "Message",
      content_type: "text/plain",
      body: new TextEncoder().encode(text),
    });
  }

  retract({ stream, position, entry }: Commit): void {
    const subject = `retract ${stream} ${position} `;
    if (!entry || [...this.rows.keys()].some((id) => id.startsWith(subject))) return;
    const content = { kind: "Retract", position, salt_hash: hash.salt(entry.salt) } as const;
    this.add(subject + crypto.randomUUID(), stream, content);
  }

  /** Takes the commits that have just come on screen, if any, after the screen has changed. */
  saw(commits: readonly Commit[]): void {
    if (this.isStarted && this.rows.size === 0) return;
    const authors = new Set(commits.map(({ header }) => header.author));
    for (const { id, status, authorHash } of this.outbox.items())
      if (status === "Waiting" && authors.has(authorHash)) this.seen.add(id);
    this.draw();
  }

  private add(id: string, stream: Hash, content: Content): void {
    addToOutbox(this.user, this.group, { id, stream, content }).catch(showProblem);
    this.start();
    byId("outbox").lastElementChild?.scrollIntoView({ block: "nearest" });
  }

  private draw(): void {
    if (!this.isStarted) return;
    const listed = new Map(this.outbox.items().flatMap((item) => (this.isListed(item) ? [[item.id, item]] : [])));
    for (const [id, { shown, content }] of this.rows) {
      if (listed.has(id)) continue;
      shown.remove();
      this.rows.delete(id);
      const sent = content?.kind === "Message" && this.outbox.get(id);
      if (sent) this.screen.stream(sent.stream)?.timeline.scrollToEnd();
    }
    const [failed, lost] = [this.failed().length, new Set(this.group.lost().map(({ addressed }) => addressed.stream))];
    const changed = [...listed.values()].filter((item) => this.drawRow(item, lost.has(item.stream)));
    this.summary.hidden = failed < 2;
    this.summary.firstElementChild?.replaceChildren(`${count(failed, "message")} may not be in the group.`);
    // Below a long text it would be out of view, and the text would look posted.
    const troubled = changed.findLast(({ status }) => status === "Failed" || this.outbox.problem);
    if (troubled) this.rows.get(troubled.id)?.shown.lastElementChild?.scrollIntoView({ block: "nearest" });
    const has = (status: Outgoing["status"]) =>
      [...listed.values()].some((item) => item.status === status && this.isReadable(item));
    this.screen.setAwaited(has("Sent") ? "tail" : has("Waiting") ? "receipt" : null);
  }

  private isListed(item: Outgoing): boolean {
    const { id, stream, position } = item;
    if (item.failure) this.seen.delete(id);
    if (position === null) return !this.seen.has(id) && !this.isNeedless(item);
    this.seen.delete(id);
    // No tail of this tab's is to bring it.
    if (this.screen.hasChannel(stream) && !this.group.followed.has(stream)) return false;
    return (
      this.rows.has(id) && (!this.isReadable(item) || position >= (this.screen.stream(stream)?.timeline.end ?? 0n))
    );
  }

  private isReadable({ stream, position }: Outgoing): boolean {
    const floor = this.screen.stream(stream)?.timeline.member.floor;
    return floor === undefined ? this.screen.hasChannel(stream) : (position ?? floor) >= floor;
  }

  /** Says whether its status has changed. */
  private drawRow(item: Outgoing, hasMetLoss: boolean): boolean {
    const row = this.rows.get(item.id) ?? this.addRow(item);
    const [state, before, after] = this.describe(item, hasMetLoss);
    row.streamName = this.screen.nameOf(item.stream) ?? row.streamName;
    const drawn = [state, row.streamName, after].join();
    // Redrawing would take the buttons away from under a click.
    if (row.status === drawn) return false;
    const act = (label: string, action: () => Promise<void>) =>
      button("link", () => action().catch(showProblem), label);
    const mayRetry = state === "held" || (state === "failed" && item.content);
    const status = element("small", "", before, quoted(row.streamName), after);
    if (mayRetry) status.append(act("Send again", () => this.outbox.retry(item.id)));
    if (state !== "waiting" && state !== "saved")
      status.append(act(mayRetry ? "Discard" : "Dismiss", () => this.outbox.discard(item.id)));
    [row.status, row.shown.className] = [drawn, state];
    row.shown.lastElementChild?.replaceWith(status);
    return true;
  }

  private addRow({ id, stream, content }: Outgoing): Row {
    const place = this.screen.stream(stream);
    const words =
      content?.kind === "Retract"
        ? ["Retract: ", quoted(place?.timeline.textAt(content.position)?.slice(0, 80) ?? `#${content.position}`)]
        : [quoted(content?.kind === "Message" ? new TextDecoder().decode(content.body) : "")];
    const shown = element("li", "", element("p", "unsent", ...words), element("small", ""));
    const unnamed = isChannel(stream)
      ? "a channel"
      : stream === this.group.id
        ? "the group"
        : "a circle that you are no longer in";
    const row = { shown, content, streamName: unnamed, status: "" };
    this.rows.set(id, row);
    byId("outbox").append(shown);
    return row;
  }

  /** Its state, and the words before and after its stream's name. */
  private describe(item: Outgoing, hasMetLoss: boolean): readonly [string, string, string] {
    const [{ status, failure }, { problem }] = [item, this.outbox];
    const slowS = failure === "SlowMode" && this.screen.stream(item.stream)?.slowS;
    if (slowS) return ["failed", "To ", `: Slow mode is on, so wait ${count(slowS, "second")} after your last post.`];
    const isShutOut = failure === "NoAccess" || failure === "NotMember";
    if (isShutOut && isChannel(item.stream) && this.screen.stream(this.group.id))
      return ["failed", "To ", ": That channel was not there. The server may have lost it."];
    if (item.content && this.mayBePurged(item))
      return [
        "failed",
        "To ",
        ": The server has lost this. You had stopped reading there, so it may have been removed, and it is sent again only by itself.",
      ];
    if (failure) return ["failed", "To ", `: ${explainFailure(failure, item.content !== null, hasMetLoss)}`];
    if (status === "Waiting")
      return problem ? ["held", "To ", `: ${explainWait(problem)}`] : ["waiting", "Sending to ", ""];
    return this.isReadable(item)
      ? ["saved", "Saved in ", ""]
      : ["unreadable", "Saved in ", ", where you can no longer read it."];
  }
}

function explainFailure(failure: NonNullable<Outgoing["failure"]>, isKept: boolean, hasMetLoss: boolean): string {
  if (failure === "Unknown" && (hasMetLoss || !isKept))
    return "The server has lost this, as far as this page can tell.";
  if (failure === "Unknown") return "It may have been saved before you were removed.";
  if (failure === "OverQuota") return "It is longer than you may write in this group for now.";
  if (failure === "Lost" && isKept)
    return "The server has lost this. Send it again, unless it was retracted or removed since.";
  if (failure === "Lost") return "The server has lost a message of yours, which this browser no longer has.";
  return explain(failure === "NotMember" ? new NotMember() : new Refused(failure));
}
