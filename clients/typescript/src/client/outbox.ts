// Writes that the library sees through by itself, each under an id of the application's.

import { signEntry, takesTurn, tightensHistory } from "../rules/entry.js";
import { contentFits, fits } from "../rules/limits.js";
import { decode, encode, utf8 } from "../wire/bcs.js";
import { Addressed, type Content } from "../wire/entries.js";
import type { Refusal } from "../wire/frames.js";
import type { Position } from "../wire/numbers.js";
import { type Hash, type Policy, ZERO } from "../wire/state.js";
import { Scope } from "./courier/scope.js";
import { Full, LostRemovals, OverQuota, Unreachable } from "./errors.js";
import { DISCARDED, hasFailed, type Item, isWaiting, mayBeCreation, meant, unsigned } from "./record/item.js";
import { noteRetraction } from "./record/notes.js";
import type { WriteRecord } from "./record/record.js";
import { UNSIGNED } from "./record/rules.js";
import type { GroupParts } from "./session.js";
import { never, pause, within } from "./timing.js";

const ID_BYTES_MAX = 256;

export interface Outgoing {
  readonly id: string;
  /** A new circle's is final once it is `Sent`. */
  readonly stream: Hash;
  readonly status: "Waiting" | "Sent" | "Failed";
  /** Null unless it waits or can be retried. */
  readonly content: Content | null;
  readonly position: Position | null;
  /**
   * `Unknown` if it may be saved where the user can no longer read, or a declared loss may have taken it. `Lost` if one has:
   * with `content` the user may send it again, and with none it was purged or forgotten. `OverQuota` if no wait would help.
   */
  readonly failure: Refusal | "Unknown" | "Lost" | "OverQuota" | null;
  /** It has failed, but nothing is amiss: it was purged, or has nothing left to do. */
  readonly isNeedless: boolean;
  /** The `header.author` of its commit, and of no other. */
  readonly authorHash: Hash;
}

/** The outbox has given an item up. With no `item`, it was discarded, has made way, or was never added. */
export class NotSent extends Error {
  override readonly name = "NotSent";

  constructor(readonly item: Outgoing | undefined) {
    super(
      item
        ? `the outbox could not send it: ${item.failure ?? "the group under the new key has it"}`
        : "the outbox has no such item",
    );
  }
}

function shown(item: Item): Outgoing[] {
  const { id, stream, authorHash, status } = item;
  const [content, isNeedless] = [
    isWaiting(item) || hasFailed(item) ? meant(item) : null,
    ["Lost", "Unknown"].includes(status.kind) && !hasFailed(item),
  ];
  const common = { id, stream, authorHash, content, position: null, failure: null, isNeedless };
  if (item.isPlain || status.kind === "Discarded") return [];
  if (status.kind === "Waiting") return [{ ...common, status: "Waiting" }];
  if (status.kind === "Sent") return [{ ...common, status: "Sent", position: status.position }];
  return [{ ...common, status: "Failed", failure: status.kind === "Refused" ? status.refusal : status.kind }];
}

/** Whether `error` holds messages back, but neither removals nor a leave. */
const holdsMessages = (error: unknown) => [OverQuota, Full, LostRemovals].some((kind) => error instanceof kind);

/** Lands each item once, and those of one stream in order. With a `Store` that holds across restarts too. */
export class Outbox {
  /** What the last try met, if it failed. The outbox tries again by itself. */
  problem: unknown = null;
  private readonly saved: WriteRecord;
  private readonly scope: Scope;
  private readonly listeners = new Set<() => void>();
  private isTelling = false;
  private isClosed = false;
  /** A mere copy of a group sends nothing, since it does not share the original's store. */
  private isInUse = false;
  /** Ends the pause after the present round. Null while no round is under way. */
  private pause: AbortController | null = null;

  /** Use `Group.outbox`. */
  constructor(private readonly parts: GroupParts) {
    [this.saved, this.scope] = [parts.requester.record, new Scope(parts.requester, "Outbox")];
    this.saved.changed = () => this.changed();
  }

  /** Returns once it is stored, which needs no server. If `id` is one of the last 1,024, nothing is added, but an item that a loss has taken is sent again. */
  async add(id: string, stream: Hash, content: Content): Promise<void> {
    if (!fits(id, ID_BYTES_MAX)) throw new RangeError(`an id has at most ${ID_BYTES_MAX} bytes`);
    // The store would give back another.
    if (/\p{Cs}/u.test(id)) throw new RangeError("an id must not hold half of a surrogate pair");
    if (!contentFits(content)) throw new RangeError("the content is beyond the protocol's limits");
    if (takesTurn(content) || tightensHistory(content))
      throw new RangeError("that content is signed for the stream as it is now, so `write` it");
    const [known, { user, directory, requester, erasures }] = [this.saved.get(id), this.parts];
    if (known?.addressed && !isWaiting(known) && requester.fates.mayBeLost(known))
      this.saved.change(known, requester.fates.judging("Waiting"));
    if (!known) {
      const draft = signEntry(user.key, directory.group, stream, content, UNSIGNED);
      // A copy, which the caller cannot change and which is sure to load again.
      const addressed = decode(Addressed, encode(Addressed, draft));
      noteRetraction(this.saved, addressed.entry);
      erasures.noteRetracted(addressed);
      this.saved.add(id, addressed);
    }
    this.wake();
    await this.parts.keeper.persist();
  }

  async addText(id: string, stream: Hash, text: string): Promise<void> {
    return this.add(id, stream, { kind: "Message", content_type: "text/plain", body: utf8(text) });
  }

