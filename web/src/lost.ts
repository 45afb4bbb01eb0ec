// The user's own commits that a declared loss has taken, with the offer to repeat them.

import type { Group, Lost } from "guildhall";
import { button, count, element, quoted } from "./dom.js";
import { once } from "./problems.js";

/** So many are named, and the rest counted. */
const NAMED_MAX = 5;

function named({ addressed }: Lost): Node | string {
  const { content } = addressed.entry;
  if (content.kind === "SetName") return "a change of name";
  const isText = content.kind === "Message" && /^text\//i.test(content.content_type);
  return isText ? quoted(new TextDecoder().decode(content.body).slice(0, 80)) : `a ${content.kind.toLowerCase()}`;
}

export class LostCommits {
  readonly root = Object.assign(element("div", "offer"), { id: "lost", hidden: true });

  constructor(
    private readonly group: Group,
    /** Stores the group, so that what is settled is not offered again. */
    private readonly keep: () => void,
  ) {}

  draw(): void {
    const all = this.group.lost();
    this.root.hidden = all.length === 0;
    const names = all.slice(0, NAMED_MAX).flatMap((lost, at) => [at > 0 ? ", " : "", named(lost)]);
    const again = button("link", () => once(again, () => this.each(all, (it) => this.group.repeat(it))), "Send again");
    const dismiss = button("link", () => this.each(all, (it) => this.group.dismiss(it)), "Dismiss");
    const has = all.every(({ isCertain }) => isCertain) ? "has" : "may have";
    const words = [`The server ${has} lost ${count(all.length, "commit")} of yours: `, ...names];
    this.root.replaceChildren(
      element("p", "", ...words, all.length > NAMED_MAX ? ", and more. " : ". ", again, " ", dismiss),
    );
  }

  private async each(all: readonly Lost[], act: (lost: Lost) => unknown): Promise<void> {
    try {
      for (const lost of all) await act(lost);
    } finally {
      this.keep();
      this.draw();
    }
  }
}
