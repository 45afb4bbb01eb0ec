// One write of the user's, from its first signing to its last landing.

import { authorHash, classOf } from "../../rules/entry.js";
import { bool, choice, type Infer, list, option, string, struct, u32, u64, variants } from "../../wire/bcs.js";
import { Addressed, Content } from "../../wire/entries.js";
import { Quota, Refusal } from "../../wire/frames.js";
import { Position } from "../../wire/numbers.js";
import { Hash } from "../../wire/state.js";
import { kindOf } from "./kinds.js";
import { outranks, UNSIGNED } from "./rules.js";

const Status = variants({
  Waiting: {},
  /** `record` began a tenure that is known to have the commit. */
  Sent: { record: Hash, position: Position },
  Refused: { refusal: Refusal },
  Unknown: {},
  Lost: {},
  Discarded: {},
  OverQuota: { quota: Quota },
});
export type Status = Infer<typeof Status>;

/** A place that a write has had. A position alone does not tell rival branches apart, so `record` names a tenure that had it. */
const Landing = struct({ position: Position, time: u32, stream: Hash, record: Hash });
export type Landing = Infer<typeof Landing>;

/** All that release 0.5.0 saved of an outbox's item. */
export const releasedFields = {
  id: string,
  /** Its place in the order. */
  number: u64,
  signings: u32,
  /** Since the last signing. */
  changes: u32,
  stream: Hash,
  /** What its commit's header has for the author. Every signing keeps the salt, so this finds any of them. */
  authorHash: Hash,
  /** No signing can have landed before this position. */
  since: Position,
  /** That of the last signing. The next has a later one, since a refusal of the same bytes would stand. */
  lastDeadline: u32,
  status: Status,
  /** Null once it cannot be sent again. */
  addressed: option(Addressed),
};

export const Item = struct({
  ...releasedFields,
  /** It came from a call that waits for its verdict, and has its first author hash for an id. */
  isPlain: bool,
  kind: choice("Message", "Removal", "Other"),
  /** While a signing has left and has no verdict: it cannot have landed before this position. */
  unanswered: option(Position),
  /** What a purge is to take, if a loss has made that other than what is signed. */
  intent: option(Content),
  /** Ascending. It is lost only if all are. */
  landings: list(Landing),
  /** Its text was purged, or it ended with a replaced key. It is never sent again. */
  isMoot: bool,
  /** What began the tenure in which it was last taken up as lost, or asked for again. */
  judged: option(Hash),
  /** The user has been told that it needs no repeat after this loss. */
  isTold: bool,
});
export type Item = Infer<typeof Item>;
export type Change = Partial<Item>;

export const FORGOTTEN: Change = { addressed: null, intent: null };
export const DISCARDED: Change = { ...FORGOTTEN, status: { kind: "Discarded" } };
export const UNLANDED = { unanswered: null, intent: null, landings: [], isMoot: false, judged: null, isTold: false };

/** A plain write has no `id`. */
export function newItem(id: string | null, addressed: Addressed): Item {
  const { stream, entry } = addressed;
  const own = authorHash(entry);
  return {
    ...UNLANDED,
    id: id ?? own,
    number: 0n,
    signings: 0,
    changes: 0,
    stream,
    authorHash: own,
    since: 0n,
    lastDeadline: entry.deadline,
    status: { kind: id === null ? "Unknown" : "Waiting" },
    addressed,
    isPlain: id === null,
    kind: kindOf(entry.content),
  };
}

export const keyOf = ({ isPlain, id }: Pick<Item, "isPlain" | "id">): string => `${Number(isPlain)}${id}`;
export const isWaiting = ({ status }: Item): boolean => status.kind === "Waiting";
export const deadlineOf = ({ addressed }: Item): number => addressed?.entry.deadline ?? UNSIGNED;
export const isSigned = (item: Item): boolean => deadlineOf(item) !== UNSIGNED;
export const isCreation = (item: Item): boolean => meant(item)?.kind === "Create";
/** Also once its content is forgotten. */
export const mayBeCreation = (item: Item): boolean => isCreation(item) || (!meant(item) && item.kind === "Other");

