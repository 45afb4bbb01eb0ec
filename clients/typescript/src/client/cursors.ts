// How far each of a group's streams has been handed to the application. A session has cursors of its own. The group's,
// which are the ones that are saved, follow those and whatever other processes have saved.

import type { Commit } from "../verify/slots.js";
import type { Position } from "../wire/numbers.js";
import type { Hash } from "../wire/state.js";
import type { Rewinds } from "./losses.js";
import { type Cursor, left, merged, type Progress, rewound } from "./progress.js";
import { type SavedTrail, Trail } from "./trail.js";

/** How many streams that the user has left are remembered. The one that was left first makes way. */
const LEFT_STREAMS_MAX = 1024;

export interface SavedCursors {
  readonly cursors: readonly (readonly [Hash, Cursor])[];
  readonly left: readonly (readonly [Hash, Cursor])[];
  readonly trails: readonly (readonly [Hash, SavedTrail])[];
}

export class Cursors {
  private readonly streams = new Map<Hash, Cursor>();
  /** In the order of leaving. */
  private readonly left = new Map<Hash, NonNullable<Progress>>();
  readonly trails = new Map<Hash, Trail>();

  constructor(original?: Cursors) {
    if (!original) return;
    const saved = original.saved();
    for (const [stream, progress] of [...saved.left, ...saved.cursors]) this.set(stream, progress);
    this.mergeTrails(saved.trails);
  }

  /** Whether the group has been read before, so that a stream with no cursor is a new one. It outlasts a removal. */
  get isResumed(): boolean {
    return this.streams.size + this.left.size > 0;
  }

  /** Of the streams that are being read. */
  get count(): number {
    return this.streams.size;
  }

  get(stream: Hash): Cursor | undefined {
    return this.streams.get(stream);
  }

  progress(stream: Hash): Progress {
    return this.streams.get(stream) ?? this.left.get(stream);
  }

  set(stream: Hash, progress: Progress): void {
    if (progress === this.progress(stream)) return;
    this.left.delete(stream);
    if (progress && !progress.isLeft) this.streams.set(stream, progress);
    else this.streams.delete(stream);
    if (!progress?.isLeft) return;
    this.left.set(stream, progress);
    const [first] = this.left.keys();
    if (first && this.left.size > LEFT_STREAMS_MAX) for (const kept of [this.left, this.trails]) kept.delete(first);
  }

  rewind(stream: Hash, position: Position, commits: Position): void {
    this.set(stream, rewound(this.progress(stream), position, commits));
  }

  mergeTrails(others: Iterable<readonly [Hash, SavedTrail]>): void {
    for (const [stream, other] of others)
      this.trails.set(stream, this.trails.get(stream)?.merged(other) ?? new Trail(other));
  }

  saved(): SavedCursors {
    return { cursors: [...this.streams], left: [...this.left], trails: [...this.trails] };
  }
}

/** A copy of the group's, which follow once the application has handled what moved it. */
export class SessionCursors extends Cursors {
  /** Where each stream was when the group's last followed it, if it has moved since. */
  private readonly bases = new Map<Hash, Progress>();
  /** The commit that the application has got to within an event. The group's cursor stays before it. */
  handling: { readonly stream: Hash; readonly position: Position } | null = null;
  /** The loss number of the last snapshot. */
  loss = 0;

  constructor(private readonly kept: Cursors) {
    super(kept);
  }

  /** Its own trail of `stream`, and the group's. A new one begins at `start`. */
  trailsOf(stream: Hash, start: Position): Trail[] {
    return [this.trails, this.kept.trails].map((trails) => {
      const trail = trails.get(stream) ?? new Trail({ loss: this.loss, start });
      trails.set(stream, trail);
      return trail;
    });
  }

  noteDelivery(stream: Hash, commits: readonly Commit[]): void {
    for (const trail of commits[0] ? this.trailsOf(stream, commits[0].position) : [])
      for (const { position, header } of commits) trail.noteDelivery(position, header.time);
  }

  /** Has the group's trails follow a loss too, once the application has handled its events. */
  confirmLosses(): void {
    this.kept.mergeTrails(this.trails);
  }

