// The rules for replays.ts.

import type { Rule } from "./model.js";
import { only } from "./record.js";

export const REPLAY_RULES = {
  everyHistoryReplays({ facts }, expect) {
    for (const trial of only(facts, "trial")) expect(trial.outcome === "done", trial);
  },
  whatIsDueExpires({ facts }, expect) {
    for (const { setting, marks: due } of only(facts, "due"))
      for (const mark of due) {
        expect(!only(facts, "served").some(({ text }) => text.includes(mark)), { setting, isServed: true });
        for (const { server, marks } of only(facts, "search")) expect(!marks.includes(mark), { setting, server });
      }
  },
} satisfies Record<string, Rule>;
