// What a member can do besides writing: invite, make a circle, leave, and change their name.

import type { Group, Hash, Role, Settings } from "guildhall";
import { ask, labelled } from "./dialog.js";
import { byId, element, nameField, quoted } from "./dom.js";

/** One of the user's streams. */
export interface Place {
  readonly id: Hash;
  readonly role: Role;
  readonly settings: Settings;
}

export class Actions {
  /** `enter` shows a new circle. */
  constructor(
    private readonly group: Group,
    private readonly enter: (circle: Hash) => void,
  ) {}

  /** Offers only what the user has the right to do in the group, and in the stream that is `shown`. */
  draw(wide?: Place, shown?: Place): void {
    const isOpen = wide && !wide.settings.rules.closed;
    const mayCreate = isOpen && (wide.role !== "Member" || !wide.settings.rules.no_circles);
    offer("new-circle", mayCreate && (() => this.createCircle()));
    offer("make-invite", isOpen && shown && shown.role !== "Member" && (() => this.invite(wide, shown)));
    const isWide = shown?.id === this.group.id;
    offer("leave", shown && !(isWide && shown.role === "Owner") && (() => this.leave(shown)));
    byId("leave").textContent = `Leave this ${isWide ? "group" : "circle"}`;
  }

  private createCircle(): void {
    const name = nameField(element("input", ""));
    const words = "Only those whom you invite can see a circle, or tell that it exists.";
    ask("New circle", [words, labelled("Name", name)], "Create", async () =>
      this.enter(await this.group.createCircle(name.value.trim())),
    );
  }

  private invite(wide: Place, shown: Place): void {
    const streams = wide.role === "Member" ? [shown.id] : [wide.id, shown.id];
    const who = wide.role === "Member" ? "Any member of the group who has" : "Anyone who has";
    const words = element("div", "", `${who} the link can join `, quoted(shown.settings.name), " for 7 days.");
    ask("Invite people", [words], "Make a link", async () => {
      const value = new URL(`#${await this.group.invite(streams)}`, location.href).href;
      const link = Object.assign(element("textarea", ""), { value, readOnly: true, rows: 5 });
      ask("Invite people", [words, labelled("Link", link)], "Copy", () => navigator.clipboard.writeText(value));
      link.select();
    });
  }

  private leave({ id, settings }: Place): void {
    const circles = id === this.group.id ? " or its circles" : "";
    const words = ["You will no longer be able to read ", quoted(settings.name), `${circles}. Your messages stay.`];
    ask("Leave?", [element("div", "", ...words)], "Leave", () => this.group.leave(id));
  }
}

function offer(id: string, action: (() => void) | false | undefined): void {
  Object.assign(byId(id), { hidden: !action, onclick: action || null });
}
