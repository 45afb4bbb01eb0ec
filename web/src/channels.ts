// The group's channels, each with a button. Opening one follows it.

import { type Channel, type Group, type Hash, listChannels, type StreamState } from "guildhall";
import { byId } from "./dom.js";
import { EMPTY_ROOT, Latest } from "./latest.js";
import { StreamButton } from "./stream-button.js";

export class Channels {
  rows: ReadonlyMap<Hash, Channel> = new Map();
  private readonly buttons = new Map<Hash, StreamButton>();
  /** Also of those that a loss has taken. */
  private readonly names = new Map<Hash, string>();
  private readonly latest: Latest<Hash, ReadonlyMap<Hash, Channel>>;

  constructor(
    private readonly group: Group,
    private readonly choose: (channel: Hash) => void,
    private readonly onChange: () => void,
  ) {
    this.latest = new Latest<Hash, ReadonlyMap<Hash, Channel>>(
      EMPTY_ROOT,
      () => listChannels(group),
      (rows) => this.take(rows),
    );
  }

  nameOf(channel: Hash): string | undefined {
    return this.names.get(channel);
  }

  /** With none, the user is out of the group. */
  take(rows: ReadonlyMap<Hash, Channel> = new Map()): void {
    this.rows = rows;
    for (const [id, { name }] of rows) this.names.set(id, name);
    this.onChange();
  }

  buttonOf(channel: Hash): StreamButton {
    const button = this.buttons.get(channel) ?? new StreamButton("channel", () => this.choose(channel));
    this.buttons.set(channel, button);
    return button;
  }

  /** Takes the group-wide stream's state, and lists them unless they are as they were. */
  follow({ tip }: StreamState): void {
    void this.latest.follow(tip.roots.channels);
  }

  draw(selected: Hash, unreadIn: (channel: Hash) => number): void {
    const ordered = [...this.rows].sort(([, one], [, other]) => Number(one.is_archived) - Number(other.is_archived));
    const items = ordered.map(([id, { name, is_archived }]) => {
      const [button, isFollowed] = [this.buttonOf(id), this.group.followed.has(id)];
      button.draw(name, isFollowed ? unreadIn(id) : 0, id === selected);
      button.root.title = isFollowed ? "" : "You do not follow this, so it has no unread count. Open it to follow it.";
      button.root.classList.toggle("quiet", is_archived || !isFollowed);
      return button.root;
    });
    const list = byId("channels");
    // Redrawing would take a button away from under a click.
    if (items.length !== list.children.length || items.some((item, at) => item !== list.children[at]))
      list.replaceChildren(...items);
  }
}
