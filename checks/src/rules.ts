// The promises, as rules over a record. Those of sessions, of the large group and of the edges have files of their own.

import { isDeepStrictEqual as equal } from "node:util";
import { APP_RULES } from "./apps/rules.js";
import { DISHONEST_RULES, SIEGE_RULES } from "./dishonest/rules.js";
import {
  BY_TENURE,
  covers,
  entryName,
  type Model,
  PURGE_GRACE_MS,
  type Rule,
  refusal,
  type State,
  type Stream,
  TAKE_TURNS,
} from "./model.js";
import { DEADLINE_S, type Fact, only, type Slot } from "./record.js";
import { CHANNEL_RULES } from "./rules-channels.js";
import { COPY_RULES, EDGE_RULES, SWITCH_RULES, UPGRADE_RULES } from "./rules-edges.js";
import { LARGE_RULES } from "./rules-large.js";
import { LIGHT_RULES } from "./rules-light.js";
import { CROWD_RULES, LOSS_RULES } from "./rules-losses.js";
import { PARTITION_RULES } from "./rules-partitions.js";
import { REPLAY_RULES } from "./rules-replays.js";
import { OPENING_RULES, TAIL_RULES } from "./rules-sessions.js";
import { STANDBY_RULES } from "./rules-standbys.js";
import { TEXT_RULES } from "./rules-texts.js";

/** Each stream's values in each snapshot and page. */
function views({ facts }: Model) {
  return [
    ...only(facts, "snapshot").flatMap((fact) => fact.streams.map((values) => ({ fact, values }))),
    ...only(facts, "page").map((fact) => ({ fact, values: fact.values })),
  ];
}

function isRun(slots: readonly Slot[], first: number): boolean {
  return slots.every(({ position }, at) => position === first + at);
}

/** What anyone gets from a stream that they are not in. */
function outsidersRefusal(fact: Fact<"write"> | Fact<"refusedRead">): string {
  return fact.kind === "write" && fact.deed.kind === "Accept" ? "InviteInvalid" : "NoAccess";
}

/** Whether the user may have been outside the group of `stream` during the request. Of an absent stream it is not known. */
function mayBeStranger(streams: Model["streams"], asked: { stream: string; user: string; start: number; end: number }) {
  const group = streams.get(streams.get(asked.stream)?.history.group ?? "");
  return group?.during(asked).some(({ roster }) => !roster.has(asked.user)) ?? true;
}

/** Whether a join found its author in the stream already, after they had signed this leave. */
function mayBeOutdatedLeave(facts: readonly Fact[], stream: Stream, { user, deed, end }: Fact<"write">): boolean {
  return only(facts, "knock").some(
    (knock) =>
      knock.user === user &&
      knock.streams.includes(stream.history.stream) &&
      knock.start < end &&
      (deed.deadline ?? Infinity) <= knock.latestS + DEADLINE_S &&
      stream.during({ start: knock.start, end }).some(({ roster }) => roster.has(user)),
  );
}

/** The earliest time of the last offer to `user` that is known to have been saved `before` then, answered or not. */
function lastOffered(stream: Stream | undefined, user: string, before: number): number | undefined {
  const offer = stream?.history.slots.findLast(
    ({ entry, position }) =>
      entry?.deed.kind === "Offer" && entry.deed.user === user && (stream.knownBy[position] ?? before) < before,
  );
  return offer && stream?.notBefore[offer.position];
}

/** Whether the author's offer may have been live during the request. It must be no older than their stay in the group. */
function mayHoldOffer(
  streams: Model["streams"],
  write: Pick<Fact<"write">, "user" | "stream" | "start" | "end">,
): boolean {
  const circle = streams.get(write.stream);
  const group = streams.get(circle?.history.group ?? "");
  if (!circle || !group) return false;
  const offers = circle.during(write).flatMap(({ offers }) => offers.get(write.user) ?? []);
  const joins = group
    .during(write)
    .flatMap(({ roster }) => group.history.slots[roster.get(write.user)?.joined ?? -1] ?? []);
  return offers.some((offer) => joins.some((join) => join.time <= offer.time));
}

function isNamedIn({ homes }: State, home: string | undefined): boolean {
  return [...homes.values()].some((it) => it === home);
}

/**
 * A home's contacts come with an entry that names it, if they are news to the group-wide stream. They come once more
 * when its card replaces a hint, or if it is one of those that have `moved` and they differ.
 */
