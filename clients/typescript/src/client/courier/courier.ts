// The one way in which a write is sent again. A round finds out what became of the entries that have left, signs the
// next, stores them, and sends them.
//
// The store always has the only signing of an item that can still land. So a crash at any moment, or a second process,
// doubles nothing.

import { LIMITS } from "../../rules/limits.js";
import { newest } from "../../rules/window.js";
import type { Receipt } from "../../verify/statement.js";
import type { Refusal } from "../../wire/frames.js";
import type { Erasures } from "../erasures.js";
import { LostRemovals, OverQuota, Unreachable } from "../errors.js";
import type { ReadingParts } from "../parts.js";
import { deadlineOf, type Item, isCreation, isSigned, sizeBytes, unsigned } from "../record/item.js";
import { epochOf } from "../record/kinds.js";
import { afterQuota, afterRefusal, batchLength } from "../record/rules.js";
import type { SpotChecks } from "../spot-check.js";
import { never } from "../timing.js";
import { type Review, Reviewer } from "./review.js";
import type { Scope } from "./scope.js";
import { headPosition, isStale, sign } from "./signing.js";

/** A batch is full at this size, which a slow link carries within a request's time limit. */
const BATCH_BYTES = 48 << 10;
const BATCHES_AT_ONCE = 4;
/** Rounds in a row that settle no item. One may bring the time, one an epoch, one a turn and one a numbering. */
const IDLE_ROUNDS_MAX = 5;

interface Parts extends ReadingParts {
  readonly erasures: Erasures;
  readonly spotChecks?: SpotChecks;
  hastenOutbox(): void;
}

export class Courier {
  private readonly reviewer: Reviewer;

  constructor(private readonly parts: Parts) {
    this.reviewer = new Reviewer(parts);
  }

  /** Until none of `scope` waits. Gives the last round's last receipt. */
  async rounds(scope: Scope): Promise<Receipt | null> {
    let receipt: Receipt | undefined;
    for (let [before, idleRounds] = [scope.work(), 0]; before > 0; before = scope.work()) {
      receipt = (await this.round(scope)).at(-1);
      idleRounds = scope.work() < before ? 0 : idleRounds + 1;
      if (idleRounds > IDLE_ROUNDS_MAX) throw new Unreachable([new Error("the authority gives no final verdict")]);
    }
    this.parts.hastenOutbox();
    return receipt ?? null;
  }

  /** Gives the receipts. One stream's failure holds up no other, and is thrown at the end. */
  async round(scope: Scope): Promise<Receipt[]> {
    const [{ requester, keeper }, review] = [this.parts, await this.reviewer.review(scope)];
    await this.signFronts(scope, review);
    const ready = new Set(batches(scope, review).flat().filter(isSigned));
    await keeper.persist();
    // What is signed for a new epoch stays here until the lost items are back ahead of it.
    if (scope.isBehind || review.breaks !== requester.breaks) {
      this.parts.hastenOutbox();
      return [];
    }
    // What the merge has brought is another process's to send, or is for the next round. Nothing may overtake it.
    const fronts = batches(scope, review)
      .map((batch) => front(batch, (item) => ready.has(item)))
      .values();
    const receipts: Receipt[] = [];
    const work = async () => {
      for (const batch of fronts)
        await this.send(batch, review).then(
          (some) => receipts.push(...some),
          (error: unknown) => review.failures.push(error),
        );
    };
    await Promise.all(Array.from({ length: BATCHES_AT_ONCE }, work));
    await keeper.persist();
    if (review.failures.length > 0) throw review.failures[0];
    if (scope.held().length > 0) throw new LostRemovals();
    return receipts;
  }

