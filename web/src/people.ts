// What the group's members call themselves.

import { type Commit, type Group, type Key, type Member, Refused, type Role } from "guildhall";
import { avatar, element, firstVisible, initialOf, inOrder, nextTask, quoted, short } from "./dom.js";
import { showProblem } from "./problems.js";
import { outlast } from "./retry.js";

/** The state forgets who leaves, so their names are looked for among so many of the newest commits. */
const FORMER_COMMITS = 500;

export class People {
  /** How often each member has replaced their key. */
  private readonly keyNumbers = new Map<Key, number>();
  private readonly roles = new Map<Key, Role>();
  private readonly former = new Set<Key>();
  private readonly names = new Map<Key, string>();
  /** Those whose names are known or asked for, since any row can last have changed. */
  private readonly current = new Set<Key>();
  /** Those whom the next request is for. */
  private readonly wanted = new Set<Key>();
  private isAsking = false;
  private edits: bigint | null = null;
  private isDrawn = true;

  constructor(
    private readonly group: Group,
    private readonly onNewKey: (user: Key) => void,
  ) {}

  /** A name is only a label, so the key always goes with it. */
  label(key: Key): HTMLElement {
    this.want(key);
    return this.knownLabel(key);
  }

  /** The same with whatever name is at hand. */
  knownLabel(key: Key): HTMLElement {
    const label = element("span", "who", quoted(this.nameOf(key)), " ", short(key));
    label.dataset.key = key;
    label.classList.toggle("former", this.former.has(key));
    return label;
  }

  avatar(key: Key): HTMLElement {
    return avatar(key, this.nameOf(key));
  }

  /** Words that show only while the user's key is later than that with `number`. */
  keyTag(user: Key, number: number, words: string): HTMLElement {
    const tag = element("small", "tag");
    Object.assign(tag.dataset, { signer: user, number, words });
    tag.title = "A key is replaced when a device is lost or stolen.";
    this.drawTag(tag);
    return tag;
  }

  /** Keeps the role of `user` on `control`, for the styles that hide what their rank rules out. */
  ranked(control: HTMLElement, user: Key): HTMLElement {
    Object.assign(control.dataset, { ranked: user, role: this.roles.get(user) ?? "" });
    return control;
  }

  private drawTag(tag: HTMLElement): void {
    const { signer = "", number, words = "" } = tag.dataset;
    if (!tag.textContent && (this.keyNumbers.get(signer) ?? 0) > Number(number)) tag.textContent = words;
  }

  /** Takes the group-wide stream's `edits`. After a change, each name is kept until it is next shown. Joins make none. */
  holdTo(edits: bigint): void {
    if (this.edits !== edits) this.current.clear();
    this.edits = edits;
  }

  /** Takes new commits of the group-wide stream. A name that is purged must not stay on screen. */
  notePurges(commits: readonly Commit[]): void {
    if (commits.some(({ header, changesRoster }) => header.class === "Purge" && changesRoster)) this.refresh();
    else if (commits.some(({ entry }) => entry?.content.kind === "Purge")) {
      // A former member's name is in no roster, and anyone who is not current may have become one.
      if (this.former.size > 0) this.current.clear();
      this.wantShown();
    }
  }

  /** Asks for every name on screen again. */
  refresh(): void {
    this.current.clear();
    this.wantShown();
  }

  private wantShown(): void {
    for (const { dataset } of document.querySelectorAll<HTMLElement>("[data-key]")) this.want(dataset.key ?? "");
  }

  setRow(key: Key, row: Member): void {
    this.current.add(key);
    this.note(key, row);
  }

  private note(key: Key, { profile, keys, role }: Member): void {
    const known = this.keyNumbers.get(key) ?? keys.number;
    this.former.delete(key);
    this.names.set(key, profile.name);
    this.roles.set(key, role);
    this.keyNumbers.set(key, Math.max(known, keys.number));
    if (keys.number > known) this.onNewKey(key);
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
        for (const [user, row] of rows) this.note(user, row);
        this.draw();
        const gone = users.filter((user) => !rows.has(user));
        const names = gone.length > 0 ? await outlast(() => this.recentNames()) : null;
        for (const user of gone) {
          this.former.add(user);
          this.roles.delete(user);
          this.names.set(user, names?.get(user) ?? "");
        }
        this.isDrawn = false;
        this.draw();
      } catch (error) {
        // The tail tells of a removal.
        if (!(error instanceof Refused)) showProblem(error);
      }
    }
    this.isAsking = false;
  }

  /** A name that was purged is empty here too. */
  private async recentNames(): Promise<Map<Key, string>> {
    const names = new Map<Key, string>();
    const { page } = await this.group.read(this.group.id, {
      kind: "Before",
      end: 2n ** 64n - 1n,
      count: FORMER_COMMITS,
    });
    for (const { author, content } of page.flatMap(({ entry }) => entry ?? [])) {
      if (content.kind === "Join" || content.kind === "Create") names.set(author, content.profile.name);
      else if (content.kind === "SetProfile") names.set(author, content.value.name);
      else if (content.kind === "SetName") names.set(author, content.value);
    }
    return names;
  }

  /** Brings the names on screen up to date. */
  draw(): void {
    if (this.isDrawn) return;
    this.isDrawn = true;
    for (const shown of document.querySelectorAll<HTMLElement>("[data-key]")) {
      const key = shown.dataset.key ?? "";
      const name = shown.querySelector("bdi");
      const text = name ? this.nameOf(key) : initialOf(this.nameOf(key));
      shown.classList.toggle("former", this.former.has(key));
      if ((name ?? shown).textContent !== text) (name ?? shown).textContent = text;
    }
    for (const tag of document.querySelectorAll<HTMLElement>("[data-signer]")) this.drawTag(tag);
    for (const control of document.querySelectorAll<HTMLElement>("[data-ranked]"))
      this.ranked(control, control.dataset.ranked ?? "");
  }

  private nameOf(key: Key): string {
    const name = this.names.get(key) ?? "";
    return firstVisible(name) ? inOrder(name) : "someone";
  }
}
