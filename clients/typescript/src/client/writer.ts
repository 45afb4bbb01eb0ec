// The writes whose callers wait for a verdict: each is signed, takes its place in the order, and is stored before it leaves.

import { Outdated } from "../lie.js";
import { NO_TURN, saltNotBefore, saltTiedTo, takesTurn, tightensHistory } from "../rules/entry.js";
import { contentFits, LIMITS } from "../rules/limits.js";
import type { InviteLink } from "../rules/link.js";
import { newest } from "../rules/window.js";
import type { Receipt } from "../verify/statement.js";
import { decode, encode } from "../wire/bcs.js";
import { Addressed, Content } from "../wire/entries.js";
import { Hash, type Key } from "../wire/state.js";
import { headPosition } from "./courier/signing.js";
import { streamsOf } from "./door.js";
import {
  Blocked,
  errorForEntry,
  Full,
  Incompatible,
  LostRemovals,
  OutcomeUnknown,
  OverQuota,
  Refused,
  Stopped,
  Unreachable,
} from "./errors.js";
import { lapsed } from "./lapses.js";
import type { Outbox } from "./outbox.js";
import { refuseLasting, survivors } from "./purges.js";
import { unsigned } from "./record/item.js";
import { epochOf, followsRemovals, LIFETIME_S, mayNameEpoch } from "./record/kinds.js";
import { noteLeaving, notePurge } from "./record/notes.js";
import { isFinal, isSameContent } from "./record/rules.js";
import type { GroupParts } from "./session.js";
import { never } from "./timing.js";
import { Turns } from "./turns.js";
import { withdraw } from "./withdrawals.js";
import { type Place, type Result, type Signing, Writes } from "./writes.js";

/** Corrections that one call takes. A returning member with a fast clock needs those of the time and of each turn. */
export const CORRECTIONS_MAX = 5;

