// The formats of what a server answers. A value of these types is only a claim until `verify/` has passed it.

import {
  bool,
  bytes,
  type Codec,
  choice,
  type Infer,
  list,
  option,
  pair,
  string,
  struct,
  UNUSED,
  u8,
  u32,
  u64,
  variants,
} from "./bcs.js";
import { Entry, Head, Header, Opening } from "./entries.js";
import { Extension, growing, isCritical, short } from "./extensions.js";
import { SealedMarkers, Vault } from "./keys.js";
import { Card, ChainPart, Hint } from "./records.js";
import {
  Channel,
  Cover,
  Hash,
  Invite,
  Key,
  Member,
  RootChange,
  Roots,
  Salt,
  Settings,
  Signature,
  signed,
  token,
} from "./state.js";

export const Refusal = choice(
  "NoAccess",
  "InviteInvalid",
  "Banned",
  "AlreadyMember",
  "NotAllowed",
  "NoSuchTarget",
  "TooLarge",
  "Misplaced",
  "OwnerMustStay",
  "DeadlinePassed",
  "DeadlineTooFar",
  "BadSignature",
  "WrongHome",
  "StaleChain",
  "HandoffUnderWay",
  "NotMember",
  "Unsettled",
  "WrongTurn",
  "WrongKey",
  "ReadOnly",
  "SlowMode",
  "NoCircles",
  "Guarded",
  "InvitePaused",
  "InviteBusy",
  "GroupClosed",
  "NeedsPhrase",
  "Archived",
  "Inherited",
  "Locked",
  "Later",
  "TimedOut",
  "PassInvalid",
  "NoPreview",
  "Withdrawn",
);
export type Refusal = Infer<typeof Refusal>;

type Numbered = "WrongTurn" | "WrongKey" | "SlowMode" | "InviteBusy" | "TimedOut";
/** A refusal as it is sent: that of a turn or a key comes with the right number, that of a rate with the seconds to wait, and a timeout with its end. */
export type Reason =
  | Exclude<Refusal, Numbered | "Later">
  | { readonly kind: Numbered; readonly value: number }
  | { readonly kind: "Later"; readonly value: Extension };
const LaterRefusal = short(8);
const Reason: Codec<Reason> = {
  read(reader) {
    const kind = Refusal.read(reader);
    if (kind === "Later") return { kind, value: LaterRefusal.read(reader) };
    return kind === "WrongTurn" ||
      kind === "WrongKey" ||
      kind === "SlowMode" ||
      kind === "InviteBusy" ||
      kind === "TimedOut"
      ? { kind, value: u32.read(reader) }
      : kind;
  },
  write(writer, reason) {
    Refusal.write(writer, typeof reason === "string" ? reason : reason.kind);
    if (typeof reason === "string") return;
    if (reason.kind === "Later") LaterRefusal.write(writer, reason.value);
    else u32.write(writer, reason.value);
  },
};

/** One of a later release is `Later` if it is final, and `Unsettled` otherwise. */
export function refusalOf(reason: Reason): Refusal {
  if (typeof reason === "string") return reason;
  return reason.kind === "Later" && isCritical(reason.value) ? "Unsettled" : reason.kind;
}

/** The turn that a verdict tells its entry's author, if it does. */
export function toldTurn(verdict: Verdict | undefined): number | null {
  return toldNumber(verdict, "WrongTurn");
}

export function toldNumber(verdict: Verdict | undefined, kind: Numbered): number | null {
  const reason = verdict?.kind === "Refused" && verdict.value;
  return typeof reason === "object" && reason.kind === kind ? reason.value : null;
}

/** A place in a circle, which the member can accept or decline. */
export const Offer = struct({ circle: Hash, name: string, maker: Key, expires: u32 });
export type Offer = Infer<typeof Offer>;

export const ClockFault = variants({
  SourceUnconfirmed: {},
  TargetUnconfirmed: {},
  TargetAhead: { value: u32 },
  TargetBehind: { value: u32 },
});
export type ClockFault = Infer<typeof ClockFault>;

export const HandoffOutcome = variants({
  Declined: {},
  Stalled: {},
  CopyFailed: {},
  Incompatible: { value: u8 },
  NoRoom: {},
  Clocks: { value: ClockFault },
});
export type HandoffOutcome = Infer<typeof HandoffOutcome>;

const CoveredText = pair(string, option(Cover));
/** A group's name and topic. */
export const PreviewTexts = pair(CoveredText, CoveredText);
export type PreviewTexts = Infer<typeof PreviewTexts>;

export const Verdict = variants({
  Committed: { value: Header },
  Joined: {},
  Refused: { value: Reason },
  Handoff: { value: HandoffOutcome },
  Pages: { value: Hash },
  Offers: { value: list(Offer, 256) },
  Homes: { homes: list(Hint, 3), last: Hash },
  Attempt: { value: u64 },
  Seal: { value: option(Entry) },
  Among: { index: u32, siblings: list(Hash, 11) },
  Returns: { value: list(pair(Hash, u64), 2048) },
  Own: { value: list(pair(u64, Hash), 1024) },
  Current: {},
  Overloaded: {},
  Later: { value: Extension },
  Preview: { value: struct({ header: Header, texts: PreviewTexts, members: u64, inner: Hash, extensions: Hash }) },
  Offsets: { value: list(u64, 256) },
});
export type Verdict = Infer<typeof Verdict>;

