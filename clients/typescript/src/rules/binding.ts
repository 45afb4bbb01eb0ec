// Ids that commit to their user's recovery key, and to a key that names their home. Such an id is a point with a component
// of order 2, which no key from a seed has, and its first key is a bare scalar.

import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { sha512 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import type { Hex } from "../wire/bcs.js";
import type { Binding } from "../wire/keys.js";
import type { Hash, Key } from "../wire/state.js";
import { hash } from "./hashes.js";

const { Point } = ed25519;
const { BASE, Fn } = Point;
const ORDER_2 = `ec${"ff".repeat(30)}7f`;

const reduced = (bytes: Uint8Array): bigint => Fn.create(bytesToNumberLE(bytes));

/** The bound id that `scalar` signs for. */
export function boundId(scalar: Hex): Key {
  return BASE.multiply(reduced(hexToBytes(scalar)))
    .add(Point.fromHex(ORDER_2))
    .toHex();
}

/** The binding of a new id, and the scalar that signs for that. */
export function bind(secret: Hash, recovery: Key, namer: Key): { binding: Binding; scalar: Hex } {
  let own = reduced(hexToBytes(secret));
  for (let base = BASE.multiply(own); ; base = base.add(BASE), own += 1n) {
    const binding = { base: base.toHex(), recovery, namer };
    const scalar = bytesToHex(numberToBytesLE(Fn.create(own + reduced(hexToBytes(hash.binding(binding)))), 32));
    // That spares an authority the test of most other ids.
    if (boundId(scalar)[61] === "0") return { binding, scalar };
  }
}

/**
 * Ed25519 by a bare scalar. It tries nonces until the challenge is even, which cancels the point of order 2, so verifiers
 * that do not multiply by the cofactor accept it too.
 */
export function signBound(scalar: Uint8Array, id: Key, message: Uint8Array): Uint8Array {
  for (let count = 0; ; count++) {
    const prefix = sha512(concatBytes(scalar, numberToBytesLE(count, 4))).subarray(0, 32);
    const nonce = reduced(sha512(concatBytes(prefix, message)));
    const commitment = BASE.multiply(nonce).toBytes();
    const challenge = reduced(sha512(concatBytes(commitment, hexToBytes(id), message)));
    if (challenge % 2n === 0n)
      return concatBytes(commitment, numberToBytesLE(Fn.create(nonce + challenge * reduced(scalar)), 32));
  }
}
