// The formats of a user's certificates, and of what their home keeps for their phrase.

import { bytes, type Infer, list, option, reshaped, string, struct, u32, u64, variants } from "./bcs.js";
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
export const Gap = variants({ Unlisted: {}, Restored: { value: u32 }, Unknown: {}, Unfollowed: {} });
export type Gap = Infer<typeof Gap>;

/** A recovery key's word on which server, if any, is its user's home. The highest serial counts. */
export const Residence = struct({ serial: u64, home: option(Hint), signature: Signature });
export type Residence = Infer<typeof Residence>;

/** What a bound id is made of. */
export const Binding = struct({ base: Key, recovery: Key, namer: Key });
export type Binding = Infer<typeof Binding>;

/** Shows an authority which home to ask about the key of a user with a bound id. */
export const HomeProof = struct({ binding: Binding, home: option(Hint), signature: Signature });
export type HomeProof = Infer<typeof HomeProof>;

const [markers, gap] = [option(SealedMarkers), option(Gap)];

export const Vault = reshaped(
  struct({
    user: Key,
    certificate: Certificate,
    notes: list(Sealed),
    /** Groups whose authorities have told the home of a join. A relisting names those that it may forget. */
    joined: list(Hash),
    end: variants({
      Absent: {},
      Present: { markers: SealedMarkers },
      Extended: { markers, gap, unused: option(Signature) },
      Resident: { markers, gap, residence: Residence },
    }),
  }),
  ({ user, certificate, notes, joined, end }) => ({
    user,
    certificate,
    notes,
    joined,
    markers: "markers" in end ? end.markers : null,
    // Format 4 had no gap, and its release marked no vault that was restored, full or left for another home.
    gap: "gap" in end ? end.gap : ({ kind: "Unlisted" } as Gap),
    residence: "residence" in end ? end.residence : null,
  }),
  ({ markers, gap, residence, ...rest }) => ({
    ...rest,
    end: residence
      ? { kind: "Resident" as const, markers, gap, residence }
      : { kind: "Extended" as const, markers, gap, unused: null },
  }),
);
export type Vault = Infer<typeof Vault>;

/** The home tells the `untold` former ones of the vault's residence. */
export const Deposit = struct({ home: Key, vault: Vault, untold: list(Hint) });
export const Relisting = struct({ home: Key, over: Hash, vault: Vault });
/** What a `Relisting` replaces. */
export const VaultList = struct({ notes: list(Sealed), gap: option(Gap) });
export const Recall = struct({ home: Key, recovery: Key });
export const Unregistration = struct({ user: Key, home: Key, handle: string, place: u64 });