function areContactsDue(stream: Stream, position: number, moved: readonly string[]): boolean {
  const [deed, ...earlier] = stream.history.slots
    .slice(0, position + 1)
    .map(({ entry }) => entry?.deed)
    .reverse();
  if (deed?.kind !== "Home" || !isNamedIn(stream.at(position), deed.server)) return false;
  const last = earlier.find((it) => it?.kind === "Home" && it.server === deed.server);
  if (deed.hasCard === true && last?.hasCard === false) return true;
  if (deed.hasCard && deed.contacts !== last?.contacts && moved.includes(deed.server ?? "")) return true;
  const isNews = deed.contacts !== last?.contacts || !isNamedIn(stream.at(position - 2), deed.server);
  return earlier[0]?.home === deed.server && isNews;
}

const saved = {
  receiptsKept({ facts, streams }, expect) {
    for (const write of only(facts, "write")) {
      if (!write.receipt) continue;
      const slot = streams.get(write.stream)?.history.slots[write.receipt.position];
      expect(slot?.id === write.receipt.id && (!slot.entry || entryName(slot.entry) === entryName(write)), write);
    }
  },
  repeatsLandOnce({ facts, streams }, expect) {
    const places = new Map<string | null, number>();
    const place = (name: string | null, position: number) => {
      if (places.has(name)) expect(places.get(name) === position, { name, position });
      places.set(name, position);
    };
    for (const { history } of streams.values())
      for (const { entry, position } of history.slots)
        if (entry && !BY_TENURE.includes(entry.deed.kind)) place(entryName(entry), position);
    for (const write of only(facts, "write")) if (write.receipt) place(entryName(write), write.receipt.position);
  },
  noRefusalAfterReceipt({ facts }, expect) {
    const receipts = new Map<string | null, number>();
    for (const write of only(facts, "write")) {
      const name = entryName(write);
      if (write.start > (receipts.get(name) ?? Infinity)) expect(!write.refusal, write);
      if (write.receipt && !receipts.has(name)) receipts.set(name, write.end);
    }
  },
  refusedIsNotSaved({ facts, streams }, expect) {
    const slots = [...streams.values()].flatMap(({ history }) => history.slots);
    const salts = new Set(slots.map(({ entry }) => entry?.salt));
    // `NotMember` is about the author. The entry lands if it is repeated after a join.
    for (const write of only(facts, "write"))
      if (write.salt && write.refusal && write.refusal !== "NotMember") expect(!salts.has(write.salt), write);
  },
  refusalsAreTrue({ facts, streams, firstSent }, expect) {
    for (const write of only(facts, "write")) {
      if (!write.refusal) continue;
      const stream = streams.get(write.stream);
      // A repeat may be given the refusal of its first copy.
      const span = { start: firstSent.get(entryName(write))?.start ?? write.start, end: write.end };
      const reasons = stream?.during(span).map((state) => refusal(state, write.user, write.deed, stream.isCircle));
      const outside = ({ roster }: State) => !roster.has(write.deed.user ?? write.user);
      // An offer ends once its holder is out of the group, even if they have come back since.
      const offered = write.deed.kind === "Accept" ? lastOffered(stream, write.user, span.start) : undefined;
      const start = offered ?? span.start;
      if (
        ["Offer", "Accept"].includes(write.deed.kind) &&
        streams
          .get(stream?.history.group ?? "")
          ?.during({ ...span, start })
          .some(outside)
      )
        reasons?.push(write.deed.kind === "Offer" ? "NoSuchTarget" : "InviteInvalid");
      if (stream && mayBeOutdatedLeave(facts, stream, write)) reasons?.push("WrongTurn");
      const isTrue =
        write.refusal === "NotMember"
          ? mayBeStranger(streams, write)
          : (reasons ?? ["NoAccess"]).includes(write.refusal);
      expect(isTrue, { write, reasons: [...new Set(reasons)] });
    }
  },
} satisfies Record<string, Rule>;

