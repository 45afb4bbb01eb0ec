// Purges and retractions are the only writes that are repeated unasked, since nothing reverses them.

import { isChannel } from "../rules/channels.js";
import { signEntry } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import type { Range } from "../rules/positions.js";
import { newest } from "../rules/window.js";
import { admitterOf, type Commit } from "../verify/slots.js";
import type { Snapshot, StreamView } from "../verify/snapshot.js";
import type { Addressed } from "../wire/entries.js";
import type { Hash, Role } from "../wire/state.js";
import { Scope } from "./courier/scope.js";
import { Refused } from "./errors.js";
import type { ReadingParts } from "./parts.js";
import { larger } from "./progress.js";
import { ERASED_TEXTS_MAX } from "./record/erased.js";
import { meant } from "./record/item.js";
import { eraseAgain, noteCommit } from "./record/notes.js";
import { UNSIGNED } from "./record/rules.js";
import { never, within } from "./timing.js";
import type { Result } from "./writes.js";

/** Ranges of a purge that lie closer together are read as one. */
const SPAN_GAP_MAX = 16n;
const READS_AT_ONCE = 8;
/** How long a purge's receipt waits for the reading of what it took. */
const READING_MS = 2000;

interface Parts extends ReadingParts {
  /** Sends what is in `scope`. */
  readonly courier: { rounds(scope: Scope): Promise<unknown> };
}

export class Erasures {
  readonly scope: Scope;
  /** All who need the erasures back at once share this. */
  private repeating: Promise<unknown> | null = null;

  constructor(private readonly parts: Parts) {
    this.scope = new Scope(parts.requester, "Erasures");
  }

  /** Repeats the erasures that a loss has undone. Null if there are none. */
  repeat(): Promise<unknown> | null {
    if (this.scope.work() === 0) return null;
    this.repeating ??= this.parts.courier.rounds(this.scope).finally(() => {
      this.repeating = null;
    });
    return this.repeating;
  }

  /** The same, and those that a snapshot gives a reason for. A failure leaves them for the next. */
  async review(snapshot: Snapshot): Promise<void> {
    const { erased, chain, breaks } = this.parts.requester;
    erased.trim(snapshot.statement.value.time);
    if (!chain?.current.loss && breaks === 0) return;
    const streams = [...snapshot.streams, ...(await this.readUnfollowed(snapshot).catch(() => []))];
    for (const { state, member } of streams) this.revive(state.head.stream, member.role);
    await this.repeat()?.catch(() => {});
    for (const view of streams) await this.search(view).catch(() => {});
    await this.repeat()?.catch(() => {});
  }

  /** Reads the channels that `snapshot` lacks, if a loss may have changed what the user did there. */
  async readUnfollowed(snapshot: Snapshot): Promise<StreamView[]> {
    const [{ erased, fates, losses }, views] = [this.parts.requester, [] as StreamView[]];
    const watched = erased.saved().flatMap(([id]) => (erased.searchStart(id, losses.numbering(id)) === null ? [] : id));
    for (const stream of new Set([...fates.inDoubt(), ...watched])) {
      const view =
        snapshot.streams.every(({ state }) => state.head.stream !== stream) &&
        (await this.readChannel(stream, snapshot));
      if (view) views.push(view);
    }
    return views;
  }

  /** Undefined unless it is a channel that the user can read. */
  async readChannel(stream: Hash, snapshot?: Snapshot): Promise<StreamView | undefined> {
    if (!isChannel(stream) || snapshot?.streams.length === 0) return undefined;
    return this.parts.reader.read(stream, newest(0), never()).catch((error: unknown) => {
      if (!(error instanceof Refused && error.refusal === "NoAccess")) throw error;
      return undefined;
    });
  }

  /** Has the erasures be due again that were refused for want of what the user has now. */
  private revive(stream: Hash, role: Role): boolean {
    const { fates, record } = this.parts.requester;
    const thwarted = fates.thwarted(stream).filter((it) => role !== "Member" || meant(it)?.kind === "Retract");
    for (const item of thwarted) record.change(item, { judged: null });
    return thwarted.length > 0;
  }

