// What should have happened: a fold written from the protocol's table, and when each commit can have been made.

import { type Asked, type Deed, type Fact, only, type Place, type Row, type Slot } from "./record.js";

export interface State {
  roster: Map<string, Row>;
  bans: Set<string>;
  invites: Map<string, number>;
  /** By their holders: those that are not used or declined, and whose makers have had the right to invite ever since. */
  offers: Map<string, { maker: string; time: number }>;
  /** The home that each member names. */
  homes: Map<string, string | null>;
  turns: Map<string, number>;
  /** Where each text that is in use was set: the topic, and each member's name under their key. */
  namings: Map<string, number>;
  topic: string;
  fullSince: number | null;
  retentionS: number | null;
}

const EMPTY: State = {
  roster: new Map(),
  bans: new Set(),
  invites: new Map(),
  offers: new Map(),
  homes: new Map(),
  turns: new Map(),
  namings: new Map(),
  topic: "",
  fullSince: null,
  retentionS: null,
};
const RANKS = ["Member", "Moderator", "Owner"];
const PROFILES = ["SetProfile", "SetName", "SetHome"];
const LEAST_RANK: Record<string, number> = { Message: 0, Leave: 0, Retract: 0, SetRole: 2 };
export const TAKE_TURNS = ["Join", "Accept", "Leave", ...PROFILES];
/** For so long a tail that is behind may still be sent what was purged. */
export const PURGE_GRACE_MS = 11_000;
export const BY_TENURE = [
  "Removal",
  "Expire",
  "Seal",
  "HandoffAborted",
  "Upgrade",
  "Close",
  "Home",
  "Certify",
  "Standby",
  "Missing",
  "Jump",
];

/** Why a user's entry would be refused in this state, or null. */
export function refusal(state: State, author: string, deed: Deed, inCircle: boolean): string | null {
  const isOutOfTurn = deed.turn !== undefined && deed.turn !== (state.turns.get(author) ?? 0);
  return refusalAtAnyTurn(state, author, deed, inCircle) ?? (isOutOfTurn ? "WrongTurn" : null);
}

function refusalAtAnyTurn(
  { roster, bans, invites }: State,
  author: string,
  deed: Deed,
  inCircle: boolean,
): string | null {
  const rank = (user: string) => RANKS.indexOf(roster.get(user)?.role ?? "");
  const { kind, user = "" } = deed;
  if (kind === "Create") return roster.size > 0 ? "NoAccess" : null;
  if (kind === "Join") {
    if (roster.has(author)) return "AlreadyMember";
    if (!invites.get(deed.invite ?? "")) return "InviteInvalid";
    return bans.has(author) ? (inCircle ? "InviteInvalid" : "Banned") : null;
  }
  if (kind === "Accept") return roster.has(author) ? "AlreadyMember" : invites.has(author) ? null : "InviteInvalid";
  if (!roster.has(author)) return "NoAccess";
  if (PROFILES.includes(kind)) return inCircle ? "Misplaced" : null;
  if (rank(author) < (LEAST_RANK[kind] ?? 1)) return "NotAllowed";
  if (kind === "Purge" && deed.isAcrossJump) return "NoSuchTarget";
  // No load renames a group, so its name is always from position 0.
  if (kind === "Purge" && !inCircle && deed.ranges?.some(([start, end]) => start === 0 && end === 1))
    return "NotAllowed";
  if (kind === "Offer") return roster.has(user) ? "AlreadyMember" : bans.has(user) ? "Banned" : null;
  if (kind === "Unban") return bans.has(user) ? null : "NoSuchTarget";
  if ((kind === "Kick" || kind === "SetRole") && !roster.has(user)) return "NoSuchTarget";
  return rank(user) >= rank(author) ? "NotAllowed" : null;
}