const whole = {
  commitsAreAllowed({ streams, firstSent }, expect) {
    for (const stream of streams.values()) {
      for (const { position, entry, tenure } of stream.history.slots) {
        if (!entry) continue;
        const { author, deed } = entry;
        const allowed = BY_TENURE.includes(deed.kind)
          ? author === stream.history.tenureKeys[tenure]
          : refusal(stream.at(position - 1), author, deed, stream.isCircle) === null;
        const sent = deed.mark ? firstSent.get(deed.mark) : { user: author, stream: stream.history.stream };
        expect(allowed && sent?.user === author && sent.stream === stream.history.stream, { position, entry });
      }
    }
  },
  turnsAreKept({ streams }, expect) {
    for (const stream of streams.values())
      for (const { position, entry } of stream.history.slots)
        if (entry && TAKE_TURNS.includes(entry.deed.kind))
          expect(entry.deed.turn === (stream.at(position - 1).turns.get(entry.author) ?? 0), { position, entry });
  },
  valuesAreTheFold(model, expect) {
    for (const { fact, values } of views(model)) {
      const { roster, topic, fullSince } = model.streams.get(values.stream)?.at(values.position) ?? {};
      const row = roster?.get(fact.user);
      expect(row && equal(values, { ...values, ...row, members: roster?.size, topic, fullSince }), { values, row });
    }
    for (const fact of only(model.facts, "roster")) {
      const fits = ({ roster }: State) => roster.has(fact.user) && equal(roster, new Map(fact.rows));
      expect(model.streams.get(fact.stream)?.during(fact).some(fits), fact);
    }
  },
  bansAreTheFold({ facts, streams }, expect) {
    for (const fact of only(facts, "bans")) {
      const fits = ({ roster, bans }: State) => roster.has(fact.user) && equal(bans, new Set(fact.users));
      expect(streams.get(fact.stream)?.during(fact).some(fits), fact);
    }
  },
  headsAreCurrent(model, expect) {
    for (const { fact, values } of views(model)) {
      const nextKnownBy = model.streams.get(values.stream)?.knownBy[values.position + 1] ?? Infinity;
      expect(nextKnownBy >= fact.start, { values, user: fact.user, start: fact.start, nextKnownBy });
    }
  },
  headsAreOfOneMoment({ facts, streams }, expect) {
    for (const fact of only(facts, "snapshot").filter((snapshot) => snapshot.streams.length > 1)) {
      const heads = fact.streams.map(({ stream, position }) => ({ stream: streams.get(stream), position }));
      const from = Math.max(...heads.map(({ stream, position }) => stream?.notBefore[position] ?? 0));
      const until = Math.min(...heads.map(({ stream, position }) => stream?.knownBy[position + 1] ?? Infinity));
      const rosters = heads.map(({ stream, position }) => stream?.at(position).roster ?? new Map());
      const everyone = rosters[heads.findIndex(({ stream }) => !stream?.isCircle)];
      expect(from <= until && rosters.every((roster) => [...roster.keys()].every((user) => everyone?.has(user))), fact);
    }
  },
  membersAreServed(model, expect) {
    for (const fact of only(model.facts, "snapshot")) {
      for (const stream of model.streamsOf(fact.group)) {
        if (fact.streams.some((values) => values.stream === stream.history.stream)) continue;
        expect(
          stream.during(fact).some(({ roster }) => !roster.has(fact.user)),
          fact,
        );
      }
    }
    for (const fact of only(model.facts, "refusedRead"))
      expect(
        model.streams
          .get(fact.stream)
          ?.during(fact)
          .some(({ roster }) => !roster.has(fact.user)) ?? true,
        fact,
      );
  },
  pagesHaveNoGaps({ facts }, expect) {
    for (const fact of only(facts, "page")) {
      const { from, values, slots } = fact;
      const first = Math.max(from, values.floor);
      expect(isRun(slots, first) && (slots.length > 0 || first > values.position), fact);
    }
  },
  tailsHaveNoGaps(model, expect) {
    const cursors = new Map<string, number>();
    for (const { user, reader, stream, slots } of only(model.facts, "delivery")) {
      const [name, first] = [`${reader} ${stream}`, slots[0]?.position];
      const cursor = cursors.get(name);
      cursors.delete(name);
      if (first === undefined) continue;
      // After a removal and a rejoin that it slept through, a reader goes on from its new floor.
      const isFloor = () => model.streams.get(stream)?.hadFloor(user, first) && first > (cursor ?? 0);
      expect(isRun(slots, first) && (first === (cursor ?? first) || isFloor()), { user, stream, cursor, first });
      cursors.set(name, first + slots.length);
    }
    for (const { user, reader, group } of only(model.facts, "lastReader")) {
      for (const stream of model.streamsOf(group)) {
        const { length } = stream.history.slots;
        const cursor = cursors.get(`${reader} ${stream.history.stream}`);
        if (stream.at(length - 1).roster.has(user)) expect(cursor === length, { reader, cursor, length });
      }
    }
  },
  withheldIffPurged({ facts, streams }, expect) {
    const judge = (id: string, slots: readonly Slot[], head: number) => {
      const stream = streams.get(id);
      for (const slot of slots) {
        if (!slot.entry) expect(covers(stream?.history.slots[slot.purge ?? -1], slot.position), { id, slot });
        else if (slot.entry.deed.mark) expect((stream?.purgedAt[slot.position] ?? 0) > head, { id, slot, head });
      }
    };
    for (const { values, slots } of only(facts, "page")) judge(values.stream, slots, values.position);
    for (const { stream, slots } of only(facts, "history")) judge(stream, slots, slots.length);
    for (const { stream, slots } of only(facts, "delivery")) judge(stream, slots, -1);
  },
  retentionIsOnTime({ streams }, expect) {
    for (const stream of streams.values()) {
      const { slots, nowS } = stream.history;
      const { retentionS } = stream.at(slots.length - 1);
      if (retentionS === null) continue;
      for (const slot of slots.filter(({ entry }) => !entry || entry.deed.mark)) {
        const purge = slots[stream.purgedAt[slot.position] ?? -1];
        const early = purge?.entry?.deed.kind === "Expire" && purge.time - slot.time < retentionS;
        // The promised delay, and a second because times are whole.
        expect(!early && (purge || nowS - slot.time <= retentionS * 1.1 + 5 + 1), slot);
      }
    }
  },
} satisfies Record<string, Rule>;

