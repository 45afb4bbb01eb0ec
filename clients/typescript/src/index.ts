export { archiveChannel, createChannel, listChannels, renameChannel } from "./client/channels.js";
export { Client, type Options, type Recovered } from "./client/client.js";
export type { Diagnosis, SourceReport } from "./client/diagnose.js";
export { passFor } from "./client/door.js";
export {
  Blocked,
  Declined,
  errorForEntry,
  Forked,
  Full,
  Incompatible,
  LostRemovals,
  NotMember,
  OtherBranch,
  OutcomeUnknown,
  OverQuota,
  PartlyDone,
  Refused,
  Stopped,
  Unreachable,
  Withheld,
} from "./client/errors.js";
export type { Event } from "./client/events.js";
export type { Group } from "./client/group.js";
export { HandoffFailed, HandoffUnknown } from "./client/handoff.js";
export type { Unread } from "./client/inbox/counter.js";
export type { Inbox } from "./client/inbox/inbox.js";
export { CirclesMissing } from "./client/mandate.js";
export { clearAuthors, clearRaid, purgeAuthors, type Raid, raiders, retractAll } from "./client/moderation.js";
export { ChainFull } from "./client/orders.js";
export { NotSent, type Outbox, type Outgoing } from "./client/outbox.js";
export { NotPurged } from "./client/purges.js";
export type { Lost } from "./client/record/fates.js";
export type { Untold } from "./client/replacement.js";
export { NotRetracted } from "./client/retraction.js";
export type { Roster } from "./client/roster.js";
export type { Session, View } from "./client/session.js";
export type { Branch } from "./client/settle.js";
export type { Standby } from "./client/standby.js";
export type { Store } from "./client/store.js";
export { type Text, textOf } from "./client/texts.js";
export { fromJson, type Stored, toJson } from "./json.js";
export { type Failure, Lie, Outdated } from "./lie.js";
export type { Call, Lane, Server, Transport } from "./net/transport.js";
export { WebTransport } from "./net/web.js";
export { channelPolicy, isChannel } from "./rules/channels.js";
export { hash } from "./rules/hashes.js";
export { KeyError, Keyring } from "./rules/keyring.js";
export { SecretKey } from "./rules/keys.js";
export { LIMITS } from "./rules/limits.js";
export { formatLink, type InviteLink, LinkError, parseHint, parseLink } from "./rules/link.js";
export { Phrase, PhraseError } from "./rules/phrase.js";
export type {
  Placed,
  PlacedChannel as Channel,
  PlacedInvite as Invite,
  PlacedMember as Member,
} from "./rules/placed.js";
export type { Numbering } from "./rules/positions.js";
export type { Chain, Tenure } from "./verify/chain.js";
export { type Finding, verifyEvidence } from "./verify/evidence.js";
export type { Preview } from "./verify/preview.js";
export { type Commit, withholds } from "./verify/slots.js";
export type { Snapshot, StreamState, StreamView } from "./verify/snapshot.js";
export type { Receipt } from "./verify/statement.js";
export type { Verified } from "./verify/verified.js";
export type { Addressed, Content, Entry, Head, Header, Rule, Setting } from "./wire/entries.js";
export type { Block, Offer, Problem, Quota, Refusal } from "./wire/frames.js";
export type { Index, Position } from "./wire/numbers.js";
export type { Card, Charter, Hint } from "./wire/records.js";
export type { MapName, TailMode, Watch, Window } from "./wire/requests.js";
export type {
  Hash,
  InviteTerms,
  Key,
  Policy,
  Profile,
  Role,
  Rules,
  Settings,
  Signed,
} from "./wire/state.js";
