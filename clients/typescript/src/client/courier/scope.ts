// The writes that a courier sees to.

import type { Hash } from "../../wire/state.js";
import { type Item, isCreation, isWaiting, keyOf } from "../record/item.js";
import type { Requester } from "../requester.js";

export class Scope {
  /**
   * `Passing` are the outbox's removals that wait only behind messages, for which there is no room. `Removals` are those
   * that a loss has taken, whichever way they were first sent. An item is one that the user repeats, and brings the outbox's
   * creation of its circle with it.
   */
  constructor(
    private readonly requester: Requester,
    private readonly of: "Outbox" | "Passing" | "Removals" | Item,
  ) {}

  private items(): Item[] {
    const [{ of }, all] = [this, this.requester.record.all()];
    if (of === "Outbox") return all.filter(({ isPlain }) => !isPlain);
    if (of === "Removals") return all.filter(({ kind, landings }) => kind === "Removal" && landings.length > 0);
    if (of === "Passing") return all.filter(({ isPlain, kind }) => !isPlain && kind !== "Message");
    const isItsCircle = (it: Item) =>
      !it.isPlain && isCreation(it) && it.landings.some(({ stream }) => stream === of.stream);
    return all.filter((item) => keyOf(item) === keyOf(of) || (!of.isPlain && isItsCircle(item)));
  }

  /** How many items wait, or may have to. */
  work(): number {
    this.requester.fates.settle();
    return this.items().filter(isWaiting).length + this.due().length + Number(this.isUnsure);
  }

  /** Whether only a copy's time speaks for an item, and no snapshot has been asked. A copy from another line of restores can be later than a commit that it lacks. */
  get isUnsure(): boolean {
    const { fates, breaks } = this.requester;
    return fates.reviewed !== breaks && this.items().some((item) => fates.of(item) === "Unseen");
  }

  /** Those that a loss may have taken, and that have not been taken up since. */
  due(): Item[] {
    return this.items().filter((item) => this.requester.fates.isDue(item));
  }

  /** Whether lost items must be back before any of these leaves. */
  get isBehind(): boolean {
    return (
      this.due().length > 0 ||
      ((this.of === "Outbox" || this.of === "Passing") && new Scope(this.requester, "Removals").work() > 0)
    );
  }

  /** Each stream's waiting items, unless its circle has yet to be made again. */
  queues(): Map<Hash, Item[]> {
    const { fates } = this.requester;
    fates.settle();
    const [queues, lost, ended] = [new Map<Hash, Item[]>(), fates.lostCircles(), new Set<Hash>()];
    for (const item of this.items().filter(isWaiting)) {
      if (this.of !== "Removals" && !item.isPlain && !isCreation(item) && lost.has(item.stream)) continue;
      if (this.of === "Passing" && item.kind !== "Removal") ended.add(item.stream);
      if (!ended.has(item.stream) && !queues.get(item.stream)?.push(item)) queues.set(item.stream, [item]);
    }
    return queues;
  }
}
