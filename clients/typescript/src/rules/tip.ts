// How slots become commit ids.

import { check } from "../lie.js";
import type { Head, Header, Opening, Slot } from "../wire/entries.js";
import type { Inclusion, Skip } from "../wire/frames.js";
import { type Hash, MEMBERS_END, type RootChange, type Roots, ZERO } from "../wire/state.js";
import { isChannel } from "./channels.js";
import { countsAfter } from "./counts.js";
import { authorHash, classOf, entryDigest } from "./entry.js";
import { hash } from "./hashes.js";
import { isStripped } from "./text.js";
import { Tree } from "./tree.js";

/** Where a stream has got to. Its next position is the size of its tree. */
export interface Tip {
  readonly group: Hash;
  readonly stream: Hash;
  readonly tree: Tree;
  readonly previous: Hash;
  readonly roots: Roots;
  readonly messages: bigint;
  readonly tenure: number;
  readonly time: number;
}

export function openTip(group: Hash, stream: Hash, { position, peaks, ...rest }: Opening): Tip {
  const tree = Tree.EMPTY.fill(position, peaks);
  check(tree, "Link.Peaks");
  return { group, stream, tree, ...rest };
}

export function headOf(tip: Tip): Head {
  return { stream: tip.stream, position: tip.tree.size - 1n, id: tip.previous };
}

export function headNamedBy(header: Header): Head {
  return { stream: header.stream, position: header.position, id: hash.commit(header) };
}

export function sameHead(a: Head, b: Head | undefined): boolean {
  return a.stream === b?.stream && a.position === b.position && a.id === b.id;
}

/** Whether `known` lies before the head of `tip`, in its history. */
export function isIncluded(known: Head, { header, peaks, closing }: Inclusion, tip: Tip): boolean {
  if (known.position >= tip.tree.size - 1n || !sameHead(headNamedBy(header), known)) return false;
  // Without its header, the id could be a leaf of a tree with any past.
  const past = Tree.EMPTY.fill(known.position, peaks);
  return past?.root() === header.tree && tip.tree.descendsFrom(past.push(known.id), closing);
}

export function nextTenure(header: Header): number {
  return header.tenure + (header.class === "Seal" ? 1 : 0);
}

function advance(group: Hash, header: Header, before: Tree, roots: Roots): Tip {
  const { stream, messages, time } = header;
  const id = hash.commit(header);
  return { group, stream, tree: before.push(id), previous: id, roots, messages, tenure: nextTenure(header), time };
}

/** The tip after a header that a server sent, with the tree before it and the roots after it. */
export function tipAfter(group: Hash, header: Header, before: Tree | null, roots: Roots): Tip {
  check(before?.size === header.position && before.root() === header.tree, "Link.Peaks");
  check(hash.state(roots) === header.state, "Link.Roots");
  return advance(group, header, before, roots);
}

/** The tip after the commits that `skip` passes over. */
export function tipPast(tip: Tip, { positions, subtrees, last, changes }: Skip): Tip {
  const before = positions.start === tip.tree.size ? tip.tree.fill(positions.end - 1n, subtrees) : null;
  check(before, "Link.Peaks");
  const roots = changes.reduce(withChange, tip.roots);
  if (last.kind === "Id") return { ...tip, tree: before.push(last.value), previous: last.value, roots };
  check(last.value.time >= tip.time, "Link.Time");
  return tipAfter(tip.group, last.value, before, roots);
}

/** `digest` is what the author of its entry signed. */
export function append(tip: Tip, slot: Slot): { header: Header; tip: Tip; digest: Hash } {
  check(slot.time >= tip.time, "Link.Time");
  const { group, stream, tree } = tip;
  const full = slot.kind !== "Withheld";
  check(!full || isStripped(slot.entry) === (slot.kind === "Stripped"), "Link.Text");
  const slotClass = full ? classOf(slot.entry.content) : "Message";
  const changes = slot.changes ?? [];
  const comesWithMessage = ({ kind }: RootChange) =>
    isChannel(stream) && (kind === "Citation" || kind === "Extensions");
  check(slotClass !== "Message" || changes.every(comesWithMessage), "Link.Roots");
  const roots = changedRoots(tip.roots, changes);
  const digest = full ? entryDigest(group, stream, slot.entry) : ZERO;
  const header: Header = {
    stream,
    position: tree.size,
    previous: tip.previous,
    tree: tree.root(),
    // Unlike a seal, a loss slot is itself of the next tenure. Else it would take a lost position.
    tenure: full && slot.entry.content.kind === "Loss" ? slot.entry.content.tenure : tip.tenure,
    time: slot.time,
    class: slotClass,
    messages: countsAfter(tip.messages, full ? slot.entry : null),
    state: hash.state(roots),
    author: full ? authorHash(slot.entry) : slot.author,
    entry: full ? hash.signedEntry([digest, slot.entry.signature]) : slot.entry,
  };
  return { header, digest, tip: advance(group, header, tree, roots) };
}

const CHANGE_ORDER = [
  "Settings",
  "Roster",
  "Bans",
  "Invites",
  "Channels",
  "Citation",
  "Extensions",
  "Timeouts",
  "Preview",
] as const;

function changedRoots(before: Roots, changes: readonly RootChange[]): Roots {
  let roots = before;
  let lastRank = -1;
  for (const change of changes) {
    const rank = CHANGE_ORDER.indexOf(change.kind);
    const changed = withChange(roots, change);
    check(rank > lastRank && hash.state(changed) !== hash.state(roots), "Link.Roots");
    [roots, lastRank] = [changed, rank];
  }
  check(roots.citation >= before.citation && roots.members < MEMBERS_END, "Link.Roots");
  return roots;
}

function withChange(roots: Roots, change: RootChange): Roots {
  switch (change.kind) {
    case "Settings":
      return { ...roots, settings: change.value };
    case "Roster":
      return { ...roots, roster: change.root, members: change.members };
    case "Bans":
      return { ...roots, bans: change.value };
    case "Invites":
      return { ...roots, invites: change.value };
    case "Channels":
      return { ...roots, channels: change.value };
    case "Citation":
      return { ...roots, citation: change.value };
    case "Extensions":
      return { ...roots, extensions: change.value };
    case "Timeouts":
      return { ...roots, timeouts: change.value };
    case "Preview":
      return { ...roots, preview: change.value };
  }
}
