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

  rewind(stream: Hash, position: bigint): void {
    this.set(stream, rewound(this.progress(stream), position));
  }

  saved(): SavedCursors {
    return { cursors: [...this.streams], left: [...this.left] };
  }
}

/** A copy of the group's, which follow once the application has handled what moved it. */
export class SessionCursors extends Cursors {
  /** Where each stream was when the group's last followed it, if it has moved since. */
  private readonly bases = new Map<Hash, Progress>();
  /** The commit that the application has got to within an event. The group's cursor stays before it. */
  handling: { readonly stream: Hash; readonly position: bigint } | null = null;

  constructor(private readonly kept: Cursors) {
    super();
    const saved = kept.saved();
    for (const [stream, progress] of [...saved.left, ...saved.cursors]) this.set(stream, progress);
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

  override rewind(stream: Hash, position: bigint): void {
    super.rewind(stream, position);
    if (this.bases.has(stream)) this.bases.set(stream, rewound(this.bases.get(stream), position));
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

  /** Has `stream` delivered again from `position`. */
  rewind(stream: Hash, position: bigint): void {
    this.rewinds.set(stream, smaller(position, this.rewinds.get(stream) ?? position));
    for (const cursors of [this.kept, this.session]) cursors?.rewind(stream, position);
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
