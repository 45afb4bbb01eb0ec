// The keys that one device holds for its user.

import { gcmsiv } from "@noble/ciphers/aes.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decode, encode, ending, type Hex, type Infer, option, pair, reshaped, struct } from "../wire/bcs.js";
import type { Content } from "../wire/entries.js";
import {
  Binding,
  Certificate,
  type HomeProof,
  Note,
  type Residence,
  Sealed,
  type Signer,
  type Vault,
} from "../wire/keys.js";
import { Hint } from "../wire/records.js";
import { Hash, type Key, type Keys, Signature, type Signed, ZERO } from "../wire/state.js";
import { hash } from "./hashes.js";
import { BOUND, SecretKey, signatureHolds } from "./keys.js";
import { type Marker, padMarkers, unpadMarkers } from "./markers.js";
import { Phrase } from "./phrase.js";

/** What a device needs for a bound id's proofs. It has the namer's seed only while the user has no home. */
const Bound = struct({ binding: Binding, namer: option(Hash), home: option(pair(Hint, Signature)) });

const Stored = reshaped(
  struct({ first: Hash, signing: Hash, certificate: option(Certificate), end: ending(Sealed, Bound) }),
  ({ end: [escrow, bound], ...rest }) => ({ ...rest, escrow, bound: bound ?? null }),
  ({ escrow, bound, ...rest }) => ({ ...rest, end: [escrow, bound ?? undefined] as const }),
);

/** The secret's 64 digits. */
const digitsOf = (key: SecretKey): Hex => key.exportSeed().slice(-64);

const MESSAGES = {
  NeedsPhrase: "this takes your recovery key; give your recovery phrase",
  OtherPhrase: "that is not this user's recovery phrase; check the words, and whose they are",
  NeedsHome: "this phrase was added to an earlier key, which your home keeps; name your home",
  NoAccount: "that home has no account for this phrase; check the words and the home",
  OtherRecovery: "you have a recovery key already; it cannot be changed",
  Outdated:
    "your home knows a later key or home of yours, or another recovery key; restore this device from your phrase",
  Exhausted: "the key has been replaced too often; make a new identity",
  PartialList: "the list of your groups may not be whole, and an earlier key still works in any that it lacks",
  NobodyToTell: "this device has no home and no group to take a new key; name your home, or open a group",
  UnprovenHome:
    "this device cannot show a group which home is yours; restore it from your home, or give your recovery phrase",
  Moved: "you have moved to another home, which cannot be called from here; use its page, or the command line",
} as const;

/** A phrase does not give the keys that were asked for. */
export class KeyError extends Error {
  override readonly name = "KeyError";

  constructor(readonly failure: keyof typeof MESSAGES) {
    super(MESSAGES[failure]);
  }
}

/** GCM-SIV is safe with one nonce. Equal notes are then equal bytes, which a home keeps once. */
function cipher(key: SecretKey): ReturnType<typeof gcmsiv> {
  return gcmsiv(hexToBytes(hash.sealingKey(digitsOf(key))), new Uint8Array(12));
}

function seal(note: Note, number: number | null, key: SecretKey): Sealed {
  return { number, bytes: cipher(key).encrypt(encode(Note, note)) };
}

/** None if it is not sealed under `key`. */
function opened({ bytes }: Sealed, key: SecretKey): Note[] {
  try {
    return [decode(Note, cipher(key).decrypt(bytes))];
  } catch {
    return [];
  }
}

/** A user's keys. The secrets are private fields, so that logging it does not show them. */
export class Keyring {
  readonly #stored: Infer<typeof Stored>;
  readonly #signing: SecretKey;
  /** The key that names the user. Once it is replaced it still signs a chain's move to the recovery key. */
  readonly first: SecretKey;
  /** The user. */
  readonly public: Key;
  /** The signing key's certificate, if the user has a recovery key. */
  readonly certificate: Certificate | null;

  private constructor(
    stored: Infer<typeof Stored>,
    /** There if the keyring is new, restored or `unlocked`. */
    readonly phrase: Phrase | null,
    first = new SecretKey((stored.bound ? BOUND : "") + stored.first),
  ) {
    this.#stored = stored;
    this.first = first;
    this.#signing = stored.signing === stored.first ? this.first : new SecretKey(stored.signing);
    this.public = this.first.public;
    this.certificate = stored.certificate;
  }

