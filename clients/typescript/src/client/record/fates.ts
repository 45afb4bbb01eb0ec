// Which of the record's writes the declared losses have left.

import { type Numbering, positionIn } from "../../rules/positions.js";
import type { Chain } from "../../verify/chain.js";
import type { Addressed } from "../../wire/entries.js";
import type { Hash } from "../../wire/state.js";
import { type Item, isCreation, isWaiting, type Landing, meant, sentAt, unsigned } from "./item.js";
import type { WriteRecord } from "./record.js";
import { FATES, type Fate, fateOf } from "./rules.js";

const WANTS_OF_RIGHTS = ["NotAllowed", "Guarded", "NoAccess", "NotMember", "Unknown"];

/** One of the user's own commits that a declared loss has taken. */
export interface Lost {
  /** Where it was last. No other commit will have this position. */
  readonly position: bigint;
  readonly time: number;
  readonly addressed: Addressed;
  /** If not, it is later than the copy, and its stream has not been shown since or cannot be read. */
  readonly isCertain: boolean;
}

/** What a client has heard of a group's losses. */
interface Sight {
  readonly chain: Chain | null;
  readonly user: { readonly asksBeforeRepeating: boolean };
  readonly losses: { numbering(stream: Hash): Numbering };
}

export class Fates {
  /** The directory's `breaks` at the last review's snapshot. */
  reviewed: number | null = null;

  constructor(
    private readonly record: WriteRecord,
    private readonly sight: Sight,
  ) {}

  private ofLanding({ position, time, stream, record }: Landing): Fate {
    const { chain, losses } = this.sight;
    if (!chain || chain.continues(record)) return "Kept";
    const numbering = losses.numbering(stream);
    const survives = numbering.base === positionIn(chain.current, 0n) ? numbering.has(position) : null;
    const since = chain.tenures.slice(chain.tenures.findIndex((it) => it.record === record) + 1);
    return fateOf(
      chain.has(record),
      survives,
      since.some(({ copied }) => copied !== null && copied <= time),
    );
  }

  /** That of the best of its landings, if it has any. */
  of({ landings }: Item): Fate | undefined {
    const fates = landings.map((it) => this.ofLanding(it));
    return FATES.findLast((fate) => fates.includes(fate));
  }

  readonly isKept = (item: Item): boolean => this.of(item) === "Kept";

  mayBeLost(item: Item): boolean {
    const fate = this.of(item);
    return item.status.kind !== "Discarded" && (fate === "Lost" || fate === "Doubtful");
  }

  /** Whether it has been taken up since the last loss. */
  private isJudged({ judged }: Item): boolean {
    return judged !== null && this.sight.chain?.continues(judged) === true;
  }

  /** Whether a loss may have taken it, and it has not been taken up since. Each loss may bring back what a removal was about. */
  isDue(item: Item): boolean {
    if (isWaiting(item) || !this.mayBeLost(item)) return false;
    return item.status.kind === "Sent" || (item.kind === "Removal" && !this.isJudged(item));
  }

  /** The write as `lost` lists it, if it does. */
  listed(item: Item): Lost | null {
    const [{ addressed }, last] = [item, item.landings.at(-1)];
    // A later copy may give it something to do again. A removal is then taken up unasked.
    const isTold = item.isTold && (item.isMoot || item.kind === "Removal" || this.isJudged(item));
    const isUsersChoice = item.isPlain || (item.kind === "Message" && this.sight.user.asksBeforeRepeating);
    if (!addressed || !last || !isUsersChoice || isTold || !this.mayBeLost(item)) return null;
    const { content } = addressed.entry;
    // The chain outlives the stream's commit.
    if (content.kind === "PassOwnership" && content.record && content.user === this.sight.chain?.owner) return null;
    return { position: last.position, time: last.time, addressed, isCertain: this.of(item) === "Lost" };
  }

  /** Removals first. All else keeps its order. */
  lost(): Lost[] {
    const rank = ({ kind }: Item) => Number(kind !== "Removal");
    const ordered = this.record.all().sort((one, other) => rank(one) - rank(other));
    return ordered.flatMap((item) => this.listed(item) ?? []);
  }

  /** Each stream's lost removals whose repeat has failed for want of another lost commit. */
  thwarted(): Map<Hash, Item[]> {
    const all = new Map<Hash, Item[]>();
    for (const item of this.record.all().filter(({ kind, isMoot }) => kind === "Removal" && !isMoot)) {
      const [failure, kind] = [
        item.status.kind === "Refused" ? item.status.refusal : item.status.kind,
        meant(item)?.kind,
      ];
      const mayPass = failure === "NoSuchTarget" ? kind === "Kick" : kind && WANTS_OF_RIGHTS.includes(failure);
      if (mayPass && this.mayBeLost(item) && !all.get(item.stream)?.push(item)) all.set(item.stream, [item]);
    }
    return all;
  }

  /** The write that has been at `position`. */
  at(stream: Hash, position: bigint): Item | undefined {
    return this.record
      .all()
      .findLast(({ landings }) => landings.some((it) => it.stream === stream && it.position === position));
  }

  /** Where the write that was at `position` is now, if that is lost. */
  moved(stream: Hash, position: bigint, numbering: Numbering): bigint | undefined {
    if (numbering.has(position)) return undefined;
    return this.at(stream, position)?.landings.find((it) => numbering.has(it.position))?.position;
  }

  /** Where the user's messages have landed in `start..end`, whether or not their text is kept. */
  messagesIn(stream: Hash, start: bigint, end: bigint): Landing[] {
    const all = this.record.all().flatMap(({ kind, landings }) => (kind === "Message" ? landings : []));
    const within = all.filter((it) => it.stream === stream && start <= it.position && it.position < end);
    return [...new Map(within.map((it) => [it.position, it])).values()];
  }

  /** Has each write with a surviving commit say so, and what waits for a lost circle go to the one that the outbox has made in its place. */
  settle(): void {
    this.record.changeAll((item) => {
      const kept = item.landings.findLast((it) => this.ofLanding(it) === "Kept");
      return (
        kept !== undefined &&
        !(item.status.kind === "Sent" && item.status.position === kept.position) &&
        sentAt(item, kept)
      );
    });
    const circles = this.lostCircles();
    this.record.changeAll((item) => {
      const stream = circles.get(item.stream);
      return !item.isPlain && isWaiting(item) && !!stream && { ...unsigned(item), stream, since: 0n };
    });
  }

  /** The circles that the outbox makes again, each with the new one once that is there. */
  lostCircles(): Map<Hash, Hash | null> {
    const circles = new Map<Hash, Hash | null>();
    for (const item of this.record.all().filter((it) => !it.isPlain && isCreation(it))) {
      const made = item.status.kind === "Sent" ? item.stream : null;
      if (made || isWaiting(item))
        for (const { stream } of item.landings) if (stream !== made) circles.set(stream, made);
    }
    return circles;
  }
}
