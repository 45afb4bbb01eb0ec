// Chains and statements are verified in one step, and a browser's own Ed25519 is asynchronous. So a frame's signatures
// are shown to it first. That changes no outcome, only the time: JavaScript needs ten times as long.

import { Lie } from "../lie.js";
import { hash } from "../rules/hashes.js";
import { type Claim, checkAhead, claimBy } from "../rules/keys.js";
import { native } from "../rules/native.js";
import type { Frame } from "../wire/frames.js";
import type { Hash } from "../wire/state.js";
import { Chain, claimOfCard } from "./chain.js";

function claimsIn(group: Hash, held: Chain | null, frame: Frame): Claim[] {
  if (frame.kind === "Chain") {
    const { card } = frame.value;
    return [...Chain.claimsIn(group, held, frame.value), ...(card ? [claimOfCard(card)] : [])];
  }
  const statement = frame.kind === "Verdicts" ? frame.value : "statement" in frame ? frame.statement : null;
  const tenure = statement && held?.tenures[statement.value.tenure];
  return tenure ? [claimBy(tenure.key, hash.statement, statement)] : [];
}

/** To be awaited before `frame` is verified. */
export async function foresee(group: Hash, held: Chain | null, frame: Frame): Promise<void> {
  try {
    if (!native) await checkAhead(claimsIn(group, held, frame));
  } catch (error) {
    // Whoever verifies the frame finds that too.
    if (!(error instanceof Lie)) throw error;
  }
}
