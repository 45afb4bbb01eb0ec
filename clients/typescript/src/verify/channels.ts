// A reader's place in a channel, which follows from their row in the group.

import { check } from "../lie.js";
import { channelPolicy, isChannel } from "../rules/channels.js";
import { hash } from "../rules/hashes.js";
import { headNamedBy, isIncluded, type Tip } from "../rules/tip.js";
import type { Head } from "../wire/entries.js";
import type { StreamSnapshot } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Member } from "../wire/state.js";

/** The group-wide stream of the same cut, and the reader's row there. */
export interface Basis {
  readonly tip: Tip;
  readonly member: Member;
}

/** Whether the channels among `heads`, and what follows that of a read, are those that `ask` is owed. */
export function hasOnlyAskedChannels({ group, operation }: Ask, heads: readonly Head[]): boolean {
  const later = heads.slice(1).map(({ stream }) => stream);
  if (operation.kind !== "Open") return later.every((stream) => stream === group);
  const asked = new Set(operation.channels.map(([channel]) => channel));
  return later.every((stream) => !isChannel(stream) || asked.has(stream));
}

/** The reader's made-up row in the channel that ends at `tip`. */
export function rowInChannel(basis: Basis, tip: Tip, { settings, below_floor }: StreamSnapshot): Member {
  const [{ joined }, { citation }, policy] = [basis.member, tip.roots, channelPolicy(tip.stream)];
  check(basis.tip.stream === tip.group && policy === (settings.full_since === null ? "SinceJoin" : "Full"), "Settings");
  check(citation > 0n && citation <= basis.tip.tree.size, "Head");
  let floor = policy === "SinceJoin" && citation <= joined ? tip.tree.size : 0n;
  if (below_floor) {
    const { commit, roots } = below_floor;
    const isBelow = policy === "SinceJoin" && hash.state(roots) === commit.header.state && roots.citation <= joined;
    check(isBelow && isIncluded(headNamedBy(commit.header), commit, tip), "Membership");
    floor = commit.header.position + 1n;
  }
  return { ...basis.member, floor, joined: floor, profile: { name: "", home: null }, demoted: null, naming: null };
}
