// A stream's whole roster at one head, even while people come and go.

import { Lie, Outdated } from "../lie.js";
import { laterInEntry } from "../rules/later.js";
import { type Placed, placedMember, type WithPositions } from "../rules/placed.js";
import { replayAll, rosterRoot } from "../rules/roster.js";
import { newest } from "../rules/window.js";
import type { Commit } from "../verify/slots.js";
import type { Head } from "../wire/entries.js";
import type { Hash, Key, Member } from "../wire/state.js";
import { CallFailed, Refused, Unreachable } from "./errors.js";
import type { GroupReads } from "./parts.js";
import type { GroupReader } from "./reader.js";
import { never } from "./timing.js";

export interface Roster {
  readonly head: WithPositions<Head>;
  readonly members: Map<Key, Placed<Member>>;
}

/** The pages belong to different heads. Replaying the commits made meanwhile brings them all to a later one. */
export async function rosterOf(group: GroupReads, reader: GroupReader, stream: Hash): Promise<Roster> {
  const [first, members, commits] = [await group.read(stream, newest(0)), new Map<Key, Member>(), [] as Commit[]];
  for await (const { rows } of reader.list(stream, "Roster", never())) for (const row of rows) members.set(...row);
  const { state, numbering } = await group.read(stream, newest(0));
  // Rows from before a loss may be of commits that no replay has.
  if (!numbering.continues(first.numbering)) return rosterOf(group, reader, stream);
  const [start, end] = [first.state.tip.tree.size, state.tip.tree.size];
  for await (const page of group.pages(stream, numbering.position(start), numbering.position(end)))
    commits.push(...page);
  // Only leaving and coming back meanwhile can hide some.
  if (BigInt(commits.length) !== end - start) throw new Refused("NoAccess");
  replayAll(members, first.state.settings, commits);
  if (rosterRoot(members) !== state.tip.roots.roster) {
    // A later release's fold may do more to a row than is repeated here.
    const later = [...state.settings.extensions, ...commits.flatMap(({ entry }) => laterInEntry(entry))];
    throw later.length > 0
      ? new Outdated()
      : new Unreachable([new CallFailed("the group's authority", new Lie("Rows"))]);
  }
  const head = { ...state.head, position: numbering.position(state.head.position) };
  return { head, members: new Map([...members].map(([user, row]) => [user, placedMember(row, numbering)])) };
}
