// What goes when too many heads are hidden.
//
// An authority can sign any number of heads, so nothing that it does alone may make a client forget one. Receipts make
// way only for other receipts. Other heads make way only for other *circles*, and it takes the user's own signature to
// bring in that many.

import { excerpts } from "../rules/excerpt.js";
import { hash } from "../rules/hashes.js";
import { signedBy } from "../rules/keys.js";
import type { Chain } from "../verify/chain.js";
import { SNAPSHOT_STREAMS_MAX, type Statement } from "../wire/frames.js";
import { type Hash, type Signed, ZERO } from "../wire/state.js";
import type { Held, Receipts } from "./receipts.js";

/** Hidden receipts kept of one group, and streams whose other hidden heads are kept. */
const HIDDEN_MAX = 2 * SNAPSHOT_STREAMS_MAX;
/** Those other heads, in all. */
const SHOWN_HEADS_MAX = 3 * HIDDEN_MAX;

/** Keeps the `receipts` of `group` to the limits. */
export function trim(receipts: Receipts, group: Hash): void {
  const hidden = receipts.hidden();
  // The group-wide stream's go last.
  hidden.sort(([one], [other]) => Number(one?.stream === group) - Number(other?.stream === group));
  const own = hidden.flat().filter(({ isOwn }) => isOwn);
  const shown = hidden.map((lot) => lot.filter(({ isOwn }) => !isOwn)).filter((lot) => lot.length > 0);
  for (const receipt of own.slice(0, -HIDDEN_MAX)) drop(receipts, [receipt]);
  for (const lot of shown.slice(0, -HIDDEN_MAX)) drop(receipts, lot);
  barFullest(receipts, shown.slice(-HIDDEN_MAX));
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
  for (const lot of streams.sort((one, other) => other.length - one.length)) {
    const barred = lot.slice(0, -1);
    const last = barred.at(-1);
    if (count <= SHOWN_HEADS_MAX || !last) return;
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
