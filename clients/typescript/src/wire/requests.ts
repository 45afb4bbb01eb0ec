// The formats of what a client sends.

import { bool, choice, type Infer, list, option, pair, string, struct, UNUSED, u32, u64, variants } from "./bcs.js";
import { Addressed, Admission, Head } from "./entries.js";
import { Extension, Extensions } from "./extensions.js";
import { Attestation, Parcel, Statement } from "./frames.js";
import { Certificate, Deposit, HomeProof, Recall, Relisting, Unregistration } from "./keys.js";
import { Amendment, ChainPart, ChainRecord, Charter, Hint, LossOrder, Order } from "./records.js";
import { Hash, Key, Salt, Signature, signed } from "./state.js";

export const Lookup = struct({
  user: Key,
  home: Key,
  group: Hash,
  known: u32,
  tenure: u32,
  last: option(Hash),
  hints: list(Hint),
  certificate: option(Certificate),
});
export type Lookup = Infer<typeof Lookup>;

export const Registration = struct({
  user: Key,
  home: Key,
  handle: string,
  certificate: option(Certificate),
  place: u64,
});

export const CopyChoice = variants({
  Named: {},
  Rescue: {},
  Newest: { value: option(Hint) },
  Kept: { rival_loss: u32 },
  RescueAhead: {},
});
export type CopyChoice = Infer<typeof CopyChoice>;

export const Submit = struct({
  group: Hash,
  tenure: u32,
  record: option(Hash),
  nonce: Salt,
  entries: list(Addressed),
  home: option(Hint),
  proof: option(HomeProof),
  sealed: option(struct({ from: Key, parcel: Parcel })),
  extensions: Extensions,
});
export type Submit = Infer<typeof Submit>;

export const Window = variants({
  From: { start: u64, count: u32 },
  Before: { end: u64, count: u32 },
  MessagesFrom: { start: u64, end: u64, count: u32 },
  MessagesBefore: { start: u64, end: u64, count: u32 },
});
export type Window = Infer<typeof Window>;

export const Want = struct({ stream: Hash, known: option(u64), window: Window });
export type Want = Infer<typeof Want>;

export const TailMode = choice("Full", "Messages", "Heads");
export type TailMode = Infer<typeof TailMode>;

export const MapName = choice("Roster", "Bans", "Invites", "Channels", "Timeouts");
export type MapName = Infer<typeof MapName>;

export const Operation = variants({
  Open: {
    joins: list(Addressed),
    wants: list(Want),
    tail: option(TailMode),
    home: option(Hint),
    channels: list(pair(Hash, TailMode)),
    proof: option(HomeProof),
  },
  Read: { value: Want },
  List: { stream: Hash, map: MapName, from: Hash, rows: u32 },
  HandOff: { order: signed(Order), target: Hint, attempt: option(u64) },
  Heads: {},
  Offers: { after: Hash },
  Homes: {},
  Seal: { stream: Hash, tenure: u32, shown: option(signed(Statement)) },
  Own: { stream: Hash, from: u64 },
  Members: { want: Want, users: list(Key) },
  Check: { held: Hash, channels: list(Hash) },
  Later: { value: Extension },
  Preview: { value: Admission },
  Withdraw: { value: list(Addressed) },
});
export type Operation = Infer<typeof Operation>;

export const Ask = struct({
  group: Hash,
  tenure: u32,
  record: option(Hash),
  user: Key,
  via: option(Key),
  nonce: Salt,
  expires: u32,
  operation: Operation,
  certificate: option(Certificate),
  extensions: Extensions,
});
export type Ask = Infer<typeof Ask>;

export const Relayed = variants({ Submit: { value: Submit }, Ask: { ask: signed(Ask), secret: Salt } });
export type Relayed = Infer<typeof Relayed>;

export const Endorsement = struct({ server: Key, group: Hash, chain: ChainPart });

/** What the target of a handoff holds its source to. */
export const MandateTerms = struct({ heads: list(Head), homes: list(Hint), statements: list(signed(Statement)) });
export type MandateTerms = Infer<typeof MandateTerms>;

export const Mandate = struct({
  server: Key,
  group: Hash,
  records: list(ChainRecord),
  attempt: u64,
  terms: option(MandateTerms),
});

export const Delivery = struct({ server: Key, group: Hash, tenure: u32, parcel: option(Parcel), member: option(Key) });

const Cosignature = struct({ certificate: Certificate, signature: Signature });

/** What is news in one group, after the `heads` that answered `ask`. */
export const Watch = struct({ ask: Ask, heads: signed(Statement), streams: list(Hash), offers: option(Hash) });
export type Watch = Infer<typeof Watch>;

export const WakeUp = struct({
  user: Key,
  home: Key,
  endpoint: string,
  watches: list(Watch),
  certificate: option(Certificate),
});

export const Request = variants({
  Chain: { group: Hash, known: u32, last: option(Hash) },
  Lookup: { value: signed(Lookup) },
  Submit: { value: Submit },
  Ask: { value: signed(Ask) },
  Register: { value: signed(Registration) },
  Found: { value: signed(Charter) },
  Witness: { group: Hash, chain: ChainPart, statement: option(signed(Statement)) },
  ViaHome: { lookup: signed(Lookup), request: Relayed, time_left_ms: u32, chain: option(ChainPart) },
  Attest: { value: Salt },
  Reached: { value: signed(Attestation) },
  Endorse: { value: signed(Endorsement) },
  Mandate: { value: signed(Mandate) },
  Deliver: { value: signed(Delivery) },
  Tell: UNUSED,
  Vouch: UNUSED,
  Compare: { group: Hash, chain: option(ChainPart) },
  Reopen: {
    chain: ChainPart,
    order: signed(LossOrder),
    cosignature: option(Cosignature),
    choice: CopyChoice,
    risks_fork: bool,
    clock: u32,
  },
  Amend: { value: signed(Amendment) },
  Deposit: { value: signed(Deposit) },
  Recall: { value: signed(Recall) },
  Unregister: { value: signed(Unregistration) },
  Appoint: { amendment: signed(Amendment), hint: Hint },
  Lag: { word: signed(Endorsement), cosignature: option(Cosignature), clock: u32 },
  RegisterWithToken: { registration: signed(Registration), token: string },
  Relist: { value: signed(Relisting) },
  DismissRiskingFork: { value: signed(Amendment) },
  PushKey: {},
  WakeUp: { value: signed(WakeUp) },
  Card: {},
});
export type Request = Infer<typeof Request>;
