// The formats of a stream's state. Each name is a codec and its type, with the protocol's field names.

import { check } from "../lie.js";
import {
  bool,
  bytes,
  type Codec,
  choice,
  ending,
  fixed,
  type Hex,
  type Infer,
  list,
  map,
  option,
  reshaped,
  string,
  struct,
  u32,
  u64,
  variants,
} from "./bcs.js";
import { type Extended, Extensions, Present } from "./extensions.js";
import { Index, Position } from "./numbers.js";

/** The format of new entries and streams, and each format, since all stay readable. */
export const FORMAT_VERSION: number = 4;
export const FORMAT_1: number = 1;
export const FORMAT_2: number = 2;
export const FORMAT_3: number = 3;
export const FORMAT_4: number = 4;
/** The format of chain records. */
export const RECORD_VERSION = 1;
/** Of requests and frames. */
export const WIRE_VERSION = 6;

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

/** What rides with a name or a topic that is not empty: its salt, or its salted hash once it is stripped. */
export const Cover = variants({ Salt: { value: Salt }, Hash: { value: Hash } });
export type Cover = Infer<typeof Cover>;

/** Where a name or a topic in the state came from. */
export const Naming = struct({ position: Index, cover: Cover });
export type Naming = Infer<typeof Naming>;

/** Stands for one user's recovery key, in half its size. */
export const RecoveryId = fixed(16);

/** What a stream knows of a user's keys: the first recovery key, and the highest number. */
export interface Keys {
  readonly recovery: Hex | null;
  readonly number: number;
}

const RowEnding = variants({
  Homeless: {},
  Home: { home: Key },
  Demoted: { home: option(Key), demoted: Index },
  Named: { home: option(Key), demoted: option(Index), naming: Naming },
  Keyed: { home: option(Key), demoted: option(Index), naming: option(Naming), recovery: RecoveryId, number: u32 },
  Extended: {
    home: option(Key),
    demoted: option(Index),
    naming: option(Naming),
    keys: option(struct({ recovery: RecoveryId, number: u32 })),
    extensions: Present,
  },
});

export const Member = reshaped(
  struct({ role: Role, joined: Index, joined_at: u32, floor: Index, name: string, end: RowEnding }),
  // A roster has very many rows, and spreading an object costs several times as much as naming its fields.
  ({ role, joined, joined_at, floor, name, end }) => {
    const profile = { name, home: "home" in end ? end.home : null };
    const [demoted, naming] = ["demoted" in end ? end.demoted : null, "naming" in end ? end.naming : null];
    const keys: Keys =
      end.kind === "Keyed" ? { recovery: end.recovery, number: end.number } : { recovery: null, number: 0 };
    const row = { role, joined, joined_at, floor, profile, demoted, naming, keys };
    const whole: typeof row & Extended =
      end.kind === "Extended" ? { ...row, keys: end.keys ?? keys, extensions: end.extensions } : row;
    return whole;
  },
  ({
    role,
    joined,
    joined_at,
    floor,
    profile: { name, home },
    demoted,
    naming,
    keys: { recovery, number },
    extensions,
  }) => {
    const row = (end: Infer<typeof RowEnding>) => ({ role, joined, joined_at, floor, name, end });
    if (extensions?.length)
      return row({ kind: "Extended", home, demoted, naming, keys: recovery ? { recovery, number } : null, extensions });
    if (recovery) return row({ kind: "Keyed", home, demoted, naming, recovery, number });
    if (naming) return row({ kind: "Named", home, demoted, naming });
    if (demoted !== null) return row({ kind: "Demoted", home, demoted });
    return row(home === null ? { kind: "Homeless" } : { kind: "Home", home });
  },
);
export type Member = Infer<typeof Member>;

export const InviteTerms = struct({ expires: u32, uses: option(u32) });
export type InviteTerms = Infer<typeof InviteTerms>;

