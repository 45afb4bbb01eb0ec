// What the group's members call themselves.

import { type Commit, type Group, type Key, Refused } from "guildhall";
import { element, nextTask, quoted, short } from "./dom.js";
import { showProblem } from "./problems.js";
import { outlast } from "./retry.js";

export class People {
  private readonly names = new Map<Key, string>();
  /** Those whose names are known or asked for, since any row can last have changed. */
  private readonly current = new Set<Key>();
  /** Those whom the next request is for. */
  private readonly wanted = new Set<Key>();
  private isAsking = false;
  private edits: bigint | null = null;
  private isDrawn = true;

  constructor(private readonly group: Group) {}

  /** A name is only a label, so the key always goes with it. */
  label(key: Key): HTMLElement {
    this.want(key);
    return this.knownLabel(key);
  }

  /** The same with whatever name is at hand. */
  knownLabel(key: Key): HTMLElement {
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

  /** Takes the group-wide stream's `edits`. After a change, each name is kept until it is next shown. Joins make none. */
  holdTo(edits: bigint): void {
    if (this.edits !== edits) this.current.clear();
    this.edits = edits;
  }

  /** Takes new commits of the group-wide stream. A name that is purged must not stay on screen. */
  notePurges(commits: readonly Commit[]): void {
    if (commits.some(({ header, changesRoster }) => header.class === "Purge" && changesRoster)) this.refresh();
  }

  /** Asks for every name on screen again. */
  refresh(): void {
    this.current.clear();
    for (const { dataset } of document.querySelectorAll<HTMLElement>("[data-key]")) this.want(dataset.key ?? "");
  }

  setName(key: Key, name: string): void {
    this.current.add(key);
    this.names.set(key, name);
    this.isDrawn = false;
  }

  /** Has the name looked up, unless it is current. */
  want(key: Key): void {
    if (this.current.has(key)) return;
    this.current.add(key);
    this.wanted.add(key);
    if (!this.isAsking) void this.ask();
  }

  /** One request at a time, for all who have come on screen since the last. */
  private async ask(): Promise<void> {
    this.isAsking = true;
    await nextTask();
    while (this.wanted.size > 0) {
      const users = [...this.wanted];
      this.wanted.clear();
      try {
        const rows = await outlast(() => this.group.members(this.group.id, users));
        for (const user of users) this.names.set(user, rows.get(user)?.profile.name ?? "");
        this.isDrawn = false;
        this.draw();
      } catch (error) {
        // The tail tells of a removal.
        if (!(error instanceof Refused)) showProblem(error);
      }
    }
    this.isAsking = false;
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
    return this.names.get(key) || "someone";
  }

  private initialOf(key: Key): string {
    return ([...this.nameOf(key)][0] ?? "").toUpperCase();
  }
}
