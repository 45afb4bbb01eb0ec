// Joins that got no verdict. A home may still deliver one, and at an authority of 0.3.0 it would undo a later leave.
// So it is sent again once the user is in, which has it refused for good.

import { LIMITS } from "../rules/limits.js";
import type { Addressed } from "../wire/entries.js";
import type { Hash } from "../wire/state.js";
import type { User } from "./directory.js";

/** Notes `sent` before they are. The oldest make way. */
export function noteJoins({ joins }: User, group: Hash, sent: readonly Addressed[]): void {
  const all = new Set([...(joins.get(group) ?? []), ...sent]);
  if (all.size > 0) joins.set(group, [...all].slice(-LIMITS.entries));
}

/** Forgets each of `sent` that is committed, or never will be. */
export function noteVerdicts({ joins }: User, group: Hash, sent: readonly Addressed[], verdicts: readonly unknown[]) {
  const settled = sent.filter((_, index) => verdicts[index] !== "NotMember" && verdicts[index] !== "Unsettled");
  const left = (joins.get(group) ?? []).filter((join) => !settled.includes(join));
  if (left.length > 0) joins.set(group, left);
  else joins.delete(group);
}
