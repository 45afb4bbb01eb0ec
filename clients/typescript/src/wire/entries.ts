// The formats of what a stream holds.

import { check } from "../lie.js";
import {
  bool,
  bytes,
  type Codec,
  choice,
  type Infer,
  joined,
  list,
  option,
  reshaped,
  string,
  struct,
  u8,
  u32,
  u64,
  variants,
} from "./bcs.js";
import { type Extended, Extension, Extensions, Present } from "./extensions.js";
import { Certificate, Residence, Signer } from "./keys.js";
import { Index, Position } from "./numbers.js";
import { Contact, Hint, OwnerChange } from "./records.js";
import {
  Closing,
  Cover,
  FORMAT_3,
  Hash,
  InviteTerms,
  Key,
  Policy,
  Profile,
  Role,
  RootChange,
  Roots,
  Salt,
  Signature,
  signed,
} from "./state.js";

export const Rule = variants({
  ReadOnly: { value: bool },
  SlowS: { value: u32 },
  NoCircles: { value: bool },
  Guarded: { value: bool },
  Heir: { value: option(Key) },
  Closed: { value: bool },
  Locked: { value: bool },
  Previewed: { value: bool },
});
export type Rule = Infer<typeof Rule>;

export const Setting = variants({
  Name: { value: string },
  Topic: { value: string },
  History: { value: Policy },
  RetentionS: { value: option(u32) },
  KeysOpen: { value: bool },
  Key: { name: string, value: option(bytes) },
  Rule: { value: Rule },
  Later: { value: Extension },
});
export type Setting = Infer<typeof Setting>;

export const ChannelChange = variants({
  Create: { name: string, history: Policy },
  Rename: { channel: Hash, name: string },
  Archive: { channel: Hash, is_archived: bool },
});

export const Content = variants({
  Message: { content_type: string, body: bytes },
  Create: { name: string, history: Policy, profile: Profile },
  Join: { invite: Key, proof: Signature, profile: Profile },
  Add: { user: Key },
  Leave: {},
  Kick: { user: Key },
  Ban: { user: Key },
  Unban: { user: Key },
  SetRole: { user: Key, role: Role },
  SetProfile: { value: Profile },
  Set: { value: Setting },
  Invite: { key: Key, terms: InviteTerms },
  Revoke: { key: Key },
  Retract: { position: Position, salt_hash: Hash },
  Purge: { ranges: list(struct({ start: Position, end: Position })) },
  PassOwnership: { user: Key, record: option(signed(OwnerChange)) },
  Removal: { user: Key },
  Expire: { before: Position, retention_s: u32 },
  Seal: { position: Index, previous: Hash, server: Key },
  HandoffAborted: { server: Key },
  Upgrade: {},
  Offer: { user: Key },
  Accept: {},
  Decline: {},
  Close: { value: Closing },
  Home: { home: Key, contacts: list(Contact, 4) },
  SetName: { value: string },
  SetHome: { value: option(Key) },
  Loss: { tenure: u32, first_lost: Position, owner: option(struct({ user: Key, is_admitted: bool })) },
  Certify: { user: Key, certificate: Certificate },
  PauseInvite: { key: Key, is_paused: bool },
  RateInvite: { key: Key, per_minute: option(u32) },
  Standby: { value: option(Hint) },
  Missing: { ranges: list(struct({ start: Position, end: Position })) },
  CertifyAtHome: { user: Key, certificate: Certificate },
  Channel: { value: ChannelChange },
  BeginChannel: { value: Policy },
  Rehome: { user: Key, recovery: Key, residence: Residence },
  Later: { value: Extension },
  Timeout: { user: Key, for_s: u32 },
  KeepInvite: { key: Key, is_lasting: bool },
  Jump: { position: Position },
});
export type Content = Infer<typeof Content>;

