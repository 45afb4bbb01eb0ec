// Which signatures make an entry its author's, whichever of their keys has signed it.

import type { Entry } from "../wire/entries.js";
import type { Certificate } from "../wire/keys.js";
import type { Hash, Key } from "../wire/state.js";
import { hash } from "./hashes.js";
import type { Claim } from "./keys.js";

function certificateClaims(user: Key, { recovery, appointment, number, key, signature }: Certificate): Claim[] {
  return [
    [user, hash.appointment([user, recovery]), appointment],
    [recovery, hash.certificate({ user, number, key }), signature],
  ];
}

/** The author's signature over `digest`, and those of any certificate in the entry that is not among the `seen`. */
export function authorClaims(
  { author, content, annex: { signer }, signature }: Entry,
  digest: Hash,
  seen: Set<string>,
): Claim[] {
  const carried = signer.kind === "Certified" ? signer.value : null;
  const certified = [
    ...(carried ? certificateClaims(author, carried) : []),
    ...(content.kind === "Certify" || content.kind === "CertifyAtHome"
      ? certificateClaims(content.user, content.certificate)
      : []),
  ];
  if (content.kind === "Rehome") {
    const { user, recovery, residence } = content;
    certified.push([recovery, hash.residence({ ...residence, user }), residence.signature]);
  }
  const isNew = (claim: Claim) => !seen.has(claim.join()) && seen.add(claim.join());
  return [[carried?.key ?? author, digest, signature], ...certified.filter(isNew)];
}
