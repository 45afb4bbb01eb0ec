// Changing to the branch of the chain that a link names.

import type { ChainPart } from "../wire/records.js";
import { Forked } from "./errors.js";
import type { Held } from "./receipts.js";
import type { GroupParts } from "./session.js";

/** The heads that tenures after `tenure` have signed. */
export function servedAfter({ reader, requester }: GroupParts, tenure: number): Held[] {
  const held = [...reader.heads.values(), ...requester.ledger.receipts.all()];
  return held.filter((head) => head.tenure > tenure);
}

/**
 * Takes the chain that a link has led to. A rival branch is taken only by a user who `isJoining` it. If that means
 * giving up what the other has served, this throws `Forked`, once.
 */
export function takeChain(parts: GroupParts, found: ChainPart, isJoining: boolean): void {
  const { directory, reader } = parts;
  const rival = directory.chain?.rival(found);
  const contest = rival && directory.chain?.contest(rival.chain);
  if (contest === "Loses") return;
  if (!rival || contest === "Wins") return void directory.learn(found);
  directory.evidence = rival.evidence;
  if (!isJoining) return;
  // Where a loss has raced another record nobody is at fault, and the streams' numberings show what the two share.
  const lost = rival.evidence ? servedAfter(parts, rival.signer.number) : [];
  directory.take(rival.chain, found.card);
  // Nothing is left to show how much of what was delivered the two branches share.
  for (const head of lost) reader.giveUp(head, 0n);
  if (lost.length > 0) throw new Forked(rival.evidence);
}
