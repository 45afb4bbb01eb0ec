// The one stored, ordered record of the user's writes, the outbox's and the plain ones: its order, its bounds, and the
// merge of two processes' copies. It does no I/O.

import { hash } from "../../rules/hashes.js";
import { type Infer, list, struct, u64 } from "../../wire/bcs.js";
import type { Addressed, Entry } from "../../wire/entries.js";
import type { Hash } from "../../wire/state.js";
import { larger } from "../progress.js";
import {
  type Change,
  FORGOTTEN,
  hasFailed,
  Item,
  isErasure,
  isWaiting,
  keyOf,
  merged,
  newItem,
  sizeBytes,
} from "./item.js";

/** How many of its last ids an outbox remembers. As many items may wait, and as many have failed. */
const ITEMS_MAX = 1024;
/** How many of the last writes of each kind can be repeated, and their size together. */
const KEPT_MAX = { Message: 256, Removal: 1024, Other: 256, Unlanded: 256 };
const KEPT_BYTES_MAX = 256 << 10;

/** Every item that has made way had a number below `madeWay`. */
export const SavedRecord = struct({ items: list(Item), madeWay: u64 });
export type SavedRecord = Infer<typeof SavedRecord>;

export class WriteRecord {
  /** In order. */
  private byKey = new Map<string, Item>();
  private madeWay = 0n;
  private end = 0n;
  /** The author hashes of the items that the store had last. */
  private base = new Set<Hash>();
  changed: () => void = () => {};

  all(): Item[] {
    return [...this.byKey.values()];
  }

  /** The outbox's item with this id. */
  get(id: string): Item | undefined {
    return this.latest({ isPlain: false, id });
  }

  /** What has become of `item`. */
  latest(item: Pick<Item, "isPlain" | "id">): Item | undefined {
    return this.byKey.get(keyOf(item));
  }

  find(authorHash: Hash): Item | undefined {
    for (const item of this.byKey.values()) if (item.authorHash === authorHash) return item;
    return undefined;
  }

  /** The write that `entry` retracts. Its salt hash also finds one that has landed with no receipt. */
  retractedBy({ author, content }: Entry): Item | undefined {
    return content.kind === "Retract" ? this.find(hash.author([author, content.salt_hash])) : undefined;
  }

  /** Adds to the outbox. */
  add(id: string, draft: Addressed): void {
    const outbox = this.all().filter(({ isPlain }) => !isPlain);
    if (outbox.filter(isWaiting).length >= ITEMS_MAX)
      throw new RangeError(`${ITEMS_MAX} entries are waiting in the outbox already`);
    if (outbox.filter(hasFailed).length >= ITEMS_MAX)
      throw new RangeError(`${ITEMS_MAX} items of the outbox have failed; retry or discard some`);
    this.push(newItem(id, draft));
    this.trim();
  }

  push(blank: Item): Item {
    const item = { ...blank, number: this.end++ };
    this.byKey.set(keyOf(item), item);
    this.changed();
    return item;
  }

  /** Does nothing if the item is no longer `from`, since the change was then decided on old knowledge. */
  change(from: Item, change: Change): void {
    const isNews = Object.entries(change).some(([name, value]) => from[name as keyof Item] !== value);
    if (this.latest(from) !== from || !isNews) return;
    const next = { ...from, ...change };
    // A failure counts as a signing. Later items may now go ahead, so no process that has missed it may sign this one.
    const signings = next.signings + Number(isWaiting(from) && hasFailed(next));
    // So no changes before it make a signing outrank one that is stored, and may have left.
    this.byKey.set(keyOf(from), { ...next, signings, changes: signings > from.signings ? 0 : from.changes + 1 });
    this.changed();
  }

  changeAll(change: (item: Item) => Change | false): void {
    for (const item of this.byKey.values()) {
      const wanted = change(item);
      if (wanted) this.change(item, wanted);
    }
  }

  saved(): SavedRecord {
    return { items: this.all(), madeWay: this.madeWay };
  }

  noteStored(items: readonly Item[]): void {
    this.base = new Set(items.map(({ authorHash }) => authorHash));
  }

  merge({ items, madeWay }: SavedRecord): void {
    const [before, all] = [this.all(), new Map(items.map((item) => [keyOf(item), item]))];
    let number = larger((items.at(-1)?.number ?? -1n) + 1n, madeWay);
    for (const [key, ours] of this.byKey) {
      const stored = all.get(key);
      if (stored) {
        all.set(key, merged(ours, stored));
      } else if (!this.base.has(ours.authorHash)) {
        // What is yet to be stored goes behind all that is.
        all.set(key, ours.number < number ? { ...ours, number } : ours);
        number = larger(ours.number, number) + 1n;
      } else if (ours.number >= madeWay) {
        // What has made way in the store no longer waits, whatever this process last knew of it.
        all.set(key, ours);
      }
    }
    this.noteStored(items);
    this.byKey = new Map([...all].sort(([, one], [, other]) => Number(one.number - other.number)));
    [this.madeWay, this.end] = [larger(this.madeWay, madeWay), larger(this.end, number)];
    this.trim();
    if (before.length !== this.byKey.size || this.all().some((item, at) => item !== before[at])) this.changed();
  }

  /** The oldest make way, but no item of the outbox's that waits or has failed. */
  trim(): void {
    const used = new Map<string, { count: number; bytes: number }>();
    let ids = 0;
    for (const [key, item] of [...this.byKey].reverse()) {
      ids += Number(!item.isPlain);
      if (item.isPlain ? isWaiting(item) && isErasure(item) : isWaiting(item) || hasFailed(item)) continue;
      const [kind, bytes] = [
        item.landings.length > 0 || item.status.kind === "Lost" ? item.kind : ("Unlanded" as const),
        sizeBytes(item),
      ];
      const room = used.get(kind) ?? { count: 0, bytes: 0 };
      used.set(kind, room);
      room.bytes += bytes;
      const isTooOld = ++room.count > KEPT_MAX[kind];
      if (item.isPlain ? isTooOld : ids > ITEMS_MAX) {
        this.madeWay = larger(this.madeWay, item.number + 1n);
        this.byKey.delete(key);
      } else if (item.addressed && (isTooOld || (bytes > 0 && room.bytes > KEPT_BYTES_MAX))) {
        this.byKey.set(key, { ...item, ...FORGOTTEN });
      }
    }
  }
}
