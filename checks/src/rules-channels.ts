// The rules for channels. They hold through declared losses, so they go by what the final histories have kept.

import { isDeepStrictEqual as equal } from "node:util";
import type { Rule } from "./model.js";
import { type Fact, only } from "./record.js";
import { receipts } from "./rules-losses.js";

const keptIds = (facts: readonly Fact[]) =>
  new Set(only(facts, "history").flatMap(({ slots }) => slots.map(({ id }) => id)));

const policies = (facts: readonly Fact[]) => new Map(only(facts, "channel").map((it) => [it.stream, it.history]));

/** The pages of channels whose heads no loss has taken. */
export function keptPages(facts: readonly Fact[]) {
  const [kept, channels] = [keptIds(facts), policies(facts)];
  return only(facts, "page").filter(({ values }) => channels.has(values.stream) && kept.has(values.id));
}

export function keptRemovals(facts: readonly Fact[]) {
  const kept = keptIds(facts);
  return only(facts, "removal").filter(({ receipt }) => kept.has(receipt.id));
}

/** Nobody here joins twice. */
const joins = (facts: readonly Fact[]) => new Map(only(facts, "knock").map((knock) => [knock.user, knock]));

export const CHANNEL_RULES = {
  channelsBeginAtTheJoin({ facts }, expect) {
    const [channels, joined, saved] = [policies(facts), joins(facts), receipts(facts).filter(({ isKept }) => isKept)];
    for (const { user, values } of keptPages(facts)) {
      const { start = 0, end = 0 } = joined.get(user) ?? {};
      const isMisplaced = (write: (typeof saved)[number]) =>
        write.stream === values.stream && (write.position < values.floor ? write.start > end : write.end < start);
      expect(channels.get(values.stream) === "Full" ? values.floor === 0 : !saved.some(isMisplaced), { user, values });
    }
  },
  channelPagesAreWhole({ facts }, expect) {
    for (const { values, from, slots } of keptPages(facts)) {
      const history = only(facts, "history").find(({ stream }) => stream === values.stream)?.slots ?? [];
      const due = history.filter(
        ({ position }) => Math.max(from, values.floor) <= position && position <= values.position,
      );
      const [got, truth] = [slots, due.slice(0, Math.max(slots.length, 1))].map((it) => it.map(({ id }) => id));
      expect(equal(got, truth), { values, from, got: slots.map(({ position }) => position) });
    }
  },
  channelsKeepToFloors({ facts }, expect) {
    const [channels, joined] = [policies(facts), joins(facts)];
    // A repeat after a loss is a later commit of the same message.
    const lastSent = new Map(only(facts, "write").map((write) => [write.deed.mark, write]));
    for (const { user, marks } of only(facts, "wire")) {
      for (const write of marks.flatMap((mark) => lastSent.get(mark) ?? []))
        if (write.receipt && channels.get(write.stream) === "SinceJoin")
          expect(write.end > (joined.get(user)?.start ?? 0), { user, write });
    }
  },
  aRemovalEndsEveryChannel({ facts, firstSent }, expect) {
    const wires = only(facts, "wire");
    for (const removal of keptRemovals(facts)) {
      const marks = wires.flatMap((wire) => (wire.user === removal.user ? wire.marks : []));
      const late = marks.find((mark) => (firstSent.get(mark)?.start ?? 0) > removal.end);
      expect(!late && !removal.answers.includes("served"), { removal, late });
    }
  },
} satisfies Record<string, Rule>;
