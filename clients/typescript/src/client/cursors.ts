// How far each of a group's streams has been handed to the application. A session has cursors of its own. The group's,
// which are the ones that are saved, follow those and whatever other processes have saved.

import type { Hash } from "../wire/state.js";
import { type Cursor, left, merged, type Progress, rewound, smaller } from "./progress.js";

/** How many streams that the user has left are remembered. The one that was left first makes way. */
const LEFT_STREAMS_MAX = 1024;

export interface SavedCursors {
  readonly cursors: readonly (readonly [Hash, Cursor])[];
  readonly left: readonly (readonly [Hash, Cursor])[];
}

export class Cursors {
  private readonly streams = new Map<Hash, Cursor>();
  /** In the order of leaving. */
  private readonly left = new Map<Hash, NonNullable<Progress>>();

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
    if (first && this.left.size > LEFT_STREAMS_MAX) this.left.delete(first);
  }

  saved(): SavedCursors {
    return { cursors: [...this.streams], left: [...this.left] };
  }
}

/** A copy of the group's, which follow each move. */
export class SessionCursors extends Cursors {
  constructor(private readonly kept: Cursors) {
    super();
    const saved = kept.saved();
    for (const [stream, progress] of [...saved.left, ...saved.cursors]) this.set(stream, progress);
  }

  move(stream: Hash, after: Progress): void {
    this.kept.set(stream, merged(this.progress(stream), this.kept.progress(stream), after));
    this.set(stream, after);
  }
}

export class GroupCursors {
  private kept = new Cursors();
  private session: SessionCursors | null = null;
  /** Whether they are cleared for the next session, so that no merge may fill them before it. */
  private isCleared = false;
  /** From where each stream's history was given up. Another process may still have read on in it. */
  private readonly rewinds = new Map<Hash, bigint>();

  openSession(): SessionCursors {
    this.isCleared = false;
    this.session = new SessionCursors(this.kept);
    return this.session;
  }

  /** An open session goes on with its own, or it would repeat itself. */
  clear(): void {
    [this.kept, this.isCleared] = [new Cursors(), true];
  }

  /** Has `stream` delivered again from `position`. */
  rewind(stream: Hash, position: bigint): void {
    this.rewinds.set(stream, smaller(position, this.rewinds.get(stream) ?? position));
    for (const cursors of [this.kept, this.session]) cursors?.set(stream, rewound(cursors.progress(stream), position));
  }

  /** Takes on what another process has read. */
  merge(saved: SavedCursors): void {
    if (this.isCleared) return;
    const { kept } = this;
    for (const [stream, read] of [...saved.left.map(([id, at]) => [id, left(at)] as const), ...saved.cursors]) {
      const limit = this.rewinds.get(stream);
      kept.set(stream, merged(undefined, kept.progress(stream), limit === undefined ? read : rewound(read, limit)));
    }
  }

  saved(): SavedCursors & { readonly isResumed: boolean } {
    return { ...this.kept.saved(), isResumed: this.kept.isResumed };
  }
}
