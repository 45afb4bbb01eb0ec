// Which of the record's writes the declared losses have left.

import { firstPosition, type Numbering } from "../../rules/positions.js";
import type { Chain } from "../../verify/chain.js";
import type { Addressed } from "../../wire/entries.js";
import type { Position } from "../../wire/numbers.js";
import type { Hash } from "../../wire/state.js";
import { type Change, type Item, isCreation, isErasure, isWaiting, type Landing, sentAt, unsigned } from "./item.js";
import { LIFETIME_S } from "./kinds.js";
import type { WriteRecord } from "./record.js";
import { FATES, type Fate, fateOf } from "./rules.js";

const WANTS_OF_RIGHTS = ["NotAllowed", "Guarded", "NoAccess", "NotMember", "Unknown"];

/** One of the user's own commits that a declared loss has taken. */
export interface Lost {
  /** Where it was last. For an outbox's message that got no receipt, the stream's head when it left. */
  readonly position: Position;
  readonly time: number;
  readonly addressed: Addressed;
  /** If not, it may be saved: it is later than the copy in a stream that the user cannot read now. Or it got no receipt, and may never have landed. */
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
    const survives = numbering.base === firstPosition(chain.current) ? numbering.has(position) : null;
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

  /** Whether a loss may have taken its commits, or a message that had left for one and got no answer. */
  mayBeLost(item: Item): boolean {
    const [fate, { kind, status, judged }] = [this.of(item), item];
    if (!fate) return kind === "Message" && status.kind === "Unknown" && judged !== null;
    return status.kind !== "Discarded" && (fate === "Lost" || fate === "Doubtful");
  }

  /** Whether it has been taken up since the last loss. */
  isJudged({ judged }: Item): boolean {
    return judged !== null && this.sight.chain?.continues(judged) === true;
  }

  /** Gives an item the status `kind`, as taken up in the present tenure. */
  judging(kind: "Waiting" | "Lost" | "Unknown"): Change {
    return { status: { kind }, judged: this.sight.chain?.current.record ?? null, isTold: false };
  }

  /**
   * Whether a loss may have taken it, and it has not been taken up since. Each loss may bring back what an erasure was
   * about, even one that had found nothing to erase.
   */
  isDue(item: Item): boolean {
    if (isWaiting(item)) return false;
    if (item.status.kind === "Sent") return this.mayBeLost(item);
    return isErasure(item) && !this.isJudged(item) && (item.status.kind === "Lost" || this.mayBeLost(item));
  }

  /** The write as `lost` lists it, if it does. */
  listed(item: Item): Lost | null {
    const { addressed, landings, unanswered, since, lastDeadline } = item;
    // A later copy may give it something to do again.
    const isTold = item.isTold && (item.isMoot || isErasure(item) || this.isJudged(item));
    const isOutboxs = !item.isPlain && (isWaiting(item) || !this.sight.user.asksBeforeRepeating);
    if (!addressed || isOutboxs || isTold || !this.mayBeLost(item)) return null;
    const { content } = addressed.entry;
    // The chain outlives the stream's commit.
    if (content.kind === "PassOwnership" && content.record && content.user === this.sight.chain?.owner) return null;
    const { position, time } = landings.at(-1) ?? { position: unanswered ?? since, time: lastDeadline - LIFETIME_S };
    return { position, time, addressed, isCertain: this.of(item) === "Lost" };
  }

  lost(): Lost[] {
    return this.record.all().flatMap((item) => this.listed(item) ?? []);
  }

  /** The streams with a write whose fate only a read can tell, or with an erasure that is still owed. */
  inDoubt(): Hash[] {
    return this.record.all().flatMap((item) => {
      const fate = this.of(item);
      const isOwed = isErasure(item) && (this.isDue(item) || (!item.isTold && fate === "Lost"));
      return isOwed || fate === "Unseen" || fate === "Doubtful" ? item.stream : [];
    });
  }

  /** The erasures in `stream` whose repeat has failed for want of the user's place or role. */
  thwarted(stream: Hash): Item[] {
    return this.record.all().filter((item) => {
      const failure = item.status.kind === "Refused" ? item.status.refusal : item.status.kind;
      return item.stream === stream && WANTS_OF_RIGHTS.includes(failure) && isErasure(item) && this.mayBeLost(item);
    });
  }

  /** The first lost ban, kick or revocation that has been neither tried again nor dismissed. Whoever it shut out could read the writes behind it. */
  firstUndecided(): Item | undefined {
    return this.record.all().find((item) => {
      if (item.kind !== "Removal" || !item.addressed || isErasure(item) || this.of(item) !== "Lost") return false;
      return ["Refused", "OverQuota"].includes(item.status.kind) ? !this.isJudged(item) : !item.isMoot;
    });
  }

  /** The write that has been at `position`. */
  private at(stream: Hash, position: Position): Item | undefined {
    return this.record
      .all()
      .findLast(({ landings }) => landings.some((it) => it.stream === stream && it.position === position));
  }

  /** Where the write that was at `position` is now, if that is lost. */
  moved(stream: Hash, position: Position, numbering: Numbering): bigint | undefined {
    if (numbering.has(position)) return undefined;
    return this.at(stream, position)?.landings.find((it) => numbering.has(it.position))?.position;
  }

  /** Where the user's messages have landed in `start..end`, whether or not their text is kept. */
  messagesIn(stream: Hash, start: Position, end: Position): Landing[] {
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
