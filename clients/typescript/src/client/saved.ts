// What `Group.save` writes.

import { base64urlnopad } from "@scure/base";
import { Marker } from "../rules/markers.js";
import { SavedDeposed } from "../verify/hindsight.js";
import { vouched } from "../verify/statement.js";
import { bool, decode, encode, type Infer, list, pair, struct, u8, u32, u64 } from "../wire/bcs.js";
import { Head } from "../wire/entries.js";
import { Statement } from "../wire/frames.js";
import { ChainPart, Hint } from "../wire/records.js";
import { Hash, Key, signed } from "../wire/state.js";
import { followsOf, SavedFollows } from "./follows.js";
import { SavedLosses } from "./losses.js";
import { Cursor, cursorAt } from "./progress.js";
import { Held } from "./receipts.js";
import { SavedErased } from "./record/erased.js";
import { SavedRecord } from "./record/record.js";
import { ReleasedLists, recordOf } from "./record/released.js";
import { Silence } from "./silence.js";
import { SavedTrail } from "./trail.js";

const VERSION = 8;
const common = { group: Hash, chain: ChainPart, hints: list(Hint) };
const held = { ...common, heads: list(Held), receipts: list(Held), cursors: list(pair(Hash, Cursor)) };
const resumed = { ...held, isResumed: bool, left: list(pair(Hash, u64)) };
/** `own` has the ids of the receipts for the user's writes, and `statements` prove heads to others. */
const proven = {
  ...resumed,
  own: list(Hash),
  statements: list(signed(Statement)),
  /** Release 0.4.0 kept a time here. */
  unused: u32,
  silences: list(pair(Key, Silence)),
};
const numbered = { ...proven, left: list(pair(Hash, Cursor)), losses: SavedLosses };
const recorded = { ...numbered, record: SavedRecord, markers: list(Marker), trails: list(pair(Hash, SavedTrail)) };
const erasing = { ...recorded, erased: SavedErased, deposed: SavedDeposed };
const Version8 = struct({ ...erasing, follows: SavedFollows });
/** Written by release 0.7.0. */
const Version7 = struct(erasing);
/** Written by release 0.6.0. */
const Version6 = struct({ ...recorded, readers: list(pair(u32, u32)) });
/** Written by release 0.5.0. */
const Version5 = struct({ ...numbered, lists: ReleasedLists, markers: list(Marker) });
/** Written by release 0.4.0. */
export const Version4 = struct(proven);
const NO_LOSSES: SavedLosses = { numberings: [], aside: [] };
export type Saved = Omit<Infer<typeof Version8>, "unused">;
type Released = Omit<Saved, "follows">;
export type SavedHeads = Pick<Saved, "heads" | "receipts" | "own" | "statements">;
const Version3 = struct(resumed);
/** Written by releases 0.2.0 and 0.3.0. */
const Version2 = struct(held);
/** Written by release 0.1.0. */
const Version1 = struct({ ...common, heads: list(Head), cursors: list(pair(Hash, u64)) });

/** The heads and receipts, each with its statement if that was kept. */
export function heldIn({ heads, receipts, own, statements }: SavedHeads): { heads: Held[]; receipts: Held[] } {
  const proofs = new Map(statements.flatMap((it) => vouched(it).map(({ id }) => [`${it.value.tenure} ${id}`, it])));
  const ownIds = new Set(own);
  const whole = (it: Held) => ({ ...it, isOwn: ownIds.has(it.id), statement: proofs.get(`${it.tenure} ${it.id}`) });
  return { heads: heads.map(whole), receipts: receipts.map(whole) };
}

export function writeSaved(saved: Saved): string {
  return base64urlnopad.encode(encode(pair(u8, Version8), [VERSION, { ...saved, unused: 0 }]));
}

export function readSaved(text: string): Saved {
  try {
    const bytes = base64urlnopad.decode(text.trim());
    if (bytes[0] === VERSION) return decode(Version8, bytes.subarray(1));
    const old = readReleased(bytes);
    if (old) return { ...old, follows: followsOf(old.cursors) };
  } catch {
    // Reported below, since no server is to blame.
  }
  throw new RangeError("this is not a saved group, or it is from another version");
}

function readReleased(bytes: Uint8Array): Released | null {
  if (bytes[0] === 7) return decode(Version7, bytes.subarray(1));
  if (bytes[0] === 6) return { ...decode(Version6, bytes.subarray(1)), erased: [], deposed: [] };
  if (bytes[0] === 5) {
    const { lists, ...old } = decode(Version5, bytes.subarray(1));
    return { ...old, record: recordOf(lists), trails: [], erased: [], deposed: [] };
  }
  if (bytes[0] === 4) return fromVersion4(decode(Version4, bytes.subarray(1)));
  if (bytes[0] === 3) return withoutStatements(decode(Version3, bytes.subarray(1)));
  if (bytes[0] === 2) {
    const old = decode(Version2, bytes.subarray(1));
    return withoutStatements({ ...old, isResumed: old.cursors.length > 0, left: [] });
  }
  if (bytes[0] === 1) {
    const old = decode(Version1, bytes.subarray(1));
    // It did not say who signed each head, which at the latest was its chain's last tenure.
    const tenure = old.chain.records.filter(({ kind }) => kind === "Handoff").length;
    const heads = old.heads.map((head) => ({ ...head, tenure }));
    const cursors = cursorsAt(old.cursors);
    return withoutStatements({ ...old, heads, receipts: [], cursors, isResumed: cursors.length > 0, left: [] });
  }
  return null;
}

function withoutStatements(old: Infer<typeof Version3>): Released {
  return fromVersion4({ ...old, own: old.receipts.map(({ id }) => id), statements: [], silences: [], unused: 0 });
}

function fromVersion4(old: Infer<typeof Version4>): Released {
  return {
    ...old,
    left: cursorsAt(old.left),
    losses: NO_LOSSES,
    record: { items: [], madeWay: 0n },
    markers: [],
    trails: [],
    erased: [],
    deposed: [],
  };
}

function cursorsAt(positions: readonly (readonly [Hash, bigint])[]): [Hash, Cursor][] {
  return positions.map(([stream, next]) => [stream, cursorAt(next)]);
}
