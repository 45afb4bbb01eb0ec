// The banner above the timeline. Each subject has one line in it, until that is outdated or the user clicks it away.

import { byId, element } from "./dom.js";

export class Notices {
  private readonly lines = new Map<string, HTMLElement>();

  show(subject: string, ...words: (Node | string)[]): void {
    this.drop(subject);
    const line = element("span", "", ...words);
    line.addEventListener("click", () => this.drop(subject));
    this.lines.set(subject, line);
    byId("notice").append(line);
  }

  drop(subject: string): void {
    this.lines.get(subject)?.remove();
    this.lines.delete(subject);
  }
}
