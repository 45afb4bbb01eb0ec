// An owner's calls. Those that add to the chain take a keyring that is `unlocked`, once the recovery key signs there.

import { hash } from "../rules/hashes.js";
import type { Tenure } from "../verify/chain.js";
import type { Receipt } from "../verify/statement.js";
import type { Content } from "../wire/entries.js";
import type { Hash, Key } from "../wire/state.js";
import { MemberCalls } from "./calls.js";
import { handOff } from "./handoff.js";
import { protectOwnership } from "./keys.js";
import { chainToExtend, latest, type Named, nextRecord, ownerKey, spreadChain } from "./orders.js";
import { finishHandoff } from "./parcels.js";
import { reopen, setStandingOrder } from "./reopen.js";
import { type Branch, branches, settle } from "./settle.js";
import { dismissStandbyRiskingFork, rescue, type Standby, setStandby, signRescueAhead, standby } from "./standby.js";

export abstract class OwnerCalls extends MemberCalls {
  /**
   * Hands the group to `target`, and returns once that serves it, which takes as long as the copy. The client must reach
   * `target`, which takes no copy that lacks a commit that this client has verified. If it governs already, its key is renewed.
   * For `without`, see `CirclesMissing`.
   */
  handOff(target: Named, without: readonly string[] = []): Promise<Tenure> {
    return handOff(this.parts, target, "NewTenure", without);
  }

  /** A `handOff` that can be repeated: if `target` governs already, it gives that tenure. */
  moveTo(target: Named, without: readonly string[] = []): Promise<Tenure> {
    return handOff(this.parts, target, "Move", without);
  }

  /** As `moveTo`, even if the copy lacks commits that this client has verified. Readers who hold those report a fork. */
  moveDespiteLoss(target: Named): Promise<Tenure> {
    return handOff(this.parts, target, "MoveDespiteLoss");
  }

  /** Finishes a handoff whose source has released the group and cannot reach `target`. `moveTo` does so by itself. */
  finishHandoff(target: Named): Promise<boolean> {
    return finishHandoff(this.parts, target);
  }

  /** Steps down to moderator in `stream`, and makes `user` its owner. */
  async passOwnership(stream: Hash, user: Key): Promise<Receipt> {
    const passing = async (): Promise<Content> => {
      const chain = stream === this.id ? await chainToExtend(this.parts, (await latest(this.parts)).chain) : null;
      const record =
        chain && ownerKey(this.parts.user, chain).signed(hash.ownerChange, { ...nextRecord(chain), owner: user });
      return { kind: "PassOwnership", user, record };
    };
    const receipt = await this.writer.writeOnceKnown(stream, passing());
    // The change is saved, whoever else hears of it.
    if (stream === this.id && (await latest(this.parts).catch(() => null))) await spreadChain(this.parts);
    return receipt;
  }

  /** Makes the user's recovery key the one that signs in the chain. `found` and each new session do so by themselves. */
  protectOwnership(): Promise<void> {
    return protectOwnership(this.parts);
  }

  /** Makes `server` the standby, which **reads every circle**, or dismisses the standby. Throws `Declined` if it will not. */
  setStandby(server: Named | null): Promise<void> {
    return setStandby(this.parts, server);
  }

  /** Asks the standby, if there is one, how far behind it is. A new owner should call this until it succeeds. A browser must name it. */
  standby(server?: Named): Promise<Standby | null> {
    return standby(this.parts, server);
  }

  /** Has the group go on from its standby's copy, by a declared loss. While the authority works, `moveTo` loses nothing. */
  rescue(server?: Named): Promise<Tenure> {
    return rescue(this.parts, server);
  }

  /** The same where that throws `Stopped`. **If the authority still runs, the group then has two histories.** */
  rescueRiskingFork(server?: Named): Promise<Tenure> {
    return rescue(this.parts, server, true);
  }

  /** Lets the standby's operator rescue the group at any time, until it is dismissed or the owner or her key changes. */
  signRescueAhead(server?: Named): Promise<void> {
    return signRescueAhead(this.parts, server);
  }

  /** Dismisses the standby though it and the witness are silent. **If it has rescued the group, that then has two histories.** */
  dismissStandbyRiskingFork(): Promise<void> {
    return dismissStandbyRiskingFork(this.parts);
  }

  /** Has a stopped group go on from the copy that `server` holds, by default its last. One that is served is left alone. */
  reopen(server?: Named): Promise<Tenure> {
    return reopen(this.parts, server);
  }

  /** The same where that throws `Stopped`, as at a handoff's target. **If the group is still served, it then has two histories.** */
  reopenRiskingFork(server?: Named): Promise<Tenure> {
    return reopen(this.parts, server, true);
  }

  /** The branches that any server shows of the group's chain, other than those that have lost. More than one need `settle`. */
  branches(): Promise<Branch[]> {
    return branches(this.parts);
  }

  /** Has the group go on along the branch of `server`. **What was written on the others is lost.** Safe to repeat. */
  settle(server: Named): Promise<Tenure> {
    return settle(this.parts, server);
  }

  /** Gives or withdraws the order by which the group's server can declare a loss without the owner. New groups have it. */
  setStandingOrder(isGiven: boolean): Promise<void> {
    return setStandingOrder(this.parts, isGiven);
  }
}