  /** A new user. Have them save the `phrase`, and store the keyring `atHome` once they have one. */
  static generate(): Keyring {
    return Keyring.restore(Phrase.random(false), null).atHome(null);
  }

  /** What `export` gave, or one key's seed, which is a user with no recovery key. */
  static import(text: Hex): Keyring {
    const hex = text.trim();
    if (hex.length !== 64 && !hex.startsWith(BOUND)) return new Keyring(decode(Stored, hexToBytes(hex)), null);
    const [key, first] = [new SecretKey(hex), hex.slice(-64)];
    return new Keyring({ first, signing: first, certificate: null, escrow: null, bound: null }, null, key);
  }

  /** The keys of the user with `phrase`, by what their home keeps. Without that, it is their first key. */
  static restore(phrase: Phrase, vault: Vault | null): Keyring {
    const recovery = phrase.recovery();
    const escrowed = vault?.notes.flatMap((it) => opened(it, recovery)).find((note) => note.kind === "First");
    const [first, binding] = phrase.isAdded ? [escrowed && new SecretKey(escrowed.value), null] : phrase.first();
    if (!first) throw new KeyError(vault ? "NoAccount" : "NeedsHome");
    const keyring = Keyring.of(
      first,
      phrase,
      vault?.certificate.number ?? 0,
      binding && { binding, namer: null, home: null },
    );
    // Signing is deterministic, so this checks that the home has not made the number up.
    if (vault && vault.certificate.signature !== keyring.certificate?.signature) throw new KeyError("NoAccount");
    const said = vault?.residence;
    if (said && !signatureHolds(recovery.public, hash.residence({ ...said, user: first.public }), said.signature))
      throw new KeyError("NoAccount");
    return keyring;
  }

  private static of(first: SecretKey, phrase: Phrase, number: number, bound: Infer<typeof Bound> | null): Keyring {
    const [user, recovery, signing] = [first.public, phrase.recovery(), number === 0 ? first : phrase.signing(number)];
    const certificate = {
      recovery: recovery.public,
      appointment: first.sign(hash.appointment([user, recovery.public])),
      number,
      key: signing.public,
      signature: recovery.sign(hash.certificate({ user, number, key: signing.public })),
    };
    const escrow = phrase.isAdded ? seal({ kind: "First", value: first.exportSeed() }, null, recovery) : null;
    return new Keyring(
      { first: digitsOf(first), signing: digitsOf(signing), certificate, escrow, bound },
      phrase,
      first,
    );
  }

  /** Whether the user's id commits to their recovery key, as that of every user since 0.7.0 does. */
  get isBound(): boolean {
    return this.#stored.bound !== null;
  }

