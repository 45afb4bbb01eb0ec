import { check } from "../lie.js";
import { hash } from "../rules/hashes.js";
import { fits, LIMITS } from "../rules/limits.js";
import type { Frame, Offer } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Answer, verifyAnswers } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** A page of offers, on the authority's signed word. `next` is what the following page comes after. */
export type Offers = Verified<Answer & { offers: readonly Offer[]; next: Hash | null }>;

/** Whether a frame claims to hold offers. Any other `Verdicts` is about the request as a whole. */
export function holdsOffers(frame: Frame): boolean {
  return frame.kind === "Verdicts" && frame.value.value.verdicts[0]?.kind === "Offers";
}

export function verifyOffers(chain: Chain, ask: Ask, frame: Frame): Offers {
  check(frame.kind === "Verdicts", "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.value);
  const { heads, verdicts } = statement.value;
  const [{ operation }, [verdict]] = [ask, verdicts];
  check(heads.length === 0 && verdicts.length === 1, "Shape");
  check(operation.kind === "Offers" && verdict?.kind === "Offers", "Shape");
  const offers = verdict.value;
  const isRight = ({ circle, name }: Offer, at: number) =>
    circle > (offers[at - 1]?.circle ?? operation.after) && fits(name, LIMITS.streamNameBytes);
  check(offers.every(isRight), "Shape");
  return verified({ statement, offers, next: offers[LIMITS.offers - 1]?.circle ?? null });
}