/** `sent` is the entry's deed from before any of its texts was stripped. */
function fold(before: State, { position, time, entry }: Slot, sent?: Deed): State {
  if (!entry || entry.deed.kind === "Message") return before;
  const state = structuredClone(before);
  const { kind, user = entry.author, invite = "", uses, role = "", full, topic, name, retentionS } = sent ?? entry.deed;
  if (full !== undefined) state.fullSince = full ? (state.fullSince ?? position) : null;
  if (topic !== undefined) state.topic = topic;
  if (retentionS !== undefined) state.retentionS = retentionS;
  if (["Create", "Join", "Accept"].includes(kind)) {
    const floor = state.fullSince ?? position;
    state.roster.set(user, { role: kind === "Create" ? "Owner" : "Member", joined: position, floor });
  }
  if (["Leave", "Kick", "Ban", "Removal"].includes(kind)) state.roster.delete(user);
  if (kind === "Offer") state.invites.set(user, 1);
  if (["Join", "Accept", "Ban"].includes(kind)) state.invites.delete(user);
  if (kind === "Ban") state.bans.add(user);
  if (kind === "Unban") state.bans.delete(user);
  if (kind === "Invite") state.invites.set(invite, uses ?? Infinity);
  if (kind === "Join") state.invites.set(invite, (state.invites.get(invite) ?? 0) - 1);
  const row = state.roster.get(user);
  if (kind === "SetRole" && row) row.role = role;
  if (kind === "Offer") state.offers.set(user, { maker: entry.author, time });
  if (["Join", "Accept", "Decline", "Ban"].includes(kind)) state.offers.delete(user);
  for (const [holder, { maker }] of state.offers)
    if ((state.roster.get(maker)?.role ?? "Member") === "Member") state.offers.delete(holder);
  if (entry.deed.home !== undefined) state.homes.set(user, entry.deed.home);
  if (!row) state.homes.delete(user);
  if (PROFILES.includes(kind) || before.roster.has(user) !== state.roster.has(user))
    state.turns.set(user, (state.turns.get(user) ?? 0) + 1);
  if (topic !== undefined) state.namings.set("topic", position);
  if (name !== undefined) state.namings.set(user, position);
  if (!row) state.namings.delete(user);
  for (const [holder, at] of kind === "Expire" ? [] : state.namings) {
    if (!entry.deed.ranges?.some(([start, end]) => start === at && end === at + 1)) continue;
    state.namings.delete(holder);
    if (holder === "topic") state.topic = "";
  }
  return state;
}

export function textOf(deed: Deed | undefined): string | undefined {
  return deed?.topic ?? deed?.name;
}

export function isInUse({ namings }: State, position: number): boolean {
  return [...namings.values()].includes(position);
}

export function covers(slot: Slot | undefined, position: number): boolean {
  return (
    !!slot &&
    position < slot.position &&
    !!slot.entry?.deed.ranges?.some(([start, end]) => start <= position && position < end)
  );
}

export class Stream {
  private folded: State[] | undefined;
  /** For each position, a time before which it cannot have been committed, and one by which it had been. */
  readonly notBefore: number[];
  readonly knownBy: number[];
  /** For each position, the first purge that covers it. */
  readonly purgedAt: number[];
  /** By position, each name or topic as it was sent, and the purge that strips it. */
  readonly texts = new Map<number, { text: string; strippedAt: number }>();

  constructor(
    readonly history: Fact<"history">,
    private readonly firstSent: Model["firstSent"],
  ) {
    const { slots } = history;
    this.notBefore = slots.map(() => 0);
    this.knownBy = slots.map(() => Infinity);
    const purges = slots.filter(({ entry }) => entry?.deed.ranges);
    this.purgedAt = slots.map(({ position }) => purges.find((purge) => covers(purge, position))?.position ?? Infinity);
    for (const slot of slots) {
      const { position } = slot;
      const strips = (purge: Slot) =>
        purge.entry?.deed.kind !== "Expire" && covers(purge, position) && !isInUse(this.at(purge.position), position);
      const text = textOf(this.sent(slot));
      if (text) this.texts.set(position, { text, strippedAt: purges.find(strips)?.position ?? Infinity });
    }
  }

  private sent({ entry }: Slot): Deed | undefined {
    return this.firstSent.get(entry?.salt ?? null)?.deed;
  }

  /** Each has its own roster, so a crowd's are made only for a rule that asks. */
  private get states(): State[] {
    if (this.folded) return this.folded;
    this.folded = [];
    for (const slot of this.history.slots) this.folded.push(fold(this.folded.at(-1) ?? EMPTY, slot, this.sent(slot)));
    return this.folded;
  }

  get isCircle(): boolean {
    return this.history.stream !== this.history.group;
  }

  at(position: number): State {
    return this.states[position] ?? EMPTY;
  }

