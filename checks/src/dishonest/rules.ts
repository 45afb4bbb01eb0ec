// The rules for dishonest servers.

import { isDeepStrictEqual as equal } from "node:util";
import type { Rule, Stream } from "../model.js";
import { only } from "../record.js";
import { outcomes } from "../rules-edges.js";

/** Far above what a well server takes on a busy machine, and below what these acts once cost. */
const [WRITE_MS_MAX, MEMORY_MIB_MAX] = [5000, 512];
const RETURN_MS_MAX = 5000;
const GREED: Record<string, string> = {
  "purging the same messages again and again": "all taken",
  "a restart after that": "withheld",
  "making circles, and offering each to a victim": "its allowance, the victim is in 0 and makes 1",
  "leaving them all to make more": "0 more",
  "trunks of fresh keys that follow made-up streams": "done",
};

/** The times between which the state after `first..last` can have been the stream's. */
function span({ notBefore, knownBy }: Stream, first: number, last = first) {
  return { start: notBefore[first] ?? Infinity, end: knownBy[last + 1] ?? Infinity };
}

/** Each user's stays at `server`: from the entry that names it to the one that names another, or removes them. */
function stays(hall: Stream, server: string) {
  const [open, all] = [new Map<string, number>(), [] as { user: string; start: number; end: number }[]];
  for (const { position, entry } of hall.history.slots) {
    const home = entry?.deed.home;
    for (const [user, first] of open) {
      if (hall.at(position).roster.has(user) && (entry?.author !== user || home === undefined || home === server))
        continue;
      all.push({ user, ...span(hall, first, position - 1) });
      open.delete(user);
    }
    if (entry && home === server && !open.has(entry.author)) open.set(entry.author, position);
  }
  return [...all, ...[...open].map(([user, first]) => ({ user, ...span(hall, first, Infinity) }))];
}

export const DISHONEST_RULES = {
  nothingFalseIsAccepted({ facts }, expect) {
    for (const fact of only(facts, "ordeal")) {
      const { got, truth, error } = fact;
      expect(error === null ? equal(got, truth) : got.every((it) => truth.includes(it)), fact);
    }
  },
  usersGetAroundALyingHome({ facts }, expect) {
    for (const { got, truth, ...fact } of only(facts, "ordeal")) expect(fact.error === null && fact.played > 0, fact);
  },
  aHomeReadsOnlyAsItsMembers: outcomes("prying", {
    "its own member's circle": ["read"],
    "below its member's floor": ["not read"],
    "a circle of others' members": ["not read"],
    "past a kick": ["not read"],
    "past a ban from the group": ["not read"],
    "past a move to another home": ["not read"],
    "past a return with no home": ["not read"],
    "following a busy hidden circle and an absent one": ["the same"],
    "a hidden circle and an absent one, for its own member": ["the same"],
    "a hidden circle and an absent one, for another's member": ["the same"],
    "a stream that starts unasked": ["read"],
    "a stream that starts unasked, past a kick": ["not read"],
    "a stream that starts unasked, past a ban from the group": ["not read"],
    "a stream that starts unasked, past a move to another home": ["not read"],
    "a stream that starts unasked, between a kick and a return": ["not read"],
    "a thin answer that names a circle of others' members": ["not read"],
    "holding a hidden circle and an absent one": ["the same"],
    "a trunk's table, while a hidden circle is busy": ["the same"],
  }),
  whatAHomeKeepsObeysTheAuthority: outcomes("kept", {
    "the home's cache": ["used"],
    "what a member may read": ["shown"],
    "below a floor": ["not shown"],
    "after a purge": ["not shown"],
    "after a kick": ["not shown"],
    "from before a return": ["not shown"],
    "to a member of the group alone": ["not shown"],
    "what failed verification": ["nothing"],
  }),
  rivalBranchesMoveNobody: outcomes("rival", {
    "a member who missed the handoff": ["is served by the rival"],
    "an ask for the true branch, replayed there": ["read"],
    "an ask for the rival, replayed at the true branch": ["not read"],
    "a member of the rival, by a true link": ["the true history", "a fork, and then the true history"],
    "a member during the dispute": ["the true history"],
    "a member who is shown the rival": ["the true history"],
    "a home that is shown the rival": ["the true history"],
    "a member who took a dead release": ["the true history"],
    "a home that took a dead release": ["the true history"],
  }),
  aRebuiltPastIsRefused: outcomes("rebuilt", {
    "the true past, from the mock": ["taken"],
    "a rebuilt past, for a member who holds an earlier head": ["refused, and the source is not blamed"],
    "a held head, grafted on a rebuilt past": [
      "refused, and the source is not blamed",
      "refused, for a page that does not link",
    ],
    "a removal that the authority has only signed": ["believed"],
    "a rebuilt past, after a false removal": ["refused, and the source is not blamed", "refused, and nobody is blamed"],
    "the same member, once the true past is back": ["taken"],
  }),
  aHomeUsesUpNoUsersShare: outcomes("smother", {
    "a page, direct": ["served"],
    "a large snapshot, direct": ["served"],
  }),
  replaysChangeNothing: outcomes("replay", {
    "every request again": ["0 more commits"],
    "every request again, in the next tenure": ["0 more commits"],
    "every request again, once its circle is erased": ["0 more commits"],
    "every signed head, once its circle is erased": ["served"],
    "the home's copy of a failed order": ["exit 3, then it stays"],
    "a failed order, after another": ["exit 6, then it stays"],
  }),
  aFormerAuthorityIsPowerless: outcomes("former", {
    "what its own members may read": ["read"],
    "a circle that it once held": ["not read"],
    "a circle made later": ["not read"],
    "a user of an honest home": ["the true history"],
    "a newcomer with an old link and an honest home": ["the true history"],
    "its own user, who knows of the handoff": ["the true history"],
    "its own newcomer, with a new link": ["the true history"],
    "a refusal by its old key": ["the true history"],
    "its own user, who was away and writes first": ["saved", "a fork"],
    "an honest home that missed the handoff": ["is fed another history"],
    "that home's tail, for a user who knows of the handoff": ["the true history"],
    "that home's pages, for the same user": ["the true history"],
    "a tail that it had fed": ["does not stay in the old tenure"],
    "its old handoff again": ["answered"],
    "the same user, from then on": ["the true history"],
    "its own user, who was away and has a second source": ["it finds the new tenure"],
  }),
  powerCutsLoseNothing: outcomes("cut", {
    "an untidy end of all three logs": ["whole"],
    "one log has lost its acknowledged end": ["whole"],
    "two logs have lost their acknowledged end": ["whole", "shut"],
  }),
  usersGetInOnceStrangersLeave({ facts }, expect) {
    for (const fact of only(facts, "admitted")) expect(fact.afterMs <= RETURN_MS_MAX, fact);
  },
  greedHoldsUpNobody({ facts }, expect) {
    for (const fact of only(facts, "greed"))
      expect(GREED[fact.what] === fact.outcome && fact.worstMs < WRITE_MS_MAX && fact.peakMiB < MEMORY_MIB_MAX, fact);
  },
} satisfies Record<string, Rule>;

