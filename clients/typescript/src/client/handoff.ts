// Ordering a handoff, and waiting for its end. Only the chain says that one has succeeded.

import { hash } from "../rules/hashes.js";
import type { Chain, Tenure } from "../verify/chain.js";
import { verifyOrdered } from "../verify/orders.js";
import type { HandoffOutcome } from "../wire/frames.js";
import type { Hint } from "../wire/records.js";
import type { MandateTerms, Operation } from "../wire/requests.js";
import { ZERO } from "../wire/state.js";
import { Declined, Forked, isDeclined, PartlyDone, Refused, Unreachable } from "./errors.js";
import { runErrand } from "./link.js";
import { bareTerms, pinned } from "./mandate.js";
import { chainToExtend, knownChain, latest, linkTo, type Named, nextRecord, ownerKey } from "./orders.js";
import { onceFinished, SERVERS_WAIT_MS, seeThrough, untilServed } from "./parcels.js";
import { isAboutTime } from "./requester.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";
import { never, race, within } from "./timing.js";

const OUTCOMES: Record<HandoffOutcome["kind"], string> = {
  Declined: "the target server declined the group",
  Stalled: "the target server could not be reached, or stalled",
  CopyFailed: "the target server's copy did not verify",
  Incompatible: "the target server speaks another wire version than the group's authority",
  NoRoom: "the target server has no room for the group",
  Clocks: "the servers' clocks rule it out",
};

/** The attempt was abandoned, and the authority is unchanged. */
export class HandoffFailed extends Error {
  override readonly name = "HandoffFailed";

  constructor(readonly outcome: HandoffOutcome) {
    super(`the handoff was abandoned: ${OUTCOMES[outcome.kind]}; check with the target's operator and order it again`);
  }
}

/** The authority may have the order, and has signed no outcome. `moveTo` waits for it again. */
export class HandoffUnknown extends Error {
  override readonly name = "HandoffUnknown";

  constructor(cause: unknown) {
    super("the handoff may or may not go on; order it again, or see who governs", { cause });
  }
}

export type Wish = "NewTenure" | "Move" | "MoveDespiteLoss";

export async function handOff(
  parts: GroupParts,
  target: Named,
  wish: Wish,
  without: readonly string[] = [],
): Promise<Tenure> {
  const { chain, homes } = await onceFinished(parts, target, () => latest(parts));
  const isThere = chain.current.server === target.server && wish !== "NewTenure";
  let tenure = chain.current;
  if (isThere) await confirmStay(parts, chain, target);
  else {
    const bare = bareTerms(parts.user, homes);
    const mayLack = (circle: string) => chain.current.server === target.server || without.includes(circle);
    const terms = wish === "MoveDespiteLoss" ? bare : await pinned(parts, bare, chain.current.number, mayLack);
    tenure = await new Order(parts, await chainToExtend(parts, chain), target).carryOut(terms);
  }
  parts.directory.expect(0, [target]);
  const failure = untilServed(parts, tenure.number, target).then(
    () => false as const,
    (error: Error) => error,
  );
  // The record cannot be taken back, whether or not its server answers. Telling of it must not lengthen a wait in vain.
  const isLate = (await within(failure, parts.user.timeLimitMs - SERVERS_WAIT_MS, never())) === null;
  const [error] = await Promise.all([failure, endorse(parts, homes)]);
  if (error) throw isThere || error instanceof Forked ? error : new PartlyDone(error);
  // Only now is the new server's card known.
  if (isLate) await endorse(parts, homes);
  return tenure;
}

/** Refused if the authority, which is at `hint`, is handing the group to another. */
export async function confirmStay(parts: GroupParts, chain: Chain, hint: Hint): Promise<void> {
  // No signature holds under that key, so this order can never become a record.
  await new Order(parts, chain, hint, ZERO).ask(null, never());
}

/** The owner's order for the tenure after the last of `chain`. */
class Order {
  private readonly tenure: number;
  private readonly order: Extract<Operation, { kind: "HandOff" }>["order"];

  constructor(
    private readonly parts: GroupParts,
    private readonly chain: Chain,
    private readonly target: Named,
    server = target.server,
  ) {
    this.tenure = chain.tenures.length;
    this.order = ownerKey(parts.user, chain).signed(hash.order, { ...nextRecord(chain), tenure: this.tenure, server });
  }

  /** The new tenure, once the chain has it. */
  async carryOut(terms: MandateTerms): Promise<Tenure> {
    const failure = await this.attempt(terms).catch((error: unknown) => error);
    const next = this.parts.directory.chain?.tenures[this.tenure];
    if (next?.server !== this.target.server) throw failure ?? new Refused("StaleChain");
    // A rescue came first, and may have lost commits.
    if (next.copied !== null) throw new Refused("StaleChain");
    return next;
  }

