// The banners above the timeline. Each subject has one, until that is outdated or the user closes it.

import { banner, byId } from "./dom.js";

export class Notices {
  private readonly lines = new Map<string, HTMLElement>();

  show(subject: string, ...words: (Node | string)[]): void {
    this.drop(subject);
    const line = banner(...words);
    this.lines.set(subject, line);
    // A small screen has room for only one.
    byId("notice").prepend(line);
  }

  drop(subject: string): void {
    this.lines.get(subject)?.remove();
    this.lines.delete(subject);
  }
}
