// The rules for the large group. It has one writer, so its batches are in the order of their commits.

import type { Rule } from "./model.js";
import { type Fact, only, SHORT_DIGITS, type Span } from "./record.js";

function shortAt(joined: string, at: number): string {
  return joined.slice(at * SHORT_DIGITS, (at + 1) * SHORT_DIGITS);
}

/** The least and the most commits that the stream can have had during a request. */
function sizes(batches: readonly Fact<"batch">[], { start, end }: Span): [number, number] {
  const before = batches.findLast((batch) => batch.end < start)?.positions ?? [];
  const after = batches.find((batch) => batch.start > end)?.positions ?? [];
  return [Math.max(-1, ...before) + 1, Math.min(...after)];
}

export const LARGE_RULES = {
  exportsAreWhole({ facts }, expect) {
    const batches = only(facts, "batch");
    for (const { from, count, runs, ids, ...span } of only(facts, "export")) {
      const length = ids.length / SHORT_DIGITS;
      const [least, most] = sizes(batches, span);
      const reaches = count === null ? least <= from + length && from + length <= most : length === count;
      expect(`${runs}` === `${[from, from + length]}` && reaches, { from, count, runs, least, most });
    }
  },
  exportsHoldEveryReceipt({ facts }, expect) {
    const known: string[] = [];
    const sight = (position: number, id: string) => {
      if (known[position]) expect(known[position] === id, { position, id });
      known[position] = id;
    };
    for (const { positions, ids } of only(facts, "batch"))
      for (const [at, position] of positions.entries()) sight(position, shortAt(ids, at));
    for (const { from, ids } of only(facts, "export"))
      for (let at = 0; at * SHORT_DIGITS < ids.length; at++) sight(from + at, shortAt(ids, at));
  },
  exportsWithholdThePurged({ facts }, expect) {
    const batches = only(facts, "batch");
    const messages = new Set(batches.flatMap((batch) => batch.messages));
    const purgedBy = new Map<number, Span>();
    for (const batch of batches.toReversed())
      for (const [start, end] of batch.purges)
        for (let at = start; at < end; at++) if (messages.has(at)) purgedBy.set(at, batch);
    for (const { from, ids, withheld, start, end } of only(facts, "export")) {
      for (const position of withheld) expect((purgedBy.get(position)?.start ?? Infinity) <= end, { position, start });
      const isWithheld = new Set(withheld);
      for (const [position, purge] of purgedBy)
        if (purge.end < start && position >= from && shortAt(ids, position - from))
          expect(isWithheld.has(position), { position, start });
    }
  },
  largeRostersAreOfOneMoment({ facts }, expect) {
    const batches = only(facts, "batch");
    const moves = only(facts, "moves").at(-1)?.moves ?? [];
    // Rosters are compared by their size and the sum of their keys.
    for (const { users, ...span } of only(facts, "members")) {
      const [least, most] = sizes(batches, span);
      let [count, sum] = [users.length / SHORT_DIGITS, 0];
      for (let at = 0; at < count; at++) sum += Number.parseInt(shortAt(users, at), 16);
      const fits = moves.some(([position, user, change], at) => {
        count -= change;
        sum -= change * Number.parseInt(user, 16);
        return count === 0 && sum === 0 && position < most && (moves[at + 1]?.[0] ?? Infinity) >= least;
      });
      expect(fits, { ...span, members: users.length / SHORT_DIGITS, least, most });
    }
  },
} satisfies Record<string, Rule>;
