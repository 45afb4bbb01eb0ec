import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { decode, encode, u64 } from "../wire/bcs.js";
import { type Addressed, type Annex, type Class, type Content, type Entry, NO_ANNEX } from "../wire/entries.js";
import { FORMAT_1, FORMAT_3, FORMAT_4, FORMAT_VERSION, type Hash, type Key, type Policy, ZERO } from "../wire/state.js";
import { belongsInChannel, channelPolicy, isChannel, markedAsChannel } from "./channels.js";
import { hash } from "./hashes.js";
import { randomHex, type SecretKey } from "./keys.js";
import { laterInEntry } from "./later.js";
import { contentFits, LIMITS } from "./limits.js";
import type { Range } from "./positions.js";
import { coversFit, newCovers, strippedEntry } from "./text.js";

/** What the author signs. A circle is named after its `Create`, which therefore cannot name it. */
export function entryDigest(group: Hash, stream: Hash, entry: Omit<Entry, "signature">): Hash {
  const createsCircle = entry.content.kind === "Create" && stream !== group;
  return hash.entry({ group, stream: createsCircle ? ZERO : stream, ...strippedEntry(entry) });
}

/** The circle that a `Create` makes. */
export function circleOf(group: Hash, entry: Omit<Entry, "signature">): Hash {
  const id = hash.circle(entryDigest(group, ZERO, entry));
  if (entry.version < FORMAT_3 || entry.content.kind !== "Create") return id;
  return marked(id, entry.content.history);
}

/** The channel that an entry of the group-wide stream creates or changes. */
export function channelOf(group: Hash, entry: Omit<Entry, "signature">): Hash | null {
  const change = entry.content.kind === "Channel" ? entry.content.value : null;
  if (change?.kind !== "Create") return change?.channel ?? null;
  return markedAsChannel(hash.channel([group, authorHash(entry)]), change.history);
}

export function entryHash(group: Hash, { stream, entry }: Addressed): Hash {
  return hash.signedEntry([entryDigest(group, stream, entry), entry.signature]);
}

export function authorHash(entry: Pick<Entry, "author" | "salt">): Hash {
  return hash.author([entry.author, hash.salt(entry.salt)]);
}

/** No user ever has this turn, so an entry with it only asks for theirs. */
export const NO_TURN = 2 ** 32 - 1;

/** Whether it changes its author's own place, and so names their turn. */
export function takesTurn({ kind }: Content): boolean {
  return ["Join", "Accept", "Leave", "SetProfile", "SetName", "SetHome"].includes(kind);
}

/** The turn that it takes in a user's first stay, before any change of name or home. */
export function firstTurn(content: Content): number | null {
  return takesTurn(content) ? Number(content.kind !== "Join" && content.kind !== "Accept") : null;
}

/** Whether it gives a floor to whoever joins after it. */
export function tightensHistory(content: Content): boolean {
  return content.kind === "Set" && content.value.kind === "History" && content.value.value === "SinceJoin";
}

/** A salt for such content, which ends with the size of the stream as the author found it. */
export function saltNotBefore(index: bigint): string {
  return randomHex(8) + bytesToHex(encode(u64, index));
}

/** The lowest index that the entry can have. */
export function earliest({ version, content, salt }: Entry): bigint {
  return version >= FORMAT_3 && tightensHistory(content) ? decode(u64, hexToBytes(salt.slice(16))) : 0n;
}

export function signEntry(
  key: Pick<SecretKey, "public" | "sign">,
  group: Hash,
  stream: Hash,
  content: Content,
  deadline: number,
  annex: Annex = { ...NO_ANNEX, turn: firstTurn(content) },
  salt: string = randomHex(16),
): Addressed {
  const unsigned = {
    version: FORMAT_VERSION,
    author: key.public,
    salt,
    deadline,
    content,
    annex: { ...annex, covers: newCovers(content) },
  };
  return { stream, entry: { ...unsigned, signature: key.sign(entryDigest(group, stream, unsigned)) } };
}

export function classOf({ kind }: Content): Class {
  if (kind === "Message" || kind === "Seal") return kind;
  return ["Retract", "Purge", "Expire", "Missing"].includes(kind) ? "Purge" : "State";
}

export function isByAuthority({ kind }: Content): boolean {
  return [
    "Removal",
    "Expire",
    "Seal",
    "HandoffAborted",
    "Upgrade",
    "Close",
    "Home",
    "Loss",
    "Jump",
    "Certify",
    "CertifyAtHome",
    "Rehome",
    "Standby",
    "Missing",
    "BeginChannel",
  ].includes(kind);
}

