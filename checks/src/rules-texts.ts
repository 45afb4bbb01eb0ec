// The rules for names and topics, which a purge strips from their slots and which no warrant may show.

import { isInUse, type Model, PURGE_GRACE_MS, type Rule, type State, textOf } from "./model.js";
import { only, type Slot } from "./record.js";

/** Every name and topic that was committed, by its text. */
export function textsOf({ streams }: Model) {
  return new Map(
    [...streams.values()].flatMap((stream) =>
      [...stream.texts].map(([position, it]) => [it.text, { ...it, stream, position }] as const),
    ),
  );
}

/** Each text in the bytes of each response. */
function onWires(model: Model) {
  const texts = textsOf(model);
  return only(model.facts, "wire").flatMap(({ marks, ...wire }) =>
    marks.flatMap((mark) => texts.get(mark) ?? []).map((place) => ({ ...place, wire })),
  );
}

export const TEXT_RULES = {
  textsGoWhenPurged({ facts, streams }, expect) {
    const judge = (id: string, slots: readonly Slot[], head: number) => {
      for (const slot of slots) {
        const sent = streams.get(id)?.texts.get(slot.position);
        if (sent) expect(textOf(slot.entry?.deed) === (sent.strippedAt > head ? sent.text : ""), { slot, sent, head });
      }
    };
    for (const { values, slots } of only(facts, "page")) judge(values.stream, slots, values.position);
    for (const { stream, slots } of only(facts, "history")) judge(stream, slots, slots.length);
  },
  /** From below a floor a member gets only the present state. */
  formerTextsKeepToFloors(model, expect) {
    for (const { stream, position, text, wire } of onWires(model)) {
      const isPresent = (state: State) => state.roster.has(wire.user) && isInUse(state, position);
      expect(stream.mayRead(wire, position) || stream.during(wire).some(isPresent), { text, position, wire });
    }
  },
  purgedTextsAreNotSent(model, expect) {
    for (const { stream, strippedAt, text, wire } of onWires(model)) {
      const purgedBy = stream.knownBy[strippedAt];
      if (purgedBy)
        expect(wire.start <= purgedBy + (wire.lane === "live" ? PURGE_GRACE_MS : 0), { text, purgedBy, wire });
    }
  },
  disksHoldOnlyLiveTexts(model, expect) {
    const texts = textsOf(model);
    for (const { server, replica, marks } of only(model.facts, "disk")) {
      for (const { stream, position, text, strippedAt } of texts.values()) {
        const live = stream.history.authority === server && strippedAt === Infinity;
        expect(marks.includes(text) === live, { server, replica, text, position, live });
      }
    }
  },
} satisfies Record<string, Rule>;
