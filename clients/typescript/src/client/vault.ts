// What the user's homes keep for their recovery phrase. A device that has not heard of a change of home goes on listing
// its groups at the former one, so each vault names the others, and only all of them together are the list.

import { hash } from "../rules/hashes.js";
import { KeyError, Keyring } from "../rules/keyring.js";
import { LIMITS } from "../rules/limits.js";
import { isValidHint } from "../rules/link.js";
import type { Phrase } from "../rules/phrase.js";
import { encode } from "../wire/bcs.js";
import type { Note, Vault } from "../wire/keys.js";
import { Hint } from "../wire/records.js";
import type { Request } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import type { User } from "./directory.js";
import { Blocked, isDeclined } from "./errors.js";
import { Group } from "./group.js";
import type { Link } from "./link.js";
import { changeAccount, soleCall } from "./sole-call.js";

/**
 * Noted among the homes when a key is chosen while a roster is unread. That group takes the key later, and then no longer
 * names a home that nobody else may know of.
 */
export const UNREAD_ROSTER: Hint = { server: "ff".repeat(32), addresses: [] };

export const isUnreadRoster = ({ server }: Hint): boolean => server === UNREAD_ROSTER.server;

/** A vault, with what the phrase makes of it. */
export interface Held {
  readonly vault: Vault;
  readonly keyring: Keyring;
  readonly notes: readonly Note[];
}

interface Way {
  readonly link: Link;
  /** A page may know no more of its home than the link. */
  readonly hint: Hint | null;
}

/** It has an `error` if nothing is `held`. */
export interface Home extends Way {
  readonly held: Held | null;
  readonly error: unknown;
}

/** What each of the user's homes keeps, the client's own first. */
export interface Survey {
  readonly homes: readonly Home[];
  readonly notes: readonly Note[];
  readonly latest: Keyring | null;
  /** Whether the vaults name more homes than are asked. */
  readonly hasMore: boolean;
  /** Whether they or the client name `UNREAD_ROSTER`, which is not among `homes`. */
  readonly hasUnreadRoster: boolean;
}

/** Reads every vault. If it `closes` them, each first gets the user's certificate, after which no earlier key adds to it. */
export async function survey(user: User, phrase: Phrase, closes: boolean): Promise<Survey> {
  const read = async ({ link, hint }: Way) => {
    if (hint && isUnread(hint)) throw new KeyError("PartialList");
    const held = await recall(user, phrase, link);
    if (!closes) return held;
    await closeVault(user, link);
    return recall(user, phrase, link);
  };
  const ask = (way: Way): Promise<Home> =>
    read(way).then(
      (held) => ({ ...way, held, error: null }),
      (error: unknown) => ({ ...way, held: null, error }),
    );
  const nameOf = ({ link }: Way) => `${link.server}@${link.addresses}`;
  for (const asked: Home[] = []; ; ) {
    const notes = asked.flatMap(({ held }) => held?.notes ?? []);
    const hints = [...user.formerHomes, ...notes.flatMap((note) => (note.kind === "Home" ? [note.value] : []))];
    const ways: Way[] = hints
      .filter((hint) => !isUnreadRoster(hint) && (isUnread(hint) || isValidHint(hint)))
      .map((hint) => ({ hint, link: user.links.to(hint.server, [hint]) }));
    if (user.home) ways.unshift({ link: user.home, hint: user.homeHint });
    const isNew = (way: Way) =>
      !asked.some((it) => (it.held ? it.link.server === way.link.server : nameOf(it) === nameOf(way)));
    const next = [...new Map(ways.filter(isNew).map((way) => [nameOf(way), way])).values()];
    if (next.length === 0 || asked.length === LIMITS.vaultHomes)
      return { ...summed(asked), notes, hasMore: next.length > 0, hasUnreadRoster: hints.some(isUnreadRoster) };
    asked.push(...(await Promise.all(next.slice(0, LIMITS.vaultHomes - asked.length).map(ask))));
  }
}

/** One home may have been `asked` at several addresses. */
function summed(asked: readonly Home[]): Pick<Survey, "homes" | "latest"> {
  const homes = new Map<Hash, Home>();
  const worth = ({ held, hint }: Home) => (held ? 2 : Number(!(hint && isUnread(hint))));
  for (const home of asked) {
    const same = homes.get(home.link.server);
    if (!same || worth(home) > worth(same)) homes.set(home.link.server, home);
  }
  const [latest = null] = asked
    .flatMap(({ held }) => held?.keyring ?? [])
    .sort((a, b) => b.keys.number - a.keys.number);
  return { homes: [...homes.values()], latest };
}