/** Whether, in the group-wide stream, it gives its author a home or says that they have none. */
export function setsHome({ kind }: Content): boolean {
  return kind === "Create" || kind === "Join" || kind === "SetProfile" || kind === "SetHome";
}

/** The home that this content gives its author. */
export function namedHome(content: Content): Key | null {
  if (content.kind === "SetProfile") return content.value.home;
  if (content.kind === "SetHome") return content.value;
  return content.kind === "Create" || content.kind === "Join" ? content.profile.home : null;
}

/** Whom the entry removes, or in whose name it closes a circle. */
export function shutOutBy(entry: Entry): Key | null {
  return entry.content.kind === "Close" ? entry.content.value.user : removedBy(entry);
}

/** Whom the entry takes out of its stream. */
export function removedBy({ author, content }: Entry): Key | null {
  if (content.kind === "Leave") return author;
  return content.kind === "Kick" || content.kind === "Ban" || content.kind === "Removal" ? content.user : null;
}

function isInFormat(entry: Entry): boolean {
  const { version, content, annex } = entry;
  const { kind } = content;
  if (version < FORMAT_4 && laterInEntry(entry).length > 0) return false;
  if (annex.pass !== null && (version < FORMAT_4 || kind !== "Join")) return false;
  if (["Channel", "BeginChannel", "Timeout", "KeepInvite", "Jump"].includes(kind)) return version >= FORMAT_4;
  if (annex.turn === null && version >= FORMAT_3 && takesTurn(content)) return false;
  if (
    version < FORMAT_3 &&
    [
      "Home",
      "SetName",
      "SetHome",
      "Loss",
      "Certify",
      "CertifyAtHome",
      "PauseInvite",
      "RateInvite",
      "Standby",
      "Missing",
    ].includes(kind)
  )
    return false;
  if (version <= FORMAT_3 && kind === "Rehome") return false;
  if (version < FORMAT_3 && kind === "Set" && content.value.kind === "Rule") return false;
  return !(version === FORMAT_1 ? ["Upgrade", "Offer", "Accept", "Decline", "Close"] : ["Add"]).includes(kind);
}

function signerFits({ version, content, annex: { signer } }: Entry): boolean {
  if (signer.kind === "First") return true;
  if (version < FORMAT_3 || isByAuthority(content)) return false;
  return signer.kind === "Certified" ? signer.value.number > 0 : content.kind === "Create" || content.kind === "Join";
}

export function isOrderly(ranges: readonly Range<bigint>[]): boolean {
  return ranges.length > 0 && ranges.every(({ start, end }, at) => start < end && start >= (ranges[at - 1]?.end ?? 0n));
}

/** Whether the fold could have taken this entry here and then, as far as that shows without the state. */
export function isWellFormed(group: Hash, entry: Entry, at: { stream: Hash; position: bigint; time: number }): boolean {
  const { content, deadline } = entry;
  if (!isInFormat(entry) || !coversFit(entry) || !signerFits(entry) || !contentFits(content, entry.version))
    return false;
  if (deadline < at.time || deadline > at.time + LIMITS.deadlineS) return false;
  const { pass } = entry.annex;
  if (pass !== null && (pass < deadline || pass > deadline + LIMITS.passS)) return false;
  if (content.kind === "BeginChannel") return at.position === 0n && channelPolicy(at.stream) === content.value;
  if (content.kind === "Channel") return at.stream === group;
  if (isChannel(at.stream) && !belongsInChannel(content)) return false;
  if (content.kind === "Purge" || content.kind === "Missing") return isOrderly(content.ranges);
  if (content.kind === "Create") {
    return at.position === 0n && (at.stream === group || at.stream === circleOf(group, entry));
  }
  return content.kind !== "Add" || at.stream !== group;
}

/** Ends the salt of a charter or the id of a circle, and is followed by the first policy. */
const MARK = "676833";

/** A charter's salt or a circle's id, ending with the policy that the stream begins with. */
export function marked(hex: string, history: Policy): string {
  return `${hex.slice(0, -8)}${MARK}${history === "Full" ? "01" : "00"}`;
}

/** The policy that a stream began with, if its charter's salt or its id says so. */
export function markedPolicy(hex: string): Policy | null {
  return hex.endsWith(`${MARK}00`) ? "SinceJoin" : hex.endsWith(`${MARK}01`) ? "Full" : null;
}

/** The salt of an invite that is tied to the `first` of its link. It ends with that key's path XOR its `own`. */
export function saltTiedTo(salt: string, first: Key, own: Key): string {
  const tag = (hex: string): bigint => BigInt(`0x${hex.slice(0, 16)}`);
  return salt.slice(0, 16) + (tag(hash.mapPath(first)) ^ tag(own)).toString(16).padStart(16, "0");
}
