// One commit as a row of a timeline.

import { type Commit, type Content, isChannel, type Key, type Rule, type Setting } from "guildhall";
import type { Checks } from "./checks.js";
import { button, count, element, inOrder, quoted, span } from "./dom.js";
import type { People } from "./people.js";
import type { SeenPurges } from "./seen-purges.js";

export interface RowContext {
  readonly me: Key;
  readonly people: People;
  readonly checks: Checks;
  readonly purges: SeenPurges;
  serverOf(tenure: number): Key | undefined;
  retract(commit: Commit): void;
  timeOut(user: Key): void;
}

type Words = (Node | string)[];

const RUN_S = 300;
const CLOCK = new Intl.DateTimeFormat(undefined, { timeStyle: "short" });
const CALENDAR = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "medium" });

const DAY = new Intl.DateTimeFormat(undefined, { dateStyle: "full" });

export function dayOf({ header }: Commit): string {
  return DAY.format(header.time * 1000);
}

function row(className: string, { position, id, header }: Commit, ...children: Words): HTMLElement {
  const time = header.time * 1000;
  const stamp = element("span", "stamp", CLOCK.format(time), element("span", "", ` · #${position}`));
  stamp.title = `${CALENDAR.format(time)}\nCommit ${id}\nTenure ${header.tenure}`;
  return element("li", className, ...children, stamp);
}

export function withheldRow(commit: Commit, purge: bigint): HTMLElement {
  const words = ` A message was here, and commit #${purge} provably removed it.`;
  return row("withheld", commit, element("p", "", element("strong", "", "Withheld."), words));
}

export function commitRow(commit: Commit, context: RowContext): HTMLElement {
  const purge = context.purges.purgeOf(commit);
  if (!commit.entry) return withheldRow(commit, commit.purge);
  if (purge !== null) {
    const words = ` This browser saw commit #${purge} remove this message. The server has brought it back.`;
    return row("withheld", commit, element("p", "", element("strong", "", "Withheld."), words));
  }
  const { author, content } = commit.entry;
  const { people, checks } = context;
  if (content.kind === "Seal") {
    if (context.serverOf(commit.header.tenure) === content.server)
      return row("event", commit, element("p", "", checks.server(content.server), " took a new key for this group"));
    const words = [
      ` Tenure ${commit.header.tenure} sealed this stream. It goes on under `,
      checks.server(content.server),
    ];
    return row("seal", commit, element("p", "", element("strong", "", "Handoff."), ...words));
  }
  // A server cannot tell that a channel is younger than its last restart.
  if (content.kind === "Jump" && isChannel(commit.stream) && commit.index <= 1n)
    return row("event", commit, element("p", "", "This channel's numbering begins here"));
  if (content.kind !== "Message")
    return row("event", commit, element("p", "", ...describe(content, people.label(author), context)));

  const text = /^text\//i.test(content.content_type)
    ? element("p", "text", inOrder(new TextDecoder().decode(content.body)))
    : element("p", "opaque", `${count(content.body.length, "byte")} of `, quoted(content.content_type));
  text.dir = "auto";
  const { signer } = commit.entry.annex;
  const tag = people.keyTag(author, signer.kind === "Certified" ? signer.value.number : 0, "earlier key");
  const shown = row(
    "message",
    commit,
    people.avatar(author),
    element("div", "author", people.label(author), tag),
    text,
  );
  shown.append(
    author === context.me
      ? button("link retract", () => context.retract(commit), "Retract")
      : people.ranked(
          button("link time-out", () => context.timeOut(author), "Time out"),
          author,
        ),
  );
  // So that a tap shows the button.
  shown.tabIndex = -1;
  return shown;
}

/** Whether `commit` goes on from the message `before`, and so needs no heading of its own. */
export function continues(before: Commit, { entry, header }: Commit): boolean {
  const isSameKey = JSON.stringify(before.entry?.annex.signer) === JSON.stringify(entry?.annex.signer);
  return before.entry?.author === entry?.author && isSameKey && header.time - before.header.time < RUN_S;
}

