// What this browser keeps for this site: the user's name and list of groups, and in IndexedDB each group's saved state.

import type { Client, Group, InviteLink, Store } from "guildhall";
import { type IDBPDatabase, openDB } from "idb";
import { holdsKeyOf } from "./stored-keys.js";

const GROUP_PREFIX = "guildhall.group.";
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
  /** The stream that was last on screen. */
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

let database: Promise<IDBPDatabase> | undefined;

/** A browser may close the connection at any time. It then refuses each transaction before that has begun. */
async function withDatabase<T>(job: (opened: IDBPDatabase) => Promise<T>): Promise<T> {
  const held = database;
  const opened = await held?.catch(() => null);
  try {
    if (opened) return await job(opened);
  } catch (error) {
    if (!(error instanceof DOMException && error.name === "InvalidStateError")) throw error;
  }
  if (!database || database === held)
    database = openDB("guildhall", 1, { upgrade: (empty) => empty.createObjectStore("groups") });
  return job(await database);
}

/** A transaction keeps tabs apart, which `localStorage` does not, so two of them never both send one message. */
function storeOf(id: string): Store {
  return {
    read: () => withDatabase(async (opened) => (await opened.get("groups", id)) ?? null),
    update: (change) =>
      withDatabase(async (opened) => {
        const { store, done } = opened.transaction("groups", "readwrite", { durability: "strict" });
        await Promise.all([store.get(id).then((stored) => store.put(change(stored ?? null), id)), done]);
      }),
  };
}

/** One group as this tab has it, and its place in the storage that all tabs share. */
export class KeptGroup {
  /** Nothing is saved until the group has one. */
  name: string | undefined;
  open: string;
  end: End;
  /** The record of the tenure that governed at the last visit. */
  readonly lastTenure: string | undefined;
  private state: "ready" | "pausing" | "owed" = "ready";
  private isKept = false;

  private constructor(
    readonly group: Group,
    private readonly user: string,
    private readonly store: Store,
    listed: StoredGroup | null,
  ) {
    [this.name, this.open, this.end] = [listed?.name, listed?.open ?? group.id, listed?.end ?? null];
    this.lastTenure = group.chain?.current.record;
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
    if (!this.isKept) this.group.keepIn(this.store);
    this.isKept = true;
    return this.group;
  }

  setEnd(end: End): Promise<void> {
    this.end = end;
    return this.save();
  }

  setOpen(stream: string): void {
    this.open = stream;
    this.list(loadGroup(this.group.id)?.saved);
  }

  async save(): Promise<void> {
    if (this.name === undefined) return;
    await this.keep().persist();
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
