// The user's own commits that a declared loss has taken, with the offer to repeat them.

import { type Content, type Group, type Key, type Lost, NotMember, OutcomeUnknown, Refused } from "guildhall";
import { button, count, element, quoted, short, span } from "./dom.js";
import { once, showProblem } from "./problems.js";
import { describeSetting } from "./rows.js";

/** So many are named, and the rest counted. */
const NAMED_MAX = 5;

const KINDS: Partial<Record<Content["kind"], string>> = {
  Join: "your join",
  Accept: "your entry into a circle",
  Decline: "your refusal of an offer",
  Leave: "your leaving",
  SetName: "a change of name",
  SetHome: "a change of home",
  SetRole: "a change of role",
  PassOwnership: "a change of owner",
  Invite: "an invite",
  Offer: "an offer",
  Retract: "a retraction",
  Purge: "a purge",
  Kick: "a kick",
  Ban: "a ban",
  Unban: "the lifting of a ban",
  Add: "an addition to a circle",
  SetProfile: "a change of profile",
  PauseInvite: "the pausing or resuming of an invite",
  RateInvite: "an invite's rate",
  KeepInvite: "a change of how long an invite lasts",
  Revoke: "the end of an invite",
};

type Label = (user: Key) => Node;

/** What the user wrote, in a few words. */
function named(content: Content, label: Label): Node | string {
  const words = (...parts: (Node | string)[]) => element("span", "", ...parts);
  if (content.kind === "Create") return words("the circle ", quoted(content.name));
  if (content.kind === "Set") return words("that you", ...describeSetting(content.value));
  if (content.kind === "Timeout") {
    if (content.for_s === 0) return words("the end of the timeout of ", label(content.user));
    return words("a timeout of ", label(content.user), ` (its ${span(content.for_s)} would begin anew)`);
  }
  if (content.kind === "Channel") {
    const { value } = content;
    if (value.kind === "Archive") return `the ${value.is_archived ? "archiving" : "reopening"} of a channel`;
    return words(value.kind === "Create" ? "the channel " : "the renaming of a channel to ", quoted(value.name));
  }
  if (content.kind !== "Message") {
    const kind = KINDS[content.kind] ?? "a change";
    return "user" in content ? words(kind, " (", label(content.user), ")") : kind;
  }
  return /^text\//i.test(content.content_type)
    ? quoted(new TextDecoder().decode(content.body).slice(0, 80))
    : "a message";
}

/** The first few of `contents`, to end a sentence. */
export function listed(contents: readonly Content[], label: Label = short): (Node | string)[] {
  const names = contents.slice(0, NAMED_MAX).flatMap((content, at) => [at > 0 ? ", " : "", named(content, label)]);
  return [...names, contents.length > NAMED_MAX ? ", and more. " : ". "];
}

export class LostCommits {
  readonly root = Object.assign(element("div", "offer"), { id: "lost", hidden: true });
  /** What is on screen. Redrawing would take the buttons away from under a click. */
  private drawn = "";

  constructor(
    private readonly group: Group,
    /** Stores the group, so that what is settled is not offered again. */
    private readonly keep: () => Promise<void>,
    private readonly label: Label = short,
  ) {}

  /** Whether the user's way into the group is among them. */
  get hasJoin(): boolean {
    return this.group
      .lost()
      .some(({ addressed }) => addressed.stream === this.group.id && addressed.entry.content.kind === "Join");
  }

  draw(): void {
    // The outbox has a row for each message.
    const all = this.group.lost().filter(({ addressed }) => addressed.entry.content.kind !== "Message");
    const drawn = all
      .map(({ position, isCertain, addressed }) => `${addressed.stream} ${position} ${isCertain}`)
      .join();
    if (drawn === this.drawn) return;
    [this.drawn, this.root.hidden] = [drawn, all.length === 0];
    const names = listed(
      all.map(({ addressed }) => addressed.entry.content),
      this.label,
    );
    const has = all.every(({ isCertain }) => isCertain) ? "has" : "may have";
    const words = [`The server ${has} lost ${count(all.length, "commit")} of yours: `, ...names];
    const rows = all.map((it) =>
      element("li", "", named(it.addressed.entry.content, this.label), ". ", ...this.buttons([it], "Repeat", "Drop")),
    );
    const list = element("details", "", element("summary", "", "Choose one by one"), element("ul", "", ...rows));
    list.open = this.root.querySelector("details")?.open ?? false;
    this.root.replaceChildren(
      element("p", "", ...words, ...this.buttons(all, "Send again", "Dismiss")),
      all.length > 1 ? list : "",
    );
  }

  private buttons(all: readonly Lost[], repeat: string, dismiss: string): (Node | string)[] {
    const again = button("link", () => once(again, () => this.each(all, (it) => this.repeat(it))), repeat);
    return [again, " ", button("link", () => this.each(all, (it) => this.group.dismiss(it)), dismiss)];
  }

  private async repeat(lost: Lost): Promise<void> {
    await this.group.repeat(lost).catch((error: unknown) => {
      const isTooLate =
        error instanceof OutcomeUnknown
          ? error.cause instanceof Refused
          : error instanceof Refused && error.refusal === "NoAccess";
      if (isTooLate && lost.addressed.entry.content.kind === "Create") {
        this.group.dismiss(lost);
        return showProblem("it is too late to bring that circle back. Make a new one");
      }
      // A refusal is about this one alone. An outage would meet the rest too, and they keep their order.
      if (!(isTooLate || error instanceof Refused || error instanceof NotMember)) throw error;
      showProblem(error);
    });
  }

  private async each(all: readonly Lost[], act: (lost: Lost) => unknown): Promise<void> {
    const wasOut = this.hasJoin;
    try {
      for (const lost of all) await act(lost);
    } finally {
      this.drawn = "?";
      this.draw();
      await this.keep();
      // The session ended with the user's place.
      if (wasOut && !this.hasJoin) location.reload();
    }
  }
}