function describe(
  content: Exclude<Content, { kind: "Message" | "Seal" }>,
  author: Node,
  { people, checks }: RowContext,
): Words {
  switch (content.kind) {
    case "Create":
      return [author, " created ", quoted(content.name)];
    case "Join":
      return [author, " joined"];
    case "Add":
      return [author, " added ", people.label(content.user)];
    case "Offer":
      return [author, " offered a place to ", people.label(content.user)];
    case "Accept":
      return [author, " joined"];
    case "Decline":
      return [author, " declined a place"];
    case "Certify":
    case "CertifyAtHome":
      return [people.label(content.user), content.certificate.number ? " replaced their key" : " added a recovery key"];
    case "Channel":
      if (content.value.kind === "Archive")
        return [author, content.value.is_archived ? " archived a channel" : " reopened a channel"];
      return [
        author,
        content.value.kind === "Create" ? " created the channel " : " renamed a channel to ",
        quoted(content.value.name),
      ];
    case "BeginChannel":
      return ["This channel began"];
    case "Later":
      return [author, " did something that only a later release can show"];
    case "Jump":
      return ["The server restarted"];
    case "Upgrade":
      return ["The server moved this stream to a newer format"];
    case "Close":
      return ["The last member went, and the server closed this circle"];
    case "Leave":
      return [author, " left"];
    case "Kick":
      return [author, " removed ", people.label(content.user)];
    case "Ban":
      return [author, " banned ", people.label(content.user)];
    case "Unban":
      return [author, " lifted the ban on ", people.label(content.user)];
    case "SetRole":
      return [author, " made ", people.label(content.user), ` a ${content.role.toLowerCase()}`];
    case "SetName":
      return [author, " changed their name"];
    case "SetHome":
      return [author, " changed their home"];
    case "SetProfile":
      return [author, " changed their profile"];
    case "Set":
      return [author, ...describeSetting(content.value)];
    case "Invite":
      return [author, " made an invite"];
    case "Revoke":
      return [author, " revoked an invite"];
    case "PauseInvite":
      return [author, content.is_paused ? " paused an invite" : " resumed an invite"];
    case "RateInvite":
      return [author, ` let an invite admit ${content.per_minute ?? "any number"} a minute`];
    case "KeepInvite":
      return [author, content.is_lasting ? " made an invite the group's own" : " gave an invite back to its maker"];
    case "Timeout":
      if (content.for_s === 0) return [author, " lifted the timeout of ", people.label(content.user)];
      return [author, " timed ", people.label(content.user), ` out for ${span(content.for_s)}`];
    case "Retract":
      return [author, ` retracted #${content.position}`];
    case "Purge":
      return [author, ` purged ${listRanges(content.ranges)}`];
    case "Missing":
      return [`The copy lacked the texts of ${listRanges(content.ranges)}`];
    case "PassOwnership":
      return [people.label(content.user), " is now the owner"];
    case "Removal":
      return [people.label(content.user), " is no longer in the group"];
    case "Expire":
      return [`Messages before #${content.before} expired`];
    case "Rehome":
      return [people.label(content.user), " changed their home"];
    case "Home":
      return ["The addresses of the home ", checks.server(content.home), " were noted"];
    case "Loss":
      return [`The server went on from a copy. Anything from #${content.first_lost} until here is lost.`];
    case "Standby":
      if (!content.value) return ["The standby was dismissed"];
      return [checks.server(content.value.server), " is now the standby. It keeps a copy of every circle."];
    case "HandoffAborted":
      return ["A handoff to ", checks.server(content.server), " was given up. That server may have read a copy."];
  }
}

function listRanges(ranges: readonly { start: bigint; end: bigint }[]): string {
  return ranges.map(({ start, end }) => (end > start + 1n ? `#${start} to #${end - 1n}` : `#${start}`)).join(", ");
}

function describeRule({ kind, value }: Rule): string {
  const who = value ? "only moderators" : "every member";
  switch (kind) {
    case "ReadOnly":
      return ` let ${who} post`;
    case "SlowS":
      return value ? ` made members wait ${count(value, "second")} between posts` : " turned slow mode off";
    case "NoCircles":
      return ` let ${who} make circles`;
    case "Guarded":
      return ` let ${value ? "only the owner" : "moderators"} set expiry and make large purges`;
    case "Heir":
      return value ? " named the circle's heir" : " named no heir";
    case "Locked":
      return value ? " locked the group down" : " lifted the lockdown";
    case "Previewed":
      return value ? " let links show the group's name, topic and size" : " let links show nothing of the group";
    case "Closed":
      return value ? " closed the group" : " opened the group again";
  }
}

export function describeSetting(setting: Setting): Words {
  switch (setting.kind) {
    case "Name":
      return setting.value ? [" renamed this to ", quoted(setting.value)] : [" changed the name"];
    case "Topic":
      // It was cleared, or its text has been purged.
      return setting.value ? [" set the topic: ", quoted(setting.value)] : [" changed the topic"];
    case "History":
      return [setting.value === "Full" ? " opened history from here on to newcomers" : " closed history to newcomers"];
    case "RetentionS":
      return [
        setting.value === null ? " turned expiry off" : ` made messages expire after ${count(setting.value, "second")}`,
      ];
    case "KeysOpen":
      return [` let ${setting.value ? "every member" : "only moderators"} set application keys`];
    case "Later":
      return [" changed a setting that only a later release can show"];
    case "Rule":
      return [describeRule(setting.value)];
    case "Key":
      return [setting.value ? " set the key " : " removed the key ", quoted(setting.name)];
  }
}
