// What all orders that build on the chain's last record have in common.

import { hash } from "../rules/hashes.js";
import { KeyError } from "../rules/keyring.js";
import type { SecretKey } from "../rules/keys.js";
import { LIMITS } from "../rules/limits.js";
import type { Chain } from "../verify/chain.js";
import { verifyHomes } from "../verify/orders.js";
import type { Certificate } from "../wire/keys.js";
import type { Hint, Provision } from "../wire/records.js";
import type { Request } from "../wire/requests.js";
import { type Hash, RECORD_VERSION } from "../wire/state.js";
import type { User } from "./directory.js";
import { Refused, Unreachable } from "./errors.js";
import type { Link } from "./link.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";
import { never } from "./timing.js";

/** A server that an order names. Other servers call its `addresses`, and a browser its `web` address. */
export type Named = Hint & { readonly web?: string | null };

/** The chain has all the records that it can hold. */
export class ChainFull extends Error {
  override readonly name = "ChainFull";

  constructor() {
    super(`the group's chain has ${LIMITS.records} records, so its server and its owner can no longer change`);
  }
}

/** Enough to call a group's servers one by one. */
export type Sides = Pick<GroupParts, "user" | "directory">;

export function linkTo({ user }: Sides, server: Named): Link {
  return user.links.to(server.server, [server]);
}

export function authorityOf({ directory }: GroupParts): Link {
  if (!directory.authority) throw new Unreachable([]);
  return directory.authority;
}

export async function knownChain({ directory }: Sides): Promise<Chain> {
  return directory.chain ?? directory.locate();
}

/** The chain up to the last record that the authority knows, and the homes that it names. */
export async function latest(parts: GroupParts): Promise<{ chain: Chain; homes: readonly Hint[] }> {
  const { requester, directory } = parts;
  const { value, hangUp } = await requester.ask({ kind: "Homes" }, verifyHomes, { signal: never() });
  hangUp();
  const { homes, last } = value.answer.verdict;
  // The authority may name fewer by the time that it hands the group on. They take only spare places.
  directory.expect(0, [...directory.hints, ...homes]);
  let { chain } = value;
  if (!chain.has(last)) chain = await directory.locate();
  if (!chain.has(last)) chain = await chainAt(parts, authorityOf(parts));
  return { chain, homes };
}

/** Sends a request that is answered with the chain, and learns that. */
export async function chainAt({ user, directory }: GroupParts, link: Link, order?: Request): Promise<Chain> {
  const request = order ?? { kind: "Chain", group: directory.group, ...directory.held };
  return directory.learn((await soleCall(link, request, "Chain", user.timeLimitMs)).value, link.server);
}

export function owned({ key }: User, chain: Chain): Chain {
  if (chain.owner !== key.public) throw new Refused("NotAllowed");
  return chain;
}

/** What signs for the owner in `chain`: their recovery key if it says so, and else their first. */
export function ownerKey(user: User, chain: Chain): SecretKey {
  const { first, phrase } = user.key;
  if (owned(user, chain).provisions.owner_key === first.public) return first;
  if (!phrase) throw new KeyError("NeedsPhrase");
  return phrase.recovery();
}

/** Shows a server that cannot ask the group that the user's present key agrees. */
export function cosign({ key }: User, digest: Hash): { certificate: Certificate; signature: string } | null {
  return key.credential && { certificate: key.credential, signature: key.sign(digest) };
}

/** The same for the recovery key, if the user has one. It takes the phrase. */
export function cosignWithPhrase({ key }: User, digest: Hash): ReturnType<typeof cosign> {
  if (!key.certificate) return null;
  if (!key.phrase) throw new KeyError("NeedsPhrase");
  return { certificate: key.certificate, signature: key.phrase.recovery().sign(digest) };
}

/**
 * What the owner's next record follows: `chain`, and the record that names their recovery key if that is due. The
 * authority takes no other from their first key.
 */
export async function chainToExtend(parts: GroupParts, chain: Chain): Promise<Chain> {
  const { key } = parts.user;
  if (!key.certificate || chain.provisions.owner_key !== key.public) return chain;
  if (!key.phrase) throw new KeyError("NeedsPhrase");
  const amended = await amend(parts, chain, { kind: "OwnerKey", value: key.certificate.recovery });
  return amended.current.record === chain.current.record ? amended : chain;
}

/** How the next record of `chain` begins. */
export function nextRecord({ group, last, records }: Chain): { version: number; group: Hash; previous: Hash } {
  if (records.length >= LIMITS.records) throw new ChainFull();
  return { version: RECORD_VERSION, group, previous: last };
}

/** Has the authority make `change` the record after `chain`. It gives the chain, also if it has not. */
export async function amend(parts: GroupParts, chain: Chain, change: Provision, standby?: Hint | null): Promise<Chain> {
  const amendment = ownerKey(parts.user, chain).signed(hash.amendment, { ...nextRecord(chain), change });
  const order: Request = standby ? { kind: "Appoint", amendment, hint: standby } : { kind: "Amend", value: amendment };
  const amended = await chainAt(parts, authorityOf(parts), order);
  if (amended.last !== chain.last) await spreadChain(parts);
  return amended;
}

/**
 * Shows a new record to `links`, by default the standby and every other server known. The authority may be cut off from
 * them, and a rescue that lacked the record would begin a rival branch.
 */
export async function spreadChain({ directory }: GroupParts, links = directory.sourceLinks()): Promise<void> {
  const show = (link: Link) => directory.show(link);
  await Promise.all(links.filter(({ server }) => server !== directory.chain?.current.server).map(show));
}
