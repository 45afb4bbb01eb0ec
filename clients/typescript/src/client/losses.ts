// What a client keeps so that it can follow a declared loss: how each stream is numbered, the heads from before the
// loss, and the user's own recent commits.

import { Numbering, positionIn } from "../rules/positions.js";
import type { Chain } from "../verify/chain.js";
import type { Commit } from "../verify/slots.js";
import type { Snapshot } from "../verify/snapshot.js";
import { encode, type Infer, list, pair, struct, u32, u64 } from "../wire/bcs.js";
import { Addressed, type Content } from "../wire/entries.js";
import { Hash } from "../wire/state.js";
import { Held } from "./receipts.js";

/** The most of the user's own commits that are kept, and their size together. */
const OWN_MAX = 256;
const OWN_BYTES_MAX = 64 << 10;
/** The most heads that are kept aside. The oldest make way. */
const ASIDE_MAX = 4096;

/** Where a commit was. A position alone does not tell branches with one loss number apart, so `record` names its tenure. */
const Place = struct({ record: Hash, position: u64 });
type Place = Infer<typeof Place>;

/** `addressed` is what was committed, or what has been signed to repeat it. */
const Own = struct({ place: Place, time: u32, addressed: Addressed, bytes: u32 });
type Own = Infer<typeof Own>;

export const SavedLosses = struct({
  numberings: list(pair(Hash, struct({ losses: list(u64), base: u64 }))),
  aside: list(pair(Place, Held)),
  own: list(Own),
});
export type SavedLosses = Infer<typeof SavedLosses>;

/** One of the user's own commits that a declared loss has taken. */
export interface Lost {
  /** Where it was. No other commit will have this position. */
  readonly position: bigint;
  readonly time: number;
  readonly addressed: Addressed;
  /** If not, it is later than the copy, and its stream has not been shown since or cannot be read. */
  readonly isCertain: boolean;
}

/** Whether the change from `old` to `next` brings a loss, or leaves a branch that has one. */
export function crossesLoss(old: Chain, next: Chain): boolean {
  return (old.current.loss > 0 || next.current.loss > 0) && !next.continues(old.current.record);
}

const isMessage = ({ addressed }: Pick<Own, "addressed">) => addressed.entry.content.kind === "Message";
const nameOf = ({ addressed, position }: Pick<Lost, "addressed" | "position">) => `${addressed.stream} ${position}`;
const nameOfOwn = ({ addressed, place }: Own) => nameOf({ addressed, position: place.position });

function purges(content: Content, position: bigint): boolean {
  if (content.kind === "Purge") return content.ranges.some(({ start, end }) => start <= position && position < end);
  return content.kind === "Retract"
    ? content.position === position
    : content.kind === "Expire" && position < content.before;
}

export class Losses {
  /** As each stream's last snapshot had it, unless that is plain. */
  private readonly numberings = new Map<Hash, Numbering>();
  /**
   * Heads that a loss may have taken. Each binds again once a snapshot shows that it did not, so one that is lost
   * stays, in case its branch wins after all.
   */
  private aside: (readonly [Place, Held])[] = [];
  /** Oldest first. */
  private own: Own[] = [];
  /** Those that this run has dropped for good, which no merge brings back. */
  private readonly dropped = new Set<string>();
  notedOwn: (stream: Hash) => void = () => {};

  numbering(stream: Hash): Numbering {
    return this.numberings.get(stream) ?? Numbering.PLAIN;
  }

  /** Keeps a commit of `tenure`'s in place of any earlier one of the same entry. */
  noteOwn(record: Hash, position: bigint, time: number, addressed: Addressed): void {
    this.keep({ place: { record, position }, time, addressed, bytes: encode(Addressed, addressed).length });
    this.notedOwn(addressed.stream);
  }

  /** The user's own messages in `start..end`, as far as they are kept. */
  ownMessages(stream: Hash, start: bigint, end: bigint): { position: bigint; time: number }[] {
    return this.own
      .filter((own) => isMessage(own) && own.addressed.stream === stream)
      .map(({ place, time }) => ({ position: place.position, time }))
      .filter(({ position }) => start <= position && position < end);
  }

  /** Messages make way first, since losing anything else can let someone in. */
  private keep(own: Own): void {
    const { stream, entry } = own.addressed;
    const isOther = (old: Own) => old.place.position !== own.place.position || old.addressed.stream !== stream;
    // Each signing of an entry has the same salt.
    this.drop((old) => old.addressed.entry.salt === entry.salt && isOther(old));
    this.own = this.own.filter(isOther);
    this.forgetPurged(stream, entry.content);
    this.own.push(own);
    let bytes = this.own.reduce((sum, it) => sum + it.bytes, 0);
    while (this.own.length > OWN_MAX || bytes > OWN_BYTES_MAX)
      bytes -= this.own.splice(Math.max(this.own.findIndex(isMessage), 0), 1)[0]?.bytes ?? 0;
  }

