// Signing a write for its stream as that is now.

import { authorHash, circleOf, entryDigest, saltNotBefore, takesTurn, tightensHistory } from "../../rules/entry.js";
import { firstPosition } from "../../rules/positions.js";
import { newest } from "../../rules/window.js";
import type { Addressed, Entry } from "../../wire/entries.js";
import type { Refusal } from "../../wire/frames.js";
import type { Hash, Key } from "../../wire/state.js";
import type { ReadingParts } from "../parts.js";
import { smaller } from "../progress.js";
import { survivors } from "../purges.js";
import { type Item, isCreation, isEntrance, meant, type Status } from "../record/item.js";
import { epochOf, LIFETIME_S, mayNameEpoch } from "../record/kinds.js";
import { isSameContent } from "../record/rules.js";
import { never } from "../timing.js";

/** A position that `stream` has reached. */
export function headPosition({ reader, requester }: ReadingParts, stream: Hash): bigint {
  const head = reader.heads.get(stream);
  const tenure = head && requester.chain?.tenures[head.tenure];
  return tenure ? requester.losses.positionOf(tenure, head) : 0n;
}

export async function sign(parts: ReadingParts, item: Item, deadline: number, breaks: number): Promise<void> {
  const [{ record, fates }, content] = [parts.requester, meant(item)];
  if (!item.addressed || !content) return;
  // It ended with the key that made it.
  const { signer } = item.addressed.entry.annex;
  const isReplaced = (signer.kind === "Certified" ? signer.value.number : 0) < parts.user.key.keys.number;
  if (
    isReplaced &&
    item.landings.length > 0 &&
    (content.kind === "Offer" || (content.kind === "Invite" && !isLasting(record.all(), content.key)))
  )
    return record.change(item, { status: { kind: "Lost" }, isMoot: true });
  const fitted = overtaking(parts, item) ?? (await fit(parts, item, { ...item.addressed.entry, deadline, content }));
  // A loss has just set the heads aside. With none, no search could show that it has not landed.
  if (breaks !== parts.requester.breaks) return;
  if ("kind" in fitted)
    return record.change(item, { ...fates.judging("Lost"), status: fitted, isTold: fitted.kind === "Lost" });
  const [addressed, head] = [
    signed(parts, item.stream, fitted),
    isCreation(item) ? 0n : headPosition(parts, item.stream),
  ];
  record.change(item, {
    addressed,
    stream: addressed.stream,
    authorHash: authorHash(addressed.entry),
    intent: fitted.content === content || isSameContent(fitted.content, content) ? null : content,
    since: item.signings > 0 || item.isPlain ? smaller(item.since, head) : head,
    unanswered: head,
    lastDeadline: deadline,
    signings: item.signings + 1,
  });
}

/** Whether the user has had the invite with this `key` outlast them. */
function isLasting(items: readonly Item[], key: Key): boolean {
  const last = items.map(meant).findLast((it) => it?.kind === "KeepInvite" && it.key === key);
  return last?.kind === "KeepInvite" && last.is_lasting;
}

/** The refusal for an item whose user is out of its stream. If they came back just now, it would overtake what may be lost. */
function overtaking({ reader, requester, directory }: ReadingParts, { isPlain, stream }: Item): Status | null {
  const isUnseen = (it: Item) => !it.isPlain && it.stream === stream && requester.fates.of(it) === "Unseen";
  if (isPlain || reader.heads.has(stream) || !requester.record.all().some(isUnseen)) return null;
  return { kind: "Refused", refusal: reader.heads.has(directory.group) ? "NoAccess" : "NotMember" };
}

function signed({ user: { key }, directory: { group } }: ReadingParts, to: Hash, draft: Entry): Addressed {
  const entry = { ...draft, annex: { ...draft.annex, signer: key.signerOf(draft.content, to === group) } };
  const stream = entry.content.kind === "Create" ? circleOf(group, entry) : to;
  return { stream, entry: { ...entry, signature: key.sign(entryDigest(group, stream, entry)) } };
}

/** The entry to sign, or what has become of a write that has none. */
async function fit(parts: ReadingParts, item: Item, entry: Entry): Promise<Entry | Status> {
  const [{ requester, reader }, { stream }] = [parts, item];
  const [{ chain, record }, numbering] = [requester, requester.losses.numbering(stream)];
  // An older numbering knows nothing of the latest positions.
  const hasHoles = chain !== null && !numbering.isPlain && numbering.base === firstPosition(chain.current);
  let [{ content, salt, deadline }, turn] = [entry, mayNameEpoch(entry.content) ? (chain?.epoch ?? 0) : null];
  if (content.kind === "Purge" && hasHoles) {
    content = { kind: "Purge", ranges: await survivors(parts, stream, content.ranges) };
    if (content.ranges.length === 0) return { kind: "Lost" };
  } else if (content.kind === "Retract" && hasHoles && !numbering.has(content.position)) {
    const position = record.retractedBy(entry)?.landings.find((it) => numbering.has(it.position))?.position;
    if (position === undefined) return { kind: "Lost" };
    content = { ...content, position };
  } else if (takesTurn(content)) {
    // A join ends no later than its pass. One that is over is refused for that.
    const { pass } = entry.annex;
    const isOver = pass === null || pass <= deadline - LIFETIME_S;
    if (!isOver) deadline = Math.min(deadline, pass);
    const told = await requester.turnFor(stream, content, { pass, isOver });
    if (typeof told === "string") return { kind: "Refused", refusal: told };
    // Whoever is out of a stream cannot read whether their join is there, but its turn is over.
    const mayBeThere = item.unanswered !== null || requester.fates.of(item) !== "Lost";
    if (isEntrance(item) && mayBeThere && told > (entry.annex.turn ?? -1)) return { kind: "Lost" };
    turn = told;
  } else if (content.kind === "Create" && stream !== parts.directory.group) {
    turn = chain?.current.number ?? null;
  } else if (tightensHistory(content)) {
    const { state } = await reader.read(stream, newest(0), never());
    salt = salt.slice(0, 16) + saltNotBefore(state.tip.tree.size).slice(16);
  }
  return { ...entry, content, salt, deadline, annex: { ...entry.annex, turn } };
}

/** Whether what `refusal` is about has changed since the item was signed. */
export function isStale(parts: ReadingParts, { addressed, landings }: Item, refusal: Refusal): boolean {
  if (!addressed) return false;
  const [{ stream, entry }, { chain, losses }] = [addressed, parts.requester];
  if (refusal === "StaleChain" && entry.content.kind === "Create") return entry.annex.turn !== chain?.current.number;
  if (refusal === "StaleChain") return epochOf(entry) !== null && epochOf(entry) !== chain?.epoch;
  if (refusal === "WrongKey")
    return landings.length > 0 && signed(parts, stream, entry).entry.signature !== entry.signature;
  const [{ content }, numbering] = [entry, losses.numbering(stream)];
  if (refusal !== "NoSuchTarget" || numbering.isPlain) return false;
  if (content.kind !== "Purge") return content.kind === "Retract" && !numbering.has(content.position);
  return !isSameContent(content, { ...content, ranges: content.ranges.flatMap((range) => numbering.survivors(range)) });
}
