// What this browser keeps for this home: the user's name, and each group's chain and verified heads.

import type { Client, Group, InviteLink } from "guildhall";

const GROUP_PREFIX = "guildhall.group.";
/** A save takes as long as the user has streams, so a busy tail cannot have one for each event. */
const SAVE_PAUSE_MS = 1000;

/** A browser may otherwise drop the only copy of the key, when it is short of room or the site is long unused. */
export function askToKeep(): void {
  void navigator.storage?.persist();
}

export function loadName(): string {
  return localStorage.getItem("guildhall.name") ?? "";
}

export function saveName(name: string): void {
  localStorage.setItem("guildhall.name", name);
}

type End = "out" | "banned" | null;

export interface StoredGroup {
  readonly id: string;
  readonly name: string;
  readonly saved: string;
  /** The stream that was last on screen. */
  readonly open?: string;
  /** Why the user is no longer in the group. Its heads are kept for their return. */
  readonly end?: End;
}

export function loadGroups(): StoredGroup[] {
  const names = Object.keys(localStorage).filter((name) => name.startsWith(GROUP_PREFIX));
  return names.sort().map((name) => JSON.parse(localStorage.getItem(name) ?? ""));
}

/** One group as this tab has it, and its place in the storage that all tabs share. */
export class KeptGroup {
  readonly group: Group;
  /** As this tab last read or wrote it. */
  private stored: StoredGroup | null;
  /** Nothing is saved until the group has one. */
  name: string | undefined;
  open: string;
  end: End;
  private state: "ready" | "pausing" | "owed" = "ready";

  constructor(client: Client, id: string, link: InviteLink | null = null) {
    this.stored = loadGroup(id);
    this.name = this.stored?.name;
    this.group = this.stored ? client.restore(this.stored.saved) : link ? client.invited(link) : client.group(id);
    [this.open, this.end] = [this.stored?.open ?? id, this.stored?.end ?? null];
    const flush = () => this.state === "owed" && this.save();
    addEventListener("pagehide", flush);
    document.addEventListener("visibilitychange", flush);
  }

  setEnd(end: End): void {
    this.end = end;
    this.save();
  }

  save(): void {
    const { group, name, open, end } = this;
    if (name === undefined) return;
    const found = loadGroup(group.id);
    try {
      if (found && found.saved !== this.stored?.saved) group.merge(found.saved);
    } catch {
      // A tab with a later release has written it.
      return;
    }
    this.stored = { id: group.id, name, open, end, saved: group.save() };
    localStorage.setItem(GROUP_PREFIX + group.id, JSON.stringify(this.stored));
  }

  /** Saves now, or at the end of the pause after the last time. */
  saveSoon(): void {
    if (this.state !== "ready") {
      this.state = "owed";
      return;
    }
    this.save();
    this.state = "pausing";
    setTimeout(() => {
      const isOwed = this.state === "owed";
      this.state = "ready";
      if (isOwed) this.saveSoon();
    }, SAVE_PAUSE_MS);
  }
}

export function loadGroup(id: string): StoredGroup | null {
  return JSON.parse(localStorage.getItem(GROUP_PREFIX + id) ?? "null");
}
