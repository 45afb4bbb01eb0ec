import { check } from "../lie.js";
import { circleOf, entryDigest } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { signatureHolds } from "../rules/keys.js";
import type { Entry } from "../wire/entries.js";
import type { Frame } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import { FORMAT_4, type Hash } from "../wire/state.js";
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

/** Whether a circle's creation names a later tenure than `tenure`, which thus never had the circle. */
export function postdates({ version, annex }: Entry, tenure: number): boolean {
  return version >= FORMAT_4 && (annex.turn ?? -1) > tenure;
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
