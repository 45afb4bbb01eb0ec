// What an owner says about losses: the order to go on from a copy, and the standing order.

import { hash } from "../rules/hashes.js";
import type { Chain, Tenure } from "../verify/chain.js";
import { plainLossOrder } from "../verify/records.js";
import { encode, list } from "../wire/bcs.js";
import { ChainRecord, type LossOrder } from "../wire/records.js";
import type { CopyChoice, Request } from "../wire/requests.js";
import type { Key } from "../wire/state.js";
import { Declined, isDeclined, Refused, Stopped } from "./errors.js";
import type { Link } from "./link.js";
import {
  amend,
  authorityOf,
  chainAt,
  chainToExtend,
  cosignWithPhrase,
  knownChain,
  latest,
  linkTo,
  type Named,
  owned,
  ownerKey,
} from "./orders.js";
import { onceFinished } from "./parcels.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";
import { wallTime } from "./time.js";
import { never } from "./timing.js";

/** How long a server may wait, after an order, until the one that it replaces can confirm nothing more. */
const LEASE_END_MS = 12_000;

/** Which copy an order means, and whether it risks a fork. */
export interface Choice {
  readonly choice: CopyChoice;
  readonly risks_fork: boolean;
}

export function reopen(parts: GroupParts, server?: Named, risks_fork = false): Promise<Tenure> {
  return orderLossIfStopped(parts, server, { choice: choiceOf(parts, server), risks_fork });
}

export async function orderLossIfStopped(
  parts: GroupParts,
  server: Named | undefined,
  choice: Choice,
): Promise<Tenure> {
  if (server) parts.directory.expect(0, [server]);
  try {
    // If the source of a handoff still answers, its parcels lose nothing.
    return await (server ? onceFinished(parts, server, () => serving(parts)) : serving(parts));
  } catch {
    const link = server ? linkTo(parts, server) : authorityOf(parts);
    // It may show that the user has become the owner.
    return orderLoss(parts, link, await chainAt(parts, link).catch(() => knownChain(parts)), choice);
  }
}

function choiceOf({ directory }: GroupParts, server?: Named): CopyChoice {
  const standby = directory.hints.find((hint) => hint.server === directory.chain?.provisions.standby);
  return server ? { kind: "Named" } : { kind: "Newest", value: standby ?? null };
}

/** Orders the server at `link` to go on from its copy, and gives its tenure once that serves. */
export async function orderLoss(
  parts: GroupParts,
  link: Link,
  chain: Chain,
  choice: Choice,
  copy = chain,
): Promise<Tenure> {
  const { user, directory } = parts;
  const due = lossOrderFor(chain, link.server, copy);
  const request = orderOf(parts, chain, due, choice);
  // The order goes to one replica alone, so this finds one that answers. A handoff's target may not know the chain.
  const ping = { kind: "Chain", group: chain.group, known: chain.records.length, last: null } as const;
  await soleCall(link, ping, "Chain", user.timeLimitMs).catch(() => {});
  const { value } = await soleCall(link, request, "Chain", user.timeLimitMs + LEASE_END_MS).catch((error: unknown) => {
    // The server cannot be sure that no other has the group.
    throw isDeclined(error, "Stopped") ? new Stopped() : error;
  });
  // The server may hold a rival branch, or know of records that the order must come after.
  const rival = chain.rival(value)?.chain;
  if (rival && chain.contest(rival) !== "Wins" && !due.overrules) return orderLoss(parts, link, chain, choice, rival);
  const next = directory.learn(value, link.server);
  if (next.last === chain.last) throw new Declined({ kind: "NotAllowed" });
  return next.current.copied !== null && !chain.has(next.current.record)
    ? serving(parts)
    : orderLoss(parts, link, next, choice);
}

/** The request that brings the order `due` to its server, with `chain`. The owner of `hers` signs. */
export function orderOf({ user }: GroupParts, chain: Chain, due: LossOrder, choice: Choice, hers = chain): Request {
  const order = ownerKey(user, hers).signed(hash.lossOrder, due);
  const cosignature = cosignWithPhrase(user, hash.lossOrder(due));
  return {
    kind: "Reopen",
    chain: { skipped: 0, records: chain.records, card: null },
    order,
    cosignature,
    ...choice,
    clock: wallTime(),
  };
}

/** A `copy` with commits of a rival branch can only go on along that branch, so its order overrules `chain`. */
function lossOrderFor(chain: Chain, server: Key, copy: Chain): LossOrder {
  const [shared, order] = [chain.partsFrom(copy), plainLossOrder(chain, server)];
  if (shared === null) return order;
  const records = encode(list(ChainRecord), chain.records.slice(shared));
  return { ...order, after: copy.lastStrong, overrules: { shared, records, owner: chain.owner, ...chain.provisions } };
}

export async function serving(parts: GroupParts): Promise<Tenure> {
  await parts.requester.learnTime(never());
  return (await knownChain(parts)).current;
}

export async function setStandingOrder(parts: GroupParts, value: boolean): Promise<void> {
  const chain = owned(parts.user, (await latest(parts)).chain);
  if (chain.provisions.has_standing_order === value) return;
  const amended = await amend(parts, await chainToExtend(parts, chain), { kind: "StandingOrder", value });
  if (amended.provisions.has_standing_order !== value) throw new Refused("StaleChain");
}