/** What format 3 adds to an entry. Earlier formats encode none, and read as having `NO_ANNEX`. */
export const Annex = reshaped(
  struct({
    end: variants({
      Absent: {},
      Present: { turn: u32 },
      Extended: { turn: option(u32), extensions: Present },
      Pass: { turn: option(u32), pass: u32, extensions: Extensions },
    }),
    covers: list(option(Cover), 2),
    signer: Signer,
  }),
  ({ end, covers, signer }) => {
    const later: Extended = "extensions" in end && end.extensions.length > 0 ? { extensions: end.extensions } : {};
    return { turn: "turn" in end ? end.turn : null, covers, signer, pass: "pass" in end ? end.pass : null, ...later };
  },
  ({ turn, covers, signer, pass, extensions = [] }) => {
    if (pass !== null) return { end: { kind: "Pass", turn, pass, extensions } as const, covers, signer };
    if (extensions.length > 0) return { end: { kind: "Extended", turn, extensions } as const, covers, signer };
    return {
      end: turn === null ? ({ kind: "Absent" } as const) : ({ kind: "Present", turn } as const),
      covers,
      signer,
    };
  },
);
export type Annex = Infer<typeof Annex>;
export const NO_ANNEX: Annex = { turn: null, covers: [], signer: { kind: "First" }, pass: null };

const firstFields = struct({ version: u8, author: Key, salt: Salt, deadline: u32, content: Content });

/** An entry without its signature. */
export const Unsigned: Codec<Infer<typeof firstFields> & { readonly annex: Annex }> = {
  read(reader) {
    const fields = firstFields.read(reader);
    return Object.assign(fields, { annex: fields.version < FORMAT_3 ? NO_ANNEX : Annex.read(reader) });
  },
  write(writer, value) {
    firstFields.write(writer, value);
    if (value.version >= FORMAT_3) Annex.write(writer, value.annex);
  },
};

export const Entry = joined(Unsigned, struct({ signature: Signature }));
export type Entry = Infer<typeof Entry>;

/** An invite's word that one user may join one stream. With a `pass` it admits once, and until that time. */
export const Admission = struct({ invite: Key, proof: Signature, pass: option(u32) });
export type Admission = Infer<typeof Admission>;

export const Addressed = struct({ stream: Hash, entry: Entry });
export type Addressed = Infer<typeof Addressed>;

export const Class = choice("Message", "Purge", "State", "Seal");
export type Class = Infer<typeof Class>;

const PackedSlot = variants({
  Full: { time: u32, entry: Entry, changes: list(RootChange) },
  Withheld: { time: u32, author: Hash, entry: Hash, purge: Index },
  Stripped: { time: u32, entry: Entry, changes: list(RootChange), purge: Index },
  WithheldChanging: { time: u32, author: Hash, entry: Hash, changes: list(RootChange), purge: Index },
});
type PackedSlot = Infer<typeof PackedSlot>;

/** Only in a channel does a withheld slot have `changes`. It is then encoded as a variant of its own. */
export type Slot =
  | Extract<PackedSlot, { kind: "Full" | "Stripped" }>
  | (Extract<PackedSlot, { kind: "Withheld" }> & { readonly changes?: readonly RootChange[] });

export const Slot: Codec<Slot> = {
  read(reader) {
    const slot = PackedSlot.read(reader);
    if (slot.kind !== "WithheldChanging") return slot;
    check(slot.changes.length > 0, "Malformed");
    return { ...slot, kind: "Withheld" };
  },
  write(writer, slot) {
    const changes = slot.kind === "Withheld" && slot.changes?.length ? slot.changes : null;
    PackedSlot.write(
      writer,
      slot.kind === "Withheld" && changes ? { ...slot, kind: "WithheldChanging", changes } : slot,
    );
  },
};

export const Header = struct({
  stream: Hash,
  position: Index,
  previous: Hash,
  tree: Hash,
  tenure: u32,
  time: u32,
  class: Class,
  messages: u64,
  state: Hash,
  author: Hash,
  entry: Hash,
});
export type Header = Infer<typeof Header>;

export const Head = struct({ stream: Hash, position: Index, id: Hash });
export type Head = Infer<typeof Head>;

export const Opening = struct({
  position: Index,
  previous: Hash,
  peaks: list(Hash),
  roots: Roots,
  messages: u64,
  tenure: u32,
  time: u32,
});
export type Opening = Infer<typeof Opening>;
