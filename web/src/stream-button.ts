// One stream in the list of the user's. It is changed in place, so no message takes it away from under a click.

import { badge, button, element, inOrder, quoted } from "./dom.js";

export class StreamButton {
  readonly root: HTMLElement;
  private readonly choose: HTMLElement;
  private readonly name = quoted("");

  constructor(kind: "wide" | "channel" | "circle", onClick: () => void) {
    this.choose = button(kind, onClick, this.name);
    this.root = element("li", "", this.choose);
  }

  draw(name: string, unread: number, isCurrent: boolean): void {
    if (this.name.textContent !== inOrder(name)) this.name.textContent = inOrder(name);
    badge(this.choose, unread);
    this.choose.ariaCurrent = String(isCurrent);
  }
}
