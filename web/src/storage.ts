// What this browser keeps for this site: the user's name and list of groups, and in IndexedDB each group's saved state.

import type { Client, Group, InviteLink, Store } from "guildhall";
import { Table } from "./durable.js";
import { holdsKeyOf } from "./stored-keys.js";
import { watchLosses } from "./told-losses.js";
import { addLeftovers } from "./unstored.js";

const GROUP_PREFIX = "guildhall.group.";
const OPEN_PREFIX = "guildhall.open.";
/** A save takes as long as the user has streams, so a busy tail cannot have one for each event. Another update follows each. */
const SAVE_PAUSE_MS = 2000;
const BY_NAME = new Intl.Collator(undefined, { numeric: true });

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
  /** Release 0.4.0 and earlier kept the state here. */
  readonly saved?: string | undefined;
  /** The stream that was last on screen in any tab. */
  readonly open?: string;
  /** When it was last on screen. */
  readonly visitedMs?: number;
  /** Why the user is no longer in the group. Its heads are kept for their return. */
  readonly end?: End;
}

export function loadGroups(): StoredGroup[] {
  const names = Object.keys(localStorage).filter((name) => name.startsWith(GROUP_PREFIX));
  const groups = names.sort().map((name): StoredGroup => JSON.parse(localStorage.getItem(name) ?? ""));
  return groups.sort((one, other) => BY_NAME.compare(one.name, other.name));
}

const states = new Table("guildhall", "groups");
/** Each group's id and name, with whose it is. */
const memberships = new Table("guildhall.memberships", "memberships");

/** Lists again what a killed browser had not yet written to `localStorage`. */
export async function recoverGroups(): Promise<void> {
  for (const text of await memberships.readAll()) {
    const { user, id, name }: StoredGroup & { user: string } = JSON.parse(text);
    if (!loadGroup(id) && holdsKeyOf(user)) localStorage.setItem(GROUP_PREFIX + id, JSON.stringify({ id, name }));
  }
}

/** Two tabs never both send one message, since each update is a transaction. */
function storeOf(id: string): Store {
  return { read: () => states.read(id), update: async (change) => void (await states.update(id, change)) };
}

/** One group as this tab has it, and its place in the storage that all tabs share. */
export class KeptGroup {
  /** Nothing is saved until the group has one. */
  name: string | undefined;
  open: string;
  end: End;
  private state: "ready" | "pausing" | "owed" = "ready";
  private isKept = false;

  private constructor(
    readonly group: Group,
    private readonly user: string,
    private readonly store: Store,
    listed: StoredGroup | null,
  ) {
    [this.name, this.end] = [listed?.name, listed?.end ?? null];
    // A reload must show this tab's own stream, or what is typed next would go to another's readers.
    this.open = sessionStorage.getItem(OPEN_PREFIX + group.id) ?? listed?.open ?? group.id;
    watchLosses(group);
    const flush = () => this.state === "owed" && this.save();
    addEventListener("pagehide", flush);
    document.addEventListener("visibilitychange", flush);
  }

  static async open(client: Client, id: string, link: InviteLink | null = null): Promise<KeptGroup> {
    const [listed, store] = [loadGroup(id), storeOf(id)];
    const stored = await store.read();
    const saved = stored ?? listed?.saved;
    const group = saved ? client.restore(saved) : link ? client.invited(link) : client.group(id);
    // Release 0.4.0 kept no markers, so all since the user's join would be new.
    if (stored === null) group.markDeliveredRead();
    return new KeptGroup(group, client.keyring.public, store, listed);
  }

  /** From now on its outbox sends, and the group takes on what other tabs store, their cursors included. */
  keep(): Group {
    if (this.isKept) return this.group;
    this.group.keepIn(this.store);
    void addLeftovers(this.user, this.group);
    this.isKept = true;
    return this.group;
  }

  setEnd(end: End): Promise<void> {
    this.end = end;
    return this.save();
  }

  setOpen(stream: string): void {
    this.open = stream;
    sessionStorage.setItem(OPEN_PREFIX + this.group.id, stream);
    this.list(loadGroup(this.group.id)?.saved);
  }

  async save(): Promise<void> {
    if (this.name === undefined) return;
    const [{ user, name }, { id }] = [this, this.keep()];
    const isNew = loadGroup(id)?.name !== name;
    await Promise.all([
      this.group.persist(),
      isNew && memberships.update(id, () => JSON.stringify({ user, id, name })),
    ]);
    this.list(undefined);
  }

  private list(saved: string | undefined): void {
    // The group would pass for one of whoever has this browser next.
    if (!holdsKeyOf(this.user)) return;
    const { group, name = "", open, end } = this;
    const listed: StoredGroup = { id: group.id, name, open, end, saved, visitedMs: Date.now() };
    localStorage.setItem(GROUP_PREFIX + group.id, JSON.stringify(listed));
  }

  /** Saves now, or at the end of the pause after the last time. */
  saveSoon(): void {
    if (this.state !== "ready") {
      this.state = "owed";
      return;
    }
    void this.save();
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
