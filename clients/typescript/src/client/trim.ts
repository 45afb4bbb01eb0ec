// What goes when too many heads are hidden.
//
// No stream is ever forgotten, and no receipt: it takes the user's own signature to get one, and to bring in many
// circles. But an authority can sign any number of heads of one.

import { excerpts } from "../rules/excerpt.js";
import { hash } from "../rules/hashes.js";
import { signedBy } from "../rules/keys.js";
import type { Chain } from "../verify/chain.js";
import { SNAPSHOT_STREAMS_MAX, type Statement } from "../wire/frames.js";
import { type Signed, ZERO } from "../wire/state.js";
import type { Held, Receipts } from "./receipts.js";

/** The hidden heads that are no receipts, for each stream that has any. They share this room. */
const SHOWN_HEADS_EACH = 3;
/** Fewer streams have the room of so many. */
const STREAMS_MIN = 2 * SNAPSHOT_STREAMS_MAX;

/** Keeps `receipts` to the limits. */
export function trim(receipts: Receipts): void {
  const shown = receipts.hidden().map((lot) => lot.filter(({ isOwn }) => !isOwn));
  barFullest(
    receipts,
    shown.filter((lot) => lot.length > 0),
  );
}

/**
 * Leaves each hidden head only its own part of a snapshot's statement. One that an earlier release signed cannot be
 * cut, and no more of those come.
 */
export function excerptStatements(receipts: Receipts, chain: Chain): void {
  const cutters = new Map<Signed<Statement>, ReturnType<typeof excerpts> | null>();
  for (const kept of receipts.hidden().flat()) {
    const whole = kept.statement;
    if (!whole || whole.value.heads.length < 2) continue;
    if (!cutters.has(whole)) {
      const key = chain.tenures[whole.value.tenure]?.key;
      cutters.set(whole, key && signedBy(key, hash.statement, whole) ? excerpts(whole) : null);
    }
    kept.statement = cutters.get(whole)?.(kept) ?? whole;
  }
}

/**
 * Replaces all but the last hidden head of the fullest `streams` with one that no commit matches, so that their
 * positions are never shown again. No true floor comes down.
 */
function barFullest(receipts: Receipts, streams: Held[][]): void {
  let count = streams.reduce((sum, lot) => sum + lot.length, 0);
  const room = SHOWN_HEADS_EACH * Math.max(streams.length, STREAMS_MIN);
  for (const lot of streams.sort((one, other) => other.length - one.length)) {
    const barred = lot.slice(0, -1);
    const last = barred.at(-1);
    if (count <= room || !last) return;
    const tenure = barred.reduce((latest, { tenure }) => Math.max(latest, tenure), 0);
    const floor = receipts.floor(last.stream);
    drop(receipts, barred);
    receipts.add({ stream: last.stream, position: last.position, id: ZERO, tenure });
    receipts.setFloor(last.stream, floor);
    count -= barred.length - 1;
  }
}

/** They are of one stream. */
function drop(receipts: Receipts, lot: readonly Held[]): void {
  const gone = new Set(lot);
  if (lot[0]) receipts.remove(lot[0].stream, (kept) => gone.has(kept));
}
