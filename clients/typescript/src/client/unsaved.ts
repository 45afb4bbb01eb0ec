// Whether the heads in a store bound all that its other processes have been shown. Only then can an open session tell
// that a loss has taken nothing from the application.

import { type Infer, list, pair, u32 } from "../wire/bcs.js";

/** For each loss number, how many processes have read on under it since they last saved. It changes only inside a store's update. */
export const Unsaved = list(pair(u32, u32));
export type Unsaved = Infer<typeof Unsaved>;

/** A process that was counted under `old` has saved, and goes on to read under `next`. */
export function recounted(readers: Unsaved, old: number | null, next: number | null): Unsaved {
  const counts = new Map(readers);
  if (old !== null) counts.set(old, Math.max((counts.get(old) ?? 0) - 1, 0));
  if (next !== null) counts.set(next, (counts.get(next) ?? 0) + 1);
  return [...counts].filter(([, count]) => count > 0);
}
