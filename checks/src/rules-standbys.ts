// The rules for standbys.ts.

import { isDeepStrictEqual as equal } from "node:util";
import type { Rule } from "./model.js";
import { type Fact, only } from "./record.js";

/** Each circle, with what its member read at the end, and the searches of the disks that keep its group. */
function circles(facts: readonly Fact[]) {
  return only(facts, "circle").map((circle) => ({
    ...circle,
    read: only(facts, "reread").find(({ stream }) => stream === circle.stream)?.messages,
    searches: only(facts, "search").filter(({ setting }) => setting === circle.setting),
  }));
}

export const STANDBY_RULES = {
  standbysCatchUpAndTakeOver({ facts }, expect) {
    for (const trial of only(facts, "trial")) expect(trial.outcome === "done", trial);
  },
  standbysKeepEveryLivingCircle({ facts }, expect) {
    for (const { setting, fate, messages, read, searches } of circles(facts)) {
      if (fate === "emptied") continue;
      expect(equal(read, messages), { setting, fate, read });
      for (const { server, marks } of searches)
        expect(
          messages.every((mark) => marks.includes(mark)),
          { setting, fate, server },
        );
    }
  },
  emptiedCirclesAreErased({ facts }, expect) {
    for (const { setting, fate, messages, texts, read, searches } of circles(facts)) {
      if (fate !== "emptied") continue;
      expect(read === null, { setting, read });
      for (const { server, isAway, marks } of searches) {
        const [keptMessages, keptTexts] = [messages, texts].map((due) => due.some((mark) => marks.includes(mark)));
        // The source keeps what shows the circle's end until its standby has seen that.
        expect(!keptMessages && (isAway || !keptTexts), { setting, server, isAway, keptMessages, keptTexts });
      }
    }
  },
} satisfies Record<string, Rule>;
