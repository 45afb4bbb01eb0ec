// What the record learns from requests, verdicts and the commits that the user is shown.

import { authorHash, classOf } from "../../rules/entry.js";
import { isAuthorsText } from "../../rules/moderation.js";
import { isStripped, singles } from "../../rules/text.js";
import type { Chain } from "../../verify/chain.js";
import type { Commit } from "../../verify/slots.js";
import type { Snapshot } from "../../verify/snapshot.js";
import type { Addressed, Content, Entry } from "../../wire/entries.js";
import type { Refusal } from "../../wire/frames.js";
import type { Position } from "../../wire/numbers.js";
import type { Hash, Key } from "../../wire/state.js";
import { smaller } from "../progress.js";
import { FORGOTTEN, type Item, type Landing, meant, newItem, sentAt, withdrawn, withLanding } from "./item.js";
import type { WriteRecord } from "./record.js";
import { isFinal } from "./rules.js";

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

export function noteReceipt(record: WriteRecord, own: Addressed, landing: Landing): void {
  noteLanding(record, findOrPush(record, own), landing);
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
): void {
  for (const join of joins.filter((_, at) => refusals[at] === null)) {
    const { stream } = join;
    const member = streams.find(({ state }) => state.head.stream === stream)?.member;
    if (member)
      noteReceipt(record, join, {
        position: member.joined,
        time: member.joined_at,
        stream,
        record: chain.current.record,
      });
    record.trim();
  }
}

/** Takes a verified commit. There is no `chain` if a loss has come since it was read. */
export function noteCommit(
  record: WriteRecord,
  user: Key,
  chain: Chain | null,
  { stream, position, header, entry }: Commit,
): void {
  const own = !entry || entry.author === user ? record.find(header.author) : undefined;
  const tenure = chain?.tenures[header.tenure];
  if (own && tenure) noteLanding(record, own, { position, time: header.time, stream, record: tenure.record });
  if (own && (!entry || isStripped(entry))) record.change(record.latest(own) ?? own, withdrawn(own));
  if (entry) notePurge(record, stream, entry.content);
  if (entry?.author === user) noteRetraction(record, entry);
}

/** Has the erasure `draft` wait, unless the user has made one of that `position`. Says whether it does. */
export function eraseAgain(record: WriteRecord, draft: Addressed, position: Position): boolean {
  if (record.all().some((it) => it.stream === draft.stream && purges(meant(it), position))) return false;
  record.push({ ...newItem(null, draft), status: { kind: "Waiting" }, since: position });
  return true;
}

export function purges(content: Content | null, position: Position): boolean {
  if (!content) return false;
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
    (at, { kind }) => purges(purge, at) && (kind === "Message" || singles(purge).includes(at)),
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
  isNamed: (position: Position, item: Item) => boolean,
): void {
  record.changeAll((item) => {
    const hasText =
      item.addressed !== null && (item.kind === "Message" || item.addressed.entry.annex.covers.some(Boolean));
    return hasText && item.landings.some((at) => at.stream === stream && isNamed(at.position, item)) && withdrawn(item);
  });
}
