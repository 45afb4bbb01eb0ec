// A group on screen: it turns a session's events into streams, and the composer's text into entries.

import {
  type Client,
  type Commit,
  type Event,
  type Group,
  type Hash,
  isChannel,
  Refused,
  type Role,
  type Session,
  type StreamState,
  type StreamView,
} from "guildhall";
import { Actions, type Place } from "./actions.js";
import { Channels } from "./channels.js";
import type { Checks } from "./checks.js";
import { Composer } from "./composer.js";
import { byId, count, inOrder, nextTask, quoted } from "./dom.js";
import type { Account } from "./keyring.js";
import { Liveness } from "./liveness.js";
import { LostCommits } from "./lost.js";
import { describeLoss, describeMove, lastCopied, Notices } from "./notices.js";
import { Offers } from "./offers.js";
import { Pending } from "./pending.js";
import { People } from "./people.js";
import { clearProblem } from "./problems.js";
import { Roster } from "./roster.js";
import type { RowContext } from "./rows.js";
import { SeenPurges } from "./seen-purges.js";
import type { KeptGroup } from "./storage.js";
import { StreamButton } from "./stream-button.js";
import { Timeline } from "./timeline.js";
import { Timeouts } from "./timeouts.js";
import { lastTold, noteTold } from "./told-losses.js";
import { Unread } from "./unread.js";

const OLDER_MESSAGES = 100;

interface Stream {
  readonly timeline: Timeline;
  readonly roster: Roster;
  readonly button: StreamButton;
  /** The position after the head, when this page first had the stream. */
  readonly openedAt: bigint;
  state: StreamState;
}

export class Hall {
  private readonly streams = new Map<Hash, Stream>();
  private readonly people: People;
  private readonly notices = new Notices();
  private readonly group: Group;
  private readonly context: RowContext;
  private readonly actions: Actions;
  private readonly channels: Channels;
  private readonly composer: Composer;
  private readonly pending: Pending;
  private readonly timeouts: Timeouts;
  private readonly unread: Unread;
  private readonly counts = new Map<Hash, number>();
  private lastRead: Commit | undefined;
  private readonly liveness: Liveness;
  /** Changes only by the user's choice, so it may be a stream that they have been removed from. */
  private selected: Hash;
  private verifiedCommits = 0;
  private isBanned = false;
  private caughtUp = false;
  /** The number of the last loss that this tab has told of, or that was told before it. */
  private toldLoss: number;