/** A roster gives no address. */
function isUnread({ addresses }: Hint): boolean {
  return addresses.length === 0;
}

/** Has `home` take the user's certificate, and the homes that only a roster has named. */
export async function closeVault(user: User, home: Link): Promise<void> {
  await depositAt(user, home, user.formerHomes.filter(isUnread).map(noteOfHome), []).catch((error: unknown) => {
    // With no room, or for a blocked user, it takes the certificate all the same.
    if (!(isDeclined(error, "Full") || error instanceof Blocked)) throw error;
  });
}

async function recall({ timeLimitMs }: User, phrase: Phrase, home: Link): Promise<Held> {
  const key = phrase.recovery();
  const value = key.signed(hash.recall, { home: home.server, recovery: key.public });
  try {
    const vault = (await soleCall(home, { kind: "Recall", value }, "Vault", timeLimitMs)).value;
    const keyring = Keyring.restore(phrase, vault);
    return { vault, keyring, notes: keyring.open(vault) };
  } catch (error) {
    throw isDeclined(error, "NotRegistered") ? new KeyError("NoAccount") : error;
  }
}

/** The home is also to submit the certificate to the `named` groups. */
export async function deposit(user: User, notes: readonly Note[], named: readonly Hash[]): Promise<void> {
  if (user.home) await depositAt(user, user.home, [...user.formerHomes.map(noteOfHome), ...notes], named);
}

/** None of `groups` is named, so it does not learn which they are. */
export async function depositAtLastHome(user: User, groups: readonly Group[]): Promise<void> {
  const last = user.formerHomes.findLast((hint) => !isUnread(hint));
  if (!last || groups.length === 0) return;
  await depositAt(user, user.links.to(last.server, [last]), groups.map(noteOf), []).catch((error: unknown) => {
    // A home that has no account leaves a replacement in doubt by itself.
    if (!isDeclined(error, "NotRegistered")) throw error;
  });
}

export function depositAt(user: User, home: Link, notes: readonly Note[], named: readonly Hash[]): Promise<void> {
  const gap = user.mayLackGroups ? "Unlisted" : user.isFirstHome ? null : "Unknown";
  return change(user, home, { notes, named, gap }, (vault) => ({
    kind: "Deposit",
    value: user.key.signed(hash.deposit, { home: home.server, vault }),
  }));
}

export interface Lists {
  readonly notes: readonly Note[];
  readonly named: readonly Hash[];
  readonly gap: "Unlisted" | "Unknown" | null;
}

/** Has `home` keep `lists` in place of all that is in `old`. */
export function relist(user: User, phrase: Phrase, home: Link, old: Vault, lists: Lists): Promise<void> {
  return change(user, home, lists, (vault) => ({
    kind: "Relist",
    value: phrase.recovery().signed(hash.relisting, { home: home.server, over: hash.vaultList(old), vault }),
  }));
}

/** Sends as much of `lists` as fits. */
async function change(user: User, home: Link, lists: Lists, request: (vault: Vault) => Request): Promise<void> {
  const [{ key }, whole] = [user, user.key.vault(lists.notes)];
  if (!whole) return;
  const [fits, own] = [whole.notes.length <= LIMITS.vaultNotes, key.credential && user.home];
  const vault: Vault = {
    ...whole,
    notes: whole.notes.slice(0, LIMITS.vaultNotes),
    groups: lists.named.slice(0, LIMITS.vaultNotes),
    gap: fits ? lists.gap && { kind: lists.gap } : { kind: "Unlisted" },
    residence: own && key.sign(hash.residence({ user: key.public, home: own.server })),
  };
  await soleCall(home, request(vault), "Done", user.timeLimitMs).catch((error: unknown) => {
    throw isDeclined(error, "NotAllowed") ? new KeyError("Outdated") : error;
  });
  if (!fits) throw new KeyError("PartialList");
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

function fitsANote(hint: Hint): boolean {
  return encode(Hint, hint).length <= LIMITS.noteBytes / 2;
}

export function noteOfHome(value: Hint): Note {
  const isShortEnough = value.addresses.length <= 1 || fitsANote(value);
  return isShortEnough ? { kind: "Home", value } : noteOfHome({ ...value, addresses: value.addresses.slice(0, -1) });
}

/** The home finds a group that has it in its roster. Its authority is named for any other. */
export function noteOf({ id, card }: Group): Note {
  const hints = (card ? [card.value.hint] : []).filter(fitsANote);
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
