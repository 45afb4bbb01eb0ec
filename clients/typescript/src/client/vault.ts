// Writing the user's vault: their groups, their key and their home.

import { hash } from "../rules/hashes.js";
import { KeyError } from "../rules/keyring.js";
import { LIMITS } from "../rules/limits.js";
import type { Phrase } from "../rules/phrase.js";
import { encode } from "../wire/bcs.js";
import type { Gap, Note, Residence, Vault } from "../wire/keys.js";
import { Hint } from "../wire/records.js";
import type { Request } from "../wire/requests.js";
import type { Hash, Key } from "../wire/state.js";
import type { User } from "./directory.js";
import { Blocked, isDeclined } from "./errors.js";
import { Group } from "./group.js";
import type { Link } from "./link.js";
import { changeAccount, soleCall } from "./sole-call.js";
import { type Home, hasLeft, namedHint, type Survey, survey } from "./survey.js";

/** What a deposit brings beside the client's certificate. */
interface Addition {
  readonly notes?: readonly Note[];
  readonly residence?: Residence;
  readonly gap?: Gap | null;
  /** Former homes that the home is to tell of the residence. */
  readonly untold?: readonly Hint[];
}

export function isKeyError(error: unknown, failure: KeyError["failure"]): boolean {
  return error instanceof KeyError && error.failure === failure;
}

/** The word that `home` is the user's, after all that was `found`. A silent home may have had a later one, so it goes by the clock too. */
export function residenceAfter({ key }: User, found: Survey, home: Hint | null): Residence {
  const [next, now] = [(found.residence?.serial ?? 0n) + 1n, BigInt(Date.now())];
  return key.residence(next > now ? next : now, home);
}

/** Has `home` take the user's certificate and residence, and returns once its authorities have them. */
export async function appendAt(user: User, home: Link, addition: Addition): Promise<void> {
  await depositAt(user, home, addition).catch((error: unknown) => {
    // With no room, or for a blocked user, it takes those two all the same.
    if (!(isDeclined(error, "Full") || error instanceof Blocked || isKeyError(error, "PartialList"))) throw error;
  });
}

/** See `Client.deposit`. */
export async function deposit(user: User, added: readonly Note[]): Promise<void> {
  const [{ home, key }, notes] = [user, [...user.formerHomes.map(noteOfHome), ...added]];
  if (!home) return;
  await depositAt(user, home, { notes }).catch(async (error: unknown) => {
    if (!isKeyError(error, "Outdated") || !key.phrase) throw error;
    // The user comes back after a time with no home.
    const found = await survey(user, key.phrase);
    if (found.moveFrom(home.server)?.home !== null) throw error;
    await depositAt(user, home, { notes, residence: residenceAfter(user, found, namedHint(user)) });
  });
}

export async function depositAt(user: User, home: Link, addition: Addition): Promise<void> {
  const { notes = [], residence = null, gap, untold = [] } = addition;
  const said = user.mayLackGroups && !residence ? "Unfollowed" : user.isFirstHome ? null : "Unknown";
  const fits = await change(user, home, { notes, gap: gap ?? (said && { kind: said }) }, (vault) => ({
    kind: "Deposit",
    value: user.key.signed(hash.deposit, { home: home.server, vault: { ...vault, residence }, untold }),
  }));
  if (!fits) throw new KeyError("PartialList");
}

/** Has `home` keep as many of the notes as fit, in place of all that is in `old`. */
export async function relist(user: User, phrase: Phrase, home: Link, old: Vault, list: Addition): Promise<void> {
  await change(user, home, list, (listed, fits) => {
    const [over, vault] = [hash.vaultList(old), { ...listed, joined: fits ? old.joined : [] }];
    return { kind: "Relist", value: phrase.recovery().signed(hash.relisting, { home: home.server, over, vault }) };
  });
}

/** Sends as many of the notes as fit, and returns whether that was all. */
async function change(
  user: User,
  home: Link,
  list: Addition,
  request: (vault: Vault, fits: boolean) => Request,
): Promise<boolean> {
  const whole = user.key.vault(list.notes ?? []);
  if (!whole) return true;
  const fits = whole.notes.length <= LIMITS.vaultNotes;
  const gap: Gap | null = fits || list.gap?.kind === "Unfollowed" ? (list.gap ?? null) : { kind: "Unlisted" };
  const vault = { ...whole, notes: whole.notes.slice(0, LIMITS.vaultNotes), gap };
  await soleCall(home, request(vault, fits), "Done", user.timeLimitMs).catch((error: unknown) => {
    throw isDeclined(error, "NotAllowed") ? new KeyError("Outdated") : error;
  });
  return fits;
}

/** See `Client.tellFormerHomes`. */
export async function moveIn(user: User): Promise<ReadonlyMap<Key, unknown>> {
  const [{ key, home }, untold] = [user, new Map<Key, unknown>()];
  if (!key.phrase) throw new KeyError("NeedsPhrase");
  const found = await survey(user, key.phrase);
  if ((found.latest?.keys.number ?? 0) > key.keys.number) throw new KeyError("Outdated");
  const residence = residenceAfter(user, found, namedHint(user));
  const handOn = async ({ notes, gap }: Survey, untold: readonly Hint[]) => {
    const groups = condensed(notes.filter(({ kind }) => kind === "Group"));
    if (home)
      await appendAt(user, home, {
        notes: groups,
        residence,
        untold,
        gap: user.mayLackGroups ? { kind: "Unfollowed" } : gap,
      });
  };
  const tell = async ({ link, held, error }: Home) => {
    try {
      if (!held && !isKeyError(error, "NoAccount")) throw error;
      await appendAt(user, link, { residence });
    } catch (cause) {
      // One that has no account has nothing that an authority could go by.
      if (!isDeclined(cause, "NotRegistered")) untold.set(link.server, cause);
    }
  };
  await handOn(found, []);
  await Promise.all(found.homes.slice(home ? 1 : 0).map(tell));
  // Another device may have listed a group meanwhile.
  const hints = found.homes.filter(({ link }) => untold.has(link.server)).map(({ hint }) => hint);
  await handOn(untold.size === 0 ? await survey(user, key.phrase) : found, hints);
  return untold;
}

/** The recovery key signs if the home keeps a vault, and else the first. */
export async function unregister(user: User, handle: string): Promise<void> {
  const { key, home, timeLimitMs } = user;
  if (!home) throw new RangeError("the client has no home");
  const found = key.phrase && (await survey(user, key.phrase));
  const own = found?.at(home.server);
  if (found && own?.held && !hasLeft(own)) await appendAt(user, home, { residence: residenceAfter(user, found, null) });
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

/** The first handle, and the last word on each group. */
export function condensed(notes: readonly Note[]): Note[] {
  const groups = new Map<Hash, Note>();
  for (const note of notes)
    if (note.kind === "Group" && (note.hints.length > 0 || !groups.has(note.id))) groups.set(note.id, note);
  return [...notes.filter(({ kind }) => kind === "Handle").slice(0, 1), ...groups.values()];
}