  /** Creates one circle for `id`, however often this is called, and waits for its stream. */
  async createCircle(id: string, name: string, history: Policy = "SinceJoin"): Promise<Hash> {
    const known = this.saved.get(id);
    if (known && !mayBeCreation(known)) throw new RangeError("that id is of an item which makes no circle");
    await this.add(id, ZERO, { kind: "Create", name, history, profile: { name: "", home: null } });
    const made = await this.landed(id).catch((error: unknown) => {
      // It was made, and a loss has taken it for good.
      if (error instanceof NotSent && error.item?.failure === "Lost") return error.item;
      throw error;
    });
    return made.stream;
  }

  /** Waits until the item is `Sent`, through any outage. Throws `NotSent`. */
  landed(id: string): Promise<Outgoing> {
    return new Promise((resolve, reject) => {
      const look = () => {
        const item = this.get(id);
        if (item?.status === "Waiting" && this.isInUse) return;
        stop();
        if (item?.status === "Sent") resolve(item);
        else reject(new NotSent(item));
      };
      const stop = this.onChange(look);
      this.isInUse = true;
      look();
      this.start();
    });
  }

  get(id: string): Outgoing | undefined {
    const item = this.saved.get(id);
    return item && shown(item)[0];
  }

  /** Oldest first. */
  items(): Outgoing[] {
    return this.saved.all().flatMap(shown);
  }

  /** Calls `listener` after `items()` or `problem` has changed, until the result is called. */
  onChange(listener: () => void): () => void {
    this.listeners.add(listener);
    return () => this.listeners.delete(listener);
  }

  /** Has a `Failed` item wait again. One that was `Unknown` may then be there twice. Throws `NotSent` if there is nothing to send. */
  async retry(id: string): Promise<void> {
    const [item, listed] = [this.saved.get(id), this.get(id)];
    if (!item || !listed || (listed.failure && !listed.content)) throw new NotSent(listed);
    if (listed.failure)
      this.saved.change(item, {
        ...(listed.failure === "Unknown" ? unsigned(item) : {}),
        ...this.parts.requester.fates.judging("Waiting"),
      });
    this.wake();
    return this.parts.keeper.persist();
  }

  /** Stops sending and listing an item. Its id stays used. If it has left already, it may land for two minutes more. */
  discard(id: string): Promise<void> {
    const item = this.saved.get(id);
    if (item) this.saved.change(item, DISCARDED);
    this.hasten();
    return this.parts.keeper.persist();
  }

  /** Tries at once. Each snapshot of a session does this too. */
  wake(): void {
    this.isInUse = true;
    this.hasten();
  }

  /** @internal */
  hasten(): void {
    this.pause?.abort();
    this.start();
  }

  /** @internal Waits for the items that leaving `stream` would have refused, unless there is no room for them. */
  async flush(stream: Hash): Promise<void> {
    const { directory, user } = this.parts;
    const earlier = this.saved
      .all()
      .filter((it) => !it.isPlain && isWaiting(it) && [it.stream, directory.group].includes(stream));
    if (earlier.length === 0 || !this.isInUse || this.isClosed) return;
    const isDone = (it: Item) =>
      this.saved.latest(it)?.status.kind !== "Waiting" || (holdsMessages(this.problem) && it.kind !== "Removal");
    let stop = () => {};
    const done = new Promise<true>((resolve) => {
      stop = this.onChange(() => earlier.every(isDone) && resolve(true));
    });
    this.hasten();
    if (!(await within(done, user.timeLimitMs, never()).finally(stop))) throw this.problem ?? new Unreachable([]);
  }

  /** Begins no more tries, so that the process can end while items wait. */
  close(): void {
    this.isClosed = true;
    this.pause?.abort();
  }

  /** @internal Sends no more until it is used again. `heir` has its items, and sends them once it has reached the authority. */
  handOn(heir: Outbox): void {
    [heir.isInUse, this.isInUse] = [this.isInUse, false];
    this.changed();
    this.pause?.abort();
  }

  /** @internal */
  start(): void {
    if (this.pause || !this.isInUse) return;
    this.pause = new AbortController();
    // Items that are added together go together.
    queueMicrotask(() => void this.run());
  }

  private async run(): Promise<void> {
    const work = () => this.scope.work() + this.parts.erasures.scope.work();
    for (let failures = 0; work() > 0 && this.isInUse && !this.isClosed; ) {
      this.pause = new AbortController();
      const waiting = this.saved.all().filter(isWaiting);
      this.problem = await this.round().then(
        () => null,
        (error: unknown) => error,
      );
      this.changed();
      const hasMoved = waiting.some((item) => this.saved.latest(item)?.status.kind !== "Waiting");
      if (hasMoved || work() === 0) failures = 0;
      else await pause(++failures, this.pause.signal);
    }
    this.pause = null;
  }

  private async round(): Promise<void> {
    const { courier, erasures } = this.parts;
    await erasures.repeat();
    try {
      if (this.scope.work() > 0) await courier.round(this.scope);
    } catch (error) {
      const passing = new Scope(this.parts.requester, "Passing");
      if (holdsMessages(error) && passing.queues().size > 0) await courier.round(passing);
      throw error;
    }
  }

  private changed(): void {
    if (this.isTelling) return;
    this.isTelling = true;
    queueMicrotask(() => {
      this.isTelling = false;
      for (const listener of this.listeners) listener();
    });
  }
}
