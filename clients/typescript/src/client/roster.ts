// A stream's whole roster at one head, even while people come and go.

import { Lie } from "../lie.js";
import { replayAll, rosterRoot } from "../rules/roster.js";
import { newest } from "../rules/window.js";
import type { Commit } from "../verify/slots.js";
import type { Head } from "../wire/entries.js";
import type { Hash, Key, Member } from "../wire/state.js";
import { CallFailed, Refused, Unreachable } from "./errors.js";
import type { Group } from "./group.js";

export interface Roster {
  readonly head: Head;
  readonly members: Map<Key, Member>;
}

/** The pages belong to different heads. Replaying the commits made meanwhile brings them all to a later one. */
export async function rosterOf(group: Group, stream: Hash): Promise<Roster> {
  const [first, members, commits] = [await group.read(stream, newest(0)), new Map<Key, Member>(), [] as Commit[]];
  for await (const [user, row] of group.list(stream, "Roster")) members.set(user, row);
  const { state, numbering } = await group.read(stream, newest(0));
  // Rows from before a loss may be of commits that no replay has.
  if (numbering.parting(first.numbering) !== null) throw new Refused("StaleChain");
  const [start, end] = [first.state.tip.tree.size, state.tip.tree.size];
  for await (const page of group.pages(stream, numbering.position(start), numbering.position(end)))
    commits.push(...page);
  // Only leaving and coming back meanwhile can hide some.
  if (BigInt(commits.length) !== end - start) throw new Refused("NoAccess");
  replayAll(members, first.state.settings, commits);
  if (rosterRoot(members) !== state.tip.roots.roster)
    throw new Unreachable([new CallFailed("the group's authority", new Lie("Rows"))]);
  return { head: state.head, members };
}
