// The user's groups with what is unread in each, by the library's inbox. That holds a tail for each group, so it runs
// only while the page is in view. The groups that it leaves out are asked in turn whether they have had a loss.

import type { Client, Group, Hash, Inbox } from "guildhall";
import { badge, element, quoted } from "./dom.js";
import { KeptGroup, loadGroups, type StoredGroup } from "./storage.js";
import { lastTold } from "./told-losses.js";

/** Other groups that are counted, and left ones that are asked, the last visited first. A connection carries only so many calls. */
const COUNTED_MAX = 20;
const ASKING_PAUSE_MS = 60_000;

/** The group on screen, whose streams are counted one by one. */
export interface Shown {
  readonly group: Group;
  setUnread(stream: Hash, count: number): void;
}

export class Unread {
  private static current: Unread | undefined;
  private readonly closed = new AbortController();
  private readonly links = new Map<Hash, HTMLElement>();
  private groups: readonly Group[] = [];
  private inbox: Inbox | undefined;
  /** Ends the pause before the other groups are next asked for losses. */
  askNow = () => {};

  /** Fills `list` with all groups but the one that is `shown`. It takes the place of any earlier list. */
  constructor(
    private readonly client: Client,
    private readonly homeUrl: string,
    private readonly list: HTMLElement,
    private readonly shown?: Shown,
  ) {
    Unread.current?.closed.abort();
    Unread.current?.inbox?.close();
    Unread.current = this;
    list.replaceChildren();
    for (const group of loadGroups()) if (!group.end && group.id !== shown?.group.id) this.addLink(group);
  }

  private addLink({ id, name }: StoredGroup, ...more: string[]): void {
    const link = element("a", "", element("span", "unseen", "Return to "), quoted(name));
    this.links.set(id, Object.assign(link, { href: `#${id}` }));
    this.list.append(element("li", "", link, ...more));
  }

  /** A loss may have taken the user's leave, and what they retracted before it. The snapshot repeats the latter. */
  private async lookBack(left: StoredGroup): Promise<void> {
    const kept = await KeptGroup.open(this.client, left.id);
    if ((await kept.group.snapshot()).streams.length === 0) return;
    await kept.setEnd(null);
    const hasLoss = kept.group.lost().length > 0;
    this.addLink(left, ` You are a member again.${hasLoss ? " The server has lost commits of yours." : ""}`);
  }

  /** Opening the other groups also sends what waits in their outboxes. */
  async start(): Promise<void> {
    const all = loadGroups().sort((one, other) => (other.visitedMs ?? 0) - (one.visitedMs ?? 0));
    const listed = all.filter(({ id }) => this.links.has(id));
    // One at a time, since over HTTP/1.1 each takes a connection. The next visit asks again.
    void (async () => {
      for (const left of all.filter(({ end }) => end).slice(0, COUNTED_MAX))
        if (!this.closed.signal.aborted) await this.lookBack(left).catch(() => {});
    })();
    const opened = await Promise.allSettled(listed.map(({ id }) => KeptGroup.open(this.client, id)));
    const others = opened.flatMap((it) => (it.status === "fulfilled" ? [it.value.keep()] : []));
    this.groups = [...(this.shown ? [this.shown.group] : []), ...others.slice(0, this.isMultiplexed ? COUNTED_MAX : 0)];
    const { signal } = this.closed;
    addEventListener("online", () => this.restart(), { signal });
    document.addEventListener("visibilitychange", () => this.restart(), { signal });
    if (signal.aborted) return;
    void this.restart();
    void this.keepAsking(others);
  }

  /** A snapshot repeats the user's lost retractions. One at a time, since over HTTP/1.1 each takes a connection. */
  private async keepAsking(others: readonly Group[]): Promise<void> {
    while (!this.closed.signal.aborted) {
      const hastened = new Promise<void>((resolve) => {
        this.askNow = resolve;
      });
      for (const group of others) {
        if (this.closed.signal.aborted || (this.inbox && this.groups.includes(group))) continue;
        await group.snapshot().catch(() => {});
        this.drawLoss(group);
      }
      await Promise.race([hastened, new Promise((resolve) => setTimeout(resolve, ASKING_PAUSE_MS))]);
    }
  }

  /** It stays until the user has opened the group. */
  private drawLoss(group: Group): void {
    const link = this.links.get(group.id);
    if (link && !link.nextSibling && (group.chain?.current.loss ?? 0) !== lastTold(group))
      link.after(element("small", "loss", " has gone on from a copy"));
  }

  markRead(commit: Parameters<Inbox["markRead"]>[1]): void {
    if (this.shown) this.inbox?.markRead(this.shown.group.id, commit);
  }

  /** Over HTTP/1.1 each tail takes one of the six connections that all tabs share. */
  private get isMultiplexed(): boolean {
    const calls = performance.getEntries() as PerformanceResourceTiming[];
    const isOld = calls.some(
      ({ name, nextHopProtocol }) => name.startsWith(this.homeUrl) && nextHopProtocol === "http/1.1",
    );
    return this.homeUrl.startsWith("https:") && !isOld;
  }

  private async restart(): Promise<void> {
    // The markers are stored first, and the next inbox tells the home.
    this.inbox?.sync().catch(() => {});
    this.inbox?.close();
    this.inbox = document.hidden || this.groups.length === 0 ? undefined : this.client.inbox(this.groups);
    const [ofStream, ofGroup] = [new Map<Hash, number>(), new Map<Hash, number>()];
    for await (const { group, stream, count } of this.inbox ?? []) {
      const total = (ofGroup.get(group) ?? 0) - (ofStream.get(stream) ?? 0) + (count ?? 0);
      ofGroup.set(group, total);
      ofStream.set(stream, count ?? 0);
      const [link, counted] = [this.links.get(group), this.groups.find(({ id }) => id === group)];
      if (counted) this.drawLoss(counted);
      if (link) badge(link, total);
      else this.shown?.setUnread(stream, count ?? 0);
    }
  }
}
