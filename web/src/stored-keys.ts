// What this browser stores of its user's keys.

import { Keyring } from "guildhall";
import { Table } from "./durable.js";

export const KEYS = "guildhall.keys";
const table = new Table(KEYS, "keys");

export interface Missed {
  readonly id: string;
  readonly name: string;
}

/** What keeps the last replacement from having shut every other device out. */
export interface Unfinished {
  /** Those that have not taken the key. */
  readonly groups: readonly Missed[];
  /** Whether the user may have groups that it did not know of. */
  readonly isInDoubt: boolean;
}

interface Stored {
  readonly keyring: string;
  /** The phrase, until the user has shown that they have it elsewhere. */
  readonly unsaved?: string | undefined;
  /** Whether the home has ever listed the user's groups. Release 0.5.0 kept their ids. */
  readonly listed?: string | boolean;
  /** What the next load of the page is to say, once: that a replacement has worked, or a restore may lack groups. */
  readonly news?: "replaced" | "partial" | undefined;
  readonly unfinished?: Unfinished | undefined;
  /** The groups that the last replacement missed, and that the user has said are gone for good. */
  readonly gone?: readonly Missed[];
}

function read(): Stored | null {
  const [text, first] = [localStorage.getItem(KEYS), localStorage.getItem("guildhall.key")];
  return text ? JSON.parse(text) : first ? { keyring: first } : null;
}

let opened: Stored;

/** Comes before any other call. It makes a new user if there is none. Releases up to 0.6.0 kept only the copy. */
export async function openKeys(): Promise<void> {
  await update((stored) => stored ?? read() ?? withPhrase(Keyring.generate()));
}

export function load(): Stored {
  return read() ?? opened;
}

/** No tab sees the change, and so signs with its key, before the disk has it. */
async function update(change: (stored: Stored | null) => Stored): Promise<void> {
  const text = await table.update(KEYS, (stored) => JSON.stringify(change(stored ? JSON.parse(stored) : null)));
  opened = JSON.parse(text);
  localStorage.setItem(KEYS, text);
}

export function store(stored: Stored): Promise<void> {
  return update(() => stored);
}

/** Leaves the rest as it is, since another tab may have changed that. */
export function amend(fields: Partial<Stored>): Promise<void> {
  return update((stored) => ({ ...(stored ?? load()), ...fields }));
}

export function withPhrase(keyring: Keyring): Stored {
  return { keyring: keyring.export(), unsaved: keyring.phrase?.words() };
}

/** False in a tab that has stayed open while the site's data was cleared. */
export function holdsKeyOf(user: string): boolean {
  const stored = read();
  return stored !== null && Keyring.import(stored.keyring).public === user;
}
