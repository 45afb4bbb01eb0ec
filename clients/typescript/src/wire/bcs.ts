// BCS with one encoding for each value. A value that was decoded can therefore be hashed by encoding it again.

import { bytesToHex } from "@noble/hashes/utils.js";
import { check, Lie } from "../lie.js";

/** Lower-case hexadecimal. Hashes, keys and signatures are held so, to compare with `===` and to key maps. */
export type Hex = string;

export interface Codec<T> {
  read(reader: Reader): T;
  write(writer: Writer, value: T): void;
}

export type Infer<C> = C extends Codec<infer T> ? T : never;

/** Each hexadecimal digit's character code, and its value by that code, or else -1. */
const DIGITS = Array.from("0123456789abcdef", (digit) => digit.charCodeAt(0));
const NIBBLES = Int8Array.from({ length: 128 }, (_, code) => DIGITS.indexOf(code));

/** Items of lists beyond one for each hash's worth of input: more than the tokens of a listing's proof. */
const SHORT_ITEMS_MAX = 540_000;

export class Reader {
  offset = 0;
  private items = 0;

  constructor(private readonly bytes: Uint8Array) {}

  /** The length of a list. An item of one byte takes dozens in memory, so all lists together are limited too. */
  count(most?: number): number {
    const count = this.length(most);
    this.items += count;
    check(this.items <= SHORT_ITEMS_MAX + this.bytes.length / 32, "Malformed");
    return count;
  }

  get left(): number {
    return this.bytes.length - this.offset;
  }

  /** Moves past `count` bytes, and gives the offset of the first. */
  private skip(count: number): number {
    check(count <= this.left, "Malformed");
    this.offset += count;
    return this.offset - count;
  }

  take(count: number): Uint8Array {
    return this.bytes.subarray(this.skip(count), this.offset);
  }

  hex(count: number): Hex {
    const codes: number[] = [];
    for (let at = this.skip(count); at < this.offset; at++) {
      const byte = this.bytes[at] as number;
      codes.push(DIGITS[byte >> 4] as number, DIGITS[byte & 15] as number);
    }
    // One flat string, where adding up pairs would make a tree of them.
    return String.fromCharCode(...codes);
  }

  /** A little-endian number of up to four bytes. */
  number(width: number): number {
    let value = 0;
    for (let first = this.skip(width), at = this.offset - 1; at >= first; at--)
      value = value * 256 + (this.bytes[at] as number);
    return value;
  }

  /** Every item takes a byte or more, so a length beyond the input is refused before anything is allocated. */
  length(most = 2 ** 31 - 1): number {
    let value = 0;
    for (let digit = 0; digit < 5; digit++) {
      const byte = this.number(1);
      value += (byte & 0x7f) * 128 ** digit;
      if (byte < 0x80) {
        check((byte > 0 || digit === 0) && value <= most && value <= this.left, "Malformed");
        return value;
      }
    }
    throw new Lie("Malformed");
  }
}

export class Writer {
  private buffer = new Uint8Array(64);
  private size = 0;

  /** Makes room for `count` more bytes, and gives the offset of the first. */
  private grow(count: number): number {
    if (this.size + count > this.buffer.length) {
      const larger = new Uint8Array(2 * (this.size + count));
      larger.set(this.buffer);
      this.buffer = larger;
    }
    this.size += count;
    return this.size - count;
  }

  put(bytes: ArrayLike<number>): void {
    const at = this.grow(bytes.length);
    this.buffer.set(bytes, at);
  }

  hex(text: Hex): void {
    const first = this.grow(text.length / 2);
    const { buffer } = this;
    for (let at = first, index = 0; index < text.length; at++, index += 2) {
      const byte = ((NIBBLES[text.charCodeAt(index)] ?? -1) << 4) | (NIBBLES[text.charCodeAt(index + 1)] ?? -1);
      if (byte < 0) throw new RangeError("expected lower-case hexadecimal digits");
      buffer[at] = byte;
    }
  }

  /** With its length. Most are short and in ASCII, where the encoder's new buffer costs more than all else. */
  text(text: string): void {
    const encoded = /^[ -~]{0,64}$/.test(text) ? null : utf8(text);
    this.length((encoded ?? text).length);
    if (encoded) this.put(encoded);
    else for (let index = 0; index < text.length; index++) this.number(1, text.charCodeAt(index));
  }

