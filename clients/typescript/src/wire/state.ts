// The formats of a stream's state. Each name is a codec and its type, with the protocol's field names.

import {
  bool,
  bytes,
  type Codec,
  choice,
  fixed,
  type Hex,
  type Infer,
  map,
  option,
  string,
  struct,
  u32,
  u64,
  variants,
} from "./bcs.js";

/** Of entries and chain records. */
export const FORMAT_VERSION = 1;
/** Of requests and frames. */
export const WIRE_VERSION = 2;

export const Hash = fixed(32);
export type Hash = Infer<typeof Hash>;

export const Key = fixed(32);
export type Key = Infer<typeof Key>;

export const Signature = fixed(64);
export const Salt = fixed(16);
export const ZERO: Hash = "00".repeat(32);

export interface Signed<T> {
  readonly value: T;
  readonly signature: Hex;
}

export function signed<T>(value: Codec<T>): Codec<Signed<T>> {
  return struct({ value, signature: Signature });
}

export const Role = choice("Member", "Moderator", "Owner");
export type Role = Infer<typeof Role>;

export const Policy = choice("SinceJoin", "Full");
export type Policy = Infer<typeof Policy>;

export const Profile = struct({ name: string, home: option(Key) });
export type Profile = Infer<typeof Profile>;

export const Member = struct({ role: Role, joined: u64, joined_at: u32, floor: u64, profile: Profile });
export type Member = Infer<typeof Member>;

export const InviteTerms = struct({ expires: u32, uses: option(u32) });
export type InviteTerms = Infer<typeof InviteTerms>;

export const Settings = struct({
  name: string,
  topic: string,
  full_since: option(u64),
  retention_s: option(u32),
  keys_open: bool,
  keys: map(bytes, 128),
  seal: option(u64),
});
export type Settings = Infer<typeof Settings>;

export const Roots = struct({ settings: Hash, roster: Hash, members: u64, bans: Hash, invites: Hash });
export type Roots = Infer<typeof Roots>;

export const RootChange = variants({
  Settings: { value: Hash },
  Roster: { root: Hash, members: u64 },
  Bans: { value: Hash },
  Invites: { value: Hash },
});
export type RootChange = Infer<typeof RootChange>;

export type Token<V> =
  | { readonly kind: "Empty" }
  | { readonly kind: "Leaf"; readonly key: Key; readonly value: V }
  | { readonly kind: "Branch" }
  | { readonly kind: "Pruned"; readonly value: Hash };

export function token<V>(value: Codec<V>): Codec<Token<V>> {
  return variants({ Empty: {}, Leaf: { key: Key, value }, Branch: {}, Pruned: { value: Hash } });
}
