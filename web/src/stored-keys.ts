// What this browser stores of its user's keys.

import { Keyring } from "guildhall";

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
  readonly unfinished?: Unfinished | undefined;
  /** The groups that the last replacement missed, and that the user has said are gone for good. */
  readonly gone?: readonly Missed[];
}

function read(): Stored | null {
  const [text, first] = [localStorage.getItem("guildhall.keys"), localStorage.getItem("guildhall.key")];
  return text ? JSON.parse(text) : first ? { keyring: first } : null;
}

/** Makes a new user if there is none. */
export function load(): Stored {
  return read() ?? storeNew(Keyring.generate());
}

export function store(stored: Stored): Stored {
  localStorage.setItem("guildhall.keys", JSON.stringify(stored));
  return stored;
}

export function storeNew(keyring: Keyring): Stored {
  return store({ keyring: keyring.export(), unsaved: keyring.phrase?.words() });
}

/** False in a tab that has stayed open while the site's data was cleared. */
export function holdsKeyOf(user: string): boolean {
  const stored = read();
  return stored !== null && Keyring.import(stored.keyring).public === user;
}
