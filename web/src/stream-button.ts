// One stream in the list of the user's. It is changed in place, so no message takes it away from under a click.

import { button, element, quoted } from "./dom.js";

export class StreamButton {
  readonly root: HTMLElement;
  private readonly choose: HTMLElement;
  private readonly name = quoted("");
  private readonly unread = element("span", "unread");

  constructor(kind: "wide" | "circle", onClick: () => void) {
    this.choose = button(kind, onClick, this.name);
    this.root = element("li", "", this.choose);
  }

  draw(name: string, unread: number, isCurrent: boolean): void {
    if (this.name.textContent !== name) this.name.textContent = name;
    this.unread.textContent = `${unread}`;
    if (unread === 0) this.unread.remove();
    else if (!this.unread.parentNode) this.choose.append(this.unread);
    this.choose.ariaCurrent = String(isCurrent);
  }
}
