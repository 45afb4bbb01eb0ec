// The owner, or any member, carries the end of a handoff between two servers that have lost contact.

import { hash } from "../rules/hashes.js";
import type { SecretKey } from "../rules/keys.js";
import type { Frame, Parcel } from "../wire/frames.js";
import { Unreachable } from "./errors.js";
import type { Link } from "./link.js";
import { knownChain, linkTo, type Named, ownerKey, type Sides } from "./orders.js";
import type { GroupParts } from "./session.js";
import { never, race, sleep } from "./timing.js";

/** How long one server waits for another. */
export const SERVERS_WAIT_MS = 5000;
/** Each carries about a thousand seals. Two servers that lie cannot keep a carrier busy for ever. */
const ROUNDS_MAX = 1024;

/** The answer to `ask`, which is repeated if nobody served because a handoff had to be finished. */
export async function onceFinished<T>(parts: GroupParts, target: Named, ask: () => Promise<T>): Promise<T> {
  try {
    return await ask();
  } catch (error) {
    if (error instanceof Unreachable && (await finishHandoff(parts, target))) return ask();
    throw error;
  }
}

export async function finishHandoff(parts: GroupParts, target: Named): Promise<boolean> {
  const last = parts.directory.chain?.current;
  return last?.server === target.server && carry(parts, last.number, target, never());
}

/** Returns once `target` serves `tenure`, whose record shows only that the source has released it. */
export async function untilServed(parts: GroupParts, tenure: number, target: Named): Promise<void> {
  const probe = (signal: AbortSignal) => parts.requester.learnTime(signal);
  // The source waits for the target before it gives a parcel, so the first try need not wait. If that try fails, as for
  // an owner who has passed the group on meanwhile, the servers may still finish by themselves.
  const carried = async (signal: AbortSignal) => {
    const hasBegun = await carry(parts, tenure, target, signal).catch(() => false);
    if (!hasBegun) await seeThrough(parts, tenure, target, signal);
  };
  const ways = (signal: AbortSignal) => [probe(signal), carried(signal).then(() => probe(signal))];
  await race(ways, Infinity, never());
}

/** Returns once `target` has begun `tenure`, and carries what that takes. */
export async function seeThrough(parts: GroupParts, tenure: number, target: Named, signal: AbortSignal): Promise<void> {
  do await sleep(SERVERS_WAIT_MS, signal);
  while (!(await carry(parts, tenure, target, signal)));
}

/** The target of a handoff that has never answered the user may be waiting for its seals. */
export async function carryIfUnserved(parts: Sides): Promise<void> {
  const { chain, card } = parts.directory;
  const [source, last] = chain?.tenures.slice(-2) ?? [];
  if (!source || !last || !card || last.copied !== null || source.server === last.server) return;
  if (parts.directory.isServedAfter(source.number)) return;
  const target = { ...card.value.hint, web: card.value.web };
  for (const key of [parts.user.key.first, parts.directory.invite])
    if (key && (await carry(parts, last.number, target, never(), key))) return;
}

/** A `member`, or an invite's key, begins at the source, which gives nothing unless it is parted from the target. Without one, the owner carries. */
async function carry(
  parts: Sides,
  tenure: number,
  target: Named,
  signal: AbortSignal,
  member: SecretKey | null = null,
): Promise<boolean> {
  const { user, directory } = parts;
  const source = directory.chain?.tenures[tenure - 1]?.server;
  if (!source) return false;
  const card = user.cards.get(source)?.value;
  const hints = [...(card ? [{ ...card.hint, web: card.web }] : []), ...directory.savedHints];
  const fetch = async (parcel: Parcel | null) => {
    const answer = await deliver(parts, user.links.to(source, hints), { tenure: tenure - 1, parcel, member }, signal);
    return answer?.kind === "Parcel" ? answer.value : null;
  };
  let parcel = member ? await fetch(null) : null;
  if (member && !parcel) return false;
  for (let round = 0; round < ROUNDS_MAX; round++) {
    const holdings = await deliver(parts, linkTo(parts, target), { tenure, parcel, member }, signal);
    if (holdings?.kind === "Chain")
      return directory.learn(holdings.value, target.server).tenures[tenure]?.server === target.server;
    if (holdings?.kind !== "Parcel") break;
    parcel = await fetch(holdings.value);
    if (!parcel) break;
  }
  return false;
}

/** Null if there is no answer. */
async function deliver(
  parts: Sides,
  link: Link,
  errand: { tenure: number; parcel: Parcel | null; member: SecretKey | null },
  signal: AbortSignal,
): Promise<Frame | null> {
  const chain = await knownChain(parts);
  const delivery = { server: link.server, group: chain.group, ...errand, member: errand.member?.public ?? null };
  const key = errand.member ?? ownerKey(parts.user, chain);
  const request = { kind: "Deliver", value: key.signed(hash.delivery, delivery) } as const;
  const call = (signal: AbortSignal) => [link.call(request, { signal }).catch(() => null)];
  // The source first waits for the target.
  return (await race(call, parts.user.timeLimitMs + SERVERS_WAIT_MS, signal))?.first ?? null;
}
