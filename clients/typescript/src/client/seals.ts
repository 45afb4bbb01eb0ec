// A seal outranks whatever else its tenure signed.
//
// A tenure's seal names the commit before it, whose tree vouches for all the rest, and ends the stream there. A head of
// that tenure which the sealed history lacks is proof against it, and not against the present one. Holding on to that
// head would let a former authority stop its readers for good. A failed proof of descent cannot show this, since anyone
// can spoil one.

import { type Failure, Lie } from "../lie.js";
import { nextTenure } from "../rules/tip.js";
import { type Ending, postdates, type Seal } from "../verify/seal.js";
import type { StreamView } from "../verify/snapshot.js";
import { causes, Forked, Unreachable } from "./errors.js";
import type { Held } from "./receipts.js";

/** Whether `cause` is an answer's failure to continue the heads that are held. */
export function isBreak(cause: unknown): boolean {
  return cause instanceof Lie && ["Rollback", "Fork"].includes(cause.failure);
}

/** Whether some server's answer failed the check `failure`. */
export function failedAs(error: unknown, failure: Failure): boolean {
  return error instanceof Unreachable && causes(error.errors).some((it) => it instanceof Lie && it.failure === failure);
}

/** Whether `error` says that an answer did not continue the heads that are held. */
export function isAboutHeads(error: unknown): boolean {
  return error instanceof Forked || (error instanceof Unreachable && causes(error.errors).some(isBreak));
}

/** One stream as the authority tells it now. Each answer is held to those before it. */
export interface History {
  readAt(position: bigint): Promise<StreamView>;
  /** That of the tenure that signed `old`, also from below the reader's floor. */
  sealOf(old: Held): Promise<Ending>;
}

/** The authority's history lacks a head, and by its word the tenure that signed that head never sealed the stream. */
export class Unsealed extends Error {}

/**
 * The seal of the tenure that signed `old`, if the authority's history is proven to be the sealed one and lacks it.
 * A circle that was created after that tenure's end counts as sealed at 0. Throws `Unsealed` for any other with no seal.
 */
export async function sealWithout(old: Held, { readAt, sealOf }: History): Promise<Seal | null> {
  const { state, storedMember: member, page } = await readAt(old.position);
  if (old.position < member.floor || page.some(({ id }) => id === old.id)) return null;
  const commitAt = async (start: bigint) => (await readAt(start)).page.find(({ index }) => index === start);
  let [low, high] = [member.floor, state.head.position];
  while (low < high) {
    const middle = (low + high) / 2n;
    const commit = await commitAt(middle);
    if (!commit) return null;
    if (nextTenure(commit.header) > old.tenure) high = middle;
    else low = middle + 1n;
  }
  if (low === member.floor) {
    const { seal: below, creation } = await sealOf(old);
    if (creation && postdates(creation, old.tenure)) return { stream: old.stream, position: 0n, entry: null };
    if (!below || below.position >= member.floor) throw new Unsealed();
    return below;
  }
  // A verified seal has its own tenure's signature, over its position and the id before it.
  const seal = await commitAt(low);
  if (seal?.entry?.content.kind !== "Seal" || seal.header.tenure !== old.tenure) return null;
  // A true seal can be set on any tree. Only the commit that it names ties the two together, so the disputed position
  // is read again under a head that is proven to hold that commit.
  if ((await commitAt(low - 1n))?.id !== seal.header.previous) return null;
  const found = { stream: seal.stream, position: low, entry: seal.entry };
  if (old.position > low) return found;
  const rival = await commitAt(old.position);
  return rival && rival.id !== old.id ? found : null;
}
