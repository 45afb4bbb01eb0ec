// Some ids of a head's history, proven with none of their content.

import { Lie } from "../lie.js";
import { headNamedBy } from "../rules/tip.js";
import { Tree } from "../rules/tree.js";
import type { Head } from "../wire/entries.js";
import type { Page, Past, StreamSnapshot } from "../wire/frames.js";
import type { Hash } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { Linker } from "./slots.js";

/** What an unverified part of a snapshot says of its stream's past: by its proof of descent, and by its page. */
export function pastsShownIn(chain: Chain, stream: Hash, { head, known, page, settings }: StreamSnapshot): Past[] {
  const paged = page && pastOfPage(new Linker(chain, settings.jumps), stream, page);
  const top = head ?? paged;
  if (!top) return [];
  const descent = known && {
    start: known.header.position,
    before: known.peaks,
    ids: [headNamedBy(known.header).id],
    closing: known.closing,
  };
  return [descent, paged].flatMap((past) => (past ? [{ ...past, header: top.header, peaks: top.peaks }] : []));
}

/** Of the slots after its last skip, as if they ended with the head. */
function pastOfPage(linker: Linker, stream: Hash, page: Page): Past | null {
  try {
    const { commits, lastRun } = linker.walk(stream, page);
    const [start, header] = [lastRun.tree.size, commits.at(-1)?.header];
    const ids = commits.filter(({ index }) => index >= start).map(({ id }) => id);
    const peaksOf = (tree: Tree) => tree.peaks.map(({ hash }) => hash);
    const [before, peaks] = [peaksOf(lastRun.tree), peaksOf(grown(lastRun.tree, ids.slice(0, -1)))];
    return header ? { header, peaks, start, before, ids, closing: page.span.closing } : null;
  } catch (error) {
    if (error instanceof Lie) return null;
    throw error;
  }
}

function grown(tree: Tree, ids: readonly Hash[]): Tree {
  return ids.reduce((before, id) => before.push(id), tree);
}

/** Whether the header's tree has the ids there. */
export function pastHolds({ header, peaks, start, before, ids, closing }: Past): boolean {
  const [tree, prefix] = [Tree.EMPTY.fill(header.position, peaks), Tree.EMPTY.fill(start, before)];
  if (!prefix || tree?.root() !== header.tree) return false;
  return tree.push(headNamedBy(header).id).descendsFrom(grown(prefix, ids), closing);
}

/** Whether `past` has another id at the head's position. */
export function contradicts({ header, start, ids }: Past, { stream, position, id }: Head): boolean {
  return stream === header.stream && (ids[Number(position - start)] ?? id) !== id;
}
