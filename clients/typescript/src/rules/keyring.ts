// The keys that one device holds for its user.

import { gcmsiv } from "@noble/ciphers/aes.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decode, encode, type Hex, type Infer, option, struct } from "../wire/bcs.js";
import type { Content } from "../wire/entries.js";
import { Certificate, Note, Sealed, type Signer, type Vault } from "../wire/keys.js";
import { Hash, type Key, type Keys, type Signed } from "../wire/state.js";
import { hash } from "./hashes.js";
import { SecretKey } from "./keys.js";
import { type Marker, padMarkers, unpadMarkers } from "./markers.js";
import { Phrase } from "./phrase.js";

const Stored = struct({ first: Hash, signing: Hash, certificate: option(Certificate), escrow: option(Sealed) });

const MESSAGES = {
  NeedsPhrase: "this takes your recovery key; give your recovery phrase",
  OtherPhrase: "that is not this user's recovery phrase; check the words, and whose they are",
  NeedsHome: "this phrase was added to an earlier key, which your home keeps; name your home",
  NoAccount: "that home has no account for this phrase; check the words and the home",
  OtherRecovery: "you have a recovery key already; it cannot be changed",
  Outdated: "your home knows a later key of yours, or another recovery key; restore this device from your phrase",
  Exhausted: "the key has been replaced too often; make a new identity",
  PartialList: "the list of your groups may not be whole, and an earlier key still works in any that it lacks",
  NobodyToTell: "this device has no home and no group to take a new key; name your home, or open a group",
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
  return gcmsiv(hexToBytes(hash.sealingKey(key.exportSeed())), new Uint8Array(12));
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
  ) {
    this.#stored = stored;
    this.first = new SecretKey(stored.first);
    this.#signing = stored.signing === stored.first ? this.first : new SecretKey(stored.signing);
    this.public = this.first.public;
    this.certificate = stored.certificate;
  }

  /** A new user. Have them save the `phrase`. */
  static generate(): Keyring {
    return Keyring.restore(Phrase.random(false), null);
  }

  /** What `export` gave, or one key's seed, which is a user with no recovery key. */
  static import(text: Hex): Keyring {
    const hex = text.trim();
    const isSeed = hex.length === 64;
    return new Keyring(
      isSeed ? { first: hex, signing: hex, certificate: null, escrow: null } : decode(Stored, hexToBytes(hex)),
      null,
    );
  }

  /** The keys of the user with `phrase`, by what their home keeps. Without that, it is their first key. */
  static restore(phrase: Phrase, vault: Vault | null): Keyring {
    const recovery = phrase.recovery();
    const escrowed = vault?.notes.flatMap((it) => opened(it, recovery)).find((note) => note.kind === "First");
    const first = phrase.isAdded ? escrowed && new SecretKey(escrowed.value) : phrase.signing(0);
    if (!first) throw new KeyError(vault ? "NoAccount" : "NeedsHome");
    const keyring = Keyring.of(first, phrase, vault?.certificate.number ?? 0);
    // Signing is deterministic, so this checks that the home has not made the number up.
    if (vault && vault.certificate.signature !== keyring.certificate?.signature) throw new KeyError("NoAccount");
    return keyring;
  }

  private static of(first: SecretKey, phrase: Phrase, number: number): Keyring {
    const [user, recovery, signing] = [first.public, phrase.recovery(), number === 0 ? first : phrase.signing(number)];
    const certificate = {
      recovery: recovery.public,
      appointment: first.sign(hash.appointment([user, recovery.public])),
      number,
      key: signing.public,
      signature: recovery.sign(hash.certificate({ user, number, key: signing.public })),
    };
    const escrow = phrase.isAdded ? seal({ kind: "First", value: first.exportSeed() }, null, recovery) : null;
    return new Keyring({ first: first.exportSeed(), signing: signing.exportSeed(), certificate, escrow }, phrase);
  }

  /** What to store. It has no phrase. Whoever has it is the user, until the key is replaced. */
  export(): Hex {
    return bytesToHex(encode(Stored, this.#stored));
  }

  /** The same user with a recovery key. Have them save the `phrase`. */
  withRecovery(): Keyring {
    if (this.certificate) throw new KeyError("OtherRecovery");
    return Keyring.of(this.first, Phrase.random(true), 0);
  }

  /** These keys with the phrase, which replaces keys. */
  unlocked(phrase: Phrase): Keyring {
    if (phrase.recovery().public !== this.certificate?.recovery) throw new KeyError("OtherPhrase");
    return new Keyring(this.#stored, phrase);
  }

  /** The keyring that replaces this one, and every other up to the number `highest`. */
  replacement(highest: number): Keyring {
    if (!this.phrase) throw new KeyError("NeedsPhrase");
    const number = Math.max(highest, this.keys.number) + 1;
    if (number >= 2 ** 32) throw new KeyError("Exhausted");
    return Keyring.of(this.first, this.phrase, number);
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
      groups: [],
      markers: null,
      gap: null,
      residence: null,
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
    return vault.notes.flatMap((sealed) => {
      const key = sealed.number === 0 ? this.first : sealed.number && this.phrase?.signing(sealed.number);
      return key ? opened(sealed, key) : [];
    });
  }
}
