// Every value that differs from a message in one field.

import { type Codec, encode } from "../../../clients/typescript/dist/wire/bcs.js";

/** A list also loses its last item, and has it twice. */
function changes(value: unknown): unknown[] {
  if (typeof value === "bigint") return [value ^ 1n];
  if (typeof value === "number") return [(value ^ 1) >>> 0];
  if (typeof value === "boolean") return [!value];
  if (typeof value === "string") return [value.slice(0, -1) + (value.endsWith("0") ? "1" : "0")];
  if (value instanceof Uint8Array) return [value.map((byte, at) => byte ^ Number(at === value.length >> 1))];
  if (Array.isArray(value)) {
    const resized = value.length > 0 ? [value.slice(0, -1), [...value, value.at(-1)]] : [];
    return [...resized, ...value.flatMap((item, at) => changes(item).map((changed) => value.with(at, changed)))];
  }
  if (typeof value !== "object" || value === null || value instanceof Map) return [];
  return Object.entries(value).flatMap(([name, field]) =>
    [...changes(field), ...(field === null ? [] : [null])].map((changed) => ({ ...value, [name]: changed })),
  );
}

/** Only those that `codec` can write, and that then differ from `value`. */
export function mutants<T>(codec: Codec<T>, value: T): T[] {
  const original = Buffer.from(encode(codec, value));
  return (changes(value) as T[]).filter((changed) => {
    try {
      return !original.equals(encode(codec, changed));
    } catch {
      return false;
    }
  });
}
