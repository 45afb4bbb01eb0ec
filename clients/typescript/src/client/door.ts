// Passes, and what else lets a key in.

import { hash } from "../rules/hashes.js";
import { SecretKey } from "../rules/keys.js";
import { formatLink, type InviteLink, parseLink } from "../rules/link.js";
import type { Admission } from "../wire/entries.js";
import type { Hash, Key } from "../wire/state.js";
import { Refused } from "./errors.js";

/**
 * Turns a link into one that admits only `user`, once and `until` that time, and shows no secret. It asks nobody, and
 * ends with the invites that it is made from. The time is in seconds since 1970, and at most 30 days ahead.
 */
export function passFor(pasted: string, user: Key, until: number): string {
  const link = parseLink(pasted);
  if (link.pass) throw new RangeError("that link is itself a pass");
  const pass = { user, until: Math.floor(until) };
  const proofs = link.invites.map(([stream, seed]) => {
    const invite = new SecretKey(seed);
    return { stream, invite: invite.public, proof: invite.sign(hash.pass({ group: link.group, stream, ...pass })) };
  });
  return formatLink({ ...link, invites: [], pass: { ...pass, proofs } });
}

/** The streams that a link is for. */
export function streamsOf({ invites, pass }: InviteLink): Hash[] {
  return pass ? pass.proofs.map(({ stream }) => stream) : invites.map(([stream]) => stream);
}

/** What lets `user` into each of them. */
export function admissionsBy({ group, invites, pass }: InviteLink, user: Key): (readonly [Hash, Admission])[] {
  if (pass && pass.user !== user) throw new Refused("PassInvalid");
  if (pass) return pass.proofs.map(({ stream, invite, proof }) => [stream, { invite, proof, pass: pass.until }]);
  return invites.map(([stream, seed]) => {
    const invite = new SecretKey(seed);
    return [stream, { invite: invite.public, proof: invite.sign(hash.admission({ group, stream, user })), pass: null }];
  });
}
