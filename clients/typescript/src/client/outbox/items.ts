// What is saved of the outbox.

import { type Infer, list, option, string, struct, u32, u64, variants } from "../../wire/bcs.js";
import { Addressed } from "../../wire/entries.js";
import { Refusal } from "../../wire/frames.js";
import { Hash } from "../../wire/state.js";
import { outranks } from "./rules.js";

/** How many ids are remembered. The oldest that no longer wait make way. */
export const ITEMS_MAX = 1024;

const Status = variants({
  Waiting: {},
  /** `record` began the last tenure that is known to have the commit. */
  Sent: { record: Hash, position: u64 },
  Refused: { refusal: Refusal },
  Unknown: {},
  Lost: {},
  Discarded: {},
});

const Item = struct({
  id: string,
  /** Its place in the order. */
  number: u64,
  signings: u32,
  changes: u32,
  stream: Hash,
  /** What its commit's header has for the author. Every signing keeps the salt, so this finds any of them. */
  authorHash: Hash,
  /** No signing can have landed before this position. */
  since: u64,
  /** That of the last signing. The next has a later one, since a refusal of the same bytes would stand. */
  lastDeadline: u32,
  status: Status,
  /** Null once it cannot be sent again. */
  addressed: option(Addressed),
});
export type Item = Infer<typeof Item>;
export type Waiting = Item & { readonly addressed: Addressed };
export const SavedItems = list(Item);

export function isWaiting(item: Item): item is Waiting {
  return item.status.kind === "Waiting" && item.addressed !== null;
}

export class Items {
  private byId = new Map<string, Item>();
  private lastNumber = 0n;
  /** The author hashes of the items that the store had last. */
  private base = new Set<Hash>();

  constructor(private readonly changed: () => void) {}

  /** In order. */
  all(): Item[] {
    return [...this.byId.values()];
  }

  get(id: string): Item | undefined {
    return this.byId.get(id);
  }

  add(item: Pick<Waiting, "id" | "stream" | "authorHash" | "addressed">): void {
    if (!this.trim(ITEMS_MAX - 1)) throw new RangeError(`${ITEMS_MAX} entries are waiting in the outbox already`);
    const number = ++this.lastNumber;
    this.byId.set(item.id, {
      ...item,
      number,
      signings: 0,
      changes: 0,
      since: 0n,
      lastDeadline: 0,
      status: { kind: "Waiting" },
    });
    this.changed();
  }

  /** Does nothing if the item is no longer `from`, since the change was then decided on old knowledge. */
  change(from: Item, change: Partial<Item>): void {
    if (this.byId.get(from.id) !== from) return;
    this.byId.set(from.id, { ...from, ...change, changes: from.changes + 1 });
    this.changed();
  }

  noteStored(items: readonly Item[]): void {
    this.base = new Set(items.map(({ authorHash }) => authorHash));
  }

  merge(stored: readonly Item[]): void {
    const [{ base }, last, ids] = [this, stored.at(-1)?.number ?? 0n, new Set(stored.map(({ id }) => id))];
    this.noteStored(stored);
    // What has made way in the store no longer waits, whatever this process last knew of it.
    const hasMadeWay = ({ authorHash, number }: Item) =>
      stored.length >= ITEMS_MAX && number <= last && base.has(authorHash) && !this.base.has(authorHash);
    for (const { id } of this.all().filter(hasMadeWay)) this.byId.delete(id);
    const version = (item: Item) => ({ ...item, isDiscarded: item.status.kind === "Discarded" });
    const name = ({ signings, changes, status, addressed }: Item) =>
      `${signings} ${changes} ${status.kind} ${addressed?.entry.signature}`;
    const news = stored.filter((item) => {
      const ours = this.byId.get(item.id);
      return !ours || (name(ours) !== name(item) && !outranks(version(ours), version(item)));
    });
    if (news.length === 0) return;
    // What is yet to be stored goes behind all that is.
    let number = last;
    for (const item of this.all().filter(({ id, authorHash }) => !ids.has(id) && !base.has(authorHash)))
      if (item.number < ++number) this.byId.set(item.id, { ...item, number });
    for (const item of news) this.byId.set(item.id, item);
    const all = this.all().sort((one, other) => Number(one.number - other.number) || (one.id < other.id ? -1 : 1));
    this.byId = new Map(all.map((item) => [item.id, item]));
    this.lastNumber = all.at(-1)?.number ?? 0n;
    this.trim(ITEMS_MAX);
    this.changed();
  }

  /** Says whether that left no more than `most`. */
  private trim(most: number): boolean {
    for (const item of this.byId.values()) {
      if (this.byId.size <= most) break;
      if (item.status.kind !== "Waiting") this.byId.delete(item.id);
    }
    return this.byId.size <= most;
  }
}
