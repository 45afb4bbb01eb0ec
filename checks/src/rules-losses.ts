// The rules for losses.ts. Positions jump at a loss, so these do not go by the model's fold.

import { isDeepStrictEqual as equal } from "node:util";
import type { Rule } from "./model.js";
import { type Fact, only, type Place } from "./record.js";

/** Each receipt, and whether the final history has its commit. */
export function receipts(facts: readonly Fact[]) {
  const kept = new Set(only(facts, "history").flatMap(({ slots }) => slots.map(({ id, position }) => id + position)));
  return only(facts, "write").flatMap(({ receipt, ...write }) =>
    receipt ? [{ ...write, ...receipt, isKept: kept.has(receipt.id + receipt.position) }] : [],
  );
}

export const CROWD_RULES = {
  crowdsGetInOnce({ facts }, expect) {
    const slots = only(facts, "history").flatMap((history) => history.slots);
    const joins = slots.flatMap(({ entry }) => (entry?.deed.kind === "Join" ? entry.author : []));
    const losses = only(facts, "loss");
    for (const fact of only(facts, "entrant")) {
      const commits = joins.filter((author) => author === fact.user).length;
      const mayBeLost = losses.some(({ start, end }) => start <= fact.end && fact.start <= end);
      expect(fact.isIn && (commits === 1 || (commits === 0 && mayBeLost)), { ...fact, commits });
    }
  },
} satisfies Record<string, Rule>;

export const LOSS_RULES = {
  backupsHoldWhatWasSaved({ facts }, expect) {
    const losses = only(facts, "loss");
    for (const write of receipts(facts))
      expect(write.isKept || losses.some(({ start, end }) => start <= write.end && write.start <= end), write);
  },
  heldGroupsGiveNoReceipt({ facts }, expect) {
    const losses = only(facts, "loss");
    for (const write of receipts(facts))
      expect(!losses.some(({ end, reopening }) => end < write.start && write.end < reopening), write);
  },
  positionsAreUsedOnce({ facts }, expect) {
    const ids = new Map<string, string>();
    const see = (stream: string, { position, id }: Place) => {
      const name = `${stream} ${position}`;
      if (ids.has(name)) expect(ids.get(name) === id, { stream, position });
      ids.set(name, id);
    };
    for (const write of receipts(facts)) see(write.stream, write);
    for (const { stream, slots } of [...only(facts, "delivery"), ...only(facts, "shown"), ...only(facts, "history")])
      for (const slot of slots) see(stream, slot);
  },
  exactlyTheLostIsListed({ facts }, expect) {
    const name = (it: { user: string; stream: string; position: number }) => `${it.user} ${it.stream} ${it.position}`;
    const listed = new Set(only(facts, "listed").map(name));
    for (const write of receipts(facts)) expect(listed.has(name(write)) !== write.isKept, write);
  },
  repeatsBringEachMessageBackOnce({ facts }, expect) {
    const counts = new Map<string | undefined, number>();
    for (const { entry } of only(facts, "history").flatMap(({ slots }) => slots))
      counts.set(entry?.deed.mark, (counts.get(entry?.deed.mark) ?? 0) + 1);
    for (const write of only(facts, "write"))
      if (write.deed.mark) expect((counts.get(write.deed.mark) ?? (write.receipt ? 0 : 1)) === 1, write);
  },
  unseenSurvivorsLandOnce({ facts }, expect) {
    for (const fact of only(facts, "survivor")) expect(fact.landed === 0, fact);
  },
  lossesOpenNothing({ facts, firstSent }, expect) {
    for (const { user, group, start } of only(facts, "latecomer")) {
      const isOfChannel = ({ stream, end }: Fact<"write">) =>
        only(facts, "channel").some((it) => it.stream === stream && (it.history === "Full" || end > start));
      const isDue = (write?: Fact<"write">) =>
        !write || (write.stream === group && write.end > start) || isOfChannel(write);
      for (const wire of only(facts, "wire"))
        if (wire.user === user)
          expect(wire.circles.length === 0 && wire.marks.every((mark) => isDue(firstSent.get(mark))), wire);
    }
  },
  /** A reader that appends what is delivered, and drops only what it is told to. */
  readersEndWithTheHistory({ facts }, expect) {
    for (const { user, reader } of only(facts, "lastReader")) {
      for (const { stream, slots } of only(facts, "history")) {
        if (!slots.some(({ entry }) => entry?.author === user)) continue;
        let stored: Place[] = [];
        for (const fact of facts) {
          if (!("reader" in fact && "stream" in fact && fact.reader === reader && fact.stream === stream)) continue;
          if (fact.kind === "delivery") stored.push(...fact.slots);
          else if (fact.kind === "dropped")
            stored = stored.filter(({ position }) => position < fact.first || fact.last <= position);
        }
        const due = slots.filter(({ position }) => position >= (stored[0]?.position ?? 0));
        const [got, truth] = [stored, due].map((places) => places.map(({ id }) => id));
        expect(equal(got, truth), { reader, stream, differs: due.find(({ id }, at) => id !== got?.[at]) });
      }
    }
  },
} satisfies Record<string, Rule>;