const secret = {
  ...TEXT_RULES,
  readsKeepToFloors({ facts, streams }, expect) {
    for (const fact of only(facts, "page"))
      for (const { position } of fact.slots) expect(streams.get(fact.values.stream)?.mayRead(fact, position), fact);
    for (const { user, stream, end, slots } of only(facts, "delivery"))
      for (const { position } of slots)
        expect(streams.get(stream)?.mayRead({ user, start: 0, end }, position), { user, stream, position });
  },
  wiresCarryNoSecrets({ facts, streams, marks }, expect) {
    for (const { marks: seen, circles, ...asked } of only(facts, "wire")) {
      for (const mark of seen) {
        const place = marks.get(mark);
        // A message with no receipt may have been purged before anyone told where it was.
        if (place) expect(place.stream.mayRead(asked, place.position), { asked, mark, position: place.position });
      }
      const wasIn = ({ roster }: State) => roster.has(asked.user);
      for (const circle of circles)
        expect(
          streams
            .get(circle)
            ?.during({ ...asked, start: 0 })
            .some(wasIn) || mayHoldOffer(streams, { ...asked, stream: circle }),
          { asked, circle },
        );
    }
  },
  hiddenLooksAbsent({ facts, streams }, expect) {
    for (const fact of [...only(facts, "refusedRead"), ...only(facts, "write")]) {
      const stream = streams.get(fact.stream);
      if (stream && !stream.isCircle) continue;
      const hidden = !stream?.during({ ...fact, start: 0 }).some(({ roster }) => roster.has(fact.user));
      // Only a live offer shows its holder the circle, and their turn in it.
      if (fact.kind === "write" && fact.deed.kind === "Accept" && fact.refusal === "WrongTurn")
        expect(mayHoldOffer(streams, fact), fact);
      else if (hidden && (fact.refusal || "receipt" in fact))
        expect(
          fact.refusal === outsidersRefusal(fact) || (fact.refusal === "NotMember" && mayBeStranger(streams, fact)),
          fact,
        );
    }
  },
  /** `NotMember` must follow from the author alone, or it would tell a hidden circle from an absent one. */
  strangersLearnOfNoStream({ facts, streams, firstSent }, expect) {
    const halls = new Map(only(facts, "snapshot").map(({ user, group }) => [user, streams.get(group)]));
    for (const write of only(facts, "write")) {
      if (!write.refusal || write.deed.kind === "Join") continue;
      // A repeat may be given the refusal of its first copy.
      const span = { start: firstSent.get(entryName(write))?.start ?? write.start, end: write.end };
      const isMember = write.refusal !== "NotMember";
      const states = halls.get(write.user)?.during(isMember ? span : write);
      if (states)
        expect(
          states.some(({ roster }) => roster.has(write.user) === isMember),
          write,
        );
    }
    for (const read of only(facts, "refusedRead")) expect(read.refusal === "NoAccess", read);
  },
  circlesLeaveNoTrace({ facts, streams, firstSent }, expect) {
    const [named, moved] = [only(facts, "standby"), only(facts, "moved").map(({ server }) => server)];
    // The command line and the join call send these, and their salts are not noted.
    const unnoted = ["Create", "Invite", "Join"];
    for (const stream of streams.values()) {
      const { history, isCircle } = stream;
      for (const { entry, position } of isCircle ? [] : history.slots) {
        if (!entry || ["Seal", "HandoffAborted", "Jump"].includes(entry.deed.kind)) continue;
        const sent = firstSent.get(entryName(entry));
        const isNamed = ({ group, server }: Fact<"standby">) =>
          entry.deed.kind === "Standby" && group === history.group && server === entry.deed.server;
        const hasCause =
          unnoted.includes(entry.deed.kind) || areContactsDue(stream, position, moved) || named.some(isNamed);
        expect(sent ? sent.stream === history.stream : hasCause, { position, entry });
        // Nor may a circle be why a home's contacts are left out.
        const [{ home }, next] = [entry.deed, history.slots[position + 1]?.entry?.deed];
        if (home && !isNamedIn(stream.at(position - 1), home))
          expect(next?.kind === "Home" && next.server === home, { position, entry, next });
      }
    }
  },
  purgedIsNotSent({ facts, marks }, expect) {
    for (const { marks: seen, lane, start, user } of only(facts, "wire")) {
      for (const mark of seen) {
        const { stream, position = -1 } = marks.get(mark) ?? {};
        const purgedBy = stream?.knownBy[stream.purgedAt[position] ?? -1];
        if (purgedBy)
          expect(start <= purgedBy + (lane === "live" ? PURGE_GRACE_MS : 0), { mark, user, lane, start, purgedBy });
      }
    }
  },
  /** Finding every live message also shows that the search would find a purged one. */
  disksHoldOnlyLiveMessages({ facts, marks }, expect) {
    for (const { server, replica, marks: found } of only(facts, "disk")) {
      const onDisk = new Set(found);
      for (const [mark, { stream, position }] of marks) {
        const live = stream.history.authority === server && stream.purgedAt[position] === Infinity;
        expect(onDisk.has(mark) === live, {
          server,
          replica,
          mark,
          position,
          live,
          authority: stream.history.authority,
        });
      }
    }
  },
} satisfies Record<string, Rule>;

