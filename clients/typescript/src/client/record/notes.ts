// What the record learns from requests, verdicts and the commits that the user is shown.

import { authorHash, classOf } from "../../rules/entry.js";
import { hash } from "../../rules/hashes.js";
import { isAuthorsText } from "../../rules/moderation.js";
import { indexOf } from "../../rules/positions.js";
import { isStripped, singlesOut } from "../../rules/text.js";
import type { Chain } from "../../verify/chain.js";
import type { Commit } from "../../verify/slots.js";
import type { Snapshot } from "../../verify/snapshot.js";
import type { Addressed, Content, Entry } from "../../wire/entries.js";
import type { Refusal } from "../../wire/frames.js";
import type { Hash, Key } from "../../wire/state.js";
import { smaller } from "../progress.js";
import { isLater, outlasts, overrules } from "./decisions.js";
import {
  FORGOTTEN,
  type Item,
  type Landing,
  meant,
  newItem,
  overruled,
  sentAt,
  withdrawn,
  withLanding,
} from "./item.js";
import type { WriteRecord } from "./record.js";
import { isFinal, isSameContent } from "./rules.js";

/** Whether a write's commit is known to have survived the losses so far. */
type IsKept = (item: Item) => boolean;

function findOrPush(record: WriteRecord, own: Addressed): Item {
  return record.find(authorHash(own.entry)) ?? record.push(newItem(null, own));
}

const isFirstSending = (item: Item) => item.isPlain && item.landings.length === 0;
const hasBytes = ({ addressed }: Item, { entry }: Addressed) => addressed?.entry.signature === entry.signature;

/** A plain write is about to leave for a stream that has reached `head`. Says whether that is news. */
export function noteLeaving(record: WriteRecord, own: Addressed, head: bigint): boolean {
  const item = findOrPush(record, own);
  if (!isFirstSending(item) || (item.unanswered !== null && hasBytes(item, own))) return false;
  const [lastDeadline, signings] = [own.entry.deadline, item.signings + 1];
  record.change(item, { status: { kind: "Unknown" }, unanswered: head, addressed: own, lastDeadline, signings });
  noteRetraction(record, own.entry);
  return true;
}

/** The user's wish is enough, whatever becomes of the entry. */
export function noteRetraction(record: WriteRecord, entry: Entry): void {
  const target = record.retractedBy(entry);
  if (target) record.change(target, withdrawn(target));
}

/** A plain write's caller is told, so nothing of it need be kept. */
export function noteRefusal(record: WriteRecord, own: Addressed, refusal: Refusal): void {
  const item = record.find(authorHash(own.entry));
  if (item && isFirstSending(item) && hasBytes(item, own) && isFinal(refusal))
    record.change(item, { ...FORGOTTEN, status: { kind: "Refused", refusal }, unanswered: null });
}

export function noteReceipt(record: WriteRecord, own: Addressed, landing: Landing, isKept: IsKept): void {
  const item = findOrPush(record, own);
  noteLanding(record, item, landing);
  // A repeat overrules only what came before its first time.
  noteDecision(record, own, isKept, (it) => it.position < (item.landings[0] ?? landing).position);
  notePurge(record, own.stream, own.entry.content);
}

function noteLanding(record: WriteRecord, item: Item, landing: Landing): void {
  const landings = withLanding(item.landings, landing);
  const since = isFirstSending(item) ? landing.position : smaller(item.since, landing.position);
  if (landings !== item.landings) record.change(item, { ...sentAt(item, landing), landings, since, unanswered: null });
}

/** Takes the verdicts of a snapshot on `joins`. */
export function noteJoins(
  record: WriteRecord,
  chain: Chain,
  joins: readonly Addressed[],
  { streams, refusals }: Snapshot,
  isKept: IsKept,
): void {
  for (const [at, join] of joins.entries()) {
    const { stream } = join;
    const view = streams.find(({ state }) => state.head.stream === stream);
    if (!view) continue;
    const [position, time] = [view.member.joined, view.member.joined_at];
    if (refusals[at] === null)
      noteReceipt(record, join, { position, time, stream, record: chain.current.record }, isKept);
    // A member's join commits nothing, but is their latest word.
    else record.changeAll((it) => it.stream === stream && meant(it)?.kind === "Leave" && { isMoot: true });
    record.trim();
  }
}