export class Writer {
  private readonly writes: Writes;
  /** Writes that are made together share the snapshot that sets the clock. */
  private readonly timing: Turns;
  /** Ends with the last write that takes a turn. */
  private lastTurn: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly parts: GroupParts,
    private readonly outbox: Outbox,
  ) {
    const { timeLimitMs } = parts.user;
    this.timing = new Turns(timeLimitMs);
    this.writes = new Writes(
      {
        makeRoom: (stream, signal, since) => parts.reader.makeRoomForReceipt(stream, signal, since),
        send: (entries, signal, limitMs) => this.send(entries, signal, limitMs),
        lapsed: (late) => lapsed(parts, late),
        now: () => parts.requester.time.guess(),
      },
      timeLimitMs,
    );
  }

  write(stream: Hash, given: Content): Promise<Receipt> {
    checkSize(given);
    // The record keeps it, so the caller must not be able to change it.
    const content = decode(Content, encode(Content, given));
    if (content.kind === "Purge") return this.writes.hold((place) => this.writePurge(stream, content, place));
    if (!takesTurn(content)) return this.writeSigned(this.signOwn(stream, content));
    // An earlier write may end the turn.
    const written = this.writes.hold((place) => this.lastTurn.then(() => this.writeInTurn(stream, content, place)));
    this.lastTurn = written.catch(() => {});
    return written;
  }

  purge(stream: Hash, given: Extract<Content, { kind: "Purge" }>): Promise<Receipt> {
    checkSize(given);
    const content = decode(Content, encode(Content, given)) as typeof given;
    return this.writes.hold((place) =>
      refuseLasting(this.parts, stream, content.ranges).then(() => this.writePurge(stream, content, place)),
    );
  }

  /** For content that takes a request to make. It has its place at once. */
  writeOnceKnown(stream: Hash, content: Promise<Content>): Promise<Receipt> {
    return this.writeSigned(content.then((known) => this.signOwn(stream, known)));
  }

  /** The same for an invite whose salt ties it to the `first` of its link, so that they share their uses. */
  writeTied(stream: Hash, first: Key, own: Key, content: Promise<Content>): Promise<Receipt> {
    const tied = async (known: Content) => {
      const { annex, salt } = (await this.signOwn(stream, known)).entry;
      return this.parts.requester.signEntry(stream, known, annex.turn, saltTiedTo(salt, first, own));
    };
    return this.writeSigned(content.then(tied));
  }

  private async writeInTurn(stream: Hash, content: Content, place: Place): Promise<Receipt> {
    if (content.kind === "Leave") await this.outbox.flush(stream);
    for (let corrections = 0; ; corrections++) {
      try {
        return await this.writeSigned(this.sign(stream, content), place);
      } catch (error) {
        // Another device may have ended the turn.
        if (!(error instanceof Refused && error.refusal === "WrongTurn" && corrections < CORRECTIONS_MAX)) throw error;
      }
    }
  }

  /** The fold takes no range that names a lost position. */
  private async writePurge(stream: Hash, whole: Extract<Content, { kind: "Purge" }>, place: Place): Promise<Receipt> {
    const { requester, reader } = this.parts;
    try {
      return await this.writeSigned(this.signOwn(stream, whole), place);
    } catch (error) {
      // The fold takes no range that reaches into a hole, and a guard counts one that does as long.
      if (!(error instanceof Refused && ["NoSuchTarget", "Guarded"].includes(error.refusal))) throw error;
      await reader.read(stream, newest(0), never());
      const rest = { ...whole, ranges: await survivors(this.parts, stream, whole.ranges) };
      if (isSameContent(rest, whole)) throw error;
      notePurge(requester.record, stream, whole);
      if (rest.ranges.length === 0) throw error;
      return this.writeSigned(this.signOwn(stream, rest), place);
    }
  }

  private async writeSigned(signed: Promise<Addressed>, place?: Place): Promise<Receipt> {
    const { requester } = this.parts;
    const sent: Addressed[] = [];
    const anew = ({ stream, entry }: Addressed, turn: number | null) =>
      requester.signEntry(stream, entry.content, turn, entry.salt);
    const signing: Signing = {
      isRenewable: true,
      leaving(unsent) {
        // Nobody has seen it yet, so it can be replaced.
        sent[0] = requester.isStale(unsent) ? anew(unsent, unsent.entry.annex.turn) : unsent;
        return sent[0];
      },
      renewed(refused) {
        const [own, epoch] = [epochOf(refused.entry), requester.chain?.epoch ?? null];
        return own === null || own === epoch ? null : anew(refused, epoch);
      },
    };
    const [result = "Misplaced"] = await this.verdicts(
      this.writes.submit(
        signed.then((entry) => [entry]),
        signing,
        place,
      ),
      sent,
    );
    if (typeof result === "string") throw errorForEntry(sent[0] as Addressed, result);
    return result;
  }

  /**
   * For an entry that the library sends itself. If the user has removals to lose, it names the epoch, so that it cannot
   * land ahead of them after a loss that this client has yet to hear of.
   */
  private signOwn(stream: Hash, content: Content): Promise<Addressed> {
    const hasRemovals = this.parts.requester.record
      .all()
      .some((it) => it.kind === "Removal" && it.addressed && !it.isMoot);
    return this.sign(stream, content, hasRemovals && mayNameEpoch(content));
  }

  async sign(stream: Hash, content: Content, namesEpoch = false): Promise<Addressed> {
    checkSize(content);
    // A circle's `Create` is signed without its stream.
    encode(Hash, stream);
    const { requester, reader } = this.parts;
    if (tightensHistory(content)) {
      const { state } = await reader.read(stream, newest(0), never());
      return requester.signEntry(stream, content, null, saltNotBefore(state.tip.tree.size));
    }
    // A new home gets no snapshot until the profile names it.
    const probe = (signal: AbortSignal) => (takesTurn(content) ? requester.learnTime(signal) : reader.probe(signal));
    if (!requester.time.isKnown) await this.timing.untilDone(() => (requester.time.isKnown ? null : probe), never());
    if (content.kind === "Create" && stream !== this.parts.directory.group)
      return requester.signEntry(stream, content, requester.chain?.current.number ?? null);
    if (!takesTurn(content))
      return requester.signEntry(stream, content, namesEpoch ? (requester.chain?.epoch ?? null) : null);
    // One that is refused at any turn is signed for none.
    const turn = await requester.turnFor(stream, content);
    return requester.signEntry(stream, content, typeof turn === "number" ? turn : NO_TURN);
  }

  async submit(entries: readonly Addressed[]): Promise<Result[]> {
    if (entries.length < 1 || entries.length > LIMITS.entries)
      throw new RangeError(`submit 1 to ${LIMITS.entries} entries`);
    // A bad one must not get as far as a request that others share.
    for (const sent of entries) {
      checkSize(sent.entry.content);
      encode(Addressed, sent);
    }
    return this.verdicts(
      this.writes.submit(Promise.resolve(entries), {
        isRenewable: false,
        leaving: (entry) => entry,
        renewed: () => null,
      }),
      entries,
    );
  }

  /** When there are none, `sent` has the entries that may land. */
  private async verdicts(submitted: Promise<Result[]>, sent: readonly Addressed[]): Promise<Result[]> {
    const results = await submitted.catch(async (error: unknown) => {
      if ((error instanceof Blocked || error instanceof OverQuota) && (await withdraw(this.parts.requester, sent)))
        throw error;
      const isUnsigned = [Unreachable, Stopped, Incompatible, Outdated, Full, Blocked, OverQuota].some(
        (kind) => error instanceof kind,
      );
      throw sent.length > 0 && isUnsigned && error instanceof Error ? new OutcomeUnknown(sent, error) : error;
    });
    for (const result of results)
      if (typeof result !== "string") this.parts.spotChecks?.noteReceipt({ ...result, position: result.index });
    return results;
  }

  private async send(entries: readonly Addressed[], signal: AbortSignal, limitMs: number): Promise<Result[]> {
    const { requester, keeper, erasures } = this.parts;
    const own = entries.filter(({ entry }) => entry.author === requester.userKey);
    if (own.some(({ entry }) => followsRemovals(entry.content))) {
      await erasures.repeat();
      if (requester.fates.firstUndecided()) throw new LostRemovals();
    }
    const news = own.filter((it) => noteLeaving(requester.record, it, headPosition(this.parts, it.stream)));
    for (const it of news) erasures.noteRetracted(it);
    requester.record.trim();
    // Nothing sends it again until it is stored, so a store that fails need not stop it.
    const isStored = news.length > 0 && keeper.store !== null;
    if (isStored) await keeper.persistRecord().catch(() => {});
    const results = await requester.submit(entries, { signal, limitMs }, true);
    await erasures.notePurged(entries, results);
    // Only a write whose receipt is stored can be missed after a loss.
    if (isStored) await keeper.persistRecord().catch(() => {});
    return results;
  }

  /**
   * Keeps a leave that had no answer from landing after a join. One that finds the user a member ends no turn. In the
   * group the mark that it leaves outdates a leave with the usual lifetime. Any other goes first.
   */
  async endLateLeaves(link: InviteLink): Promise<void> {
    const { group } = link;
    const { requester, reader } = this.parts;
    for (const item of requester.record.all()) {
      const { stream, addressed: leave, unanswered } = item;
      const isJoined = stream === group || streamsOf(link).includes(stream);
      if (!isJoined || unanswered === null || leave?.entry.content.kind !== "Leave") continue;
      const { streams, statement } = await reader.probe(never());
      const markedS = stream === group ? LIFETIME_S + 1 : 0;
      const isIn = streams.some(({ state }) => state.head.stream === stream);
      if (isIn && statement.value.time + markedS <= leave.entry.deadline) {
        const [result] = await this.submit([leave]);
        if (typeof result === "string" && !isFinal(result)) throw errorForEntry(leave, result);
      }
      requester.record.change(item, unsigned(item));
    }
  }
}

function checkSize(content: Content): void {
  if (!contentFits(content)) throw new RangeError("the content is beyond the protocol's limits");
}