  private drop(isDone: (own: Own) => boolean): void {
    for (const own of this.own.filter(isDone)) this.dropped.add(nameOfOwn(own));
    this.own = this.own.filter((own) => !isDone(own));
    for (const name of [...this.dropped].slice(0, -ASIDE_MAX)) this.dropped.delete(name);
  }

  /** Keeps those of `joins` that `snapshot` has admitted the user by. */
  noteJoins(chain: Chain, joins: readonly Addressed[], { streams, refusals }: Snapshot): void {
    for (const join of joins.filter((_, at) => refusals[at] === null)) {
      const view = streams.find(({ state }) => state.head.stream === join.stream);
      if (view)
        this.noteOwn(chain.current.record, view.numbering.position(view.member.joined), view.member.joined_at, join);
    }
  }

  /** Purged text is neither kept nor offered again. */
  notePurges(commits: readonly Commit[]): void {
    for (const { stream, entry } of commits) if (entry) this.forgetPurged(stream, entry.content);
  }

  private forgetPurged(stream: Hash, content: Content): void {
    if (!["Purge", "Retract", "Expire"].includes(content.kind)) return;
    this.drop((own) => isMessage(own) && own.addressed.stream === stream && purges(content, own.place.position));
  }

  /** Takes `heads`, which tenures of `chain` have signed, out of use. */
  setAside(chain: Chain, heads: readonly Held[]): void {
    for (const head of heads) {
      const tenure = chain.tenures[head.tenure];
      if (tenure) this.aside.push([{ record: tenure.record, position: positionIn(tenure, head.position) }, head]);
    }
    this.aside = this.aside.slice(-ASIDE_MAX);
  }

  /** Takes a verified numbering. Gives the heads that have survived, and from where `stream` must be delivered again. */
  follow(chain: Chain, stream: Hash, next: Numbering): { survivors: Held[]; rewind: bigint | null } {
    const survivors = this.aside.filter(([place, head]) => head.stream === stream && isIn(place, chain, next));
    if (survivors.length > 0) this.aside = this.aside.filter((it) => !survivors.includes(it));
    const old = this.numbering(stream);
    const index = old.parting(next);
    if (next.base > 0n) this.numberings.set(stream, next);
    else this.numberings.delete(stream);
    // A new loss lies beyond every cursor. But a later copy, or a branch that wins, can bring back commits that a cursor
    // has passed over.
    const rewind = index !== null && next.position(index) - index <= old.base ? next.position(index) : null;
    return { survivors: survivors.map(([, head]) => head), rewind };
  }

  /** Messages last. All else keeps its order, since one may undo another. */
  lost(chain: Chain): Lost[] {
    const lost = this.own.flatMap(({ place, time, addressed }): Lost[] => {
      if (chain.continues(place.record)) return [];
      const numbering = this.numbering(addressed.stream);
      const isCertain = !chain.has(place.record) || numbering.base === positionIn(chain.current, 0n);
      const since = chain.tenures.slice(chain.tenures.findIndex(({ record }) => record === place.record) + 1);
      const isLost = isCertain
        ? !isIn(place, chain, numbering)
        : since.some(({ copied }) => copied !== null && copied <= time);
      return isLost ? [{ position: place.position, time, addressed, isCertain }] : [];
    });
    return lost.sort((one, other) => Number(isMessage(one)) - Number(isMessage(other)));
  }

  /** `lost` as it is listed now, if it still is. */
  find(chain: Chain, lost: Lost): Lost | undefined {
    return this.lost(chain).find((it) => nameOf(it) === nameOf(lost));
  }

  dismiss(lost: Lost): void {
    this.drop((own) => nameOfOwn(own) === nameOf(lost));
  }

  /** Notes what has been signed to repeat `lost`. */
  replace(lost: Lost, addressed: Addressed): void {
    this.own = this.own.map((own) => (nameOfOwn(own) === nameOf(lost) ? { ...own, addressed } : own));
  }

  saved(): SavedLosses {
    return { numberings: [...this.numberings], aside: this.aside, own: this.own };
  }

  /** Takes on what was saved, beyond what is known here. */
  merge({ numberings, aside, own }: SavedLosses): void {
    for (const [stream, { losses, base }] of numberings)
      if (base > this.numbering(stream).base) this.numberings.set(stream, new Numbering(losses, base));
    const ids = new Set(this.aside.map(([, { id }]) => id));
    this.aside = [...this.aside, ...aside.filter(([, { id }]) => !ids.has(id))].slice(-ASIDE_MAX);
    const known = new Map(this.own.map((it) => [nameOfOwn(it), it.addressed.entry.deadline]));
    // Of two entries for one place, the later was signed to repeat the other.
    const isNews = (it: Own) => it.addressed.entry.deadline > (known.get(nameOfOwn(it)) ?? -1);
    for (const it of own) if (isNews(it) && !this.dropped.has(nameOfOwn(it))) this.keep(it);
    this.own.sort((one, other) => one.time - other.time);
  }
}

function isIn({ record, position }: Place, chain: Chain, numbering: Numbering): boolean {
  return chain.has(record) && numbering.has(position);
}
