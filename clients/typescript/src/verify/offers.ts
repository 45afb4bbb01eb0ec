import { check } from "../lie.js";
import { fits, LIMITS } from "../rules/limits.js";
import type { Frame, Offer } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Answer, soleVerdict } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** A page of offers, on the authority's signed word. `next` is what the following page comes after. */
export type Offers = Verified<Answer & { offers: readonly Offer[]; next: Hash | null }>;

export function verifyOffers(chain: Chain, ask: Ask, frame: Frame): Offers {
  const [{ operation }, { statement, verdict }] = [ask, soleVerdict(chain, ask, frame)];
  check(operation.kind === "Offers" && verdict?.kind === "Offers", "Shape");
  const offers = verdict.value;
  const isRight = ({ circle, name }: Offer, at: number) =>
    circle > (offers[at - 1]?.circle ?? operation.after) && fits(name, LIMITS.streamNameBytes);
  check(offers.every(isRight), "Shape");
  return verified({ statement, offers, next: offers[LIMITS.offers - 1]?.circle ?? null });
}
