// Writes that the library sees through by itself, each under an id of the application's.

import { authorHash, signEntry, takesTurn, tightensHistory } from "../../rules/entry.js";
import { contentFits, fits } from "../../rules/limits.js";
import { decode, encode, utf8 } from "../../wire/bcs.js";
import { Addressed, type Content } from "../../wire/entries.js";
import type { Refusal } from "../../wire/frames.js";
import { type Hash, type Policy, ZERO } from "../../wire/state.js";
import type { Group } from "../group.js";
import type { GroupParts } from "../session.js";
import { pause } from "../timing.js";
import { Courier } from "./courier.js";
import { type Item, Items } from "./items.js";
import { UNSIGNED } from "./rules.js";

const ID_BYTES_MAX = 256;

export interface Outgoing {
  readonly id: string;
  /** A new circle's is final once it is `Sent`. */
  readonly stream: Hash;
  readonly status: "Waiting" | "Sent" | "Failed";
  /** Null once it is `Sent` or `Lost`. */
  readonly content: Content | null;
  readonly position: bigint | null;
  /**
   * `Unknown` if it may have landed where the user can no longer read. `Lost` if a declared loss took it after its
   * content had been purged or forgotten.
   */
  readonly failure: Refusal | "Unknown" | "Lost" | null;
  /** The `header.author` of its commit, and of no other. */
  readonly authorHash: Hash;
}

/** The outbox has given an item up. With no `item`, it was discarded, has made way, or was never added. */
export class NotSent extends Error {
  override readonly name = "NotSent";

  constructor(readonly item: Outgoing | undefined) {
    super(item ? `the outbox could not send it: ${item.failure}` : "the outbox has no such item");
  }
}

function shown({ id, stream, authorHash, status, addressed }: Item): Outgoing[] {
  const common = { id, stream, authorHash, content: addressed?.entry.content ?? null, position: null, failure: null };
  if (status.kind === "Discarded") return [];
  if (status.kind === "Waiting") return [{ ...common, status: "Waiting" }];
  if (status.kind === "Sent") return [{ ...common, status: "Sent", position: status.position }];
  return [{ ...common, status: "Failed", failure: status.kind === "Refused" ? status.refusal : status.kind }];
}

/** Lands each item once, and those of one stream in order. With a `Store` that holds across restarts too. */
export class Outbox {
  /** What the last try met, if it failed. The outbox tries again by itself. */
  problem: unknown = null;
  /** @internal */
  readonly saved = new Items(() => this.changed());
  private readonly courier: Courier;
  private readonly listeners = new Set<() => void>();
  private isTelling = false;
  private isClosed = false;
  /** A mere copy of a group sends nothing, since it does not share the original's store. */
  private isInUse = false;
  /** Ends the pause after the present round. Null while no round is under way. */
  private pause: AbortController | null = null;

  /** Use `Group.outbox`. */
  constructor(
    private readonly group: Group,
    private readonly parts: GroupParts,
  ) {
    this.courier = new Courier(group, parts, this.saved);
  }

  /** Returns once it is stored, which needs no server. If `id` is one of the last 1,024, nothing is added. */
  async add(id: string, stream: Hash, content: Content): Promise<void> {
    if (!fits(id, ID_BYTES_MAX)) throw new RangeError(`an id has at most ${ID_BYTES_MAX} bytes`);
    if (!contentFits(content)) throw new RangeError("the content is beyond the protocol's limits");
    if (takesTurn(content) || tightensHistory(content))
      throw new RangeError("that content is signed for the stream as it is now, so `write` it");
    if (!this.saved.get(id)) {
      const draft = signEntry(this.parts.user.key, this.group.id, stream, content, UNSIGNED);
      // A copy, which the caller cannot change and which is sure to load again.
      const addressed = decode(Addressed, encode(Addressed, draft));
      this.saved.add({ id, stream, addressed, authorHash: authorHash(addressed.entry) });
    }
    this.wake();
    await this.parts.keeper.persist();
  }

  async addText(id: string, stream: Hash, text: string): Promise<void> {
    return this.add(id, stream, { kind: "Message", content_type: "text/plain", body: utf8(text) });
  }

  /** Creates one circle for `id`, however often this is called, and waits for its stream. */
  async createCircle(id: string, name: string, history: Policy = "SinceJoin"): Promise<Hash> {
    await this.add(id, ZERO, { kind: "Create", name, history, profile: { name: "", home: null } });
    return (await this.landed(id)).stream;
  }

  /** Waits until the item is `Sent`, through any outage. Throws `NotSent`. */
  landed(id: string): Promise<Outgoing> {
    return new Promise((resolve, reject) => {
      const look = () => {
        const item = this.get(id);
        if (item?.status === "Waiting") return;
        stop();
        if (item?.status === "Sent") resolve(item);
        else reject(new NotSent(item));
      };
      const stop = this.onChange(look);
      look();
      this.isInUse = true;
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

  /** Has a `Failed` item that has its content wait again. One that was `Unknown` may then be there twice. */
  retry(id: string): Promise<void> {
    const item = this.saved.get(id);
    if (item?.addressed && item.status.kind !== "Waiting") this.saved.change(item, { status: { kind: "Waiting" } });
    this.wake();
    return this.parts.keeper.persist();
  }

  /** Stops sending and listing an item. Its id stays used. If it has left already, it may land for two minutes more. */
  discard(id: string): Promise<void> {
    const item = this.saved.get(id);
    if (item) this.saved.change(item, { status: { kind: "Discarded" }, addressed: null });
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

  /** Begins no more tries, so that the process can end while items wait. */
  close(): void {
    this.isClosed = true;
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
    for (let failures = 0; this.courier.hasWork && !this.isClosed; ) {
      this.pause = new AbortController();
      const waiting = this.saved.all().filter(({ status }) => status.kind === "Waiting");
      this.problem = await this.courier.round().then(
        () => null,
        (error: unknown) => error,
      );
      this.changed();
      const hasMoved = waiting.some(({ id }) => this.saved.get(id)?.status.kind !== "Waiting");
      if (hasMoved || !this.courier.hasWork) failures = 0;
      else await pause(++failures, this.pause.signal);
    }
    this.pause = null;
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
