// The rules for partitions.ts, beside those of losses.

import { isDeepStrictEqual as equal } from "node:util";
import type { Rule } from "./model.js";
import { only } from "./record.js";
import { receipts } from "./rules-losses.js";

export const PARTITION_RULES = {
  oneServerGovernsOnceTheyMeet({ facts }, expect) {
    for (const fact of only(facts, "governors")) if (fact.when === "joined") expect(fact.servers.length <= 1, fact);
  },
  theChosenServerGoesOn({ facts }, expect) {
    const chosen = new Map<string, string>();
    for (const fact of facts) {
      if (fact.kind === "settlement") chosen.set(fact.setting, fact.server);
      if (fact.kind === "governors" && fact.when === "settled")
        expect(equal(fact.servers, [chosen.get(fact.setting)]), fact);
    }
  },
  theChosenBranchLosesNothing({ facts }, expect) {
    const writes = receipts(facts);
    for (const { parted, users } of only(facts, "settlement"))
      for (const write of writes)
        if (users.includes(write.user) && parted.start < write.start && write.end < parted.end)
          expect(write.isKept, write);
  },
  /** Read markers and unread counts rest on that. */
  positionsRiseAtASettlement({ facts }, expect) {
    const writes = receipts(facts);
    for (const { group, start, end } of only(facts, "settlement")) {
      const own = writes.filter(({ stream }) => stream === group);
      const highest = Math.max(...own.flatMap((write) => (write.end < start ? write.position : [])));
      for (const write of own)
        if (write.start > end && write.isKept && write.salt) expect(write.position > highest, write);
    }
  },
  eachStepOfADisputeWorks({ facts }, expect) {
    for (const trial of only(facts, "trial")) expect(trial.outcome === "done", trial);
  },
} satisfies Record<string, Rule>;
