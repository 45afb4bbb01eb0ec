// A group on screen: it turns a session's events into streams, and the composer's text into entries.

import {
  type Chain,
  type Commit,
  type Event,
  type Group,
  type Hash,
  hash,
  type Key,
  type Numbering,
  Refused,
  type Session,
  type StreamState,
  type StreamView,
} from "guildhall";
import { Actions, type Place } from "./actions.js";
import type { Checks } from "./checks.js";
import { Composer } from "./composer.js";
import { byId, count, nextTask, quoted } from "./dom.js";
import { Liveness } from "./liveness.js";
import { LostCommits } from "./lost.js";
import { Notices } from "./notices.js";
import { Offers } from "./offers.js";
import { Outbox } from "./outbox.js";
import { People } from "./people.js";
import { clearProblem } from "./problems.js";
import { Roster } from "./roster.js";
import type { RowContext } from "./rows.js";
import type { KeptGroup } from "./storage.js";
import { StreamButton } from "./stream-button.js";
import { Timeline } from "./timeline.js";

const OLDER_MESSAGES = 100;

interface Stream {
  readonly timeline: Timeline;
  readonly roster: Roster;
  readonly button: StreamButton;
  readonly numbering: Numbering;
  state: StreamState;
  unread: number;
}

export class Hall {
  private readonly streams = new Map<Hash, Stream>();
  private readonly people: People;
  private readonly notices = new Notices();
  private readonly group: Group;
  private readonly context: RowContext;
  private readonly actions: Actions;
  private readonly composer: Composer;
  private readonly outbox: Outbox;
  private readonly liveness: Liveness;
  /** Changes only by the user's choice, so it may be a stream that they have been removed from. */
  private selected: Hash;
  private verifiedCommits = 0;
  private isBanned = false;
  private caughtUp = false;

  constructor(
    private readonly kept: KeptGroup,
    me: Key,
    private readonly checks: Checks,
    register: () => Promise<void>,
  ) {
    const { group } = kept;
    this.group = group;
    this.people = new People(group, (user) =>
      this.notices.show(user, this.people.label(user), " has replaced their key."),
    );
    this.actions = new Actions(group, (circle) => this.select(circle));
    this.selected = group.id;
    this.context = {
      me,
      checks,
      people: this.people,
      serverOf: (tenure) => group.chain?.tenures[tenure]?.server,
      retract: (commit) => this.retract(commit),
    };
    this.composer = new Composer(group.id, (stream, text) => this.send(stream, text));
    this.liveness = new Liveness(checks, register);
    this.outbox = new Outbox(group, {
      shown: (stream) => this.streams.get(stream)?.timeline.covered ?? null,
      reveal: (stream) => this.streams.get(stream)?.timeline.scrollToEnd(),
      doubtTail: () => this.liveness.reconnect(),
      setAwaited: (awaited) => this.liveness.setAwaited(awaited),
      keepReceipt: () => kept.save(),
    });
  }

  /** Runs until the user is in no stream. */
  async follow(session: Session): Promise<void> {
    byId("hall").hidden = false;
    const { open } = this.kept;
    if (session.snapshot.streams.some(({ state }) => state.head.stream === open)) this.select(open);
    this.composer.focus();
    if (session.snapshot.refusals.some((refusal) => refusal && refusal !== "AlreadyMember")) {
      this.notices.show("invite", "Part of this invite is no longer good.");
    }
    const offers = new Offers(this.group, this.people);
    const lost = new LostCommits(this.group, () => this.kept.save());
    byId("notice").after(offers.root, lost.root);
    this.liveness.watch(session);
    try {
      for await (const event of session) {
        this.handle(event);
        this.liveness.handle(event);
        this.outbox.settle();
        offers.handle(event);
        if (event.kind === "Lost") lost.draw();
        this.kept.name = this.streams.get(this.group.id)?.state.settings.name ?? this.kept.name;
        this.kept.saveSoon();
        await nextTask();
      }
    } finally {
      this.liveness.end();
    }
    this.composer.close();
    offers.root.remove();
    this.kept.setEnd(this.isBanned ? "banned" : "out");
    this.notices.show(
      this.group.id,
      this.isBanned ? "You have been banned from this group." : "You are no longer a member of this group.",
    );
  }

  private handle(event: Event): void {
    const { checks, group } = this;
    switch (event.kind) {
      case "Snapshot":
        if (group.chain) checks.showChain(group.chain, group);
        checks.showSnapshot(event.snapshot);
        for (const view of event.snapshot.streams) this.open(view);
        for (const id of this.streams.keys()) this.draw(id);
        for (const circle of event.snapshot.disputed)
          this.notices.show(circle, "A circle is left out: a former server showed you another history of it.");
        break;
      case "Commits":
        this.add(event);
        this.draw(event.stream);
        break;
      case "CaughtUp":
        this.caughtUp = true;
        break;
      case "StreamRemoved":
        this.close(event.stream);
        break;
      case "Handoff":
        checks.showChain(event.chain, group);
        this.notices.show("handoff", ...this.describeMove(event.chain));
        break;
    }
  }

  private describeMove({ current: { copied, server }, tenures }: Chain): (Node | string)[] {
    if (copied !== null)
      return [
        `The group has gone on from a copy. What was saved after ${new Date(copied * 1000).toLocaleString()} may be lost.`,
      ];
    const name = this.checks.server(server);
    if (tenures.at(-2)?.server === server)
      return ["The group's server, ", name, ", has a new key. The owner signed for it."];
    return ["The group was just handed to ", name, ". The owner and both servers signed for it."];
  }

