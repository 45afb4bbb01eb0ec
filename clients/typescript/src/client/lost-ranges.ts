// What a session tells of declared losses, and what it delivers again after them.

import { lossOf, type Range } from "../rules/positions.js";
import type { Chain } from "../verify/chain.js";
import type { Snapshot, StreamView } from "../verify/snapshot.js";
import type { Hash } from "../wire/state.js";
import type { GroupCursors, SessionCursors } from "./cursors.js";
import { cursorAt, larger, smaller } from "./progress.js";
import { copiesOf, Trail } from "./trail.js";

export class LostRanges {
  /** For each stream, the position after the last that was delivered. No rewind sets it back. */
  readonly delivered = new Map<Hash, bigint>();

  constructor(
    private readonly cursors: SessionCursors,
    private readonly group: GroupCursors,
  ) {
    const saved = cursors.saved();
    for (const [stream, { messages }] of [...saved.cursors, ...saved.left]) this.delivered.set(stream, messages);
  }

  /** Whether anything was read under a loss number. */
  get hasMetLoss(): boolean {
    const { delivered, cursors } = this;
    return (
      [...delivered.values()].some((it) => lossOf(it) > 0) || [...cursors.trails.values()].some((it) => it.loss > 0)
    );
  }

  /** Whether the last loss of `chain` may have taken something from a user who is in no stream. */
  hasUntold(chain: Chain): boolean {
    return [...this.cursors.trails.values()].some((it) => new Trail(it).settleUnseen(copiesOf(chain)));
  }

  /** What is lost of all that may have been delivered, by a snapshot that may be the first since a loss. */
  settle({ streams }: Snapshot, chain: Chain, isFirst: boolean): (Range & { stream: Hash; isCertain: boolean })[] {
    const { cursors } = this;
    const lost = new Map<Hash, Range[]>();
    for (const view of streams) lost.set(view.state.head.stream, this.settleShown(view, chain.current.loss, isFirst));
    const shown = new Set(lost.keys());
    for (const [stream, trail] of cursors.trails) {
      const range = !lost.has(stream) && trail.loss !== chain.current.loss && trail.settleUnseen(copiesOf(chain));
      if (!range) continue;
      lost.set(stream, [range]);
      // Whatever of it has survived comes again if the user returns.
      this.group.rewind(stream, range.start);
      this.delivered.delete(stream);
    }
    return [...lost].flatMap(([stream, ranges]) =>
      ranges.map((range) => ({ stream, ...range, isCertain: shown.has(stream) })),
    );
  }

  private settleShown({ state, numbering, member, firstJoined }: StreamView, loss: number, isFirst: boolean): Range[] {
    const { stream } = state.head;
    const [progress, trail] = [this.cursors.progress(stream), this.cursors.trails.get(stream)];
    // A loss that is untold may have set the cursor back in an earlier run.
    const end = larger(
      this.delivered.get(stream) ?? progress?.messages ?? 0n,
      trail && trail.loss !== loss ? trail.end : 0n,
    );
    const next = smaller(end, progress?.messages ?? end);
    this.delivered.set(stream, numbering.renumbered(next));
    const lost = isFirst || next < end || !this.cursors.get(stream) ? numbering.lostSince(next, end) : [];
    const beyond = trail && trail.loss !== loss ? trail.settleShown(loss, numbering) : [];
    const rise = trail?.fallTo(member.floor);
    if (rise) {
      const { commits, messages } = rise[1].messages === 0n ? cursorAt(firstJoined) : rise[1];
      // A light reader may have had messages from above that floor, which it now drops.
      this.group.rewind(stream, smaller(messages, rise[0]), commits);
      this.delivered.delete(stream);
      // This much comes twice.
      beyond.push({ start: rise[0], end: numbering.keptBefore(next) });
    }
    // What is told of a cursor that was set back has no end.
    return [...lost, ...beyond.filter((it) => it.start < it.end && (next === end || it.start < next))];
  }
}
