// One round of the outbox: find out what became of the entries that have left, sign the next, store them, send them.
//
// The store always has the only signing of an item that can still land. So a crash at any moment, or a second process,
// doubles nothing.

import { authorHash, circleOf, entryDigest } from "../../rules/entry.js";
import { LIMITS } from "../../rules/limits.js";
import { positionIn } from "../../rules/positions.js";
import type { Commit } from "../../verify/slots.js";
import type { Snapshot, StreamView } from "../../verify/snapshot.js";
import type { Addressed } from "../../wire/entries.js";
import { type Hash, ZERO } from "../../wire/state.js";
import type { Group } from "../group.js";
import { smaller } from "../progress.js";
import type { GroupParts } from "../session.js";
import { type Item, type Items, isWaiting, type Waiting } from "./items.js";
import { afterRefusal, afterSearch, batchLength, UNSIGNED } from "./rules.js";

const isSigned = ({ addressed }: Waiting) => addressed.entry.deadline !== UNSIGNED;
const isCreation = ({ addressed }: Waiting) => addressed.entry.content.kind === "Create";

export function unsigned({ stream, entry }: Addressed): Addressed {
  return { stream, entry: { ...entry, deadline: UNSIGNED, annex: { ...entry.annex, turn: null } } };
}

function byStream(items: readonly Waiting[]): Waiting[][] {
  const streams = new Set(items.map(({ stream }) => stream));
  return [...streams].map((stream) => items.filter((item) => item.stream === stream));
}

function viewOf({ streams }: Snapshot, stream: Hash | undefined): StreamView | undefined {
  return streams.find(({ state }) => state.head.stream === stream);
}

/** Waits for all, so that no round overlaps the next. */
async function all(tasks: readonly Promise<void>[]): Promise<void> {
  await Promise.allSettled(tasks);
  await Promise.all(tasks);
}

export class Courier {
  /** The directory's, when this round made sure of its streams' heads. */
  private breaks = 0;

  constructor(
    private readonly group: Group,
    private readonly parts: GroupParts,
    private readonly items: Items,
  ) {}

  get hasWork(): boolean {
    return this.hasMetLoss || this.waiting().length > 0;
  }

  private get hasMetLoss(): boolean {
    return this.items.all().some((item) => this.mayBeLost(item));
  }

  async round(): Promise<void> {
    const { group } = this;
    if (this.waiting().some(isSigned) || this.hasMetLoss) await this.review();
    const { requester, reader, keeper } = this.parts;
    this.breaks = requester.breaks;
    const isPlaced = (item: Waiting) => isCreation(item) || reader.heads.has(item.stream);
    if (!requester.time.isKnown || !this.waiting().every(isPlaced)) await group.snapshot();
    const deadline = requester.deadline();
    for (const item of this.batches().flat())
      if (!isSigned(item)) this.sign(item, Math.max(deadline, item.lastDeadline + 1));
    const ready = new Set(this.batches().flat().filter(isSigned));
    await keeper.persist();
    // What is signed for a new epoch stays here until the lost items are back ahead of it.
    if (this.hasMetLoss) return group.outbox.hasten();
    // What the merge has brought is another process's to send, or is for the next round. Nothing may overtake it.
    const front = (batch: Waiting[]) => {
      const end = batch.findIndex((item) => !ready.has(item));
      return end < 0 ? batch : batch.slice(0, end);
    };
    await all(this.batches().map((batch) => this.send(front(batch))));
    await keeper.persist();
  }

  private mayBeLost({ status }: Item): boolean {
    return status.kind === "Sent" && this.group.chain?.continues(status.record) === false;
  }

  private waiting(): Waiting[] {
    return this.items.all().filter(isWaiting);
  }

  private batches(): Waiting[][] {
    const length = (queue: Waiting[]) =>
      batchLength(queue.map(({ addressed: { entry } }) => [entry.deadline, entry.annex.turn]));
    return byStream(this.waiting()).map((queue) => queue.slice(0, Math.min(length(queue), LIMITS.entries)));
  }

  private sign(item: Waiting, deadline: number): void {
    // A loss has just set the heads aside. With none, no search could show that it has not landed.
    if (this.breaks !== this.parts.requester.breaks) return;
    const [{ id, chain }, { key }, { content, annex }] = [this.group, this.parts.user, item.addressed.entry];
    const signer = key.signerOf(content, false);
    // Nothing comes before a circle's creation, and the same bytes make the same circle again.
    const turn = isCreation(item) ? null : (chain?.epoch ?? 0);
    const entry = { ...item.addressed.entry, deadline, annex: { ...annex, turn, signer } };
    const stream = isCreation(item) ? circleOf(id, entry) : item.stream;
    const signature = key.sign(entryDigest(id, stream, entry));
    const head = this.parts.reader.heads.get(stream);
    const tenure = head && chain?.tenures[head.tenure];
    const known = tenure ? positionIn(tenure, head.position) : 0n;
    const since = item.signings > 0 ? smaller(item.since, known) : known;
    const addressed = { stream, entry: { ...entry, signature } };
    this.items.change(item, { stream, addressed, since, lastDeadline: deadline, signings: item.signings + 1 });
  }

