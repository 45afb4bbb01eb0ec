import { check } from "../lie.js";
import { circleOf, entryDigest } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { signatureHolds } from "../rules/keys.js";
import { LIMITS } from "../rules/limits.js";
import type { Entry } from "../wire/entries.js";
import type { Frame } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Answer, verifyAnswers } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** Where a tenure has signed that it ended a stream. */
export interface Seal {
  readonly stream: Hash;
  readonly position: bigint;
  readonly entry: Entry | null;
}

/** That there is no seal is only the authority's word. It may then show the circle's `creation`. */
export interface Ending {
  readonly seal: Seal | null;
  readonly creation: Entry | null;
}

/** Whether the deadline is too far off for any commit up to the group-wide `seal`, whose own is not before its time. */
export function postdates({ deadline }: Entry, seal: Entry): boolean {
  return deadline > seal.deadline + LIMITS.deadlineS;
}

export function verifySeal(chain: Chain, ask: Ask, frame: Frame): Verified<Answer & Ending> {
  check(frame.kind === "Verdicts", "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.value);
  const { heads, verdicts } = statement.value;
  const [{ operation }, [verdict]] = [ask, verdicts];
  check(heads.length === 0 && verdicts.length === 1, "Shape");
  check(operation.kind === "Seal" && verdict?.kind === "Seal", "Shape");
  const [{ stream, tenure }, entry] = [operation, verdict.value];
  // The circle's id covers all of its creation but the signature.
  if (!entry || (entry.content.kind === "Create" && circleOf(chain.group, entry) === stream))
    return verified({ statement, seal: null, creation: entry });
  check(entry.content.kind === "Seal" && entry.author === chain.tenures[tenure]?.key, "Seal");
  check(signatureHolds(entry.author, entryDigest(chain.group, stream, entry), entry.signature), "Seal");
  return verified({ statement, seal: { stream, position: entry.content.position, entry }, creation: null });
}
