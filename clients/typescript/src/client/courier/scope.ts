// The writes that a courier sees to.

import type { Hash } from "../../wire/state.js";
import { type Item, isCreation, isErasure, isWaiting, keyOf } from "../record/item.js";
import { followsRemovals } from "../record/kinds.js";
import type { Requester } from "../requester.js";

export class Scope {
  /**
   * `Passing` are the outbox's removals that wait only behind messages, for which there is no room. `Erasures` are the
   * purges and retractions that a loss has undone, whichever way they were first sent. An item is one that the user repeats, and brings the outbox's
   * creation of its circle with it.
   */
  constructor(
    private readonly requester: Requester,
    private readonly of: "Outbox" | "Passing" | "Erasures" | Item,
  ) {}

  private items(): Item[] {
    const [{ of }, all] = [this, this.requester.record.all()];
    if (of === "Outbox") return all.filter(({ isPlain }) => !isPlain);
    if (of === "Erasures")
      return all.filter((it) => isErasure(it) && (it.isPlain || it.judged || it.landings.length > 0));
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
    const { fates, breaks, record } = this.requester;
    if (fates.reviewed === breaks) return false;
    if (this.of !== "Erasures") return this.items().some((item) => fates.of(item) === "Unseen");
    // Any lost removal holds writes up.
    return record.all().some((it) => it.kind === "Removal" && ["Unseen", "Doubtful"].includes(fates.of(it) ?? ""));
  }

  /** Those that a loss may have taken, and that have not been taken up since. */
  due(): Item[] {
    return this.items().filter((item) => this.requester.fates.isDue(item));
  }

  /** Whether lost items must be back before any of these leaves. */
  get isBehind(): boolean {
    return (
      this.due().length > 0 ||
      ((this.of === "Outbox" || this.of === "Passing") && new Scope(this.requester, "Erasures").work() > 0)
    );
  }

  /** Those that wait behind a lost removal. */
  held(): Item[] {
    const first = this.requester.fates.firstUndecided();
    const isBehind = (it: Item) =>
      first && first.number < it.number && it.addressed && followsRemovals(it.addressed.entry.content);
    return this.items().filter((it) => isWaiting(it) && isBehind(it));
  }

  /** Each stream's waiting items, unless its circle has yet to be made again, or they are `held`. */
  queues(): Map<Hash, Item[]> {
    const { fates } = this.requester;
    fates.settle();
    const [queues, lost, ended] = [new Map<Hash, Item[]>(), fates.lostCircles(), new Set<Hash>()];
    const held = new Set(this.held());
    for (const item of this.items().filter(isWaiting)) {
      if (this.of !== "Erasures" && !item.isPlain && !isCreation(item) && lost.has(item.stream)) continue;
      if (held.has(item) || (this.of === "Passing" && item.kind !== "Removal")) ended.add(item.stream);
      if (!ended.has(item.stream) && !queues.get(item.stream)?.push(item)) queues.set(item.stream, [item]);
    }
    return queues;
  }
}
