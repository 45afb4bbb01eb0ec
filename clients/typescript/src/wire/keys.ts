// The formats of a user's certificates, and of what their home keeps for their phrase.

import { bytes, ending, type Infer, list, option, pair, reshaped, string, struct, u32, u64, variants } from "./bcs.js";
import { Hint } from "./records.js";
import { Hash, Key, RecoveryId, Signature } from "./state.js";

/** A recovery key's word that `key` signs for a user, whose first key has appointed it. */
export const Certificate = struct({
  recovery: Key,
  appointment: Signature,
  number: u32,
  key: Key,
  signature: Signature,
});
export type Certificate = Infer<typeof Certificate>;

/** Which of its author's keys has signed an entry. */
export const Signer = variants({ First: {}, Appointing: { value: RecoveryId }, Certified: { value: Certificate } });
export type Signer = Infer<typeof Signer>;

export const Note = variants({
  First: { value: Hash },
  Group: { id: Hash, hints: list(Hint) },
  Handle: { value: string },
  Home: { value: Hint },
});
export type Note = Infer<typeof Note>;

/** A note under the signing key with that number, or else under the recovery key. */
export const Sealed = struct({ number: option(u32), bytes });
export type Sealed = Infer<typeof Sealed>;

/** `version` counts their replacements. `bytes` is empty where the other side has that version. */
export const SealedMarkers = struct({ version: u64, bytes });

/** Why a vault may lack some of its user's groups. */
const Gap = variants({ Unlisted: {}, Restored: { value: u32 }, Unknown: {} });

export const Vault = reshaped(
  struct({
    user: Key,
    certificate: Certificate,
    notes: list(Sealed),
    groups: list(Hash),
    end: ending(SealedMarkers, pair(option(Gap), option(Signature))),
  }),
  ({ end: [markers, added], ...rest }) => ({
    ...rest,
    markers,
    // Format 4 had no gap, and its release marked no vault that was restored, full or left for another home.
    gap: added ? added[0] : ({ kind: "Unlisted" } as const),
    residence: added?.[1] ?? null,
  }),
  ({ markers, gap, residence, ...rest }) => ({
    ...rest,
    end: [markers, gap?.kind !== "Unlisted" || residence ? ([gap, residence] as const) : undefined] as const,
  }),
);
export type Vault = Infer<typeof Vault>;

export const Deposit = struct({ home: Key, vault: Vault });
export const Relisting = struct({ home: Key, over: Hash, vault: Vault });
/** What a `Relisting` replaces. */
export const VaultList = struct({ notes: list(Sealed), gap: option(Gap) });
export const Residence = struct({ user: Key, home: Key });
export const Recall = struct({ home: Key, recovery: Key });
export const Unregistration = struct({ user: Key, home: Key, handle: string, place: u64 });
