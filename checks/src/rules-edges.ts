// The rules for the stories in edges.ts and upgrade.ts.

import type { Rule } from "./model.js";
import { only } from "./record.js";

const SNAPSHOT_BYTES_MAX = 12 << 20;
const UNSENT_BYTES_MAX = 24 << 20;

export function outcomes(story: string, promised: Record<string, readonly string[]>): Rule {
  return ({ facts }, expect) => {
    for (const fact of only(facts, "trial"))
      if (fact.story === story) expect(promised[fact.setting]?.includes(fact.outcome), fact);
  };
}

export const UPGRADE_RULES = {
  /** A history may have grown since. */
  upgradesKeepEverything({ facts }, expect) {
    for (const { what, before, after } of only(facts, "kept")) {
      const lost = before.find((row, at) => row !== after[at]);
      expect(!lost && (after.length === before.length || /hall|study/.test(what)), { what, lost });
    }
  },
  oldRightsStayAsTheyWere: outcomes("upgrade", {
    "a banned moderator's old link": ["exit 4"],
    "a banned member's old profile": ["exit 6"],
    "an outsider's old profile": ["exit 2"],
    "an old cursor": ["exit 0"],
    "an old link": ["exit 0"],
  }),
} satisfies Record<string, Rule>;

export const COPY_RULES = {
  /** Only one replica of each side is ever down, and every server is honest. */
  copiesOutlastAReplica: outcomes("copies", {
    "a handoff": ["exit 0"],
    "a standby": ["whole"],
    "the logs": ["0 copies did not verify"],
  }),
} satisfies Record<string, Rule>;

export const SWITCH_RULES = {
  noGroupIsStranded: outcomes("switch", {
    "the target's disk": ["full"],
    "while the target is full": ["served"],
    "after a fault at the switch": ["served"],
    "copies at the end": ["0 are left"],
  }),
} satisfies Record<string, Rule>;

export const EDGE_RULES = {
  busyMeansNothingWasDone({ facts }, expect) {
    for (const fact of only(facts, "crowded")) if (fact.gaveUp) expect(fact.commits === 0, fact);
  },
  thoseWhoWaitGetInOnce({ facts }, expect) {
    for (const fact of only(facts, "crowded")) if (!fact.gaveUp) expect(fact.joined && fact.commits === 1, fact);
  },
  fullSnapshotsListEveryCircle({ facts }, expect) {
    for (const { bytes, circles, listed } of only(facts, "fullSnapshot")) {
      expect(bytes <= SNAPSHOT_BYTES_MAX, { bytes });
      for (let at = 0; at < circles; at++) expect(listed.includes(at), { circle: at });
    }
  },
  unreadSnapshotsAreCapped({ facts }, expect) {
    for (const fact of only(facts, "hoard")) {
      // The last one taken may pass the limit.
      const room = Math.floor(UNSENT_BYTES_MAX / fact.bytes);
      fact.answers.forEach((answer, at) => {
        if (at !== room) expect(answer === (at < room ? "served" : "Busy"), fact);
      });
    }
  },
  aHoardHoldsUpNobody: outcomes("hoard", {
    "another reader's large snapshot": ["served"],
    "the same reader's page": ["served"],
    "the same reader, after hanging up": ["served"],
  }),
  badEntriesChangeNothing: outcomes("entry", {
    "the largest message": ["saved, 1 more"],
    "one byte more": ["TooLarge, 0 more"],
    "a deadline that has passed": ["DeadlinePassed, 0 more"],
    "a deadline nearly five minutes off": ["saved, 1 more"],
    "a deadline over five minutes off": ["DeadlineTooFar, 0 more"],
    "other content under a signature": ["BadSignature, 0 more"],
    "a signature for another group": ["BadSignature, 0 more"],
    "a seal signed by the owner": ["NoAccess, 0 more"],
  }),
  onlyThePresentOwnerHandsOff: outcomes("heir", {
    "a renewal": ["exit 0"],
    "passing ownership": ["exit 0"],
    "the former owner's order": ["exit 6"],
    "the heir's order": ["exit 0"],
    "a retry three tenures on": ["the first receipt"],
    "the removed founder's read": ["exit 6"],
  }),
  aRollingRestartFailsNoJoin: outcomes("restart", {
    "a join": ["served"],
    "a replica that says it serves": ["served"],
  }),
  waitingIsNotSilence: outcomes("status", {
    "a quick authority": ["an answer", "Waiting, an answer"],
    "a paused authority": ["Waiting, UpstreamDown, an answer", "Waiting, UpstreamDown, Waiting, an answer"],
    "a dead authority": ["UpstreamDown", "Waiting, UpstreamDown"],
    "an unknown group": ["UnknownGroup", "Waiting, UnknownGroup"],
    "no request": ["BadRequest"],
    "a short request": ["BadRequest"],
    "a byte too many": ["BadRequest"],
  }),
  statusesShowNoCircle: outcomes("secret", {
    "a hidden circle's id and an absent one": ["the same"],
    "a group with a busy hidden circle and one with none": ["the same"],
  }),
  restoredGroupsStop: outcomes("restore", {
    // The older history is a lie until the server has taken in the proof.
    "the member who shows the lost head": ["exit 5", "exit 6"],
    "the same member again": ["exit 6"],
    "a read of the group": ["Stopped"],
    "a write to the group": ["Stopped"],
    "a write to another group": ["served"],
  }),
  closedDoorsStayClosed: outcomes("door", {
    "a good invite": ["served"],
    "a spent invite": ["InviteInvalid"],
    "a revoked invite": ["InviteInvalid"],
    "an expired invite": ["InviteInvalid"],
    "a home that was never named": ["WrongHome"],
    "a home that is named": ["served"],
    "a home that is no longer named": ["WrongHome"],
  }),
} satisfies Record<string, Rule>;
