// Entries that a relay passes on together, and cannot reorder: all signatures but the first are encrypted to the
// tenure's key, with the hash of the rest of the request.

import { chacha20poly1305 } from "@noble/ciphers/chacha.js";
import { ed25519, x25519 } from "@noble/curves/ed25519.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { encode, list, pair, u32 } from "../wire/bcs.js";
import type { Submit } from "../wire/requests.js";
import { Hash, type Key, Signature } from "../wire/state.js";
import { hash } from "./hashes.js";
import { SecretKey } from "./keys.js";

const BLANK = "00".repeat(64);
const Content = pair(Hash, list(Signature));

/** All that a tenure takes of a request which it cannot open. */
export function firstAlone(submit: Submit): Submit {
  return { ...submit, entries: submit.entries.slice(0, 1) };
}

/** Seals requests to one tenure. Agreeing on a secret takes milliseconds, so they share it, and differ by their nonces. */
export class Sealer {
  readonly #from: Key;
  /** Null if `to` is no key. */
  readonly #shared: Hash | null;

  constructor(
    readonly to: Key,
    from = new SecretKey(),
  ) {
    this.#from = from.public;
    try {
      const own = ed25519.utils.toMontgomerySecret(hexToBytes(from.exportSeed()));
      this.#shared = bytesToHex(x25519.getSharedSecret(own, ed25519.utils.toMontgomery(hexToBytes(to))));
    } catch {
      this.#shared = null;
    }
  }

  seal(submit: Submit): Submit {
    if (!this.#shared) return firstAlone(submit);
    const later = submit.entries.slice(1).map(({ entry }) => entry.signature);
    const entries = submit.entries.map((it, at) => (at ? { ...it, entry: { ...it.entry, signature: BLANK } } : it));
    const content = encode(Content, [hash.submit({ ...submit, entries }), later]);
    const key = hash.parcelKey({ use: "parcel", shared: this.#shared, receiver: this.to, salt: submit.nonce });
    const cipher = chacha20poly1305(hexToBytes(key), new Uint8Array(12));
    const bytes = cipher.encrypt(concatBytes(encode(u32, content.length), content));
    return { ...submit, entries, sealed: { from: this.#from, parcel: { salt: submit.nonce, bytes } } };
  }
}