  private async send(batch: readonly Waiting[]): Promise<void> {
    if (batch.length === 0) return;
    // If a loss comes meanwhile, the next round finds out on which side of it each commit lies.
    const record = this.group.chain?.current.record ?? ZERO;
    const results = await this.group.submit(batch.map(({ addressed }) => addressed));
    for (const [at, item] of batch.entries()) {
      const result = results[at] ?? "Unsettled";
      if (typeof result !== "string") {
        this.items.change(item, { status: { kind: "Sent", record, position: result.position }, addressed: null });
        continue;
      }
      const { deadline, annex } = item.addressed.entry;
      const step = afterRefusal(result, annex.turn !== null && annex.turn !== this.group.chain?.epoch);
      if (step === "Renew") {
        this.sign(item, deadline);
        this.group.outbox.hasten();
      } else if (step === "Sign") {
        this.items.change(item, { addressed: unsigned(item.addressed) });
      } else if (step === "Fail") {
        // Those bytes could land if the user joined.
        const addressed = result === "NotMember" ? item.addressed : unsigned(item.addressed);
        this.items.change(item, { status: { kind: "Refused", refusal: result }, addressed });
      }
    }
  }

  private async review(): Promise<void> {
    await this.parts.keeper.persist();
    const { directory } = this.parts;
    const { breaks } = directory;
    const snapshot = await this.group.snapshot();
    // A snapshot from before a loss says nothing of what is there now.
    if (breaks !== directory.breaks) return this.review();
    this.takeBackLost(snapshot);
    await all(byStream(this.waiting().filter(isSigned)).map((queue) => this.search(queue, snapshot)));
  }

  private takeBackLost(snapshot: Snapshot): void {
    const [{ chain }, { losses }] = [this.group, this.parts.requester];
    if (!chain) return;
    const lost = new Set(losses.lost(chain).map(({ addressed }) => authorHash(addressed.entry)));
    // They stay there until they have landed again, since another process may undo this change.
    const kept = new Map(losses.saved().own.map(({ addressed }) => [authorHash(addressed.entry), addressed]));
    for (const item of this.items.all()) {
      const [{ status, stream }, addressed] = [item, kept.get(item.authorHash)];
      if (status.kind !== "Sent" || !this.mayBeLost(item)) continue;
      const survives = viewOf(snapshot, stream)?.numbering.has(status.position) ?? !lost.has(item.authorHash);
      if (survives && chain.has(status.record))
        this.items.change(item, { status: { ...status, record: chain.current.record } });
      else
        this.items.change(item, addressed ? { status: { kind: "Waiting" }, addressed } : { status: { kind: "Lost" } });
    }
  }

  private async search(queue: readonly Waiting[], snapshot: Snapshot): Promise<void> {
    const view = viewOf(snapshot, queue[0]?.stream);
    const found = view ? await this.commitsOf(queue, view) : new Map<Hash, Commit>();
    // Leaving and coming back meanwhile would have hidden pages without a word.
    const after = view && (await this.group.read(view.state.head.stream, { kind: "From", start: 0n, count: 0 }));
    for (const item of queue) {
      const commit = found.get(item.authorHash);
      const record = commit && this.group.chain?.tenures[commit.header.tenure]?.record;
      if (record) {
        const { stream, entry, position, header } = commit;
        if (entry) this.parts.requester.losses.noteOwn(record, position, header.time, item.addressed);
        this.items.change(item, { stream, status: { kind: "Sent", record, position }, addressed: null });
        continue;
      }
      const isWhole = after ? after.numbering.position(after.member.floor) <= item.since : isCreation(item);
      const step = afterSearch(item.addressed.entry.deadline, snapshot.statement.value.time, isWhole);
      if (step === "Keep") continue;
      const status = step === "Fail" ? ({ kind: "Unknown" } as const) : item.status;
      this.items.change(item, { status, addressed: unsigned(item.addressed) });
    }
  }

  /** By their author hashes. */
  private async commitsOf(queue: readonly Waiting[], { state }: StreamView): Promise<Map<Hash, Commit>> {
    const entries = queue.map(({ addressed }) => addressed.entry);
    const [wanted, found] = [new Set(queue.map((item) => item.authorHash)), new Map<Hash, Commit>()];
    const latest = Math.max(...entries.map(({ deadline }) => deadline));
    const pages = entries.every(({ content }) => content.kind === "Message") ? "messages" : "pages";
    for await (const page of this.group[pages](state.head.stream, queue.map(({ since }) => since).reduce(smaller))) {
      for (const commit of page) if (wanted.has(commit.header.author)) found.set(commit.header.author, commit);
      if (found.size === wanted.size || page.some(({ header }) => header.time > latest)) break;
    }
    return found;
  }
}
