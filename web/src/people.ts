// Who is in the group, and what they call themselves.

import type { Commit, Group, Key, Role } from "guildhall";
import { byId, count, element, quoted, short } from "./dom.js";

/** In a larger group, the rest are named once they join or rename themselves on screen, and else by their keys. */
const ROSTER_ROWS_MAX = 5000;
const LISTED_MAX = 40;
const RANK: Record<Role, number> = { Owner: 0, Moderator: 1, Member: 2 };

export class People {
  /** Each name with the position from which it is known, so that an older page cannot undo a newer name. */
  private readonly names = new Map<Key, { name: string; since: bigint }>();
  private roles = new Map<Key, Role>();
  private members = 0n;
  /** The roster as it was listed holds everything up to here. Null while it is being listed. */
  private listedAt: bigint | null = null;
  private early: Commit[] = [];

  constructor(private readonly group: Group) {}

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

  async load(position: bigint): Promise<void> {
    const roles = new Map<Key, Role>();
    try {
      for await (const [key, { role, profile }] of this.group.list(this.group.id, "Roster")) {
        this.setName(key, profile.name, position);
        if (roles.set(key, role).size >= ROSTER_ROWS_MAX) break;
      }
    } finally {
      [this.roles, this.listedAt] = [roles, position];
      this.learn(this.early.splice(0), this.members);
    }
  }

  /** Takes commits of the group-wide stream, old or new. */
  learn(commits: readonly Commit[], members = this.members): void {
    this.members = members;
    const changes = commits.filter(({ header }) => header.class === "State");
    if (changes.length === 0 && commits.length > 0) return;
    for (const commit of changes) {
      const { entry, position } = commit;
      const content = entry?.content;
      const profile =
        content?.kind === "SetProfile" ? content.value : content && "profile" in content && content.profile;
      if (entry && profile) this.setName(entry.author, profile.name, position);
      if (this.listedAt === null) this.early.push(commit);
      else if (position > this.listedAt) this.apply(commit);
    }
    this.draw();
  }

  private apply({ entry, position }: Commit): void {
    if (!entry) return;
    const { author, content } = entry;
    this.listedAt = position;
    if (content.kind === "Join") this.roles.set(author, "Member");
    if (content.kind === "Leave") this.roles.delete(author);
    if (content.kind === "Kick" || content.kind === "Ban") this.roles.delete(content.user);
    if (content.kind === "SetRole") this.roles.set(content.user, content.role);
    if (content.kind === "PassOwnership") this.roles.set(author, "Moderator").set(content.user, "Owner");
  }

  private setName(key: Key, name: string, since: bigint): void {
    if (since >= (this.names.get(key)?.since ?? 0n)) this.names.set(key, { name, since });
  }

  private nameOf(key: Key): string {
    return this.names.get(key)?.name || "someone";
  }

  private initialOf(key: Key): string {
    return ([...this.nameOf(key)][0] ?? "").toUpperCase();
  }

  private draw(): void {
    const listed = [...this.roles].sort(([, a], [, b]) => RANK[a] - RANK[b]).slice(0, LISTED_MAX);
    const rows = listed.map(([key, role]) =>
      element("li", "", this.label(key), role === "Member" ? "" : element("small", "", role.toLowerCase())),
    );
    const rest = this.members - BigInt(listed.length);
    byId("members").replaceChildren(
      ...rows,
      rest > 0n && listed.length > 0 ? element("li", "more", `and ${count(rest, "other")}`) : "",
    );
    for (const shown of document.querySelectorAll<HTMLElement>("main [data-key]")) {
      const key = shown.dataset.key ?? "";
      const name = shown.querySelector("bdi");
      const text = name ? this.nameOf(key) : this.initialOf(key);
      if ((name ?? shown).textContent !== text) (name ?? shown).textContent = text;
    }
  }
}
