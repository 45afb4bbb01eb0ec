// The texts that the user has purged or retracted lately. After a loss one can be at another position: its author has
// repeated it, or a later copy has its first. Its author hash stays the same.

import { hash } from "../../rules/hashes.js";
import type { Numbering } from "../../rules/positions.js";
import { isStripped } from "../../rules/text.js";
import type { Commit } from "../../verify/slots.js";
import { type Infer, list, option, pair, struct, u32, u64 } from "../../wire/bcs.js";
import type { Content } from "../../wire/entries.js";
import type { Position } from "../../wire/numbers.js";
import { Hash, type Key } from "../../wire/state.js";
import { numberingOf, SavedNumbering } from "../losses.js";
import { larger, smaller } from "../progress.js";

/** How many texts are known again, and for how long after their erasure. */
export const ERASED_TEXTS_MAX = 1024;
const WATCH_S = 7 * 24 * 3600;

const Text = struct({ erasedAt: u32, position: u64 });
type Text = Infer<typeof Text>;
export const SavedErased = list(
  pair(Hash, struct({ texts: list(pair(Hash, Text)), numbering: SavedNumbering, next: option(u64) })),
);
export type SavedErased = Infer<typeof SavedErased>;

interface Watch {
  /** By author hash. */
  readonly texts: Map<Hash, Text>;
  /** The stream's at the last search, or else at the first erasure. */
  numbering: Numbering;
  /** Where that search ended. */
  next: Position | null;
}

export class Erased {
  private readonly streams = new Map<Hash, Watch>();

  /** Takes the author hashes and positions of texts that were erased in `stream` just `now`. */
  add(stream: Hash, numbering: Numbering, texts: readonly (readonly [Hash, bigint])[], now: number): void {
    const known = this.watch(stream, numbering).texts;
    for (const [author, position] of texts) if (!known.has(author)) known.set(author, { erasedAt: now, position });
    this.trim(now);
  }

  private watch(stream: Hash, numbering: Numbering): Watch {
    const watch = this.streams.get(stream) ?? { texts: new Map(), numbering, next: null };
    this.streams.set(stream, watch);
    return watch;
  }

  /** What erases the commit, if it shows one of the texts at a new position. */
  erasureOf(user: Key, { stream, position, header, entry }: Commit): Content | null {
    const text = this.streams.get(stream)?.texts.get(header.author);
    if (!text || !entry || text.position === position) return null;
    if (entry.content.kind !== "Message" && (isStripped(entry) || !entry.annex.covers.some(Boolean))) return null;
    return entry.author === user
      ? { kind: "Retract", position, salt_hash: hash.salt(entry.salt) }
      : { kind: "Purge", ranges: [{ start: position, end: position + 1n }] };
  }

  /** From where `stream` must be searched, if a loss has taken the place of one of its texts. */
  searchStart(stream: Hash, numbering: Numbering): bigint | null {
    const watch = this.streams.get(stream);
    const lost = [...(watch?.texts.values() ?? [])].map((it) => it.position).filter((it) => !numbering.has(it));
    if (!watch || lost.length === 0) return null;
    const parting = watch.numbering.parting(numbering);
    const starts = [parting === null ? null : numbering.position(parting), watch.next].filter((it) => it !== null);
    return (starts.length > 0 ? starts : lost).reduce(smaller);
  }

  noteSearch(stream: Hash, numbering: Numbering, next: Position): void {
    Object.assign(this.streams.get(stream) ?? {}, { numbering, next });
  }

  saved(): SavedErased {
    return [...this.streams].map(([stream, watch]) => [stream, { ...watch, texts: [...watch.texts] }]);
  }

  /** Takes on what another process has noted. */
  merge(saved: SavedErased): void {
    for (const [stream, { texts, numbering, next }] of saved) {
      const theirs = numberingOf(numbering);
      const ours = this.watch(stream, theirs);
      for (const [author, text] of texts) ours.texts.set(author, text);
      if (next !== null && ours.numbering.parting(theirs) === null) ours.next = larger(ours.next ?? 0n, next);
    }
    this.trim(0);
  }

  /** The oldest make way. */
  trim(now: number): void {
    const all = [...this.streams.values()].flatMap(({ texts }) =>
      [...texts].map(([author, it]) => ({ texts, author, ...it })),
    );
    all.sort((one, other) => other.erasedAt - one.erasedAt || Number(other.position - one.position));
    const latest = Math.max(now, all[0]?.erasedAt ?? 0);
    for (const [at, { texts, author, erasedAt }] of all.entries())
      if (at >= ERASED_TEXTS_MAX || latest - erasedAt > WATCH_S) texts.delete(author);
    for (const [stream, { texts }] of this.streams) if (texts.size === 0) this.streams.delete(stream);
  }
}
