// What a member can do besides writing: invite, make a channel or a circle, lock the group down, leave, and change their name.

import {
  archiveChannel,
  type Channel,
  createChannel,
  type Group,
  type Hash,
  isChannel,
  LIMITS,
  type Role,
  renameChannel,
  type Settings,
} from "guildhall";
import { ask, labelled } from "./dialog.js";
import { byId, element, nameField, quoted } from "./dom.js";

/** One of the user's streams. */
export interface Place {
  readonly id: Hash;
  readonly role: Role;
  readonly settings: Settings;
  /** Its row, if it is a channel. */
  readonly channel?: Channel | undefined;
}

export class Actions {
  /** `enter` shows a stream, which may be new. */
  constructor(
    private readonly group: Group,
    private readonly enter: (circle: Hash) => void,
  ) {}

  /** Offers only what the user has the right to do in the group, and in the stream that is `shown`. */
  draw(wide?: Place, shown?: Place): void {
    const isLocked = wide?.settings.rules.locked && wide.role === "Member";
    const isOpen = wide && !wide.settings.rules.closed && !isLocked;
    const mayCreate = isOpen && (wide.role !== "Member" || !wide.settings.rules.no_circles);
    offer("new-circle", mayCreate && (() => this.createCircle()));
    const moderates = isOpen && wide.role !== "Member";
    offer("new-channel", moderates && (() => this.createChannel(wide)));
    byId("timelines").classList.toggle("moderated", Boolean(wide && wide.role !== "Member"));
    byId("timelines").classList.toggle("owned", wide?.role === "Owner");
    offer("lockdown", moderates && (() => this.lockDown(!wide.settings.rules.locked)));
    byId("lockdown").textContent = wide?.settings.rules.locked ? "Lift the lockdown" : "Lock this group down";
    const row = shown?.channel;
    offer("change-channel", moderates && row && (() => this.changeChannel(shown.id, row)));
    if (shown && isChannel(shown.id)) {
      offer("make-invite", moderates && (() => this.invite(wide, wide)));
      offer("leave", () => {
        this.group.unfollowChannel(shown.id);
        this.enter(this.group.id);
      });
      byId("leave").textContent = "Stop following this channel";
      return;
    }
    offer("make-invite", isOpen && shown && shown.role !== "Member" && (() => this.invite(wide, shown)));
    const isWide = shown?.id === this.group.id;
    offer("leave", shown && !(isWide && shown.role === "Owner") && (() => this.leave(shown)));
    byId("leave").textContent = `Leave this ${isWide ? "group" : "circle"}`;
  }

  private createChannel({ settings }: Place): void {
    const [name, isFull] = [streamNameField(), checkbox(settings.full_since !== null)];
    const parts = [
      "Every member can read a channel.",
      labelled("Name", name),
      labelled("Newcomers can read what came before them", isFull),
    ];
    ask("New channel", parts, "Create", async () =>
      this.enter(await createChannel(this.group, name.value.trim(), isFull.checked ? "Full" : "SinceJoin")),
    );
  }

  private changeChannel(id: Hash, row: Channel): void {
    const name = Object.assign(streamNameField(), { value: row.name });
    const isArchived = checkbox(row.is_archived);
    const parts = [labelled("Name", name), labelled("Archived: it can be read, and nobody posts", isArchived)];
    ask("Change this channel", parts, "Save", async () => {
      if (name.value.trim() !== row.name) await renameChannel(this.group, id, name.value.trim());
      if (isArchived.checked !== row.is_archived) await archiveChannel(this.group, id, isArchived.checked);
    });
  }

  private lockDown(value: boolean): void {
    const [title, words, action] = value
      ? ["Lock down?", "Nobody joins, and only the group's moderators post, in any stream.", "Lock down"]
      : ["Lift the lockdown?", "Members can post again, and invites work.", "Lift"];
    ask(title, [words], action, () =>
      this.group.set(this.group.id, { kind: "Rule", value: { kind: "Locked", value } }),
    );
  }

  private createCircle(): void {
    const name = streamNameField();
    const words = "Only those whom you invite can see a circle, or tell that it exists.";
    ask("New circle", [words, labelled("Name", name)], "Create", async () =>
      this.enter(await this.group.createCircle(name.value.trim())),
    );
  }

  private invite(wide: Place, shown: Place): void {
    const streams = wide.role === "Member" ? [shown.id] : [wide.id, shown.id];
    const who = wide.role === "Member" ? "Any member of the group who has" : "Anyone who has";
    const words = (time: string) =>
      element("div", "", `${who} the link can join `, quoted(shown.settings.name), ` ${time}.`);
    const { previewed } = wide.settings.rules;
    const [isPreviewed, isLasting] = [checkbox(previewed), checkbox(false)];
    const owners = [
      labelled("All links show the group's name, topic and size", isPreviewed),
      shown.id === wide.id ? labelled("This one lasts until it is revoked, even if my key changes", isLasting) : "",
    ];
    ask("Invite people", [words("for 7 days"), ...(wide.role === "Owner" ? owners : [])], "Make a link", async () => {
      const { group } = this;
      if (isPreviewed.checked !== previewed)
        await group.set(group.id, { kind: "Rule", value: { kind: "Previewed", value: isPreviewed.checked } });
      const made = isLasting.checked ? group.lastingInvite({ validForS: Infinity }) : group.invite(streams);
      const value = new URL(`#${await made}`, location.href).href;
      const link = Object.assign(element("textarea", ""), { value, readOnly: true, rows: 5 });
      ask(
        "Invite people",
        [words(isLasting.checked ? "until it is revoked" : "for 7 days"), labelled("Link", link)],
        "Copy",
        () => navigator.clipboard.writeText(value),
      );
      link.select();
    });
  }

  private leave({ id, settings }: Place): void {
    const circles = id === this.group.id ? " or its circles" : "";
    const words = ["You will no longer be able to read ", quoted(settings.name), `${circles}. Your messages stay.`];
    ask("Leave?", [element("div", "", ...words)], "Leave", () => this.group.leave(id));
  }
}

function streamNameField(): HTMLInputElement {
  return nameField(element("input", ""), LIMITS.streamNameBytes);
}

function checkbox(checked: boolean): HTMLInputElement {
  return Object.assign(element("input", ""), { type: "checkbox", checked });
}

function offer(id: string, action: (() => void) | false | undefined): void {
  Object.assign(byId(id), { hidden: !action, onclick: action || null });
}
