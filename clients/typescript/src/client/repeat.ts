// Committing a lost write again, by its user's wish.

import { authorHash } from "../rules/entry.js";
import type { Receipt } from "../verify/statement.js";
import { Scope } from "./courier/scope.js";
import { errorForEntry, LostRemovals, NotMember, OutcomeUnknown, OverQuota, Refused } from "./errors.js";
import type { Lost } from "./record/fates.js";
import { DISCARDED, type Item } from "./record/item.js";
import type { GroupParts } from "./session.js";
import { never } from "./timing.js";

export class Repeats {
  private last: Promise<unknown> = Promise.resolve();

  constructor(private readonly parts: GroupParts) {}

  dismiss(lost: Lost): void {
    const item = this.listed(lost);
    if (item) this.parts.requester.record.change(item, DISCARDED);
    this.parts.hastenOutbox();
  }

  /** In the order of the calls. */
  repeat(lost: Lost): Promise<Receipt | null> {
    const repeated = this.last.then(() => this.repeatNow(lost));
    this.last = repeated.catch(() => {});
    return repeated;
  }

  private listed({ addressed }: Lost): Item | undefined {
    const { fates, record } = this.parts.requester;
    const item = record.find(authorHash(addressed.entry));
    return item && fates.listed(item) ? item : undefined;
  }

  private async repeatNow(lost: Lost): Promise<Receipt | null> {
    const { keeper, requester, reader, directory, courier, erasures } = this.parts;
    // Another process may have repeated it.
    await keeper.persist();
    await erasures.repeat();
    const [{ record }, listed] = [requester, this.listed(lost)];
    if (!listed) return null;
    record.change(listed, requester.fates.judging("Waiting"));
    const receipt = await courier.rounds(new Scope(requester, listed)).catch((error: unknown) => {
      // It has not left, and is the user's to ask for again.
      if (error instanceof LostRemovals) record.change(record.latest(listed) ?? listed, { status: listed.status });
      throw error;
    });
    const item = record.latest(listed);
    if (!item || item.status.kind === "Sent" || item.status.kind === "Discarded") return receipt;
    if (item.status.kind === "Lost" || (item.status.kind === "Refused" && item.status.refusal === "AlreadyMember")) {
      record.change(item, { isTold: true });
      return null;
    }
    if (item.status.kind === "Refused") throw errorForEntry(lost.addressed, item.status.refusal);
    if (item.status.kind === "OverQuota") throw new OverQuota(item.status.quota);
    const shown = (await reader.probe(never())).streams.map(({ state }) => state.head.stream);
    if (!shown.includes(item.stream)) throw shown.includes(directory.group) ? new Refused("NoAccess") : new NotMember();
    throw new OutcomeUnknown([item.addressed ?? lost.addressed], new Refused("DeadlinePassed"));
  }
}
