// Committing lost writes again: one that the user names, and their removals ahead of anything else.

import type { Receipt } from "../verify/statement.js";
import type { Courier } from "./courier/courier.js";
import { Scope } from "./courier/scope.js";
import { errorForEntry, NotMember, OutcomeUnknown, OverQuota, Refused, Unreachable } from "./errors.js";
import { followsRemovals } from "./record/decisions.js";
import type { Lost } from "./record/fates.js";
import { DISCARDED, type Item, meant } from "./record/item.js";
import type { GroupParts } from "./session.js";
import { never } from "./timing.js";

/** Rounds in a row that settle no item. One may bring the time, one an epoch, one a turn and one a numbering. */
const IDLE_ROUNDS_MAX = 5;

export class Repeats {
  readonly removals: Scope;
  /** All who need the removals back at once share this. */
  private restoring: Promise<unknown> | null = null;
  private last: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly parts: GroupParts,
    private readonly courier: Courier,
  ) {
    this.removals = new Scope(parts.requester, "Removals");
  }

  /**
   * Has each lost removal be due again that was refused for want of what is now back: the user's place or role, or the
   * member to put out. Only a read can tell, and they are few.
   */
  async reviveRemovals(): Promise<void> {
    const { fates, record, userKey } = this.parts.requester;
    const targetOf = (item: Item) => {
      const [{ status }, content] = [item, meant(item)];
      return status.kind === "Refused" && status.refusal === "NoSuchTarget" && content?.kind === "Kick"
        ? content.user
        : userKey;
    };
    for (const [stream, items] of fates.thwarted()) {
      const users = [...new Set([userKey, ...items.map(targetOf)])];
      const rows = await this.parts.reader.members(stream, users, never()).catch((error: unknown) => {
        // Otherwise no removal could land there, and one stream holds up no other.
        if (error instanceof Unreachable) throw error;
      });
      const role = rows?.get(userKey)?.role;
      for (const item of items.filter((it) => role && rows?.has(targetOf(it))))
        if (role !== "Member" || meant(item)?.kind === "Retract") record.change(item, { judged: null });
    }
  }

  /** Repeats the user's lost removals. Null if there are none. */
  restoreRemovals(): Promise<unknown> | null {
    if (this.removals.work() === 0) return null;
    this.restoring ??= this.runRounds(this.removals, false).finally(() => {
      this.restoring = null;
    });
    return this.restoring;
  }

  dismiss(lost: Lost): void {
    const item = this.listed(lost);
    if (item) this.parts.requester.record.change(item, DISCARDED);
  }

  /** In the order of the calls. */
  repeat(lost: Lost): Promise<Receipt | null> {
    const repeated = this.last.then(() => this.repeatNow(lost));
    this.last = repeated.catch(() => {});
    return repeated;
  }

  private listed({ addressed, position }: Lost): Item | undefined {
    const { fates } = this.parts.requester;
    const item = fates.at(addressed.stream, position);
    return item && fates.listed(item) ? item : undefined;
  }

  private async repeatNow(lost: Lost): Promise<Receipt | null> {
    const { keeper, requester, reader, directory } = this.parts;
    // Another process may have repeated it.
    await keeper.persist();
    const [{ record }, listed] = [requester, this.listed(lost)];
    if (!listed) return null;
    record.change(listed, {
      status: { kind: "Waiting" },
      judged: requester.chain?.current.record ?? null,
      isTold: false,
    });
    const receipt = await this.runRounds(new Scope(requester, listed), followsRemovals(lost.addressed.entry.content));
    const item = record.latest(listed);
    if (!item || item.status.kind === "Sent" || item.status.kind === "Discarded") return receipt;
    if (this.isNeedless(item)) {
      record.change(item, { isTold: true });
      return null;
    }
    if (item.status.kind === "Refused") throw errorForEntry(lost.addressed, item.status.refusal);
    if (item.status.kind === "OverQuota") throw new OverQuota(item.status.quota);
    const shown = (await reader.probe(never())).streams.map(({ state }) => state.head.stream);
    if (!shown.includes(item.stream)) throw shown.includes(directory.group) ? new Refused("NoAccess") : new NotMember();
    throw new OutcomeUnknown([item.addressed ?? lost.addressed], new Refused("DeadlinePassed"));
  }

  /** Whether a repeat that did not land leaves the stream as the user wanted it. */
  private isNeedless({ status, addressed, stream, number }: Item): boolean {
    if (status.kind !== "Refused" || !addressed) return status.kind === "Lost";
    if (status.refusal !== "NoSuchTarget") return status.refusal === "AlreadyMember";
    const own = addressed.entry.content;
    // If the join, the ban or the invite was another's, they may yet repeat it.
    return this.parts.requester.record.all().some((it) => {
      const other = it.stream === stream ? meant(it) : null;
      if (own.kind === "Kick") return other?.kind === "Unban" && other.user === own.user && number < it.number;
      if (own.kind === "Unban") return other?.kind === "Kick" && other.user === own.user && it.number < number;
      const made = other?.kind === "Offer" ? other.user : other?.kind === "Invite" && other.key;
      return own.kind === "Revoke" && made === own.key;
    });
  }

  /** Until none of `scope` waits. Gives the last round's last receipt. */
  private async runRounds(scope: Scope, isBehindRemovals: boolean): Promise<Receipt | null> {
    let receipt: Receipt | undefined;
    for (let [before, idleRounds] = [scope.work(), 0]; before > 0; before = scope.work()) {
      if (isBehindRemovals) await this.restoreRemovals();
      receipt = (await this.courier.round(scope)).at(-1);
      idleRounds = scope.work() < before ? 0 : idleRounds + 1;
      if (idleRounds > IDLE_ROUNDS_MAX) throw new Unreachable([new Error("the authority gives no final verdict")]);
    }
    this.parts.hastenOutbox();
    return receipt ?? null;
  }
}