  private open({ state, member: row, numbering }: StreamView): void {
    const id = state.head.stream;
    const member = { ...row, floor: numbering.position(row.floor), joined: numbering.position(row.joined) };
    const known = this.streams.get(id);
    const isRenumbered = known !== undefined && known.numbering.parting(numbering) !== null;
    if (id === this.group.id) {
      this.people.holdTo(state.edits);
      if (isRenumbered) this.people.refresh();
      this.people.setRow(this.context.me, row);
    }
    if (known?.timeline.member.joined === member.joined) {
      this.setState(known, state);
      // A loss has taken the newest rows.
      if (isRenumbered) known.timeline.keepOnly(numbering);
      this.streams.set(id, { ...known, numbering });
      return;
    }
    // New, or joined anew with another floor.
    known?.timeline.root.remove();
    this.notices.drop(id);
    if (id === this.selected) clearProblem();
    const timeline = new Timeline(member, this.context, async (end) => {
      const { page } = await this.group.read(id, { kind: "MessagesBefore", start: 0n, end, count: OLDER_MESSAGES });
      this.noteVerified(page);
      return page.filter((commit, index) => index === 0 || !commit.isSkippable);
    });
    timeline.root.hidden = id !== this.selected;
    byId("timelines").append(timeline.root);
    const roster = new Roster(this.group, id, this.people, () => this.drawMembers());
    const button = known?.button ?? new StreamButton(id === this.group.id ? "wide" : "circle", () => this.select(id));
    if (!known) byId("streams").append(button.root);
    this.streams.set(id, { timeline, roster, button, numbering, state, unread: 0 });
    if (id === this.selected) void roster.load(state);
    this.drawMembers();
  }

  private close(id: Hash): void {
    const stream = this.streams.get(id);
    if (!stream) return;
    stream.timeline.root.remove();
    stream.button.root.remove();
    this.streams.delete(id);
    this.notices.show(id, "You are no longer in ", quoted(stream.state.settings.name), ".");
    this.drawMembers();
  }

  private setState(stream: Stream, state: StreamState): void {
    const isRecounted = stream.state.members !== state.members;
    const isRuled = stream.state.settings.rules !== state.settings.rules;
    stream.state = state;
    if (isRuled) this.drawActions();
    if (isRecounted && state.head.stream === this.selected) this.drawMembers();
    // The group's roster has the names.
    if ([this.group.id, this.selected].includes(state.head.stream)) stream.roster.follow(state);
  }

  private add({ stream: id, state, end, ...event }: Extract<Event, { kind: "Commits" }>): void {
    const stream = this.streams.get(id);
    if (!stream) return;
    const commits = [...event.commits, ...event.notices].sort((one, other) => Number(one.index - other.index));
    this.setState(stream, state);
    this.noteVerified(commits);
    if (id === this.group.id) {
      this.people.holdTo(state.edits);
      this.people.notePurges(commits);
      const last = commits.at(-1)?.entry?.content;
      this.isBanned = last?.kind === "Ban" && last.user === this.context.me;
    }
    this.outbox.saw(commits);
    stream.timeline.append(commits, end);
    if (this.caughtUp && id !== this.selected)
      stream.unread += commits.filter(({ header }) => header.class === "Message").length;
  }

  private noteVerified(commits: readonly Commit[]): void {
    this.verifiedCommits += commits.length;
    this.checks.set("history", "passed", `${count(this.verifiedCommits, "commit")} and their authors`);
  }

  private select(id: Hash): void {
    this.selected = id;
    this.kept.open = id;
    this.kept.saveSoon();
    // One that ended the session is about every stream.
    if (this.liveness.isFollowing) clearProblem();
    this.composer.show(id);
    for (const [other, { timeline }] of this.streams) timeline.root.hidden = other !== id;
    const stream = this.streams.get(id);
    if (stream) stream.unread = 0;
    stream?.timeline.scrollToEnd();
    void stream?.roster.load(stream.state);
    this.drawMembers();
    for (const each of this.streams.keys()) this.draw(each);
  }

  private drawMembers(): void {
    const stream = this.streams.get(this.selected);
    byId("members").replaceChildren(...(stream?.roster.rows(stream.state.members) ?? []));
    this.people.draw();
    this.drawActions();
  }

  private drawActions(): void {
    const place = (id: Hash): Place | undefined => {
      const stream = this.streams.get(id);
      return (
        stream && {
          id,
          settings: stream.state.settings,
          role: stream.roster.roleOf(this.context.me) ?? stream.timeline.member.role,
        }
      );
    };
    this.actions.draw(place(this.group.id), place(this.selected));
  }

  /** Draws one stream alone, since a user may be in a thousand busy ones. */
  private draw(id: Hash): void {
    const stream = this.streams.get(id);
    if (!stream) return;
    const { state, unread } = stream;
    stream.button.draw(state.settings.name, unread, id === this.selected);
    if (id === this.selected) {
      const { name, topic } = state.settings;
      document.title = `${name} · Guildhall`;
      byId("title").replaceChildren(quoted(name));
      byId("topic").replaceChildren(...(topic ? [quoted(topic)] : []));
      byId("subtitle").replaceChildren(
        `${this.selected === this.group.id ? "Group" : "Circle"} of ${count(state.members, "member")}`,
        ...(topic ? [" · ", quoted(topic)] : []),
      );
    }
  }

  private send(id: Hash, text: string): void {
    const stream = this.streams.get(id);
    if (!stream) throw new Refused("NoAccess");
    this.liveness.checkHistory();
    this.outbox.add(id, stream.state.settings.name, text);
  }

  private async retract({ stream, position, entry }: Commit): Promise<void> {
    if (entry) await this.group.write(stream, { kind: "Retract", position, salt_hash: hash.salt(entry.salt) });
  }
}
