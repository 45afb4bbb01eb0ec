// What the group's members call themselves.

import type { Commit, Key } from "guildhall";
import { element, quoted, short } from "./dom.js";

export class People {
  /** Each name with the position from which it is known, so that an older page cannot undo a newer name. */
  private readonly names = new Map<Key, { name: string; since: bigint }>();
  private isDrawn = true;

  /** A name is only a label, so the key always goes with it. */
  label(key: Key): HTMLElement {
    const label = element("span", "who", quoted(this.nameOf(key)), " ", short(key));
    label.dataset.key = key;
    return label;
  }

  avatar(key: Key): HTMLElement {
    const avatar = element("span", "avatar", this.initialOf(key));
    avatar.style.setProperty("--hue", String(Number.parseInt(key.slice(0, 4), 16) % 360));
    avatar.dataset.key = key;
    avatar.ariaHidden = "true";
    return avatar;
  }

  /** Takes commits of the group-wide stream, old or new. */
  learn(commits: readonly Commit[]): void {
    for (const { entry, position } of commits) {
      const content = entry?.content;
      const profile =
        content?.kind === "SetProfile" ? content.value : content && "profile" in content && content.profile;
      if (entry && profile) this.setName(entry.author, profile.name, position);
      if (entry && content?.kind === "SetName") this.setName(entry.author, content.value, position);
    }
    this.draw();
  }

  /** Has any name that is learned next replace the known one, which may be of a lost commit. */
  doubtNames(): void {
    for (const known of this.names.values()) known.since = 0n;
  }

  setName(key: Key, name: string, since: bigint): void {
    if (since < (this.names.get(key)?.since ?? 0n)) return;
    this.names.set(key, { name, since });
    this.isDrawn = false;
  }

  /** Brings the names on screen up to date. */
  draw(): void {
    if (this.isDrawn) return;
    this.isDrawn = true;
    for (const shown of document.querySelectorAll<HTMLElement>("[data-key]")) {
      const key = shown.dataset.key ?? "";
      const name = shown.querySelector("bdi");
      const text = name ? this.nameOf(key) : this.initialOf(key);
      if ((name ?? shown).textContent !== text) (name ?? shown).textContent = text;
    }
  }

  private nameOf(key: Key): string {
    return this.names.get(key)?.name || "someone";
  }

  private initialOf(key: Key): string {
    return ([...this.nameOf(key)][0] ?? "").toUpperCase();
  }
}