  move(stream: Hash, after: Progress): void {
    if (!this.bases.has(stream)) this.bases.set(stream, this.progress(stream));
    this.set(stream, after);
  }

  confirm(): void {
    const { bases, handling, kept } = this;
    for (const [stream, base] of bases) {
      const isPartial = handling?.stream === stream;
      const handled = isPartial ? rewound(this.progress(stream), handling.position) : this.progress(stream);
      kept.set(stream, merged(base, kept.progress(stream), handled));
      if (isPartial) bases.set(stream, handled);
      else bases.delete(stream);
    }
  }

  override rewind(stream: Hash, position: Position, commits: Position): void {
    super.rewind(stream, position, commits);
    if (this.bases.has(stream)) this.bases.set(stream, rewound(this.bases.get(stream), position, commits));
  }
}

export class GroupCursors {
  private kept = new Cursors();
  /** As far as a store may have them. */
  private released = new Cursors();
  private session: SessionCursors | null = null;
  /** Whether they are cleared for the next session, so that no merge may fill them before it. */
  private isCleared = false;
  /** From where each stream's history was given up. Another process may still have read on in it. */
  private readonly rewinds = new Map<Hash, Progress>();

  openSession(): SessionCursors {
    this.confirm();
    this.isCleared = false;
    this.session = new SessionCursors(this.kept);
    return this.session;
  }

  /** Counts the last event as handled. */
  confirm(): void {
    this.session?.confirm();
  }

  /** An open session goes on with its own, or it would repeat itself. */
  clear(): void {
    [this.kept, this.isCleared] = [new Cursors(), true];
  }

  /** Keeps the cursor of `stream` as that of one which the user has left. An open session does so in its turn. */
  leave(stream: Hash): void {
    const cursor = this.kept.get(stream);
    if (cursor) this.kept.set(stream, left(cursor));
  }

  /** Has `stream` delivered again from `position`, and to a full session what a light one skipped from `commits`. */
  rewind(stream: Hash, position: Position, commits = position): void {
    this.rewinds.set(stream, rewound(this.rewinds.get(stream), position, commits) ?? { commits, messages: position });
    for (const cursors of [this.kept, this.released, this.session]) cursors?.rewind(stream, position, commits);
  }

  /** The same for a new numbering. That is saved with the cursors, so a merge can tell whose are from before it. */
  renumber(stream: Hash, position: Position): void {
    for (const cursors of [this.kept, this.released, this.session]) cursors?.rewind(stream, position, position);
  }

  /** Takes on what another process has read. */
  merge(saved: SavedCursors, rewinds?: Rewinds): void {
    for (const [stream, position] of rewinds?.ours ?? []) this.renumber(stream, position);
    const all = this.isCleared ? [this.released] : [this.kept, this.released];
    const trails = new Map(saved.trails);
    for (const [stream, stored] of [...saved.left.map(([id, at]) => [id, left(at)] as const), ...saved.cursors]) {
      const [limit, back] = [this.rewinds.get(stream), rewinds?.theirs.get(stream)];
      const read = back === undefined ? stored : rewound(stored, back);
      const theirs = limit === undefined ? read : rewound(read, limit.messages, limit.commits);
      for (const ours of all) {
        const [own, other] = [ours.trails.get(stream), trails.get(stream)];
        // Whoever has followed a loss may have gone back for it. What the other has read since is then no longer delivered.
        const lead = own && other ? other.edition - own.edition : 0;
        if (lead > 0) ours.set(stream, theirs);
        else if (lead === 0 || !ours.progress(stream))
          ours.set(stream, merged(undefined, ours.progress(stream), theirs));
      }
    }
    for (const ours of all) ours.mergeTrails(saved.trails);
  }

  /** Lets a store have all that counts as handled by now. */
  release(): void {
    this.released = new Cursors(this.kept);
  }

  saved(which: "kept" | "released" = "kept"): SavedCursors & { readonly isResumed: boolean } {
    return { ...this[which].saved(), isResumed: this[which].isResumed };
  }
}
