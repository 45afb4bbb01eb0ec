// The user's keys in one group.

import { hash } from "../rules/hashes.js";
import type { Snapshot } from "../verify/snapshot.js";
import { RECORD_VERSION } from "../wire/state.js";
import { Refused } from "./errors.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";
import { never, race } from "./timing.js";

/** How long a step is waited for, if the caller can do without it. */
export const SPARE_STEP_MS = 2000;

/** If the user owns the group, makes their recovery key the one that signs in its chain. */
async function protectOwnership({ user, directory }: GroupParts): Promise<void> {
  const { key, timeLimitMs } = user;
  const [value, link, { group }] = [key.certificate?.recovery, directory.authority, directory];
  if (!value || !link || !user.protectsOwnership || directory.chain?.provisions.owner_key === value) return;
  const latest = await soleCall(link, { kind: "Chain", group, ...directory.held }, "Chain", timeLimitMs);
  const chain = directory.learn(latest.value, link.server);
  if (chain.provisions.owner_key !== key.public) return;
  const change = { kind: "OwnerKey", value } as const;
  const amendment = key.first.signed(hash.amendment, { version: RECORD_VERSION, group, previous: chain.last, change });
  const amended = await soleCall(link, { kind: "Amend", value: amendment }, "Chain", timeLimitMs);
  if (directory.learn(amended.value, link.server).provisions.owner_key === key.public) throw new Refused("StaleChain");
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