const Gate = struct({ is_paused: bool, per_minute: option(u32) });
const USES = { Link: {}, Offer: {}, Gated: { gate: Gate }, Lasting: { gate: Gate } };

/** The commit that made an invite. The key of an offer is the user's, and not a link's. */
const Origin = struct({
  maker: Key,
  position: Index,
  use: variants({ ...USES, Extended: { extensions: Present, use: variants(USES) } }),
});

/** A row of a stream's invites. It has no `origin` while the stream is in format 1. */
export const Invite = reshaped(
  struct({ expires: u32, end: ending(u32, Origin) }),
  ({ expires, end: [uses, added] }) => {
    const use = added?.use.kind === "Extended" ? added.use.use : added?.use;
    const later: Extended = added?.use.kind === "Extended" ? { extensions: added.use.extensions } : {};
    return {
      expires,
      uses,
      origin: added ? { maker: added.maker, position: added.position, is_offer: use?.kind === "Offer" } : null,
      gate: {
        ...(use && "gate" in use ? use.gate : { is_paused: false, per_minute: null }),
        is_lasting: use?.kind === "Lasting",
      },
      ...later,
    };
  },
  ({ expires, uses, origin, gate, extensions }) => {
    const old = { kind: origin?.is_offer ? "Offer" : "Link" } as const;
    const isGated = gate.is_lasting || gate.is_paused || gate.per_minute !== null;
    const known = isGated ? ({ kind: gate.is_lasting ? "Lasting" : "Gated", gate } as const) : old;
    const use = extensions?.length ? ({ kind: "Extended", extensions, use: known } as const) : known;
    return { expires, end: [uses, origin ? { ...origin, use } : undefined] as const };
  },
);
export type Invite = Infer<typeof Invite>;

export const Closing = struct({ user: Key, time: u32 });

const RulesIn3 = struct({
  read_only: bool,
  slow_s: u32,
  no_circles: bool,
  guarded: bool,
  heir: option(Key),
  closed: bool,
});
/** Who may do what in a stream. docs/moderation.md explains each. */
export type Rules = Infer<typeof RulesIn3> & { readonly locked: boolean; readonly previewed: boolean };
export const NO_RULES: Rules = {
  read_only: false,
  slow_s: 0,
  no_circles: false,
  guarded: false,
  heir: null,
  closed: false,
  locked: false,
  previewed: false,
};

export const JUMPS_MAX = 1024;
/** Those under all its loss numbers. */
export const LISTED_JUMPS_MAX = 16 * JUMPS_MAX;
/** The commits from which a stream's positions count on, since its server had stopped uncleanly. */
export const Jumps = list(struct({ index: Index, position: Position }), LISTED_JUMPS_MAX);
export type Jumps = Infer<typeof Jumps>;

const AddedIn4 = struct({ locked: bool, previewed: bool, extensions: Extensions });
const AddedIn3 = struct({
  losses: list(Position, 1024),
  name: ending(Naming, AddedIn4),
  topic: option(Naming),
  rules: RulesIn3,
});

export const Settings = reshaped(
  struct({
    name: string,
    topic: string,
    full_since: ending(Index, Jumps),
    retention_s: option(u32),
    keys_open: bool,
    keys: map(bytes, 128),
    end: ending(u64, ending(Closing, AddedIn3)),
  }),
  ({ full_since: [full_since, jumps], end: [seal, in2], ...rest }) => {
    check(jumps?.length !== 0, "Malformed");
    const in3 = in2?.[1];
    const in4 = in3?.name[1];
    return {
      ...rest,
      full_since,
      jumps: jumps ?? [],
      seal,
      format: in4 ? FORMAT_4 : in3 ? FORMAT_3 : in2 ? FORMAT_2 : FORMAT_1,
      closed: in2?.[0] ?? null,
      losses: in3?.losses ?? [],
      namings: [in3?.name[0] ?? null, in3?.topic ?? null] as const,
      rules: in3 ? { ...in3.rules, locked: in4?.locked ?? false, previewed: in4?.previewed ?? false } : NO_RULES,
      extensions: in4?.extensions ?? [],
    };
  },
  ({ full_since, jumps, seal, format, closed, losses, namings: [name, topic], rules, extensions, ...rest }) => {
    const in4 = format > FORMAT_3 ? { locked: rules.locked, previewed: rules.previewed, extensions } : undefined;
    const in3 = format > FORMAT_2 ? { losses, name: [name, in4] as const, topic, rules } : undefined;
    return {
      ...rest,
      full_since: [full_since, jumps.length > 0 ? jumps : undefined] as const,
      end: [seal, format > FORMAT_1 ? ([closed, in3] as const) : undefined] as const,
    };
  },
);
export type Settings = Infer<typeof Settings>;

