// What `Group.save` writes.

import { base64urlnopad } from "@scure/base";
import { decode, encode, type Infer, list, pair, struct, u8, u64 } from "../wire/bcs.js";
import { Head } from "../wire/entries.js";
import { ChainPart, Hint } from "../wire/records.js";
import { Hash } from "../wire/state.js";
import { Cursor, cursorAt } from "./cursors.js";

const VERSION = 2;
const common = { group: Hash, chain: ChainPart, hints: list(Hint), heads: list(Head) };
const Saved = struct({ ...common, receipts: list(Head), cursors: list(pair(Hash, Cursor)) });
type Saved = Infer<typeof Saved>;
/** Written by release 0.1.0. */
const Version1 = struct({ ...common, cursors: list(pair(Hash, u64)) });

export function writeSaved(saved: Saved): string {
  return base64urlnopad.encode(encode(pair(u8, Saved), [VERSION, saved]));
}

export function readSaved(text: string): Saved {
  try {
    const bytes = base64urlnopad.decode(text.trim());
    if (bytes[0] === VERSION) return decode(Saved, bytes.subarray(1));
    if (bytes[0] === 1) {
      const old = decode(Version1, bytes.subarray(1));
      return { ...old, receipts: [], cursors: old.cursors.map(([stream, next]) => [stream, cursorAt(next)]) };
    }
  } catch {
    // Reported below, since no server is to blame.
  }
  throw new RangeError("this is not a saved group, or it is from another version");
}