  private async signFronts(scope: Scope, review: Review): Promise<void> {
    const { requester, reader } = this.parts;
    // With no head from before it was signed, no search could show that an item has not landed.
    const unplaced = () =>
      [...scope.queues()].flatMap(([stream, queue]) =>
        reader.heads.has(stream) || queue.every(isCreation) ? [] : stream,
      );
    if (!requester.time.isKnown || (!review.hasSnapshot && unplaced().length > 0)) await reader.probe(never());
    if (reader.heads.has(this.parts.directory.group))
      for (const stream of unplaced()) await this.parts.erasures.readChannel(stream);
    const deadline = requester.deadline();
    for (const batch of batches(scope, review)) {
      try {
        for (const item of batch.filter((it) => !isSigned(it))) {
          if (item.signings === 0) review.fresh.add(item.authorHash);
          await sign(this.parts, item, Math.max(deadline, item.lastDeadline + 1), review.breaks);
        }
      } catch (error) {
        review.failures.push(error);
      }
    }
    // Bytes that a loss has taken leave again.
    for (const item of batches(scope, review).flat().filter(isSigned))
      requester.record.change(item, { unanswered: item.unanswered ?? headPosition(this.parts, item.stream) });
  }

  /** In one request, so that no part can fail while a later one lands. */
  private async send(batch: readonly Item[], review: Review): Promise<Receipt[]> {
    const [{ requester, reader }, [first]] = [this.parts, batch];
    if (!first) return [];
    await reader.makeRoomForReceipt(first.stream, never(), performance.now());
    const entries = batch.flatMap(({ addressed }) => addressed ?? []);
    let results: readonly (Receipt | Refusal)[];
    try {
      results = await requester.submit(entries, { signal: never() }, true);
    } catch (error) {
      if (!(error instanceof OverQuota)) throw error;
      const step = afterQuota(error.quota.kind, batch.length);
      if (step === "Keep") throw error;
      // Nobody has signed that, so the bytes stay.
      if (step === "Fail") requester.record.change(first, { status: { kind: "OverQuota", quota: error.quota } });
      return this.send(batch.slice(0, batch.length >> 1), review);
    }
    for (const [at, result] of results.entries()) {
      if (typeof result === "string") await this.noteRefusal(batch[at] as Item, result, review);
      else this.parts.spotChecks?.noteReceipt({ ...result, position: result.index });
    }
    await this.parts.erasures.notePurged(entries, results);
    return results.filter((result) => typeof result !== "string");
  }

  private async noteRefusal(item: Item, refusal: Refusal, { breaks, fresh }: Review): Promise<void> {
    // It may span a jump that is news.
    if (refusal === "NoSuchTarget" && item.addressed?.entry.content.kind === "Purge")
      await this.parts.reader.read(item.stream, newest(0), never()).catch(() => {});
    const [{ record }, step] = [this.parts.requester, afterRefusal(refusal, isStale(this.parts, item, refusal))];
    if (step === "Renew") {
      // The very call with which it left has found the loss. As for a plain write, that puts it in no doubt.
      if (breaks !== this.parts.requester.breaks && fresh.has(item.authorHash))
        record.change(item, this.parts.requester.fates.judging("Waiting"));
      else await sign(this.parts, item, deadlineOf(item), breaks);
      this.parts.hastenOutbox();
    } else if (step === "Sign") {
      record.change(item, { ...unsigned(item), lastDeadline: refusal === "DeadlineTooFar" ? 0 : item.lastDeadline });
    } else if (step === "Fail") {
      // Those bytes could land if the user joined.
      record.change(item, {
        ...(refusal === "NotMember" ? {} : unsigned(item)),
        status: { kind: "Refused", refusal },
      });
    }
  }
}

function front(items: readonly Item[], mayGo: (item: Item) => boolean): Item[] {
  const end = items.findIndex((item) => !mayGo(item));
  return items.slice(0, end < 0 ? undefined : end);
}

function batches(scope: Scope, { searched }: Review): Item[][] {
  const termsOf = (item: Item) =>
    [deadlineOf(item), item.addressed && isSigned(item) ? epochOf(item.addressed.entry) : null] as const;
  return [...scope.queues().values()].map((queue) => {
    let bytes = 0;
    return front(queue.slice(0, Math.min(batchLength(queue.map(termsOf)), LIMITS.entries)), (item) => {
      const hasRoom = bytes < BATCH_BYTES;
      bytes += sizeBytes(item);
      return hasRoom && !item.isMoot && (item.landings.length === 0 || searched.has(item.authorHash));
    });
  });
}
