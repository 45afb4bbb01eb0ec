// Committing a lost entry again, at most once.

import { entryHash, NO_TURN } from "../rules/entry.js";
import { positionIn } from "../rules/positions.js";
import type { Receipt } from "../verify/statement.js";
import type { Content } from "../wire/entries.js";
import { errorForEntry, Refused } from "./errors.js";
import type { Group } from "./group.js";
import type { Losses, Lost } from "./losses.js";

type Calls = Pick<Group, "id" | "chain" | "snapshot" | "submit" | "sign" | "pages">;

export async function repeat(group: Calls, losses: Losses, listed: Lost): Promise<Receipt | null> {
  await group.snapshot();
  const lost = group.chain && losses.find(group.chain, listed);
  if (!lost) return null;
  // Until its deadline anyone can land the same bytes, so only their refusal frees the way.
  const [result = "Misplaced"] = await group.submit([lost.addressed]);
  if (result === "NotMember" || result === "Unsettled") throw errorForEntry(lost.addressed, result);
  let receipt = typeof result === "string" ? null : result;
  if (typeof result === "string" && !(result === "DeadlinePassed" && (await hasLanded(group, losses, lost)))) {
    // A circle is named after its creation, so this would be another, beside one that may be there.
    if (lost.addressed.entry.content.kind === "Create") throw errorForEntry(lost.addressed, result);
    receipt = await signAnew(group, losses, lost);
  }
  // A receipt has taken its place, even at the same position if a later backup has brought it back.
  if (!receipt) losses.dismiss(lost);
  return receipt;
}

/** Whether the entry's own bytes are in the stream, after the loss. That commit is then kept in its place. */
async function hasLanded(group: Calls, losses: Losses, { position, addressed }: Lost): Promise<boolean> {
  const own = entryHash(group.id, addressed);
  try {
    for await (const page of group.pages(addressed.stream, position)) {
      const end = page.find(({ header }) => header.entry === own || header.time > addressed.entry.deadline);
      if (!end) continue;
      const { header } = end;
      const tenure = group.chain?.tenures[header.tenure];
      if (!tenure || header.entry !== own) return false;
      losses.noteOwn(tenure.record, positionIn(tenure, header.position), header.time, addressed);
      return true;
    }
  } catch (error) {
    if (!(error instanceof Refused && error.refusal === "NoAccess")) throw error;
  }
  return false;
}

async function signAnew(group: Calls, losses: Losses, lost: Lost): Promise<Receipt | null> {
  const { stream, entry } = lost.addressed;
  const content = surviving(losses, stream, entry.content);
  if (!content) return null;
  const anew = await group.sign(stream, content);
  const { turn } = anew.entry.annex;
  // Whoever is out of a stream cannot read whether their join is there, but its turn is over.
  if (!lost.isCertain && turn !== null && turn !== NO_TURN && turn > (entry.annex.turn ?? -1)) return null;
  // If the outcome stays unknown, the next call goes on with these bytes.
  losses.replace(lost, anew);
  const [result = "Misplaced"] = await group.submit([anew]);
  if (typeof result === "string") throw errorForEntry(anew, result);
  return result;
}

/** `content` without the lost positions that it names, or null if it names no others. */
export function surviving(losses: Losses, stream: string, content: Content): Content | null {
  const numbering = losses.numbering(stream);
  if (content.kind === "Retract") return numbering.has(content.position) ? content : null;
  if (content.kind !== "Purge") return content;
  const ranges = content.ranges.flatMap((range) => numbering.survivors(range));
  return ranges.length > 0 ? { kind: "Purge", ranges } : null;
}