const oneHistory = {
  everyoneSawOneHistory({ sightings, streams }, expect) {
    for (const seen of sightings) expect(streams.get(seen.stream)?.history.slots[seen.position]?.id === seen.id, seen);
  },
  tenuresEndInSeals({ streams }, expect) {
    for (const { history } of streams.values()) {
      let [tenure, time] = [0, 0];
      for (const [position, slot] of history.slots.entries()) {
        expect(slot.position === position && slot.tenure === tenure && slot.time >= time, slot);
        if (slot.entry?.deed.kind === "Seal") tenure++;
        time = slot.time;
      }
      expect(tenure === history.tenureKeys.length - 1, { stream: history.stream, tenure });
    }
  },
  handoffsAreOrderedAndNamed({ facts, streams }, expect) {
    for (const { history, isCircle } of streams.values()) {
      const orders = only(facts, "order").filter(({ group }) => group === history.group);
      const ended = (...codes: number[]) => orders.filter(({ code }) => codes.includes(code)).length;
      const made = history.servers.length - 1;
      // 3 and 7 leave the outcome open. Any other failure means that nothing changed.
      expect(ended(0) <= made && made <= ended(0, 3, 7), { made, orders });
      for (const slot of history.slots) {
        const { kind, server } = slot.entry?.deed ?? {};
        if (kind === "Seal") expect(server === history.servers[slot.tenure + 1], slot);
        if (kind === "HandoffAborted") expect(!isCircle && orders.some((order) => order.server === server), slot);
      }
    }
  },
  /** No server here loses more than one disk, and no client sends what the protocol forbids. */
  noGroupIsStopped({ facts }, expect) {
    for (const fact of only(facts, "problem")) expect(!["Stopped", "BadRequest"].includes(fact.problem), fact);
  },
  noLiesOrCrashes({ facts }, expect) {
    for (const fact of facts) if (fact.kind === "fault" || fact.kind === "trouble") expect(fact.kind === "fault", fact);
  },
} satisfies Record<string, Rule>;

