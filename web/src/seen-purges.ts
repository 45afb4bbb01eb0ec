// The purges and retractions that this browser has seen in a group. A loss can take one and bring its text back.

import { type Commit, type Hash, hash } from "guildhall";

/** Of ranges and of single texts, each. The oldest make way. */
const KEPT_MAX = 1024;
/** Enough of a hash that nobody can make another's text pass for a purged one. */
const DIGITS = 32;

/** The time and the position of the purge, and then what it took. */
type Text = readonly [time: number, purge: string, author: string];
type Range = readonly [time: number, purge: string, stream: string, start: string, end: string];

export class SeenPurges {
  private readonly key: string;
  /** By author hash, which a message keeps when it is sent again. */
  private texts = new Map<string, Text>();
  /** No later commit gets a position that a loss has taken. */
  private ranges = new Map<string, Range>();
  /** The ranges of each stream, ready to compare. */
  private byStream = new Map<string, { range: Range; start: bigint; end: bigint }[]>();
  private saving: Promise<void> | null = null;

  constructor(group: Hash) {
    this.key = `guildhall.purged.${group}`;
    this.load();
    addEventListener("storage", ({ key }) => key === this.key && this.load());
  }

  /** Takes verified commits. An expiry is left out, since it comes again by itself, and a `Missing` is nobody's wish. */
  note(commits: readonly Commit[]): void {
    const known = this.ranges.size;
    for (const { stream, position, header, entry } of commits) {
      if (entry?.content.kind === "Retract")
        this.addText([header.time, `${position}`, cut(hash.author([entry.author, entry.content.salt_hash]))]);
      if (entry?.content.kind !== "Purge") continue;
      for (const { start, end } of entry.content.ranges)
        this.addRange([header.time, `${position}`, cut(stream), `${start}`, `${end}`]);
    }
    if (this.ranges.size === known) return;
    this.index();
    this.saveSoon();
  }

  /** The position of the purge that took this message. From now on it is known at any other position too. */
  purgeOf({ stream, position, header }: Commit): bigint | null {
    if (header.class !== "Message") return null;
    const text = this.texts.get(cut(header.author));
    if (text) return BigInt(text[1]);
    const found = this.byStream
      .get(cut(stream))
      ?.find(
        ({ range: [time, purge], start, end }) =>
          start <= position && position < end && position < BigInt(purge) && header.time <= time,
      );
    if (!found) return null;
    const [time, purge] = found.range;
    this.addText([time, purge, cut(header.author)]);
    return BigInt(purge);
  }

  has(authorHash: Hash): boolean {
    return this.texts.has(cut(authorHash));
  }

  private addText(text: Text): void {
    if (this.texts.has(text[2])) return;
    this.texts.set(text[2], text);
    this.saveSoon();
  }

  private addRange(range: Range): void {
    this.ranges.set(range.join(), range);
  }

  private index(): void {
    this.byStream = new Map();
    for (const range of this.ranges.values()) {
      const [, , stream, start, end] = range;
      const ofStream = this.byStream.get(stream) ?? [];
      ofStream.push({ range, start: BigInt(start), end: BigInt(end) });
      this.byStream.set(stream, ofStream);
    }
  }

  /** Adds what any tab has stored. */
  private load(): void {
    const stored: { texts?: Text[]; ranges?: Range[] } = JSON.parse(localStorage.getItem(this.key) ?? "{}");
    for (const text of stored.texts ?? []) this.texts.set(text[2], text);
    for (const range of stored.ranges ?? []) this.addRange(range);
    [this.texts, this.ranges] = [newest(this.texts), newest(this.ranges)];
    this.index();
  }

  private saveSoon(): void {
    this.saving ??= Promise.resolve().then(() => {
      this.saving = null;
      this.load();
      localStorage.setItem(
        this.key,
        JSON.stringify({ texts: [...this.texts.values()], ranges: [...this.ranges.values()] }),
      );
    });
  }
}

function cut(hex: Hash): string {
  return hex.slice(0, DIGITS);
}

function newest<Kept extends Text | Range>(all: Map<string, Kept>): Map<string, Kept> {
  return all.size <= KEPT_MAX ? all : new Map([...all].sort(([, [one]], [, [other]]) => one - other).slice(-KEPT_MAX));
}
