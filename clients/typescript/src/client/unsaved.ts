// Whether the heads in a store bound all that its readers have been shown. Only then can a session tell that a loss has
// taken nothing from the application, which may have crashed before it saved.

import { type Infer, list, option, pair, struct, u32 } from "../wire/bcs.js";

/** It changes only inside a store's update. */
export const Unsaved = struct({
  /** The loss number of the first snapshot of a session. Its heads bound what earlier runs were shown. */
  since: option(u32),
  /** For each loss number, how many processes have read on under it since they last saved. */
  readers: list(pair(u32, u32)),
});
export type Unsaved = Infer<typeof Unsaved>;

/** That of a state from anywhere but a store. */
export const UNBOUNDED: Unsaved = { since: null, readers: [] };

export function withSnapshot({ since, readers }: Unsaved, loss: number | null): Unsaved {
  return { since: loss === null ? since : Math.min(loss, since ?? loss), readers };
}

/** A process that was counted under `old` has saved, and goes on to read under `next`. */
export function recounted({ since, readers }: Unsaved, old: number | null, next: number | null): Unsaved {
  const counts = new Map(readers);
  if (old !== null) counts.set(old, Math.max((counts.get(old) ?? 0) - 1, 0));
  if (next !== null) counts.set(next, (counts.get(next) ?? 0) + 1);
  return { since, readers: [...counts].filter(([, count]) => count > 0) };
}

/** Whether the heads bound what was shown from the loss number `loss` on. */
export function isBounded({ since, readers }: Unsaved, loss: number): boolean {
  return since !== null && since <= loss && readers.every(([under]) => under < loss);
}