export const Statement = growing(
  {
    group: Hash,
    tenure: u32,
    time: u32,
    request: option(Hash),
    heads: list(Head, 2048),
    verdicts: list(Verdict, 258),
  },
  "request",
  Hash,
);
export type Statement = Infer<typeof Statement>;

export const Span = struct({ opening: Opening, slots: bytes, closing: list(Hash) });
export type Span = Infer<typeof Span>;

/** Commits that a reader passes over. */
export const Skip = struct({
  positions: struct({ start: u64, end: u64 }),
  subtrees: list(Hash, 106),
  last: variants({ Id: { value: Hash }, Header: { value: Header } }),
  changes: list(RootChange, 9),
});
export type Skip = Infer<typeof Skip>;

export const Page = struct({ span: Span, skips: bytes, purges: list(Span) });
export type Page = Infer<typeof Page>;

export const SNAPSHOT_STREAMS_MAX = 2048;
const TOKENS_MAX = 524_288;

/** Places an earlier commit under a head. */
const Inclusion = struct({ header: Header, peaks: list(Hash), closing: list(Hash) });
export type Inclusion = Infer<typeof Inclusion>;

export const StreamSnapshot = struct({
  head: option(struct({ header: Header, peaks: list(Hash), roots: Roots })),
  settings: Settings,
  membership: list(token(Member), TOKENS_MAX),
  seal: option(Span),
  known: option(Inclusion),
  page: option(Page),
  warrants: list(Entry),
  below_floor: option(struct({ commit: Inclusion, roots: Roots })),
});
export type StreamSnapshot = Infer<typeof StreamSnapshot>;

const Listing = variants({
  Roster: { value: list(token(Member), TOKENS_MAX) },
  Bans: { value: list(token(u64), TOKENS_MAX) },
  Invites: { value: list(token(Invite), TOKENS_MAX) },
  Channels: { value: list(token(Channel), TOKENS_MAX) },
  Timeouts: { value: list(token(u32), TOKENS_MAX) },
});

export const Step = variants({
  Slots: { value: bytes },
  Skip: { value: Skip },
});
export type Step = Infer<typeof Step>;

export const Block = struct({ what: choice("Group", "DeletedGroup", "User", "Key"), reason: string });
export type Block = Infer<typeof Block>;

export const Quota = variants({
  Bytes: { retry_after_s: u32 },
  Length: { bytes_max: u32 },
  Circles: { most: u32 },
  Registrations: { retry_after_s: u32 },
});
export type Quota = Infer<typeof Quota>;

export const Problem = variants({
  Busy: { retry_after_ms: u32 },
  Unavailable: {},
  UnknownGroup: {},
  NotRegistered: {},
  HandleTaken: {},
  NotAllowed: {},
  BadRequest: { value: string },
  Stopped: {},
  Full: {},
  Blocked: { value: Block },
  OverQuota: { value: Quota },
  BadToken: {},
  Overtaken: { place: u64 },
  OlderCopy: {},
  HistoryLost: {},
  Unsupported: {},
  Later: { value: Extension },
});
export type Problem = Infer<typeof Problem>;

/** Signed by `server`, it shows that a quorum of its replicas was up after `nonce` was drawn. */
export const Attestation = struct({ server: Key, nonce: Salt });
export type Attestation = Infer<typeof Attestation>;

/** The authority's word that a group's opens are waiting. It is a statement, without what its reader knows. */
export const Overload = struct({ tenure: u32, time: u32, signature: Signature });
export type Overload = Infer<typeof Overload>;

/** A server's word that it is still there. */
export const Status = variants({
  Waiting: {},
  Idle: {},
  UpstreamDown: {},
  Check: { value: Attestation },
  CutOff: {},
  Overloaded: { value: Overload },
  Congested: {},
  Later: { value: short(64) },
});
export type Status = Infer<typeof Status>;

/** Bytes that only one key can have packed, and only one other can open. */
export const Parcel = struct({ salt: Salt, bytes });
export type Parcel = Infer<typeof Parcel>;

const statement = signed(Statement);

export const Frame = variants({
  Chain: { value: ChainPart },
  Verdicts: { value: statement },
  Snapshot: { statement, streams: list(StreamSnapshot, SNAPSHOT_STREAMS_MAX) },
  Listing: { statement, header: Header, roots: Roots, through: Hash, rows: Listing },
  Tail: { statement, steps: list(Step, 16_384), warrants: list(Entry) },
  Renew: {},
  Done: {},
  Problem: { value: Problem },
  Status: { value: Status },
  Offers: {},
  Attested: { value: signed(Attestation) },
  Parcel: { value: Parcel },
  Vouch: UNUSED,
  Branches: { chain: ChainPart, rivals: list(ChainPart, 4) },
  Vault: { value: Vault },
  Lag: { lag_s: option(u32), witness: option(Key), is_signed_ahead: bool },
  Markers: { value: SealedMarkers },
  Later: { value: Extension },
  PushKey: { value: bytes },
  Card: { value: signed(Card) },
});
export type Frame = Infer<typeof Frame>;

/** Consecutive ids in the tree that ends with the header's own. */
export const Past = struct({
  header: Header,
  peaks: list(Hash),
  start: u64,
  before: list(Hash),
  ids: list(Hash, 4096),
  closing: list(Hash),
});
export type Past = Infer<typeof Past>;
