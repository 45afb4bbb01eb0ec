// A seal outranks whatever else its tenure signed.
//
// A tenure's seal vouches for all that comes before it, and ends the stream there. A head of that tenure which the
// sealed history lacks is proof against it, and not against the present one. Holding on to that head would let a former
// authority stop its readers for good. A failed proof of descent cannot show this, since anyone can spoil one.

import { Lie } from "../lie.js";
import { nextTenure } from "../rules/tip.js";
import type { Commit } from "../verify/slots.js";
import type { StreamView } from "../verify/snapshot.js";
import { causes, Forked, Unreachable } from "./errors.js";
import type { Held } from "./receipts.js";

/** Whether `error` says that an answer did not continue the heads that are held. */
export function isAboutHeads(error: unknown): boolean {
  const isBreak = (cause: unknown) => cause instanceof Lie && ["Rollback", "Fork"].includes(cause.failure);
  return error instanceof Forked || (error instanceof Unreachable && causes(error.errors).some(isBreak));
}

/** The seal of the tenure that signed `old`, if it sealed a history without it. `readAt` asks for one position. */
export async function sealWithout(old: Held, readAt: (start: bigint) => Promise<StreamView>): Promise<Commit | null> {
  const { state, member, page } = await readAt(old.position);
  if (old.position < member.floor || page.some(({ id }) => id === old.id)) return null;
  const commitAt = async (start: bigint) => (await readAt(start)).page.find(({ position }) => position === start);
  let [low, high] = [member.floor, state.head.position];
  while (low < high) {
    const middle = (low + high) / 2n;
    const commit = await commitAt(middle);
    if (!commit) return null;
    if (nextTenure(commit.header) > old.tenure) high = middle;
    else low = middle + 1n;
  }
  // A verified seal has its own tenure's signature, over its position and the id before it.
  const seal = await commitAt(low);
  return seal?.entry?.content.kind === "Seal" && seal.header.tenure === old.tenure ? seal : null;
}