  /**
   * These keys for a user who has that `home`. Without the phrase they then name no other, so a thief of them must tell each
   * group where to hear of their replacement. A change takes the phrase.
   */
  atHome(home: Hint | null): Keyring {
    const [proof, namer] = [this.homeProof(home, ZERO), home ? null : this.#namer()];
    if (!proof) return this;
    const signed = proof.home && ([proof.home, proof.signature] as const);
    const bound = { binding: proof.binding, namer: namer?.exportSeed() ?? null, home: signed };
    return new Keyring({ ...this.#stored, bound }, this.phrase, this.first);
  }

  #namer(): SecretKey | null {
    const seed = this.#stored.bound?.namer;
    return seed ? new SecretKey(seed) : (this.phrase?.namer() ?? null);
  }

  /** What a bound id needs for an entry in `group` that names `home`, or none. */
  homeProof(home: Hint | null, group: Hash): HomeProof | null {
    const { bound } = this.#stored;
    if (!bound) return null;
    const [{ binding }, kept] = [bound, bound.home && bound.home[0].server === home?.server ? bound.home : null];
    const namer = kept && `${kept[0].addresses}` === `${home?.addresses}` ? null : this.#namer();
    // That a user has no home is said of one group, so that nobody can show it once they have one.
    if (namer) return { binding, home, signature: namer.sign(hash.homeProof([home, home ? ZERO : group])) };
    if (!kept) throw new KeyError("UnprovenHome");
    return { binding, home: kept[0], signature: kept[1] };
  }

  /** The recovery key's word that `home`, or none, is the user's. It takes the phrase. */
  residence(serial: bigint, home: Hint | null): Residence {
    if (!this.phrase) throw new KeyError("NeedsPhrase");
    return {
      serial,
      home,
      signature: this.phrase.recovery().sign(hash.residence({ user: this.public, serial, home })),
    };
  }

  /** What to store. It has no phrase. Whoever has it is the user, until the key is replaced. */
  export(): Hex {
    return bytesToHex(encode(Stored, this.#stored));
  }

  /** The same user with a recovery key. Have them save the `phrase`. */
  withRecovery(): Keyring {
    if (this.certificate || this.first.exportSeed().startsWith(BOUND)) throw new KeyError("OtherRecovery");
    return Keyring.of(this.first, Phrase.random(true), 0, null);
  }

  /** These keys with the phrase, which replaces keys. */
  unlocked(phrase: Phrase): Keyring {
    if (phrase.recovery().public !== this.certificate?.recovery) throw new KeyError("OtherPhrase");
    return new Keyring(this.#stored, phrase, this.first);
  }

  /** The keyring that replaces this one, and every other up to the number `highest`. */
  replacement(highest: number): Keyring {
    if (!this.phrase) throw new KeyError("NeedsPhrase");
    const number = Math.max(highest, this.keys.number) + 1;
    if (number >= 2 ** 32) throw new KeyError("Exhausted");
    return Keyring.of(this.first, this.phrase, number, this.#stored.bound);
  }

  /** What a group keeps of the user, once it is up to date. */
  get keys(): Keys {
    const { certificate } = this;
    const recovery = certificate && hash.appointment([this.public, certificate.recovery]).slice(0, 32);
    return { recovery, number: certificate?.number ?? 0 };
  }

  /** The certificate that a request must carry. The first key needs none. */
  get credential(): Certificate | null {
    return this.certificate?.number ? this.certificate : null;
  }

  /** What an entry says of the key that signs it. One that brings the user into a group appoints the recovery key there. */
  signerOf({ kind }: Content, isGroupWide: boolean): Signer {
    if (this.credential) return { kind: "Certified", value: this.credential };
    const value = isGroupWide && (kind === "Create" || kind === "Join") && this.keys.recovery;
    return value ? { kind: "Appointing", value } : { kind: "First" };
  }

  sign(digest: Hash): Hex {
    return this.#signing.sign(digest);
  }

  signed<T>(digestOf: (value: T) => Hash, value: T): Signed<T> {
    return this.#signing.signed(digestOf, value);
  }

  /** What the user's home needs to keep, for the phrase to bring back these keys and `notes`. */
  vault(notes: readonly Note[]): Vault | null {
    const { certificate, escrow } = this.#stored;
    if (!certificate) return null;
    const sealed = notes.map((note) => seal(note, certificate.number, this.#signing));
    return {
      user: this.public,
      certificate,
      notes: escrow ? [escrow, ...sealed] : sealed,
      markers: null,
      gap: null,
      residence: null,
      joined: [],
    };
  }

  /** For the user's devices that have this signing key. */
  sealMarkers(markers: readonly Marker[]): Uint8Array {
    return cipher(this.#signing).encrypt(padMarkers(markers));
  }

  /** None at all, unless this signing key has sealed them. */
  openMarkers(sealed: Uint8Array): Marker[] {
    try {
      return unpadMarkers(cipher(this.#signing).decrypt(sealed));
    } catch {
      return [];
    }
  }

  /** The notes of `vault` that one of the user's signing keys has sealed. It takes the phrase. */
  open(vault: Vault): Note[] {
    const notes = vault.notes.flatMap((sealed) => {
      const key = sealed.number === 0 ? this.first : sealed.number && this.phrase?.signing(sealed.number);
      return key ? opened(sealed, key) : [];
    });
    return [...notes, ...vault.joined.map((id): Note => ({ kind: "Group", id, hints: [] }))];
  }
}
