// Finding what retracts one of the user's own texts.

import { hash } from "../rules/hashes.js";
import { isStripped } from "../rules/text.js";
import type { Content } from "../wire/entries.js";
import type { Position } from "../wire/numbers.js";
import type { Hash } from "../wire/state.js";
import type { GroupReads } from "./parts.js";
import { withdrawWhere } from "./record/notes.js";
import type { Requester } from "./requester.js";

const REASONS = {
  BelowFloor: "is from before you last joined, and holds no message or name of yours",
  Lost: "was lost when the group went on from a copy",
  PastHead: "is past the stream's head",
  Withheld: "has been purged already",
  NoMessage: "holds no message, name or topic",
  NotOwn: "was written by someone else",
};

/** `retract` sent nothing. */
export class NotRetracted extends Error {
  override readonly name = "NotRetracted";

  constructor(
    readonly position: Position,
    readonly reason: keyof typeof REASONS,
  ) {
    super(`nothing was retracted: position ${position} ${REASONS[reason]}`);
  }
}

export async function retraction(
  group: GroupReads,
  requester: Requester,
  stream: Hash,
  position: Position,
): Promise<Content> {
  // If a loss has taken it, it must not come back.
  withdrawWhere(requester.record, stream, (at) => at === position);
  const { page, member, state, numbering } = await group.read(stream, { kind: "From", start: position, count: 1 });
  const repeat = requester.fates.moved(stream, position, numbering);
  if (repeat !== undefined) return retraction(group, requester, stream, repeat);
  const refusal = (reason: NotRetracted["reason"]) => new NotRetracted(position, reason);
  if (position < member.floor) {
    const [first] = await group.own(stream, numbering.index(position));
    if (!first || numbering.position(first[0]) !== position) throw refusal("BelowFloor");
    return { kind: "Retract", position, salt_hash: first[1] };
  }
  if (page[0]?.position !== position)
    throw refusal(position > numbering.position(state.head.position) ? "PastHead" : "Lost");
  const { entry } = page[0];
  if (!entry || isStripped(entry)) throw refusal("Withheld");
  if (entry.content.kind !== "Message" && !entry.annex.covers.some(Boolean)) throw refusal("NoMessage");
  if (entry.author !== requester.userKey) throw refusal("NotOwn");
  return { kind: "Retract", position, salt_hash: hash.salt(entry.salt) };
}