/** A lost return needed no repeat while the removal before it was lost too. It does once that is back. */
export function recallReturns(record: WriteRecord, wide: Hash, { streams }: Snapshot): void {
  record.changeAll((item) => {
    const { isTold, status, stream } = item;
    return (
      isTold &&
      status.kind === "Refused" &&
      status.refusal === "AlreadyMember" &&
      ["Join", "Accept"].includes(meant(item)?.kind ?? "") &&
      !streams.some(({ state }) => state.head.stream === stream) &&
      !record.all().some((it) => [wide, stream].includes(it.stream) && meant(it)?.kind === "Leave") && { isTold: false }
    );
  });
}

/** Takes verified commits. There is no `chain` if a loss has come since they were read. */
export function noteCommits(
  record: WriteRecord,
  user: Key,
  chain: Chain | null,
  commits: readonly Commit[],
  isKept: IsKept,
): void {
  for (const { stream, position, header, entry } of commits) {
    const own = !entry || entry.author === user ? record.find(header.author) : undefined;
    const tenure = chain?.tenures[header.tenure];
    if (own && tenure) noteLanding(record, own, { position, time: header.time, stream, record: tenure.record });
    if (own && (!entry || isStripped(entry))) record.change(record.latest(own) ?? own, withdrawn(own));
    if (!entry) continue;
    notePurge(record, stream, entry.content);
    const first = own?.landings[0];
    const isEarlier = (it: Landing) => (first ? it.position < first.position : isLater(position, entry.salt, it));
    noteDecision(record, { stream, entry }, (it) => !chain || isKept(it), isEarlier);
    if (first || entry.author !== user) continue;
    noteRetraction(record, entry);
    followRetracted(record, { stream, entry }, position);
  }
}

const undoes = ({ addressed }: Item, later: Entry) => addressed !== null && overrules(later, addressed.entry);

function noteDecision(
  record: WriteRecord,
  { stream, entry }: Addressed,
  isKept: IsKept,
  isEarlier: (first: Landing) => boolean,
): void {
  if (classOf(entry.content) !== "State") return;
  record.changeAll((it) => {
    if (it.stream !== stream || !undoes(it, entry) || !it.landings.slice(0, 1).some(isEarlier)) return false;
    const lasts = it.addressed !== null && outlasts(it.addressed.entry.content, entry.content) && isKept(it);
    return lasts ? it.kind === "Removal" && { kind: "Other" } : overruled(it);
  });
}

/** Whether the user has decided otherwise since, by a write whose outcome is not known. */
export function mayBeOverruled(record: WriteRecord, item: Item): boolean {
  const decides = ({ number, stream, status, addressed }: Item) =>
    number > item.number &&
    stream === item.stream &&
    status.kind === "Unknown" &&
    addressed !== null &&
    undoes(item, addressed.entry) &&
    !isSameContent(addressed.entry.content, meant(item));
  return item.landings.length > 0 && record.all().some(decides);
}

/** Another device has sent again what this one had retracted. */
function followRetracted(record: WriteRecord, { stream, entry }: Addressed, position: bigint): void {
  const saltHash = hash.salt(entry.salt);
  record.changeAll((item) => {
    const old = item.stream === stream ? meant(item) : null;
    return (
      old?.kind === "Retract" &&
      old.salt_hash === saltHash &&
      old.position !== position && { intent: { ...old, position }, judged: null }
    );
  });
}

function purges(content: Content, position: bigint): boolean {
  if (content.kind === "Purge" || content.kind === "Missing")
    return content.ranges.some(({ start, end }) => start <= position && position < end);
  return content.kind === "Retract"
    ? content.position === position
    : content.kind === "Expire" && position < content.before;
}

/** Purged text is neither kept nor sent again, at whichever of its places the purge named it. */
export function notePurge(record: WriteRecord, stream: Hash, purge: Content): void {
  if (classOf(purge) !== "Purge") return;
  withdrawWhere(
    record,
    stream,
    (at, { kind }) => purges(purge, at) && (kind === "Message" || singlesOut(purge, indexOf(at))),
  );
}

/** Drops for good the user's messages and names in `stream`. */
export function withdrawTexts(record: WriteRecord, stream: Hash): void {
  withdrawWhere(record, stream, (_, { addressed }) => addressed !== null && isAuthorsText(addressed.entry));
}

/** Drops for good each text that has been at a position which `isNamed`. */
export function withdrawWhere(
  record: WriteRecord,
  stream: Hash,
  isNamed: (position: bigint, item: Item) => boolean,
): void {
  record.changeAll((item) => {
    const hasText =
      item.addressed !== null && (item.kind === "Message" || item.addressed.entry.annex.covers.some(Boolean));
    return hasText && item.landings.some((at) => at.stream === stream && isNamed(at.position, item)) && withdrawn(item);
  });
}
