import { type Hash, ZERO } from "../wire/state.js";
import { hash } from "./hashes.js";

interface Subtree {
  readonly level: number;
  readonly start: bigint;
}

interface Peak extends Subtree {
  readonly hash: Hash;
  /** Of the tree that ends with this peak, once it has been asked for. */
  root?: Hash;
}

function width(level: number): bigint {
  return 1n << BigInt(level);
}

function endOf({ level, start }: Subtree): bigint {
  return start + width(level);
}

/** The fewest subtrees that make up `from..to`. */
export function cover(from: bigint, to: bigint): Subtree[] {
  const subtrees: Subtree[] = [];
  for (let start = from; start < to; ) {
    let level = 0;
    while (start % width(level + 1) === 0n && start + width(level + 1) <= to) level++;
    subtrees.push({ level, start });
    start += width(level);
  }
  return subtrees;
}

/** The peaks of the tree over a stream's commit ids. */
export class Tree {
  static readonly EMPTY = new Tree([]);

  private constructor(readonly peaks: readonly Peak[]) {}

  get size(): bigint {
    const last = this.peaks.at(-1);
    return last ? endOf(last) : 0n;
  }

  root(): Hash {
    let root = ZERO;
    for (const peak of this.peaks) root = peak.root ??= hash.treeRoot([root, peak.hash]);
    return root;
  }

  push(subtree: Hash, level = 0): Tree {
    const peaks = [...this.peaks];
    let peak: Peak = { level, start: this.size, hash: subtree };
    for (let left = peaks.at(-1); left?.level === peak.level; left = peaks.at(-1)) {
      peaks.pop();
      peak = { level: left.level + 1, start: left.start, hash: hash.treeNode([left.hash, peak.hash]) };
    }
    return new Tree([...peaks, peak]);
  }

  /** Grows to `size`, or gives null unless `hashes` are as many as the subtrees in between. */
  fill(size: bigint, hashes: readonly Hash[]): Tree | null {
    if (size < this.size || size >= 1n << 53n) return null;
    const subtrees = cover(this.size, size);
    if (subtrees.length !== hashes.length) return null;
    return hashes.reduce<Tree>((tree, subtree, index) => tree.push(subtree, subtrees[index]?.level), this);
  }

  descendsFrom(prefix: Tree, closing: readonly Hash[]): boolean {
    const end = this.peaks.map(endOf).find((peakEnd) => peakEnd >= prefix.size);
    const filled = end === undefined ? null : prefix.fill(end, closing);
    return filled?.peaks.every((peak, index) => peak.hash === this.peaks[index]?.hash) ?? false;
  }
}
