// The group's channels, each with a button. Opening one follows it.

import { type Channel, type Group, type Hash, listChannels, Refused, type StreamState } from "guildhall";
import { byId } from "./dom.js";
import { showProblem } from "./problems.js";
import { outlast } from "./retry.js";
import { StreamButton } from "./stream-button.js";

const EMPTY_ROOT = "0".repeat(64);

export class Channels {
  rows: ReadonlyMap<Hash, Channel> = new Map();
  private readonly buttons = new Map<Hash, StreamButton>();
  /** The list's root as the tail had it when the last listing began, and as it is to be shown. */
  private listed = EMPTY_ROOT;
  private wanted = EMPTY_ROOT;
  private isListing = false;

  constructor(
    private readonly group: Group,
    private readonly choose: (channel: Hash) => void,
    private readonly onChange: () => void,
  ) {}

  buttonOf(channel: Hash): StreamButton {
    const button = this.buttons.get(channel) ?? new StreamButton("channel", () => this.choose(channel));
    this.buttons.set(channel, button);
    return button;
  }

  /** Takes the group-wide stream's state, and lists them unless they are as they were. */
  async follow({ tip }: StreamState): Promise<void> {
    this.wanted = tip.roots.channels;
    if (this.isListing) return;
    this.isListing = true;
    try {
      while (this.listed !== this.wanted) {
        const root = this.wanted;
        this.rows = await outlast(() => listChannels(this.group));
        this.listed = root;
        this.draw();
        this.onChange();
      }
    } catch (error) {
      // The tail tells of a removal.
      if (!(error instanceof Refused)) showProblem(error);
    }
    this.isListing = false;
  }

  /** Those that are followed are drawn with their streams. */
  draw(): void {
    const ordered = [...this.rows].sort(([, one], [, other]) => Number(one.is_archived) - Number(other.is_archived));
    const items = ordered.map(([id, { name, is_archived }]) => {
      const [button, isFollowed] = [this.buttonOf(id), this.group.followed.has(id)];
      if (!isFollowed) button.draw(name, 0, false);
      button.root.classList.toggle("quiet", is_archived || !isFollowed);
      return button.root;
    });
    const list = byId("channels");
    // Redrawing would take a button away from under a click.
    if (items.length !== list.children.length || items.some((item, at) => item !== list.children[at]))
      list.replaceChildren(...items);
  }
}
