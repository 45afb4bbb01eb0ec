import { readFileSync } from "node:fs";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Lie, Outdated } from "../src/lie.js";
import { LinkError } from "../src/rules/link.js";
import { type Codec, decode } from "../src/wire/bcs.js";

// biome-ignore lint/suspicious/noExplicitAny: the vectors are plain JSON, and each test compares all that it reads
export type Json = any;

export function vectors(name: string): Json {
  return JSON.parse(readFileSync(new URL(`../../../vectors/${name}.json`, import.meta.url), "utf8"));
}

export function read<T>(codec: Codec<T>, hex: string): T {
  return decode(codec, hexToBytes(hex));
}

/** A value in the notation of the vectors. */
export function shown(value: unknown): Json {
  if (typeof value === "bigint") return value < 2n ** 53n ? Number(value) : String(value);
  if (value === null || typeof value !== "object") return value;
  if (value instanceof Uint8Array) return bytesToHex(value);
  if (Array.isArray(value)) return value.map(shown);
  const entries = value instanceof Map ? [...value] : Object.entries(value);
  const { kind, ...fields } = Object.fromEntries(entries.map(([name, field]) => [name, shown(field)]));
  if (kind === undefined) return fields;
  const names = Object.keys(fields).join();
  if (names === "") return kind;
  return { [kind]: names === "value" ? fields.value : kind === "Leaf" ? Object.values(fields) : fields };
}

/** The name of the check that fails, or null. Any other error is a bug, and is thrown. */
export function failureOf(run: () => unknown): string | null {
  try {
    run();
    return null;
  } catch (error) {
    return nameOf(error);
  }
}

export function nameOf(error: unknown): string {
  if (error instanceof Outdated) return "Later";
  if (error instanceof Lie || error instanceof LinkError) return error.failure;
  throw error;
}
