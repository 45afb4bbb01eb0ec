// What the user's home keeps for their recovery phrase.

import { hash } from "../rules/hashes.js";
import { KeyError } from "../rules/keyring.js";
import { LIMITS } from "../rules/limits.js";
import type { Phrase } from "../rules/phrase.js";
import { encode } from "../wire/bcs.js";
import type { Note, Vault } from "../wire/keys.js";
import { Hint } from "../wire/records.js";
import type { Hash } from "../wire/state.js";
import type { User } from "./directory.js";
import { isDeclined } from "./errors.js";
import { Group } from "./group.js";
import { changeAccount, soleCall } from "./sole-call.js";

/** Null for a user with no home. */
export async function recall({ home, timeLimitMs }: User, phrase: Phrase): Promise<Vault | null> {
  if (!home) return null;
  const key = phrase.recovery();
  const value = key.signed(hash.recall, { home: home.server, recovery: key.public });
  try {
    return (await soleCall(home, { kind: "Recall", value }, "Vault", timeLimitMs)).value;
  } catch (error) {
    throw isDeclined(error, "NotRegistered") ? new KeyError("NoAccount") : error;
  }
}

/** The home is also to submit the certificate to the `named` groups. */
export async function deposit({ key, home, timeLimitMs }: User, notes: Note[], named: readonly Hash[]): Promise<void> {
  const whole = key.vault(notes);
  if (!home || !whole) return;
  // A list that a thief has filled must not keep the certificate from the home.
  const most = named.length > 0 ? LIMITS.vaultNotes : Infinity;
  const vault = { ...whole, notes: whole.notes.slice(0, most), groups: named.slice(0, most) };
  const value = key.signed(hash.deposit, { home: home.server, vault });
  await soleCall(home, { kind: "Deposit", value }, "Done", timeLimitMs).catch((error: unknown) => {
    throw isDeclined(error, "NotAllowed") ? new KeyError("Outdated") : error;
  });
}

/** The recovery key signs if the home keeps a vault, and else the first. */
export async function unregister({ key, home, timeLimitMs }: User, handle: string): Promise<void> {
  if (!home) throw new RangeError("the client has no home");
  for (const signer of key.phrase ? [key.phrase.recovery(), key.first] : [key.first]) {
    const sign = (place: bigint) =>
      signer.signed(hash.unregistration, { user: key.public, home: home.server, handle, place });
    try {
      return await changeAccount(home, (place) => ({ kind: "Unregister", value: sign(place) }), timeLimitMs);
    } catch (error) {
      if (!isDeclined(error, "NotAllowed")) throw error;
    }
  }
  throw new KeyError(key.phrase ? "Outdated" : "NeedsPhrase");
}

/** The home finds a group that has it in its roster. Its authority is named for any other. */
export function noteOf({ id, card }: Group): Note {
  const hints = (card ? [card.value.hint] : []).filter((hint) => encode(Hint, hint).length <= LIMITS.noteBytes / 2);
  return { kind: "Group", id, hints };
}

/** The `user`'s own of `groups`, and then those that only `notes` name. */
export function groupsOf(user: User, groups: readonly Group[], notes: readonly Note[]): Group[] {
  const noted = new Map<Hash, readonly Hint[]>();
  for (const note of notes)
    if (note.kind === "Group") noted.set(note.id, [...note.hints, ...(noted.get(note.id) ?? [])]);
  for (const { id } of groups) noted.delete(id);
  return [
    ...groups.map((group) => Group.restore(user, group.save())),
    ...[...noted].map(([id, hints]) => new Group(user, id, hints)),
  ];
}

/** Groups that are asked at once. */
const GROUPS_AT_ONCE = 64;

export async function each<T>(groups: readonly Group[], call: (group: Group) => Promise<T>): Promise<T[]> {
  const [results, left] = [new Array<T>(groups.length), groups.entries()];
  const work = async () => {
    for (const [at, group] of left) results[at] = await call(group);
  };
  await Promise.all(Array.from({ length: GROUPS_AT_ONCE }, work));
  return results;
}