  constructor(
    private readonly kept: KeptGroup,
    client: Client,
    account: Account,
    private readonly checks: Checks,
  ) {
    const [{ group }, me] = [kept, client.keyring.public];
    [this.group, this.toldLoss] = [group, lastTold(group)];
    this.people = new People(group, (user) =>
      this.notices.show(user, this.people.label(user), " has replaced their key."),
    );
    this.actions = new Actions(group, (circle) => this.select(circle));
    this.channels = new Channels(
      group,
      (channel) => this.select(channel),
      () => this.takeChannels(),
    );
    this.timeouts = new Timeouts(group, me, this.people, this.notices);
    this.selected = group.id;
    this.context = {
      me,
      checks,
      people: this.people,
      purges: new SeenPurges(group.id),
      serverOf: (tenure) => group.chain?.tenures[tenure]?.server,
      retract: (commit) => this.pending.retract(commit),
      timeOut: (user) => void this.timeouts.offer(user),
    };
    this.composer = new Composer(me, group.id, (stream, text) => this.send(stream, text));
    this.liveness = new Liveness(checks, () => account.register(client));
    this.pending = new Pending(me, group, this.context.purges, {
      stream: (id) => {
        const stream = this.streams.get(id);
        return stream && { timeline: stream.timeline, slowS: stream.state.settings.rules.slow_s };
      },
      nameOf: (id) => this.nameOf(id),
      hasChannel: (id) => this.channels.rows.has(id),
      setAwaited: (awaited) => this.liveness.setAwaited(awaited),
    });
    const setUnread = (stream: Hash, count: number) => {
      this.counts.set(stream, count);
      this.draw(stream);
    };
    this.unread = new Unread(client, account.home.web, byId("others"), { group, setUnread });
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
    const lost = new LostCommits(
      this.group,
      () => this.kept.save(),
      (user) => this.people.label(user),
    );
    byId("notice").after(offers.root, lost.root);
    this.group.outbox.onChange(() => lost.draw());
    this.liveness.watch(session);
    await this.unread.start();
    document.addEventListener("visibilitychange", () => {
      this.drawTitle();
      if (!document.hidden && this.streams.get(this.selected)?.timeline.isFollowing) this.showUnread();
    });
    try {
      for await (const event of session) {
        this.handle(event);
        this.liveness.handle(event);
        this.pending.saw("commits" in event ? event.commits : []);
        offers.handle(event);
        if (event.kind === "Snapshot") lost.draw();
        this.kept.name = this.streams.get(this.group.id)?.state.settings.name ?? this.kept.name;
        this.kept.saveSoon();
        await nextTask();
      }
    } finally {
      this.liveness.end();
    }
    this.composer.close();
    this.channels.take();
    offers.root.remove();
    lost.draw();
    if (lost.hasJoin && !this.isBanned)
      return this.notices.show(this.group.id, "You are no longer a member of this group. Your join may be lost.");
    await this.kept.setEnd(this.isBanned ? "banned" : "out");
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
        this.tellLoss();
        for (const view of event.snapshot.streams) this.open(view);
        this.drawAll();
        for (const circle of event.snapshot.disputed)
          this.notices.show(circle, "A circle is left out: a former server showed you another history of it.");
        break;
      case "Commits":
        this.add(event);
        this.draw(event.stream);
        if (this.selected !== group.id && event.stream === group.id) this.draw(this.selected);
        break;
      case "CaughtUp":
        for (const stream of this.streams.values()) this.settle(stream);
        if (this.caughtUp) break;
        this.caughtUp = true;
        this.showUnread();
        this.pending.start();
        break;
      case "Newest":
        this.streams.get(event.stream)?.timeline.jumpTo(event.commits);
        break;
      case "StreamRemoved":
        this.close(event.stream);
        break;
      case "Handoff": {
        checks.showChain(event.chain, group);
        const words = describeMove(event.chain, checks);
        if (words.length > 0) this.notices.show("handoff", ...words);
        break;
      }
    }
  }

  private takeChannels(): void {
    this.drawAll();
    if (isChannel(this.selected)) showChosen();
    this.drawActions();
    this.pending.saw([]);
    // One that a loss had taken is still followed when it is made again, and only a new snapshot has it.
    if ([...this.group.followed].some((id) => this.channels.rows.has(id) && !this.streams.has(id)))
      this.liveness.reconnect();
  }

  private settle({ timeline, state: { head, numbering, tip } }: Stream): void {
    const end = numbering.position(head.position + 1n);
    void timeline.settle(end);
    // It has no row to mark as read, and with no marker what comes next would pass for its past.
    if (isChannel(head.stream) && end <= timeline.member.floor)
      this.unread.markRead({ stream: head.stream, position: numbering.position(head.position), header: tip });
  }

  private tellLoss(): void {
    const [copied, loss] = [lastCopied(this.group.chain), this.group.chain?.current.loss ?? 0];
    if (loss === this.toldLoss) return;
    this.toldLoss = loss;
    if (copied !== null) this.notices.show("handoff", describeLoss(copied));
    noteTold(this.group);
    // A restored server may have had more of the user's groups.
    this.unread.askNow();
  }

  private open({ state, member, storedMember, numbering }: StreamView): void {
    const id = state.head.stream;
    const known = this.streams.get(id);
    const old = known?.state.numbering ?? numbering;
    const parting = numbering.continues(old) ? null : old.parting(numbering);
    if (id === this.group.id) {
      this.people.holdTo(state.edits);
      if (parting !== null) this.people.refresh();
      this.people.setRow(this.context.me, member);
      this.channels.follow(state);
    }
    if (known?.timeline.member.joined === member.joined) {
      this.setState(known, state);
      // A loss has taken the newest rows.
      if (parting !== null) known.timeline.keepOnly(numbering, parting);
      return;
    }
    // New, or joined anew with another floor.
    known?.timeline.root.remove();
    this.notices.drop(id);
    if (id === this.selected) clearProblem();
    const readBefore = async (end: bigint) => {
      const { page } = await this.group.read(id, { kind: "MessagesBefore", start: 0n, end, count: OLDER_MESSAGES });
      this.noteVerified(page);
      return page.filter((commit, index) => index === 0 || !commit.isSkippable);
    };
    const readAt = async (start: bigint) => (await this.group.read(id, { kind: "From", start, count: 1 })).page[0];
    const timeline = new Timeline(member, storedMember.floor, this.context, readBefore, readAt, (last) =>
      this.markRead(last),
    );
    timeline.root.hidden = id !== this.selected;
    byId("timelines").append(timeline.root);
    const roster = new Roster(this.group, id, this.people, this.context.me, state.edits, () => this.drawMembers());
    const button = known?.button ?? this.addButton(id);
    this.streams.set(id, { timeline, roster, button, state, openedAt: numbering.position(state.head.position + 1n) });
    if (id === this.selected) this.loadMembers();
    this.drawMembers();
  }

  private addButton(id: Hash): StreamButton {
    if (isChannel(id)) return this.channels.buttonOf(id);
    const button = new StreamButton(id === this.group.id ? "wide" : "circle", () => this.select(id));
    byId("streams").append(button.root);
    return button;
  }

  private nameOf(id: Hash): string | undefined {
    return isChannel(id) ? this.channels.nameOf(id) : this.streams.get(id)?.state.settings.name;
  }

  /** The stream whose roster says who is in `id`. */
  private membersOf(id: Hash): Stream | undefined {
    return this.streams.get(isChannel(id) ? this.group.id : id);
  }

  private loadMembers(): void {
    const stream = this.membersOf(this.selected);
    stream?.roster.load(stream.state);
  }

  private close(id: Hash): void {
    const stream = this.streams.get(id);
    if (!stream) return;
    stream.timeline.root.remove();
    this.streams.delete(id);
    if (isChannel(id)) this.drawAll();
    else {
      stream.button.root.remove();
      this.notices.show(id, "You are no longer in ", quoted(stream.state.settings.name), ".");
    }
    this.drawMembers();
  }

  private setState(stream: Stream, state: StreamState): void {
    const isRecounted = stream.state.members !== state.members;
    const isRuled = stream.state.settings.rules !== state.settings.rules;
    stream.state = state;
    if (isRuled) this.drawActions();
    if (isRecounted && stream === this.membersOf(this.selected)) this.drawMembers();
    if (state.head.stream === this.group.id) {
      this.channels.follow(state);
      this.followTimeouts();
    }
    // The group's roster has the names.
    if (state.head.stream === this.group.id || stream === this.membersOf(this.selected)) stream.roster.follow(state);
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
    stream.timeline.append(commits, end);
    if (document.hidden && this.caughtUp && commits.some(({ header }) => header.class === "Message"))
      this.drawTitle(true);
  }

  /** A hidden page has no counts, so its title only says that something has come. */
  private drawTitle(hasNews = document.hidden && document.title.startsWith("●")): void {
    const name = this.nameOf(this.selected);
    if (name !== undefined) document.title = `${hasNews ? "● " : ""}${inOrder(name)} · Guildhall`;
  }

  /** Goes to where the user stopped reading the stream on screen. */
  private showUnread(): void {
    const stream = this.streams.get(this.selected);
    if (!stream) return;
    const { timeline, openedAt } = stream;
    const next = this.group.markers.find(({ stream }) => this.selected.startsWith(stream))?.next ?? 0n;
    if (!isChannel(this.selected))
      void timeline.showUnread(next > timeline.member.joined ? next : timeline.member.joined + 1n);
    else if (next > 0n) void timeline.showUnread(next > timeline.member.floor ? next : timeline.member.floor);
    // A channel's past is no news to someone who has never read it.
    else void timeline.showUnread(openedAt);
  }

  private markRead(last: Commit): void {
    if (!this.caughtUp || document.hidden || last === this.lastRead) return;
    this.lastRead = last;
    this.unread.markRead(last);
    this.kept.saveSoon();
  }

  private noteVerified(commits: readonly Commit[]): void {
    this.verifiedCommits += commits.length;
    this.checks.set("history", "passed", `${count(this.verifiedCommits, "commit")} and their authors`);
  }

  private select(id: Hash): void {
    this.selected = id;
    this.kept.setOpen(id);
    if (isChannel(id)) this.group.followChannel(id);
    // One that ended the session is about every stream.
    if (this.liveness.isFollowing) clearProblem();
    this.composer.show(id);
    for (const [other, { timeline }] of this.streams) timeline.root.hidden = other !== id;
    this.showUnread();
    this.loadMembers();
    this.drawMembers();
    this.drawAll();
    showChosen();
  }

  private drawMembers(): void {
    const stream = this.membersOf(this.selected);
    byId("members").replaceChildren(...(stream?.roster.rows(stream.state.members) ?? []));
    this.people.draw();
    this.drawActions();
  }

  private roleIn(id: Hash): Role | undefined {
    const stream = this.membersOf(id);
    return stream?.roster.roleOf(this.context.me) ?? stream?.timeline.member.role;
  }

  private followTimeouts(): void {
    const wide = this.streams.get(this.group.id);
    if (wide) this.timeouts.follow(wide.state, this.roleIn(this.group.id) !== "Member");
  }

  private drawActions(): void {
    const place = (id: Hash): Place | undefined => {
      const [stream, role] = [this.streams.get(id), this.roleIn(id)];
      return stream && role && { id, settings: stream.state.settings, role, channel: this.channels.rows.get(id) };
    };
    this.actions.draw(place(this.group.id), place(this.selected));
    this.followTimeouts();
  }

  private unreadIn(id: Hash): number {
    // The count can be ahead of the tail, whose message is then read at once.
    const isRead = id === this.selected && this.lastRead?.stream === id && this.streams.get(id)?.timeline.isFollowing;
    return isRead ? 0 : (this.counts.get(id) ?? 0);
  }

  private drawAll(): void {
    this.channels.draw(this.selected, (id) => this.unreadIn(id));
    for (const id of new Set([...this.streams.keys(), this.selected])) this.draw(id);
  }

  /** Draws one stream alone, since a user may be in a thousand busy ones. */
  private draw(id: Hash): void {
    const [stream, members, name] = [this.streams.get(id), this.membersOf(id), this.nameOf(id) ?? ""];
    stream?.button.draw(name, this.unreadIn(id), id === this.selected);
    if (id !== this.selected || !members) return;
    const [topic, row] = [stream?.state.settings.topic, this.channels.rows.get(id)];
    const channel = row?.is_archived ? "Archived channel" : "Channel";
    const kind = id === this.group.id ? "Group" : isChannel(id) ? channel : "Circle";
    const unopened = row ? (this.group.followed.has(id) ? "Opening…" : "Not followed") : "Not in the group's list";
    this.drawTitle();
    byId("title").replaceChildren(quoted(name));
    byId("topic").replaceChildren(...(topic ? [quoted(topic)] : []));
    byId("subtitle").replaceChildren(
      this.streams.get(this.group.id)?.state.settings.rules.locked ? "Locked down · " : "",
      `${kind} of ${count(members.state.members, "member")}`,
      stream ? "" : ` · ${unopened}`,
      ...(topic ? [" · ", quoted(topic)] : []),
    );
  }

  private send(id: Hash, text: string): void {
    if (!this.membersOf(id)) throw new Refused("NoAccess");
    // Another tab may have stopped following it.
    if (isChannel(id)) this.group.followChannel(id);
    this.liveness.checkHistory();
    this.pending.send(id, text);
  }
}

/** The list of streams may be longer than the screen. */
function showChosen(): void {
  document.querySelector('nav [aria-current="true"]')?.scrollIntoView({ block: "nearest", inline: "nearest" });
}