  number(width: number, value: number): void {
    if (!Number.isInteger(value) || value < 0 || value >= 256 ** width) {
      throw new RangeError(`${value} does not fit in ${width} bytes`);
    }
    for (let at = this.grow(width), rest = value; at < this.size; at++, rest >>>= 8) this.buffer[at] = rest;
  }

  length(value: number): void {
    let rest = value;
    for (; rest >= 0x80; rest >>>= 7) this.number(1, (rest & 0x7f) | 0x80);
    this.number(1, rest);
  }

  clear(): void {
    this.size = 0;
  }

  finish(): Uint8Array<ArrayBuffer> {
    return this.buffer.subarray(0, this.size);
  }
}

export function encode<T>(codec: Codec<T>, value: T): Uint8Array<ArrayBuffer> {
  const writer = new Writer();
  codec.write(writer, value);
  return writer.finish();
}

/** Throws the lie `Malformed` unless the bytes are exactly one value's encoding. */
export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const reader = new Reader(bytes);
  const value = codec.read(reader);
  check(reader.left === 0, "Malformed");
  return value;
}

/** As `decode`, for a frame. What a later release adds after it is ignored: numbered `bytes`, ascending. */
export function decodeMessage<T>(codec: Codec<T>, bytes: Uint8Array): T {
  return decodeWithAdditions(codec, bytes).value;
}

/** As `decodeMessage`, with the additions by their numbers. */
export function decodeWithAdditions<T>(
  codec: Codec<T>,
  bytes: Uint8Array,
): { value: T; additions: Map<number, Uint8Array> } {
  const reader = new Reader(bytes);
  const value = codec.read(reader);
  const additions = new Map<number, Uint8Array>();
  for (let last = -1; reader.left > 0; ) {
    const number = reader.number(1);
    check(number > last, "Malformed");
    additions.set(number, reader.take(reader.length()));
    last = number;
  }
  return { value, additions };
}

function unsigned(width: number): Codec<number> {
  return { read: (reader) => reader.number(width), write: (writer, value) => writer.number(width, value) };
}

export const u8 = unsigned(1);
export const u32 = unsigned(4);

export const u64: Codec<bigint> = {
  read: (reader) => BigInt(reader.number(4)) + (BigInt(reader.number(4)) << 32n),
  write(writer, value) {
    writer.number(4, Number(value & 0xffffffffn));
    writer.number(4, Number(value >> 32n));
  },
};

/** Variants that have no fields, each held as a plain value. */
export function choice<const T>(...values: T[]): Codec<T> {
  return {
    read(reader) {
      const value = values[reader.number(1)];
      check(value !== undefined, "Malformed");
      return value;
    },
    write(writer, value) {
      const index = values.indexOf(value);
      if (index < 0) throw new RangeError(`${String(value)} is not one of ${values.join(", ")}`);
      writer.number(1, index);
    },
  };
}

export const bool: Codec<boolean> = choice(false, true);

export const bytes: Codec<Uint8Array> = {
  // A copy, so that keeping one message does not keep its whole frame.
  read: (reader) => new Uint8Array(reader.take(reader.length())),
  write(writer, value) {
    writer.length(value.length);
    writer.put(value);
  },
};

const utf8Decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const utf8Encoder = new TextEncoder();

export function utf8(text: string): Uint8Array {
  return utf8Encoder.encode(text);
}

export const string: Codec<string> = {
  read(reader) {
    try {
      return utf8Decoder.decode(reader.take(reader.length()));
    } catch {
      throw new Lie("Malformed");
    }
  },
  write: (writer, value) => writer.text(value),
};

export function fixed(size: number): Codec<Hex> {
  return {
    read: (reader) => reader.hex(size),
    write(writer, value) {
      if (value.length !== 2 * size) throw new RangeError(`expected ${2 * size} hexadecimal digits`);
      writer.hex(value);
    },
  };
}

export function option<T>(item: Codec<T>): Codec<T | null> {
  return {
    read: (reader) => (bool.read(reader) ? item.read(reader) : null),
    write(writer, value) {
      bool.write(writer, value !== null);
      if (value !== null) item.write(writer, value);
    },
  };
}