/** What the user meant, for as long as it is kept. */
export function meant({ addressed, intent }: Item): Content | null {
  return addressed && (intent ?? addressed.entry.content);
}

/** Whether it is a purge or a retraction. Nothing reverses those, so they are repeated unasked. */
export function isErasure({ addressed }: Item): boolean {
  return addressed !== null && classOf(addressed.entry.content) === "Purge";
}

/** Whether it waits for the application to retry or discard it. */
export function hasFailed({ status, isMoot, isTold }: Item): boolean {
  return !["Waiting", "Sent", "Discarded"].includes(status.kind) && !isMoot && !isTold;
}

/** Of the part of its content that can be large. */
export function sizeBytes(item: Item): number {
  const content = meant(item);
  if (content?.kind === "Message") return content.body.length;
  if (content?.kind === "Purge") return 16 * content.ranges.length;
  return content?.kind === "Set" && content.value.kind === "Key" ? (content.value.value?.length ?? 0) : 0;
}

/** For when no copy of it can land. */
export function unsigned({ addressed }: Item): Change {
  const isDone = !addressed || addressed.entry.deadline === UNSIGNED;
  return {
    unanswered: null,
    addressed: isDone ? addressed : { ...addressed, entry: { ...addressed.entry, deadline: UNSIGNED } },
  };
}

export function isEntrance(item: Item): boolean {
  return ["Join", "Accept"].includes(meant(item)?.kind ?? "");
}

/** A join loses only its name. */
export function withdrawn({ addressed }: Item): Change {
  if (addressed?.entry.content.kind !== "Join") return { ...FORGOTTEN, isMoot: true };
  const [{ stream, entry }, old] = [addressed, addressed.entry.content];
  if (!old.profile.name) return {};
  const content = { ...old, profile: { ...old.profile, name: "" } };
  const annex = { ...entry.annex, covers: entry.annex.covers.map(() => null) };
  return { unanswered: null, addressed: { stream, entry: { ...entry, content, annex, deadline: UNSIGNED } } };
}

export function sentAt({ status }: Item, { position, stream, record }: Landing): Change {
  return status.kind === "Discarded" ? {} : { status: { kind: "Sent", record, position }, stream, isTold: false };
}

/** The same list if `landing` is no news. */
export function withLanding(landings: readonly Landing[], landing: Landing): readonly Landing[] {
  const { position, stream, record } = landing;
  if (landings.some((it) => it.position === position && it.stream === stream && it.record === record)) return landings;
  return [...landings, landing].sort((one, other) => Number(one.position - other.position));
}

/** The version that stands, with what either has learnt of its commits. It is `ours` itself if that has nothing to learn. */
export function merged(ours: Item, stored: Item): Item {
  const version = ({ status, signings, changes }: Item) => ({
    isDiscarded: status.kind === "Discarded",
    signings,
    changes,
  });
  const [higher, lower] = outranks(version(ours), version(stored)) ? [ours, stored] : [stored, ours];
  let item = { ...higher, number: stored.number };
  if (item.authorHash === lower.authorHash) {
    item = {
      ...item,
      landings: lower.landings.reduce(withLanding, item.landings),
      isMoot: item.isMoot || lower.isMoot,
    };
    if (lower.isMoot && !lower.addressed) item = { ...item, ...FORGOTTEN };
  }
  const name = (it: Item) =>
    [
      it.number,
      it.signings,
      it.changes,
      it.status.kind,
      it.addressed?.entry.signature,
      deadlineOf(it),
      it.unanswered,
      it.landings.length,
      it.isMoot,
      it.judged,
      it.isTold,
    ].join();
  return name(item) === name(ours) ? ours : item;
}
