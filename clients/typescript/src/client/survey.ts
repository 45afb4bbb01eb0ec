// Reading the user's vault, which has the head of their key log and the list of their groups. A former home keeps the way
// to the next. One that could not be told is noted in the next one's vault instead.

import { hash } from "../rules/hashes.js";
import { KeyError, Keyring } from "../rules/keyring.js";
import { LIMITS } from "../rules/limits.js";
import { isValidHint } from "../rules/link.js";
import type { Phrase } from "../rules/phrase.js";
import type { Gap, Note, Residence, Vault } from "../wire/keys.js";
import type { Hint } from "../wire/records.js";
import type { Key } from "../wire/state.js";
import type { User } from "./directory.js";
import { isDeclined } from "./errors.js";
import type { Link } from "./link.js";
import { soleCall } from "./sole-call.js";

/** A vault, with what the phrase makes of it. */
export interface Held {
  readonly vault: Vault;
  readonly keyring: Keyring;
  readonly notes: readonly Note[];
}

interface Way {
  readonly link: Link;
  /** A page may know no address of its home but the link's. */
  readonly hint: Hint;
}

/** It has an `error` if nothing is `held`. */
export interface Home extends Way {
  readonly held: Held | null;
  readonly error: unknown;
}

/** What each of the user's homes keeps, the client's own first. */
export class Survey {
  readonly notes: readonly Note[];
  readonly latest: Keyring | null;
  readonly residence: Residence | null;
  /** The gravest. */
  readonly gap: Gap | null;

  constructor(
    readonly homes: readonly Home[],
    /** Whether the vaults name more homes than are asked. */
    readonly hasMore: boolean,
  ) {
    const held = homes.flatMap((it) => it.held ?? []);
    const gaps = held.flatMap(({ vault }) => vault.gap ?? []);
    this.notes = held.flatMap(({ notes }) => notes);
    this.latest = held.map(({ keyring }) => keyring).sort((a, b) => b.keys.number - a.keys.number)[0] ?? null;
    this.residence =
      held.flatMap(({ vault }) => vault.residence ?? []).sort((a, b) => Number(b.serial - a.serial))[0] ?? null;
    this.gap = gaps.find(({ kind }) => kind === "Unfollowed") ?? gaps[0] ?? null;
  }

  at(server: Key | undefined): Home | undefined {
    return this.homes.find(({ link }) => link.server === server);
  }

  /** The latest word on the user's home, if `own` has one that names another. */
  moveFrom(own: Key | undefined): Residence | null {
    const home = this.at(own);
    return home && hasLeft(home) && this.residence?.home?.server !== own ? this.residence : null;
  }
}

/** Whether the home says that it is the user's no more. */
export function hasLeft({ link, held }: Home): boolean {
  const residence = held?.vault.residence;
  return Boolean(residence) && residence?.home?.server !== link.server;
}

/** The client's home, as its user's keys name it. */
export function namedHint({ home, homeHint }: User): Hint | null {
  return homeHint ?? (home && { server: home.server, addresses: [] });
}

/** Reads every vault. */
export async function survey(user: User, phrase: Phrase): Promise<Survey> {
  const ask = (way: Way): Promise<Home> =>
    recall(user, phrase, way.link).then(
      (held) => ({ ...way, held, error: null }),
      (error: unknown) => ({ ...way, held: null, error }),
    );
  const nameOf = ({ link }: Way) => `${link.server}@${link.addresses}`;
  for (const asked: Home[] = []; ; ) {
    const named = asked.flatMap(({ held }) => [
      ...(held?.vault.residence?.home ? [held.vault.residence.home] : []),
      ...(held?.notes ?? []).flatMap((note) => (note.kind === "Home" ? [note.value] : [])),
    ]);
    // Releases up to 0.6.0 noted some with no address.
    const ways: Way[] = [...user.formerHomes, ...named]
      .filter((hint) => hint.addresses.length === 0 || isValidHint(hint))
      .map((hint) => ({ hint, link: user.links.to(hint.server, [hint]) }));
    const hint = namedHint(user);
    if (user.home && hint) ways.unshift({ link: user.home, hint });
    const isNew = (way: Way) =>
      !asked.some((it) => (it.held ? it.link.server === way.link.server : nameOf(it) === nameOf(way)));
    const next = [...new Map(ways.filter(isNew).map((way) => [nameOf(way), way])).values()];
    if (next.length === 0 || asked.length === LIMITS.vaultHomes) return new Survey(eachOnce(asked), next.length > 0);
    asked.push(...(await Promise.all(next.slice(0, LIMITS.vaultHomes - asked.length).map(ask))));
  }
}

/** One home may have been `asked` at several addresses. */
function eachOnce(asked: readonly Home[]): Home[] {
  const homes = new Map<Key, Home>();
  const worth = ({ held, link }: Home) => (held ? 2 : Math.min(link.addresses.length, 1));
  for (const home of asked) {
    const same = homes.get(home.link.server);
    if (!same || worth(home) > worth(same)) homes.set(home.link.server, home);
  }
  return [...homes.values()];
}

export async function recall({ timeLimitMs }: User, phrase: Phrase, home: Link): Promise<Held> {
  if (home.addresses.length === 0) throw new KeyError("PartialList");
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
