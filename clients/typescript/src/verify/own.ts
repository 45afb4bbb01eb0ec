import { check } from "../lie.js";
import { LIMITS } from "../rules/limits.js";
import type { Frame } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Answer, soleVerdict } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** The index and the salt hash of some of the user's own texts, on the authority's signed word. */
export type Own = Verified<Answer & { own: readonly (readonly [bigint, Hash])[] }>;

export function verifyOwn(chain: Chain, ask: Ask, frame: Frame): Own {
  const [{ operation }, { statement, verdict }] = [ask, soleVerdict(chain, ask, frame)];
  check(operation.kind === "Own" && verdict?.kind === "Own", "Shape");
  const [own, end] = [verdict.value, operation.from + BigInt(LIMITS.ownSlots)];
  check(
    own.every(([index], at) => index > (own[at - 1]?.[0] ?? operation.from - 1n) && index < end),
    "Shape",
  );
  return verified({ statement, own });
}
