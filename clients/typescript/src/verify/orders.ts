// The authority's answers about whom to tell of a handoff, and about the handoff itself.

import { check } from "../lie.js";
import { isValidHint } from "../rules/link.js";
import type { Frame, Verdict } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Chain } from "./chain.js";
import { type Answer, soleVerdict } from "./statement.js";
import { type Verified, verified } from "./verified.js";

type With<Kind> = Verified<Answer & { verdict: Extract<Verdict, { kind: Kind }> }>;

/** A few members' homes, after the standby if there is one, and the chain's last record. */
export function verifyHomes(chain: Chain, ask: Ask, frame: Frame): With<"Homes"> {
  const { statement, verdict } = soleVerdict(chain, ask, frame);
  check(ask.operation.kind === "Homes" && verdict?.kind === "Homes" && verdict.homes.every(isValidHint), "Shape");
  return verified({ statement, verdict });
}

/** The number of the attempt to name, or why the one that was named has failed. */
export function verifyOrdered(chain: Chain, ask: Ask, frame: Frame): With<"Attempt" | "Handoff"> {
  const [{ operation }, { statement, verdict }] = [ask, soleVerdict(chain, ask, frame)];
  check(operation.kind === "HandOff", "Shape");
  check(verdict?.kind === "Handoff" || (verdict?.kind === "Attempt" && operation.attempt === null), "Shape");
  return verified({ statement, verdict });
}
