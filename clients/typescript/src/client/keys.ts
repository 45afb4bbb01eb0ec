// The user's keys in one group.

import type { Snapshot } from "../verify/snapshot.js";
import type { Content } from "../wire/entries.js";
import type { Hash } from "../wire/state.js";
import { Blocked, OutcomeUnknown, OverQuota, Refused } from "./errors.js";
import { amend, chainAt } from "./orders.js";
import type { GroupParts } from "./session.js";
import { never, race } from "./timing.js";

/** How long a step is waited for, if the caller can do without it. */
export const SPARE_STEP_MS = 2000;

/** If the user owns the group, makes their recovery key the one that signs in its chain. */
export async function protectOwnership(parts: GroupParts): Promise<void> {
  const { user, directory } = parts;
  const [value, link] = [user.key.certificate?.recovery, directory.authority];
  if (!value || !link || !user.protectsOwnership || directory.chain?.provisions.owner_key === value) return;
  const chain = await chainAt(parts, link);
  if (chain.provisions.owner_key !== user.key.public) return;
  const amended = await amend(parts, chain, { kind: "OwnerKey", value });
  if (amended.provisions.owner_key === user.key.public) throw new Refused("StaleChain");
}

/** Supplies what `snapshot` shows to be missing, as after a loss or a change of owner. */
export async function supplyKeys(parts: GroupParts, { streams: [wide] }: Snapshot): Promise<void> {
  if (!wide || !parts.user.key.certificate) return;
  if (wide.member.keys.recovery === null) await parts.requester.presentKey({ signal: never() });
  if (wide.member.role === "Owner") await protectOwnership(parts);
}

/** The same. What fails holds nothing else up, and is tried again when the next session begins. */
export async function keepKeys(parts: GroupParts, snapshot: Snapshot): Promise<void> {
  if (parts.user.key.certificate)
    await race(() => [supplyKeys(parts, snapshot).catch(() => {})], SPARE_STEP_MS, never());
}

/** What an announcement needs of a `Group`. */
interface Announced {
  readonly id: Hash;
  readonly outbox: { hasten(): void };
  write(stream: Hash, content: Content): Promise<unknown>;
  snapshot(): Promise<Snapshot>;
}

/** See `Group.announceKeys`. */
export async function announceKeys(parts: GroupParts, group: Announced, namesHome: boolean): Promise<void> {
  const { key, home, timeLimitMs } = parts.user;
  const shown = await parts.requester.presentKey({ signal: never(), limitMs: timeLimitMs }).catch((error: unknown) => {
    if (!(error instanceof Blocked && error.block.what === "DeletedGroup")) throw error;
  });
  if (shown && shown.later !== null) throw new Refused("WrongKey");
  // Another home that the group names is the user's later word.
  if (!shown || (!shown.mayRead && !namesHome)) return;
  // A new key leaves a bound id's home, which is a thief's if the keys were stolen while it had none.
  const [value, isDue] = [home?.server ?? null, namesHome && key.credential && (home || key.isBound)];
  const setHome = () => isDue && group.write(group.id, { kind: "SetHome", value });
  try {
    if (!shown.mayRead) await setHome();
    const snapshot = await group.snapshot();
    const [wide] = snapshot.streams;
    if (wide && wide.member.profile.home !== value) await setHome();
    group.outbox.hasten();
    await supplyKeys(parts, snapshot);
  } catch (error) {
    // The key is taken. A block or a quota holds up only the rest.
    const cause = error instanceof OutcomeUnknown ? error.cause : error;
    if (!(cause instanceof Blocked || (cause instanceof OverQuota && !key.isBound))) throw error;
  }
}