  /** Reads what is new in a stream where an erased text may have come back. */
  private async search({ state: { head }, numbering }: StreamView): Promise<void> {
    const { erased, breaks } = this.parts.requester;
    const [start, end] = [erased.searchStart(head.stream, numbering), numbering.position(head.position + 1n)];
    if (start === null) return;
    for await (const page of this.parts.reader.pages(head.stream, start, end, never(), { ofMessages: true }))
      this.noteCommits(breaks, page);
    erased.noteSearch(head.stream, numbering, end);
  }

  /** Shows the record `commits`, which were read after so many `breaks`. Says whether they call for erasures. */
  noteCommits(breaks: number | null, commits: readonly Commit[]): boolean {
    const { requester, user, directory } = this.parts;
    const { record, erased, userKey } = requester;
    const calls = (commit: Commit) => {
      noteCommit(record, userKey, breaks === requester.breaks ? requester.chain : null, commit);
      const [{ stream, position, entry }, erasure] = [commit, erased.erasureOf(userKey, commit)];
      if (erasure) return eraseAgain(record, signEntry(user.key, directory.group, stream, erasure, UNSIGNED), position);
      if (entry?.content.kind === "SetRole" && entry.content.user === userKey)
        return this.revive(stream, entry.content.role);
      return admitterOf(commit, userKey) !== null && this.revive(stream, "Member");
    };
    return commits.filter(calls).length > 0;
  }

  /** The user's wish is enough, whatever becomes of a retraction. */
  noteRetracted({ stream, entry: { author, content } }: Addressed): void {
    if (content.kind === "Retract")
      this.noteErased(stream, [[hash.author([author, content.salt_hash]), content.position]]);
  }

  private noteErased(stream: Hash, texts: readonly (readonly [Hash, bigint])[]): void {
    const { erased, losses, time } = this.parts.requester;
    erased.add(stream, losses.numbering(stream), texts, Math.floor(time.guess()));
  }

  /**
   * Reads which messages the purges among `entries` have taken, the newest first. All share one room and one time limit.
   * They are saved even if that fails.
   */
  async notePurged(entries: readonly Addressed[], results: readonly Result[]): Promise<void> {
    const named = entries.flatMap(({ stream, entry: { content } }, at) =>
      content.kind === "Purge" && typeof results[at] === "object"
        ? content.ranges.map((it) => ({ stream, ...it }))
        : [],
    );
    if (named.length === 0) return;
    const [spans, stop] = [spansOf(named).values(), new AbortController()];
    const work = async () => {
      for (const { stream, start, ...span } of spans) {
        const isNamed = (at: bigint) => named.some((it) => it.stream === stream && it.start <= at && at < it.end);
        for (let { end, count } = span; count > 0 && start < end; ) {
          const { page } = await this.parts.reader.read(
            stream,
            { kind: "MessagesBefore", start, end, count },
            stop.signal,
          );
          const taken = page.filter(({ header, position }) => header.class === "Message" && isNamed(position));
          this.noteErased(
            stream,
            taken.map(({ header, position }) => [header.author, position]),
          );
          [end, count] = [page[0]?.position ?? 0n, count - page.length];
        }
      }
    };
    await within(Promise.allSettled(Array.from({ length: READS_AT_ONCE }, work)), READING_MS, never());
    stop.abort();
  }
}

type Named = Range & { readonly stream: Hash };

/** Each stream's newest first, each with how many of its messages there is room for. */
function spansOf(ranges: readonly Named[]): (Named & { count: number })[] {
  const spans: { stream: Hash; start: bigint; end: bigint }[] = [];
  const inOrder = [...ranges].sort(
    (one, next) => one.stream.localeCompare(next.stream) || Number(one.start - next.start),
  );
  for (const { stream, start, end } of inOrder) {
    const last = spans.at(-1);
    if (last?.stream === stream && start - last.end < SPAN_GAP_MAX) last.end = larger(last.end, end);
    else spans.push({ stream, start, end });
  }
  let room = ERASED_TEXTS_MAX;
  return spans.reverse().map((span) => {
    const count = Math.min(Number(span.end - span.start), room);
    room -= count;
    return { ...span, count };
  });
}
