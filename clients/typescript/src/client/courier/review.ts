// Finding out what became of the writes that have left, before any leaves again.

import { tightensHistory } from "../../rules/entry.js";
import type { Snapshot, StreamView } from "../../verify/snapshot.js";
import type { Position } from "../../wire/numbers.js";
import type { Hash } from "../../wire/state.js";
import type { Erasures } from "../erasures.js";
import { Unreachable } from "../errors.js";
import type { ReadingParts } from "../parts.js";
import { smaller } from "../progress.js";
import { deadlineOf, type Item, isEntrance, isErasure, isSigned, isWaiting, meant, unsigned } from "../record/item.js";
import { epochOf } from "../record/kinds.js";
import { afterSearch } from "../record/rules.js";
import { never } from "../timing.js";
import type { Scope } from "./scope.js";

/** What a round may rely on, until the directory has more `breaks`. */
export interface Review {
  readonly breaks: number;
  readonly hasSnapshot: boolean;
  /** The author hashes of the writes that were searched for. */
  readonly searched: Set<Hash>;
  /** Those of the writes that leave for the first time. */
  readonly fresh: Set<Hash>;
  readonly failures: unknown[];
}

const hasLeft = (item: Item) => isSigned(item) || item.landings.length > 0;

function viewOf({ streams }: Snapshot, stream: Hash): StreamView | undefined {
  return streams.find(({ state }) => state.head.stream === stream);
}

/** Whether the user may read all that follows `head`. */
function shows({ storedMember, numbering }: StreamView, head: Position): boolean {
  return storedMember.floor <= numbering.index(head + 1n);
}

interface Parts extends ReadingParts {
  readonly erasures: Erasures;
}

export class Reviewer {
  /** How far each lost write has been searched for. */
  private readonly searched = new Map<Hash, { breaks: number; stream: Hash; next: Position }>();

  constructor(private readonly parts: Parts) {}

  async review(scope: Scope): Promise<Review> {
    const { keeper, reader, directory } = this.parts;
    const hasSnapshot = scope.due().length > 0 || scope.isUnsure || [...scope.queues().values()].flat().some(hasLeft);
    if (hasSnapshot) await keeper.persist();
    const review: Review = {
      breaks: directory.breaks,
      hasSnapshot,
      searched: new Set(),
      fresh: new Set(),
      failures: [],
    };
    if (!hasSnapshot) return review;
    const snapshot = await reader.probe(never());
    await this.parts.erasures.readUnfollowed(snapshot);
    // A snapshot from before a loss says nothing of what is there now.
    if (review.breaks !== directory.breaks) return this.review(scope);
    this.parts.requester.fates.reviewed = review.breaks;
    for (const item of scope.due()) this.takeUp(item);
    for (const [stream, waiting] of scope.queues()) {
      const queue = waiting.filter(hasLeft);
      try {
        if (queue.length > 0) await this.search(stream, queue, snapshot, review.breaks);
        for (const { authorHash } of queue) review.searched.add(authorHash);
      } catch (error) {
        if (error instanceof Unreachable) throw error;
        review.failures.push(error);
      }
    }
    return review;
  }

  /** Has a lost erasure wait again. Any other write fails, unless the application has asked ahead. */
  private takeUp(item: Item): void {
    const { record, fates, user } = this.parts.requester;
    const failure = fates.of(item) === "Doubtful" ? "Unknown" : "Lost";
    record.change(
      item,
      fates.judging(isErasure(item) || (!user.asksBeforeRepeating && meant(item)) ? "Waiting" : failure),
    );
  }

  /** Whether it is a message that may have landed, and whose purge a loss may have taken too. */
  private hasMetLoss(item: Item): boolean {
    const { chain, fates, user } = this.parts.requester;
    const epoch = item.addressed && item.unanswered !== null && isSigned(item) ? epochOf(item.addressed.entry) : null;
    return (
      user.asksBeforeRepeating &&
      item.kind === "Message" &&
      epoch !== null &&
      epoch !== chain?.epoch &&
      !fates.isJudged(item)
    );
  }