/** A row of a group's list of channels. `created` is the group-wide commit that made it. */
export const Channel = struct({
  name: string,
  naming: option(Naming),
  created: Index,
  is_archived: bool,
  extensions: Extensions,
});
export type Channel = Infer<typeof Channel>;

export const FirstRoots = struct({ settings: Hash, roster: Hash, members: u64, bans: Hash, invites: Hash });

/** The parts of a state root. All after the invites are zero before format 4, and one that is zero is neither sent nor hashed. */
export type Roots = Infer<typeof FirstRoots> & {
  /** The root of the group's list of channels. */
  readonly channels: Hash;
  /** In a channel: the commit was judged by the group-wide state after so many commits. */
  readonly citation: bigint;
  /** The hash of the parts that later releases add. */
  readonly extensions: Hash;
  /** The root of the group's timeouts. */
  readonly timeouts: Hash;
  /** The hash of the name and the topic alone, while the group is previewed. */
  readonly preview: Hash;
};

/** The highest byte of the encoded count of members says which of the later parts follow. */
export const MEMBERS_END: bigint = 1n << 56n;

export const Roots: Codec<Roots> = {
  read(reader) {
    const first = FirstRoots.read(reader);
    const flags = first.members / MEMBERS_END;
    check(flags < 32n, "Malformed");
    const part = <T>(flag: bigint, codec: Codec<T>, zero: T) => {
      const value = flags & flag ? codec.read(reader) : zero;
      check(!(flags & flag) || value !== zero, "Malformed");
      return value;
    };
    const later = {
      channels: part(1n, Hash, ZERO),
      citation: part(2n, u64, 0n),
      extensions: part(4n, Hash, ZERO),
      timeouts: part(8n, Hash, ZERO),
      preview: part(16n, Hash, ZERO),
    };
    return { ...first, members: first.members % MEMBERS_END, ...later };
  },
  write(writer, roots) {
    const { channels, citation, extensions, timeouts, preview } = roots;
    const flag = (bit: bigint, part: Hash) => (part === ZERO ? 0n : bit);
    const flags =
      flag(1n, channels) | (citation === 0n ? 0n : 2n) | flag(4n, extensions) | flag(8n, timeouts) | flag(16n, preview);
    FirstRoots.write(writer, { ...roots, members: (roots.members % MEMBERS_END) + flags * MEMBERS_END });
    if (flags & 1n) Hash.write(writer, channels);
    if (flags & 2n) u64.write(writer, citation);
    if (flags & 4n) Hash.write(writer, extensions);
    if (flags & 8n) Hash.write(writer, timeouts);
    if (flags & 16n) Hash.write(writer, preview);
  },
};

export const RootChange = variants({
  Settings: { value: Hash },
  Roster: { root: Hash, members: u64 },
  Bans: { value: Hash },
  Invites: { value: Hash },
  Channels: { value: Hash },
  Citation: { value: u64 },
  Extensions: { value: Hash },
  Timeouts: { value: Hash },
  Preview: { value: Hash },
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
