// Events, and any other value of this library, as JSON.

import { base64 } from "@scure/base";

/** A `bigint` becomes `{"$u64": "7"}`, bytes `{"$bytes": BASE64}`, and a map `{"$map": [[key, value]]}`. */
export function toJson(value: unknown): string {
  return JSON.stringify(value, function (this: Record<string, unknown>, key, converted: unknown) {
    // Node's `Buffer` has been through its own `toJSON` by now.
    const it = this[key];
    if (typeof it === "bigint") return { $u64: String(it) };
    if (it instanceof Uint8Array) return { $bytes: base64.encode(it) };
    return it instanceof Map ? { $map: [...it] } : converted;
  });
}

/** The data of a `T`. It has no methods, and no longer counts as verified. */
export type Stored<T> = T extends Uint8Array | string | number | bigint | boolean | null
  ? T
  : T extends ReadonlyMap<infer K, infer V>
    ? ReadonlyMap<K, Stored<V>>
    : T extends readonly unknown[]
      ? { readonly [K in keyof T]: Stored<T[K]> }
      : { readonly [K in keyof T as T[K] extends (...args: never) => unknown ? never : K & string]: Stored<T[K]> };

/** What `toJson` was given. */
export function fromJson<T = unknown>(text: string): Stored<T> {
  return JSON.parse(text, (_, it) => {
    if (typeof it?.$u64 === "string") return BigInt(it.$u64);
    if (typeof it?.$bytes === "string") return base64.decode(it.$bytes);
    return it?.$map ? new Map(it.$map) : it;
  });
}