  private async search(stream: Hash, queue: readonly Item[], snapshot: Snapshot, breaks: number): Promise<void> {
    const { reader, requester } = this.parts;
    let view = viewOf(snapshot, stream) ?? (await this.parts.erasures.readChannel(stream, snapshot));
    if (view) {
      await this.readFor(stream, queue, breaks);
      // Leaving and coming back meanwhile would have hidden pages without a word.
      view = await reader.read(stream, { kind: "From", start: 0n, count: 0 }, never());
    }
    if (breaks !== requester.breaks) return;
    const { record, fates } = requester;
    fates.settle();
    for (const sought of queue) {
      const item = record.latest(sought);
      if (!item || !isWaiting(item) || item.signings !== sought.signings) continue;
      const content = meant(item);
      if (item.isMoot || !content) {
        record.change(item, { status: { kind: "Lost" }, isMoot: true });
        continue;
      }
      if (this.hasMetLoss(item)) {
        record.change(item, fates.judging("Unknown"));
        continue;
      }
      // Its salt names a size that the stream may no longer have, and landing twice does no harm.
      const deadline = tightensHistory(content) ? 0 : deadlineOf(item);
      const step = afterSearch(deadline, snapshot.statement.value.time, this.isWhole(item, view));
      // Nothing was searched, so only its turn can show that it has not landed.
      const unanswered = !view && isEntrance(item) ? item.unanswered : null;
      if (step === "Sign") record.change(item, { ...unsigned(item), unanswered });
      else if (step !== "Keep") record.change(item, { status: { kind: "Unknown" }, isTold: false });
    }
  }

  private isWhole(item: Item, view: StreamView | undefined): boolean {
    const kind = meant(item)?.kind;
    // To erase twice does no harm.
    if (isErasure(item) && item.judged) return true;
    if (view) return item.unanswered === null || shows(view, item.unanswered);
    // Their turns keep these from landing twice.
    if (isEntrance(item)) return true;
    // Signed anew it is another circle, which only the outbox can put in its place.
    if (kind === "Create") return !item.isPlain;
    return item.unanswered === null && this.parts.requester.fates.of(item) === "Lost";
  }

  /** Shows the record each commit that may be one of `queue`, or may purge one. */
  private async readFor(stream: Hash, queue: readonly Item[], breaks: number): Promise<void> {
    const { reader, requester } = this.parts;
    const { record, fates } = requester;
    // One reading serves all that the user may go on to repeat.
    const others = queue.some(({ isPlain }) => isPlain) ? record.all() : [];
    const sought = [...queue, ...others.filter((item) => item.stream === stream && fates.isDue(item))];
    const startOf = ({ authorHash, since, addressed }: Item) => {
      const done = this.searched.get(authorHash);
      if (done?.breaks === breaks && done.stream === stream) return done.next;
      // The text to retract may survive only where it landed with no receipt.
      return smaller(since, (addressed && record.retractedBy(addressed.entry)?.unanswered) ?? since);
    };
    let next = sought.map(startOf).reduce(smaller);
    const repeats = sought.filter(({ landings }) => landings.length > 0);
    const latest = repeats.length > 0 ? Infinity : Math.max(...sought.map(deadlineOf));
    const ofMessages = sought.every(({ kind }) => kind === "Message");
    for await (const page of reader.pages(stream, next, 2n ** 64n - 1n, never(), { ofMessages })) {
      this.parts.erasures.noteCommits(breaks, page);
      next = (page.at(-1)?.position ?? next - 1n) + 1n;
      if (page.some(({ header }) => header.time > latest)) break;
    }
    for (const authorHash of this.searched.keys()) if (!record.find(authorHash)) this.searched.delete(authorHash);
    for (const { authorHash } of repeats) this.searched.set(authorHash, { breaks, stream, next });
  }
}