  hadFloor(user: string, position: number): boolean {
    return this.states.some(({ roster }) => roster.get(user)?.floor === position);
  }

  /** Every state that the stream can have been in during a request. */
  during({ start, end }: Omit<Asked, "user">): State[] {
    const first = this.knownBy.findLastIndex((time) => time < start);
    return this.states.slice(Math.max(first, 0), this.notBefore.findLastIndex((time) => time <= end) + 1);
  }

  /** Whether some membership that the user held during the request reaches over the position. */
  mayRead(asked: Asked, position: number): boolean {
    const rowBefore = this.at(position - 1).roster.get(asked.user) ?? this.at(position).roster.get(asked.user);
    return this.during(asked).some(({ roster }) => {
      const row = roster.get(asked.user);
      return row && row.floor <= position && (position <= row.joined || rowBefore?.joined === row.joined);
    });
  }
}

export interface Sighting extends Place {
  stream: string;
  end: number;
}

function sightings(fact: Fact): Sighting[] {
  const seen = (stream: string, end: number) => (place: Place) => ({
    stream,
    end,
    position: place.position,
    id: place.id,
  });
  if (fact.kind === "write" && fact.receipt) return [seen(fact.stream, fact.end)(fact.receipt)];
  if (fact.kind === "snapshot") return fact.streams.map((values) => seen(values.stream, fact.end)(values));
  if (fact.kind === "page") return [fact.values, ...fact.slots].map(seen(fact.values.stream, fact.end));
  if (fact.kind === "skim") return [seen(fact.stream, fact.end)(fact)];
  return fact.kind === "delivery" || fact.kind === "lightDelivery" ? fact.slots.map(seen(fact.stream, fact.end)) : [];
}

export function entryName({ salt, deed }: { salt: string | null; deed: Deed }): string | null {
  return deed.mark ?? salt;
}

/** A promise. It calls `expect` once for every case that it judges. */
export type Rule = (model: Model, expect: (holds: unknown, evidence: unknown) => void) => void;

export class Model {
  readonly streams = new Map<string, Stream>();
  readonly sightings: Sighting[];
  /** Each entry's first submission. */
  readonly firstSent = new Map<string | null, Fact<"write">>();
  /** Where each message is, even if it is withheld by now. */
  readonly marks = new Map<string, { stream: Stream; position: number }>();

  constructor(readonly facts: readonly Fact[]) {
    const writes = only(facts, "write").sort((a, b) => b.start - a.start);
    for (const write of writes) if (entryName(write)) this.firstSent.set(entryName(write), write);
    for (const history of only(facts, "history")) this.streams.set(history.stream, new Stream(history, this.firstSent));
    this.sightings = facts.flatMap(sightings);
    for (const { deed, stream, receipt } of writes) if (receipt) this.locate(deed.mark, stream, receipt.position);
    for (const { stream, slots } of [...only(facts, "delivery"), ...only(facts, "history")])
      for (const { entry, position } of slots) this.locate(entry?.deed.mark, stream, position);
    for (const { values, slots } of only(facts, "page"))
      for (const { entry, position } of slots) this.locate(entry?.deed.mark, values.stream, position);
    this.boundTimes();
  }

  streamsOf(group: string): Stream[] {
    return [...this.streams.values()].filter(({ history }) => history.group === group);
  }

  private locate(mark: string | undefined, id: string, position: number): void {
    const stream = this.streams.get(id);
    if (mark && stream) this.marks.set(mark, { stream, position });
  }

  private boundTimes(): void {
    for (const { stream, position, end } of this.sightings) {
      const knownBy = this.streams.get(stream)?.knownBy ?? [];
      for (let at = Math.min(position, knownBy.length - 1); end < (knownBy[at] ?? 0); at--) knownBy[at] = end;
    }
    for (const [mark, { stream, position }] of this.marks)
      if (position < stream.notBefore.length) stream.notBefore[position] = this.firstSent.get(mark)?.start ?? 0;
    for (const { history, notBefore } of this.streams.values()) {
      for (const { position, entry } of history.slots) {
        const sent = (entry && this.firstSent.get(entryName(entry))?.start) ?? 0;
        notBefore[position] = Math.max(sent, notBefore[position] ?? 0, notBefore[position - 1] ?? 0);
      }
    }
  }
}