  /** With no `attempt` it begins nothing, and gives the number to name. With one it throws, at the latest when the tenure ends. */
  async ask(attempt: bigint | null, signal: AbortSignal, troubled = () => {}): Promise<bigint> {
    const [{ directory, requester }, { order, target }] = [this.parts, this];
    const operation = (): Operation => {
      if (directory.tenure >= this.tenure) throw new Refused("StaleChain");
      return { kind: "HandOff", order, target, attempt };
    };
    const { value, hangUp } = await requester.ask(operation, verifyOrdered, { signal, kind: "Direct", troubled });
    hangUp();
    const { verdict } = value.answer;
    if (verdict.kind === "Handoff") throw new HandoffFailed(verdict.value);
    return verdict.value;
  }

  /** Begins an attempt, or finds one under way, and waits for its end. */
  private async attempt(terms: MandateTerms): Promise<unknown> {
    const { parts, chain, target, tenure } = this;
    const attempt = await this.ask(null, never());
    if (target.server === chain.current.server) return this.outcomeOf(attempt, never());
    // Whatever comes of the mandate, the source is asked: the attempt may be under way already.
    const untaken = await this.mandate(attempt, terms);
    if (!untaken) parts.directory.expect(0, [target]);
    try {
      const ends = (signal: AbortSignal) => [
        this.outcomeOf(attempt, signal),
        seeThrough(parts, tenure, target, signal),
      ];
      return await race(ends, Infinity, never());
    } catch (error) {
      if (parts.directory.tenure >= tenure || !isVerdict(error)) throw error;
      if (!untaken) await this.mandate(attempt, null);
      // The source only hears that the target has no mandate.
      else if (error instanceof HandoffFailed && error.outcome.kind === "Declined") {
        if (isDeclined(untaken, "Full")) throw new HandoffFailed({ kind: "NoRoom" });
        if (!(untaken instanceof Declined)) throw new HandoffFailed({ kind: "Stalled" });
      }
      throw error;
    }
  }

  /** Gives the target the owner's own word, or with no `terms` withdraws it. The result is why it was not taken. */
  private mandate(attempt: bigint, terms: MandateTerms | null): Promise<unknown> {
    const { parts, chain, target } = this;
    const mandate = { server: target.server, group: chain.group, records: chain.records, attempt, terms };
    const value = ownerKey(parts.user, chain).signed(hash.mandate, mandate);
    return soleCall(linkTo(parts, target), { kind: "Mandate", value }, "Done", parts.user.timeLimitMs).then(
      () => null,
      (error: unknown) => error,
    );
  }

  private async outcomeOf(attempt: bigint, signal: AbortSignal): Promise<unknown> {
    try {
      return await race((signal) => [this.keepAsking(attempt, signal)], Infinity, signal);
    } catch (error) {
      throw isVerdict(error) || error instanceof Forked ? error : new HandoffUnknown(error);
    }
  }

  /**
   * The copy may take any time, so the question is repeated while the source answers a smaller one. That is asked at the
   * first trouble, so that its time limit counts from then.
   */
  private keepAsking(attempt: bigint, signal: AbortSignal): Promise<never> {
    let smaller: Promise<unknown> | null = null;
    const probe = () => {
      smaller ??= this.ask(null, signal).finally(() => {
        smaller = null;
      });
      return smaller;
    };
    return new Promise((_, reject) => {
      // The verdict that counts is the one on the attempt.
      const troubled = () => void probe().catch((error: unknown) => isVerdict(error) || reject(error));
      const repeat = async () => {
        for (;;)
          await this.ask(attempt, signal, troubled).catch((error: unknown) => {
            if (error instanceof Unreachable) return probe();
            throw error;
          });
      };
      repeat().catch(reject);
    });
  }
}

/** Whether it is the authority's signed word that an order has come to nothing. */
function isVerdict(error: unknown): boolean {
  return error instanceof HandoffFailed || (error instanceof Refused && !isAboutTime(error.refusal));
}

/** Tells every server known of the chain. The new authority tells only the homes whose cards the source has passed on. */
async function endorse(parts: GroupParts, homes: readonly Hint[]): Promise<void> {
  const [{ user, directory }, chain] = [parts, await knownChain(parts)];
  if (chain.owner !== user.key.public) return;
  const all = [...directory.sourceLinks(), ...homes.map((it) => linkTo(parts, it)), ...(user.home ? [user.home] : [])];
  const links = new Map(all.map((link) => [link.server, link]));
  links.delete(chain.current.server);
  const told = [...links].map(([server, link]) => {
    const value = ownerKey(user, chain).signed(hash.endorsement, {
      server,
      group: chain.group,
      chain: directory.known,
    });
    return runErrand(({ signal }) => link.call({ kind: "Endorse", value }, { signal }), SERVERS_WAIT_MS, never());
  });
  await Promise.all(told);
}
