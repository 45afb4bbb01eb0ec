// The writes that a courier sees to.

import type { Hash } from "../../wire/state.js";
import { type Item, isCreation, isWaiting, keyOf } from "../record/item.js";
import type { Requester } from "../requester.js";

export class Scope {
  /** `Removals` are those that a loss has taken, whichever way they were first sent. An item is one that the user repeats. */
  constructor(
    private readonly requester: Requester,
    private readonly of: "Outbox" | "Removals" | Item,
  ) {}

  private items(): Item[] {
    const [{ of }, all] = [this, this.requester.record.all()];
    if (of === "Outbox") return all.filter(({ isPlain }) => !isPlain);
    if (of === "Removals") return all.filter(({ kind, landings }) => kind === "Removal" && landings.length > 0);
    return all.filter((item) => keyOf(item) === keyOf(of));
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
    return this.due().length > 0 || (this.of === "Outbox" && new Scope(this.requester, "Removals").work() > 0);
  }

  /** Each stream's waiting items, unless its circle has yet to be made again. */
  queues(): Map<Hash, Item[]> {
    const { fates } = this.requester;
    fates.settle();
    const [queues, lost] = [new Map<Hash, Item[]>(), fates.lostCircles()];
    for (const item of this.items().filter(isWaiting)) {
      if (this.of === "Outbox" && !isCreation(item) && lost.has(item.stream)) continue;
      if (!queues.get(item.stream)?.push(item)) queues.set(item.stream, [item]);
    }
    return queues;
  }
}
