import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { type Hex, utf8 } from "../wire/bcs.js";
import type { Hash, Key, Signed } from "../wire/state.js";

const CONTEXT = utf8("guildhall\0");

function message(digest: Hash): Uint8Array {
  return concatBytes(CONTEXT, hexToBytes(digest));
}

export function randomHex(size: number): Hex {
  return bytesToHex(randomBytes(size));
}

/** A user's or an invite's key. The seed is a private field, so that logging the key does not show it. */
export class SecretKey {
  readonly #seed: Uint8Array;
  readonly public: Key;

  /** From a seed of 64 hexadecimal digits, or else a new key. */
  constructor(seed: Hex = randomHex(32)) {
    this.#seed = hexToBytes(seed.trim());
    this.public = bytesToHex(ed25519.getPublicKey(this.#seed));
  }

  /** What to store. Whoever has it is the user. */
  exportSeed(): Hex {
    return bytesToHex(this.#seed);
  }

  sign(digest: Hash): Hex {
    return bytesToHex(ed25519.sign(message(digest), this.#seed));
  }

  signed<T>(digestOf: (value: T) => Hash, value: T): Signed<T> {
    return { value, signature: this.sign(digestOf(value)) };
  }
}

/** ZIP-215, and no key of small order. */
export function signatureHolds(key: Key, digest: Hash, signature: Hex): boolean {
  const keyBytes = hexToBytes(key);
  try {
    if (ed25519.Point.fromBytes(keyBytes, true).isSmallOrder()) return false;
    return ed25519.verify(hexToBytes(signature), message(digest), keyBytes, { zip215: true });
  } catch {
    return false;
  }
}

export function signedBy<T>(key: Key, digestOf: (value: T) => Hash, { value, signature }: Signed<T>): boolean {
  return signatureHolds(key, digestOf(value), signature);
}
