// Positions jump after an unclean stop. The model counts commits, so it is given each position's index.

import { type Deed, type Fact, only } from "./record.js";

export type Jump = [index: number, position: number];

/** The jumps in a whole stream. Any other gap stays one, for the rules to find. */
export function jumpsIn(commits: readonly { position: number; isJump: boolean }[]): Jump[] {
  return commits.flatMap(({ position, isJump }, index): Jump[] => (isJump ? [[index, position]] : []));
}

/** A position that was skipped counts as that of the jump over it. */
function indexOf(jumps: readonly Jump[], position: number): number {
  const last = jumps.findLastIndex((jump) => jump[1] <= position);
  const [index, start] = jumps[last] ?? [0, 0];
  return Math.min(index + position - start, jumps[last + 1]?.[0] ?? Infinity);
}

const isSkipped = (jumps: readonly Jump[], position: number) =>
  indexOf(jumps, position) === indexOf(jumps, position + 1);

/** These name a commit, so a skipped one gets an index that no history has. */
const OF_COMMITS = new Set("position positions purge joined".split(" "));
const OF_POSITIONS = new Set(
  "position positions purge joined floor fullSince from ranges messages purges runs withheld moves".split(" "),
);

/** It is for records with no loss. */
export function byIndex(facts: readonly Fact[]): Fact[] {
  const ofStreams = new Map(
    only(facts, "history").map(({ stream, slots }) => [
      stream,
      jumpsIn(slots.map(({ position, entry }) => ({ position, isJump: entry?.deed.kind === "Jump" }))),
    ]),
  );
  const convert = (value: unknown, jumps: readonly Jump[], name: string): unknown => {
    if (typeof value === "number" && OF_COMMITS.has(name) && isSkipped(jumps, value)) return -1;
    if (typeof value === "number") return OF_POSITIONS.has(name) ? indexOf(jumps, value) : value;
    if (Array.isArray(value)) return value.map((it) => convert(it, jumps, name));
    if (typeof value !== "object" || value === null) return value;
    const { stream, values } = value as { stream?: string; values?: { stream: string } };
    const own = ofStreams.get(stream ?? values?.stream ?? "") ?? jumps;
    const converted = Object.fromEntries(Object.entries(value).map(([key, it]) => [key, convert(it, own, key)]));
    const skips = ([start, end]: [number, number]) => indexOf(own, end) - indexOf(own, start) !== end - start;
    return (value as Deed).ranges?.some(skips) ? { ...converted, isAcrossJump: true } : converted;
  };
  const ofLarge = only(facts, "moves").at(-1)?.jumps ?? [];
  return facts.map((fact): Fact => {
    // A trunk counts in indexes already.
    if (fact.kind === "loot") return fact;
    if (fact.kind !== "export")
      return convert(fact, fact.kind === "batch" || fact.kind === "moves" ? ofLarge : [], "") as Fact;
    const { runs, ...rest } = convert(fact, ofLarge, "") as typeof fact;
    const joined: typeof runs = [];
    for (const run of runs) joined.push([joined.at(-1)?.[1] === run[0] ? (joined.pop()?.[0] ?? 0) : run[0], run[1]]);
    return { ...rest, runs: joined, count: fact.count && indexOf(ofLarge, fact.from + fact.count) - rest.from };
  });
}