export function list<T>(item: Codec<T>, most?: number): Codec<readonly T[]> {
  return {
    read(reader) {
      const items: T[] = [];
      for (let left = reader.count(most); left > 0; left--) items.push(item.read(reader));
      return items;
    },
    write(writer, items) {
      writer.length(items.length);
      for (const value of items) item.write(writer, value);
    },
  };
}

export function pair<A, B>(first: Codec<A>, second: Codec<B>): Codec<readonly [A, B]> {
  return {
    read: (reader) => [first.read(reader), second.read(reader)],
    write(writer, value) {
      first.write(writer, value[0]);
      second.write(writer, value[1]);
    },
  };
}

/** A map from strings, in the order of their encodings. */
export function map<V>(value: Codec<V>, most: number): Codec<ReadonlyMap<string, V>> {
  const pairs = list(pair(string, value), most);
  const rank = ([key]: readonly [string, V]) => bytesToHex(encode(string, key));
  return {
    read(reader) {
      const rows = pairs.read(reader);
      const ranks = rows.map(rank);
      check(
        ranks.every((next, index) => (ranks[index - 1] ?? "") < next),
        "Malformed",
      );
      return new Map(rows);
    },
    write: (writer, rows) =>
      pairs.write(
        writer,
        [...rows].sort((a, b) => (rank(a) < rank(b) ? -1 : 1)),
      ),
  };
}

export type Fields = Record<string, Codec<unknown>>;
export type Struct<F extends Fields> = { readonly [Name in keyof F]: Infer<F[Name]> };

/** The fields in the order in which they are written here. */
export function struct<F extends Fields>(fields: F): Codec<Struct<F>> {
  const entries = Object.entries(fields).map(([name, field]) => ({ name, field }));
  return {
    read(reader) {
      const value: Record<string, unknown> = {};
      for (const { name, field } of entries) value[name] = field.read(reader);
      return value as Struct<F>;
    },
    write(writer, value) {
      for (const { name, field } of entries) field.write(writer, value[name]);
    },
  };
}

/** The fields of `first` and then those of `second`, in one object. */
export function joined<A extends object, B extends object>(first: Codec<A>, second: Codec<B>): Codec<A & B> {
  return {
    read: (reader) => Object.assign(first.read(reader), second.read(reader)),
    write(writer, value) {
      first.write(writer, value);
      second.write(writer, value);
    },
  };
}

type Variant<V extends Record<string, Fields>> = {
  [Kind in keyof V]: { readonly kind: Kind } & Struct<V[Kind]>;
}[keyof V];

/**
 * An option that format 2 may extend. In place of its first byte, 2 is followed by the option and then the added
 * value, which is `undefined` in format 1.
 */
export function ending<T, A>(last: Codec<T>, added: Codec<A>): Codec<readonly [T | null, A | undefined]> {
  const [tag, optional] = [choice(0, 1, 2), option(last)];
  return {
    read(reader) {
      const kind = tag.read(reader);
      if (kind === 2) return [optional.read(reader), added.read(reader)];
      return [kind === 1 ? last.read(reader) : null, undefined];
    },
    write(writer, [value, more]) {
      if (more !== undefined) tag.write(writer, 2);
      optional.write(writer, value);
      if (more !== undefined) added.write(writer, more);
    },
  };
}

/** A value that is held in another shape than it is encoded in. */
export function reshaped<P, T>(packed: Codec<P>, unpack: (packed: P) => T, pack: (value: T) => P): Codec<Readonly<T>> {
  return { read: (reader) => unpack(packed.read(reader)), write: (writer, value) => packed.write(writer, pack(value)) };
}

/** The fields of a variant that this client neither sends nor is sent. It only keeps the numbers of later ones. */
export const UNUSED = { value: choice() as Codec<never> };

/** Variants, numbered in the order written and told apart by `kind`. A lone unnamed field is called `value`. */
export function variants<V extends Record<string, Fields>>(kinds: V): Codec<Variant<V>> {
  const all = Object.entries(kinds).map(([kind, fields]) => ({ kind, body: struct(fields) }));
  const variant = choice(...all);
  return {
    read(reader) {
      const { kind, body } = variant.read(reader);
      return { kind, ...body.read(reader) } as Variant<V>;
    },
    write(writer, value) {
      const chosen = all.find(({ kind }) => kind === value.kind);
      if (!chosen) throw new RangeError(`unknown kind ${String(value.kind)}`);
      variant.write(writer, chosen);
      chosen.body.write(writer, value);
    },
  };
}
