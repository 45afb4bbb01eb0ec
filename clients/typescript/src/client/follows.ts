// Which channels a user follows, apart from how far they have read. `vectors/cursors.json` holds both clients to the merge.

import { isChannel } from "../rules/channels.js";
import { LIMITS } from "../rules/limits.js";
import { type Infer, list, pair, u32 } from "../wire/bcs.js";
import { Hash } from "../wire/state.js";

/** For each channel, a count of the choices about it. An odd one follows. */
export const SavedFollows = list(pair(Hash, u32));
export type SavedFollows = Infer<typeof SavedFollows>;

/** The later count stands, but a choice that `isUnsaved` goes past all that is stored. */
export function mergedChoice(ours: number, isUnsaved: boolean, theirs: number): number {
  return isUnsaved && ours <= theirs ? theirs + ((ours + theirs) % 2) : Math.max(ours, theirs);
}

/** Releases before 0.8.0 followed each channel that had a cursor. */
export function followsOf(cursors: readonly (readonly [Hash, unknown])[]): SavedFollows {
  return cursors.flatMap(([stream]) => (isChannel(stream) ? [[stream, 1] as const] : []));
}

export class Follows {
  readonly channels = new Set<Hash>();
  private readonly counts = new Map<Hash, number>();
  private readonly unsaved = new Set<Hash>();

  choose(channel: Hash, follows: boolean): void {
    const count = this.counts.get(channel) ?? 0;
    this.unsaved.add(channel);
    this.set(channel, count % 2 === Number(follows) ? count : count + 1);
  }

  /** Takes on what another process has chosen. Says whether the channels are others now. */
  merge(saved: SavedFollows): boolean {
    const before = new Set(this.channels);
    for (const [channel, theirs] of saved)
      this.set(channel, mergedChoice(this.counts.get(channel) ?? 0, this.unsaved.has(channel), theirs));
    return before.size !== this.channels.size || [...before].some((it) => !this.channels.has(it));
  }

  /** With at most as many that are unfollowed as a group can have. */
  saved(): SavedFollows {
    let room = LIMITS.channels;
    return [...this.counts].filter(([, count]) => count % 2 === 1 || room-- > 0);
  }

  noteSaved(): void {
    this.unsaved.clear();
  }

  private set(channel: Hash, count: number): void {
    this.counts.set(channel, count);
    if (count % 2 === 0) this.channels.delete(channel);
    else if (this.channels.size < LIMITS.channels) this.channels.add(channel);
  }
}
