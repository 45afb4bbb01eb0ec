// The formats of the authority chain.

import {
  bool,
  bytes,
  ending,
  type Infer,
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
import { Extension, growing, short } from "./extensions.js";
import { Hash, Key, Salt, Signature, signed } from "./state.js";

export const Charter = struct({ version: u8, owner: Key, server: Key, salt: Salt });
export type Charter = Infer<typeof Charter>;
export const Order = struct({ version: u8, group: Hash, previous: Hash, tenure: u32, server: Key });
export const Succession = struct({ order: signed(Order), key: Key });
export const OwnerChange = struct({ version: u8, group: Hash, previous: Hash, owner: Key });
export const Overruling = struct({ shared: u32, records: bytes, owner: Key, owner_key: Key, has_standing_order: bool });
export type Overruling = Infer<typeof Overruling>;
export const CarriedBranch = struct({ shared: u32, records: bytes });
export type CarriedBranch = Infer<typeof CarriedBranch>;
export const Settlement = struct({
  left: list(Hash),
  carried: list(CarriedBranch),
  owner: Key,
  owner_keys: list(Key),
  keeps_standing_order: bool,
});
export type Settlement = Infer<typeof Settlement>;
export const LossOrder = reshaped(
  struct({ version: u8, group: Hash, after: Hash, server: Key, rest: ending(Overruling, Settlement) }),
  ({ rest: [overrules, settles], ...first }) => ({ ...first, overrules, settles: settles ?? null }),
  ({ overrules, settles, ...first }) => ({ ...first, rest: [overrules, settles ?? undefined] as const }),
);
export type LossOrder = Infer<typeof LossOrder>;
const Entrustment = variants({
  None: {},
  Last: { value: Signature },
  Earlier: { records: u32, signature: Signature },
});
export type Entrustment = Infer<typeof Entrustment>;
export const Loss = struct({
  version: u8,
  group: Hash,
  previous: Hash,
  tenure: u32,
  server: Key,
  key: Key,
  number: u32,
  copied: u32,
  order: option(signed(LossOrder)),
  entrustment: Entrustment,
});
export const Provision = variants({
  StandingOrder: { value: bool },
  Standby: { value: option(Key) },
  OwnerKey: { value: Key },
  Later: { value: short(64) },
});
export type Provision = Infer<typeof Provision>;
export const Amendment = struct({ version: u8, group: Hash, previous: Hash, change: Provision });

export const ChainRecord = variants({
  Genesis: { charter: signed(Charter), key: Key, signature: Signature },
  Handoff: { succession: signed(Succession), release: Signature },
  Owner: { change: signed(OwnerChange), witness: Signature },
  Loss: { value: Loss, signature: Signature },
  Amendment: { amendment: signed(Amendment), consent: option(Signature), witness: Signature },
  Later: { value: Extension },
});
export type ChainRecord = Infer<typeof ChainRecord>;

export const Hint = struct({ server: Key, addresses: list(string, 8) });
export type Hint = Infer<typeof Hint>;

export const Card = growing({ hint: Hint, serial: u64, name: string, web: option(string) }, "web", string);
export type Card = Infer<typeof Card>;

export const Contact = variants({ Card: { value: signed(Card) }, Hint: { value: Hint } });

export const ChainPart = struct({ skipped: u32, records: list(ChainRecord), card: option(signed(Card)) });
export type ChainPart = Infer<typeof ChainPart>;
