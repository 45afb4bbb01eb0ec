// What an owner does with a standby: a server that keeps a copy, from which the group can be rescued.

import { hash } from "../rules/hashes.js";
import type { Chain, Tenure } from "../verify/chain.js";
import { lastingLossOrder } from "../verify/records.js";
import type { Hint } from "../wire/records.js";
import type { Key } from "../wire/state.js";
import { SOURCE_LIMIT_MS } from "./directory.js";
import { Declined, Refused } from "./errors.js";
import { confirmStay } from "./handoff.js";
import {
  amend,
  authorityOf,
  chainAt,
  chainToExtend,
  cosign,
  knownChain,
  latest,
  linkTo,
  type Named,
  nextRecord,
  owned,
  ownerKey,
  spreadChain,
} from "./orders.js";
import { orderLoss, orderLossIfStopped, orderOf } from "./reopen.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";
import { wallTime } from "./time.js";
import { never, race, sleep } from "./timing.js";

/** How long a standby's first addresses are tried alone. */
const FIRST_HINT_MS = 1000;

/** A standby's own word on its copy. */
export interface Standby {
  readonly server: Hint;
  /** It has all that was saved until so many seconds ago. Null until its copy is first whole: it cannot rescue before that. */
  readonly lagS: number | null;
  /** The server whose word stops the authority for a rescue. With none, a rescue needs the authority's own, or risks a fork. */
  readonly witness: Key | null;
  /** Whether its operator may rescue the group. */
  readonly isSignedAhead: boolean;
}

export async function setStandby(parts: GroupParts, server: Named | null): Promise<void> {
  const [{ user, directory }, { chain: known, homes }, value] = [parts, await latest(parts), server?.server ?? null];
  const isWhereNamed = !server || `${homes[0]?.addresses}` === `${server.addresses}`;
  if (owned(user, known).provisions.standby === value && isWhereNamed) {
    if (server) directory.expect(0, [server]);
    return;
  }
  const chain = await chainToExtend(parts, known);
  const amended = await amend(parts, chain, { kind: "Standby", value }, server);
  if (amended.last === chain.last) {
    if (directory.card) await confirmStay(parts, chain, directory.card.value.hint);
    if (server) throw new Declined({ kind: "NotAllowed" });
  }
  if (amended.provisions.standby !== value) throw new Refused("StaleChain");
  if (server) directory.expect(0, [server]);
}

export async function standby(parts: GroupParts, named?: Named): Promise<Standby | null> {
  const { user } = parts;
  const { group, records, provisions } = owned(user, await knownChain(parts));
  if (!provisions.standby) return null;
  const server = named?.server === provisions.standby ? named : await hintOf(parts, provisions.standby);
  const chain = { skipped: 0, records, card: null };
  const word = user.key.first.signed(hash.endorsement, { server: server.server, group, chain });
  const cosignature = cosign(user, hash.endorsement(word.value));
  const request = { kind: "Lag", word, cosignature, clock: wallTime() } as const;
  const answer = await soleCall(linkTo(parts, server), request, "Lag", user.timeLimitMs);
  return { server, lagS: answer.lag_s, witness: answer.witness, isSignedAhead: answer.is_signed_ahead };
}

export async function dismissStandbyRiskingFork(parts: GroupParts): Promise<void> {
  // A group that waits gives no snapshot.
  const chain = await chainToExtend(parts, owned(parts.user, await chainAt(parts, authorityOf(parts))));
  const change = { kind: "Standby", value: null } as const;
  const value = ownerKey(parts.user, chain).signed(hash.amendment, { ...nextRecord(chain), change });
  const amended = await chainAt(parts, authorityOf(parts), { kind: "DismissRiskingFork", value });
  if (amended.last === chain.last || amended.provisions.standby) throw new Refused("StaleChain");
  await spreadChain(parts);
}

export async function signRescueAhead(parts: GroupParts, named?: Named): Promise<void> {
  const chain = await chainToExtend(parts, owned(parts.user, (await latest(parts)).chain));
  const due = lastingLossOrder(chain);
  if (!due) throw new Refused("NoSuchTarget");
  const server = named?.server === due.server ? named : await hintOf(parts, due.server);
  const order = orderOf(parts, chain, due, { choice: { kind: "RescueAhead" }, risks_fork: false });
  const now = await chainAt(parts, linkTo(parts, server), order);
  if (lastingLossOrder(now)?.after !== due.after || now.provisions.owner_key !== chain.provisions.owner_key)
    throw new Refused("StaleChain");
}

export async function rescue(parts: GroupParts, named?: Named, risks_fork = false): Promise<Tenure> {
  const choice = { choice: { kind: "Rescue" }, risks_fork } as const;
  const { user, directory } = parts;
  const server = named ?? (await hintOf(parts, rescuer(await knownChain(parts))));
  directory.expect(0, [server]);
  const [link, known] = [linkTo(parts, server), directory.chain];
  // The standby may know that it has been named, or that this user has become the owner.
  const isEnough = known?.owner === user.key.public && rescuer(known) === server.server;
  const chain = owned(user, isEnough ? known : await chainAt(parts, link));
  if (chain.provisions.standby === server.server) return orderLoss(parts, link, chain, choice);
  // It serves already, or an earlier rescue or a handoff has stopped halfway.
  if (chain.current.server === server.server) return orderLossIfStopped(parts, server, choice);
  throw new Refused("NoSuchTarget");
}

/** The standby, or the one that has rescued the group already. */
function rescuer({ provisions, current, records }: Chain): Key | null {
  const changes = records.flatMap((record) => (record.kind === "Amendment" ? [record.amendment.value.change] : []));
  const wasStandby = changes.some(({ kind, value }) => kind === "Standby" && value === current.server);
  return provisions.standby ?? (current.copied !== null && wasStandby ? current.server : null);
}

/** From this client's hints, or else from the authority. Another device may have given it new addresses. */
async function hintOf(parts: GroupParts, server: Key | null): Promise<Hint> {
  if (!server) throw new Refused("NoSuchTarget");
  const isOwn = (hint: Hint) => hint.server === server;
  const named = async () => (await latest(parts)).homes.find(isOwn) ?? Promise.reject(new Refused("StaleChain"));
  const { directory } = parts;
  const [first, ...others] = directory.savedHints.filter(isOwn);
  if (!first) return named();
  const ping = { kind: "Chain", group: directory.group, ...directory.held } as const;
  const search = (signal: AbortSignal) => {
    const answering = async (hint: Hint) => (await linkTo(parts, hint).call(ping, { signal })) && hint;
    const later = (hint: Hint | null) =>
      sleep(FIRST_HINT_MS, signal).then(async () => answering(hint ?? (await named())));
    return [Promise.any([answering(first), ...[...others, null].map(later)]).catch(() => null)];
  };
  const hint = (await race(search, SOURCE_LIMIT_MS, never())) ?? first;
  directory.expect(0, [hint]);
  return hint;
}
