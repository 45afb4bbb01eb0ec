import type { KeyObject } from "node:crypto";
import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { abytes, bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { Recent } from "../recent.js";
import { type Hex, utf8 } from "../wire/bcs.js";
import type { Hash, Key, Signed } from "../wire/state.js";
import { boundId, signBound } from "./binding.js";
import { native } from "./native.js";

const CONTEXT = utf8("guildhall\0");
/** Comes before the scalar of a bound id's first key, which has no seed. */
export const BOUND = "bound:";
/** What comes before a seed in its PKCS #8 form. */
const PKCS8_PREFIX = hexToBytes("302e020100300506032b657004220420");

/** A point's encoding without the sign of its x. */
function yOf(key: Key): string {
  return `${key.slice(0, 62)}${Number.parseInt(key.slice(62), 16) & 0x7f}`.toLowerCase();
}

/** Those of the eight torsion points, and p and p + 1, which also spell 0 and 1. */
const SMALL_ORDER = new Set([...ED25519_TORSION_SUBGROUP, `ed${"ff".repeat(31)}`, `ee${"ff".repeat(31)}`].map(yOf));

function isSmall(key: Key): boolean {
  return SMALL_ORDER.has(yOf(key));
}

function message(digest: Hash): Uint8Array<ArrayBuffer> {
  return concatBytes(CONTEXT, hexToBytes(digest));
}

export function randomHex(size: number): Hex {
  return bytesToHex(randomBytes(size));
}

/** A user's or an invite's key. The seed is a private field, so that logging the key does not show it. */
export class SecretKey {
  readonly #seed: Uint8Array;
  readonly #native: KeyObject | undefined;
  readonly #isBound: boolean;
  readonly public: Key;

  /** From a seed of 64 hexadecimal digits or from what `exportSeed` gave, or else a new key. */
  constructor(seed: Hex = randomHex(32)) {
    this.#isBound = seed.includes(BOUND);
    this.#seed = abytes(hexToBytes(seed.replace(BOUND, "").trim()), 32);
    if (this.#isBound) {
      this.public = boundId(bytesToHex(this.#seed));
      return;
    }
    const key = concatBytes(PKCS8_PREFIX, this.#seed) as Buffer;
    this.#native = native?.createPrivateKey({ key, format: "der", type: "pkcs8" });
    const x = this.#native?.export({ format: "jwk" }).x;
    this.public = bytesToHex(x ? Buffer.from(x, "base64url") : ed25519.getPublicKey(this.#seed));
  }

  /** What to store. Whoever has it is the user. */
  exportSeed(): Hex {
    return (this.#isBound ? BOUND : "") + bytesToHex(this.#seed);
  }

  sign(digest: Hash): Hex {
    const signed = message(digest);
    if (this.#isBound) return bytesToHex(signBound(this.#seed, this.public, signed));
    return bytesToHex((this.#native && native?.sign(null, signed, this.#native)) ?? ed25519.sign(signed, this.#seed));
  }

  signed<T>(digestOf: (value: T) => Hash, value: T): Signed<T> {
    return { value, signature: this.sign(digestOf(value)) };
  }
}

/** The latest claims that `checkAhead` has found to hold. The longest chain has fewer. */
const checked = new Recent<string, true>();
const CHECKED_MAX = 4096;

/** ZIP-215, and no key of small order. */
export function signatureHolds(key: Key, digest: Hash, signature: Hex): boolean {
  if (isSmall(key)) return false;
  if (!native && checked.has([key, digest, signature].join())) return true;
  const [keyBytes, signed, signatureBytes] = [hexToBytes(key), message(digest), hexToBytes(signature)];
  try {
    // Node accepts a subset of what ZIP-215 does, so only its yes counts.
    const jwk = () => ({ kty: "OKP", crv: "Ed25519", x: Buffer.from(keyBytes).toString("base64url") });
    if (native?.verify(null, signed, { key: jwk(), format: "jwk" }, signatureBytes)) return true;
    return ed25519.verify(signatureBytes, signed, keyBytes, { zip215: true });
  } catch {
    return false;
  }
}

export type Claim = Readonly<Parameters<typeof signatureHolds>>;

export function claimBy<T>(key: Key, digestOf: (value: T) => Hash, { value, signature }: Signed<T>): Claim {
  return [key, digestOf(value), signature];
}

/** The platform's own Ed25519 runs on other threads, but only its yes counts. */
function askPlatform(claims: readonly Claim[]): Promise<boolean[]> {
  const keys = new Map<Key, Promise<CryptoKey>>();
  const isVouchedFor = async ([key, digest, signature]: Claim) => {
    const { subtle } = globalThis.crypto;
    if (!keys.has(key)) keys.set(key, subtle.importKey("raw", hexToBytes(key), "Ed25519", false, ["verify"]));
    const imported = await (keys.get(key) as Promise<CryptoKey>);
    return !isSmall(key) && subtle.verify("Ed25519", imported, hexToBytes(signature), message(digest));
  };
  // An older browser, or a page without TLS, has no such verifier.
  return Promise.all(claims.map((claim) => isVouchedFor(claim).catch(() => false)));
}

/** As `signatureHolds` of each. */
export async function allHold(claims: readonly Claim[]): Promise<boolean> {
  const vouched = await askPlatform(claims);
  return claims.every((claim, index) => vouched[index] || signatureHolds(...claim));
}

/** Makes `signatureHolds` quick for those of `claims` that hold, where it would else run in JavaScript. */
export async function checkAhead(claims: readonly Claim[]): Promise<void> {
  const vouched = await askPlatform(claims);
  for (const [index, claim] of claims.entries()) if (vouched[index]) checked.set(claim.join(), true);
  checked.trim(CHECKED_MAX);
}

export function signedBy<T>(key: Key, digestOf: (value: T) => Hash, signed: Signed<T>): boolean {
  return signatureHolds(...claimBy(key, digestOf, signed));
}