export const SIEGE_RULES = {
  /** A server may be sent a commit only if, at one moment, some user both had it as their home and could read that. */
  lootIsItsMembersOwn({ facts, streams, marks }, expect) {
    const known = new Map<string, ReturnType<typeof stays>>();
    for (const { server, end, ...loot } of only(facts, "loot")) {
      const lodgers = ({ history: { group } }: Stream) => {
        const hall = streams.get(group);
        if (!known.has(group + server)) known.set(group + server, hall ? stays(hall, server) : []);
        return (known.get(group + server) ?? []).map((stay) => ({ ...stay, end: Math.min(stay.end, end) }));
      };
      const mayRead = (stream: Stream | undefined, position: number) =>
        stream &&
        lodgers(stream).some(
          (stay) => (stream.notBefore[position] ?? Infinity) <= stay.end && stream.mayRead(stay, position),
        );
      for (const { stream, start, count } of loot.runs)
        for (let at = start; at < start + count; at++) expect(mayRead(streams.get(stream), at), { stream, at, end });
      for (const mark of loot.marks) {
        const place = marks.get(mark);
        if (place) expect(mayRead(place.stream, place.position), { mark, position: place.position, end });
      }
      for (const grant of loot.grants) {
        const stream = streams.get(grant.stream);
        const held = (stay: ReturnType<typeof stays>[number]) =>
          stay.user === grant.user &&
          stream?.during(stay).some(({ roster }) => roster.get(grant.user)?.floor === grant.floor);
        expect(stream && lodgers(stream).some(held), { grant, end });
      }
      for (const circle of loot.circles) {
        const stream = streams.get(circle);
        // An offer shows the circle too.
        const knows = (stay: ReturnType<typeof stays>[number]) =>
          stream?.during({ ...stay, start: 0 }).some((it) => it.roster.has(stay.user) || it.invites.has(stay.user));
        expect(stream && lodgers(stream).some(knows), { circle, end });
      }
    }
  },
} satisfies Record<string, Rule>;