export const RULES = {
  ...saved,
  ...whole,
  ...OPENING_RULES,
  ...TAIL_RULES,
  ...LARGE_RULES,
  ...secret,
  ...oneHistory,
  ...EDGE_RULES,
  ...DISHONEST_RULES,
  ...SIEGE_RULES,
  ...SWITCH_RULES,
  ...COPY_RULES,
  ...LIGHT_RULES,
  ...LOSS_RULES,
  ...CHANNEL_RULES,
  ...CROWD_RULES,
  ...PARTITION_RULES,
  ...APP_RULES,
  ...STANDBY_RULES,
  ...REPLAY_RULES,
  ...UPGRADE_RULES,
};
export type RuleName = keyof typeof RULES;

const names = (...sets: object[]) => sets.flatMap(Object.keys) as RuleName[];
const OF_DISKS = ["disksHoldOnlyLiveMessages", "disksHoldOnlyLiveTexts"];
/** These look at disks, or at bytes and timing that a lying home is free to choose. */
const NOT_UNDER_SIEGE = [
  "wiresCarryNoSecrets",
  "purgedIsNotSent",
  "formerTextsKeepToFloors",
  "purgedTextsAreNotSent",
  ...OF_DISKS,
  "noGroupIsStopped",
];

const OF_APPS: RuleName[] = [...names(APP_RULES), "backupsHoldWhatWasSaved", "positionsAreUsedOnce", "noLiesOrCrashes"];

const OF_A_SMALL_GROUP = names(saved, whole, OPENING_RULES, TAIL_RULES, LIGHT_RULES, secret, oneHistory).filter(
  (it) => !OF_DISKS.includes(it),
);

/** By which each part of the check is judged. */
export const RULES_OF: Record<string, RuleName[]> = {
  faults: names(saved, whole, OPENING_RULES, TAIL_RULES, LIGHT_RULES, LARGE_RULES, secret, oneHistory, EDGE_RULES),
  stories: [...names(DISHONEST_RULES), "noLiesOrCrashes"],
  siege: [
    ...names(saved, whole, OPENING_RULES, secret, oneHistory, SIEGE_RULES).filter(
      (it) => !NOT_UNDER_SIEGE.includes(it),
    ),
    "removalsAreTrue",
    "skimsMissNoMessage",
  ],
  switch: names(saved, whole, OPENING_RULES, TAIL_RULES, LIGHT_RULES, secret, oneHistory, SWITCH_RULES).filter(
    (it) => !OF_DISKS.includes(it),
  ),
  copies: names(saved, whole, OPENING_RULES, TAIL_RULES, LIGHT_RULES, secret, oneHistory, COPY_RULES).filter(
    (it) => !OF_DISKS.includes(it),
  ),
  aftermaths: OF_A_SMALL_GROUP,
  zones: OF_A_SMALL_GROUP,
  rescues: [...names(LOSS_RULES, CHANNEL_RULES), "noLiesOrCrashes"],
  losses: [...names(LOSS_RULES, CHANNEL_RULES), "noLiesOrCrashes"],
  mixed: [...names(LOSS_RULES, CHANNEL_RULES, CROWD_RULES), "noLiesOrCrashes"],
  // Both sides give receipts, and a settlement brings back what was listed as lost.
  partitions: [
    ...names(PARTITION_RULES),
    "backupsHoldWhatWasSaved",
    "positionsAreUsedOnce",
    "repeatsBringEachMessageBackOnce",
    "readersEndWithTheHistory",
    "noLiesOrCrashes",
  ],
  apps: OF_APPS,
  "restored-apps": [...OF_APPS, "heldGroupsGiveNoReceipt"],
  "rescued-apps": [...OF_APPS, "heldGroupsGiveNoReceipt"],
  standbys: [...names(STANDBY_RULES), "noLiesOrCrashes"],
  replays: [...names(REPLAY_RULES), "noLiesOrCrashes"],
  upgrade: [...names(UPGRADE_RULES), "noLiesOrCrashes"],
};

export function judge(name: RuleName, model: Model): { cases: number; failures: unknown[] } {
  const verdict = { cases: 0, failures: [] as unknown[] };
  RULES[name](model, (holds, evidence) => {
    verdict.cases++;
    if (!holds) verdict.failures.push(evidence);
  });
  return verdict;
}
