// A member's and a moderator's calls, under the Rust client's names. Each is built on the few that `Group` has itself.

import { check } from "../lie.js";
import { circleOf, markedPolicy } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { SecretKey } from "../rules/keys.js";
import { LIMITS } from "../rules/limits.js";
import { formatLink, type InviteLink, isValidHint, parseLink } from "../rules/link.js";
import type { Row } from "../rules/map.js";
import type { Placed, PlacedValues } from "../rules/placed.js";
import type { Range } from "../rules/positions.js";
import { newest } from "../rules/window.js";
import type { Chain } from "../verify/chain.js";
import type { Commit } from "../verify/slots.js";
import type { Snapshot, StreamView } from "../verify/snapshot.js";
import type { Receipt } from "../verify/statement.js";
import type { Addressed, Content, Setting } from "../wire/entries.js";
import type { Offer, Refusal } from "../wire/frames.js";
import type { Position } from "../wire/numbers.js";
import type { ChainPart, Hint } from "../wire/records.js";
import type { MapName, Window } from "../wire/requests.js";
import { type Hash, type Key, type Member, type Policy, type Profile, type Role, ZERO } from "../wire/state.js";
import { errorForEntry, PartlyDone, Refused } from "./errors.js";
import { protectOwnership } from "./keys.js";
import { knownChain, latest } from "./orders.js";
import { retraction } from "./retraction.js";
import { type Roster, rosterOf } from "./roster.js";
import type { GroupParts } from "./session.js";
import { never } from "./timing.js";
import { CORRECTIONS_MAX, type Writer } from "./writer.js";

export interface InviteOptions {
  /** The default is 7 days. */
  readonly validForS?: number;
  /** How many it admits. The default is any number. */
  readonly uses?: number;
}

export abstract class MemberCalls {
  abstract readonly id: Hash;
  protected abstract readonly parts: GroupParts;
  /** @internal */
  abstract readonly writer: Writer;
  abstract snapshot(): Promise<Snapshot>;
  abstract read(stream: Hash, window: Window): Promise<StreamView>;
  abstract pages(stream: Hash, start?: Position, end?: Position): AsyncIterable<readonly Commit[]>;
  abstract members(stream: Hash, users: readonly Key[]): Promise<Map<Key, Placed<Member>>>;
  abstract list<Name extends MapName>(stream: Hash, map: Name): AsyncIterable<Row<PlacedValues[Name]>>;
  /** @internal */
  abstract own(stream: Hash, from: bigint): Promise<readonly (readonly [bigint, Hash])[]>;
  abstract offers(): AsyncIterable<Offer>;
  abstract write(stream: Hash, content: Content): Promise<Receipt>;
  abstract sign(stream: Hash, content: Content): Promise<Addressed>;
  abstract submit(entries: readonly Addressed[]): Promise<(Receipt | Refusal)[]>;

  /** Adds a server to those that are asked for the chain. */
  addHint(hint: Hint): void {
    if (!isValidHint(hint)) throw new RangeError("a hint has 1 to 8 addresses, each as host:port");
    this.parts.directory.expect(0, [hint]);
  }

  /** Verifies a chain that came some other way, and keeps what is new. */
  learn(part: ChainPart): Chain {
    return this.parts.directory.learn(part);
  }

  /** The authority's time, in seconds since 1970. */
  async time(): Promise<number> {
    const { requester } = this.parts;
    if (!requester.time.isKnown) await requester.learnTime(never());
    return requester.time.guess();
  }

  /** One member's row, or null if they are proven not to be in the stream. Names are in the group-wide stream's. */
  async member(stream: Hash, user: Key): Promise<Placed<Member> | null> {
    return (await this.members(stream, [user])).get(user) ?? null;
  }

  /** All members at one head, checked as a whole against its root. Throws `Refused` if the user rejoins meanwhile, or a loss comes. */
  roster(stream: Hash): Promise<Roster> {
    return rosterOf(this, this.parts.reader, stream);
  }

  /** Makes the first commit of a group that is `chartered`, with its charter's history policy, unless an earlier call has. */
  async create(name: string): Promise<void> {
    const [{ user }, [genesis]] = [this.parts, (await knownChain(this.parts)).records];
    const history = (genesis?.kind === "Genesis" && markedPolicy(genesis.charter.value.salt)) || "SinceJoin";
    const profile = { name: user.name, home: user.home?.server ?? null };
    await this.write(this.id, { kind: "Create", name, history, profile }).catch(async (error: unknown) => {
      const isTaken = error instanceof Refused && error.refusal === "NoAccess";
      if (!isTaken || (await this.snapshot()).streams.length === 0) throw error;
    });
    // The next session tries again.
    await protectOwnership(this.parts).catch(() => {});
  }

  /** Creates a circle that the user owns, and gives its id. */
  async createCircle(name: string, history: Policy = "SinceJoin"): Promise<Hash> {
    for (let corrections = 0; ; corrections++) {
      const { entry } = await this.sign(ZERO, { kind: "Create", name, history, profile: { name: "", home: null } });
      const creation = { stream: circleOf(this.id, entry), entry };
      const [result] = await this.submit([creation]);
      if (typeof result !== "string") return creation.stream;
      // It has met a handoff, and only the tenure that it names takes it.
      if (result !== "StaleChain" || corrections === CORRECTIONS_MAX) throw errorForEntry(creation, result);
    }
  }

  /** Publishes an invite to each of `streams`, and gives one link that holds them all. */
  async invite(streams: readonly Hash[] = [this.id], options: InviteOptions = {}): Promise<string> {
    const { validForS = 7 * 86_400, uses = null } = options;
    if (streams.length < 1 || streams.length > LIMITS.entries)
      throw new RangeError(`a link invites to 1 to ${LIMITS.entries} streams`);
    if (!(validForS > 0 && (uses ?? 1) > 0)) throw new RangeError("validForS and uses must be more than 0");
    const found = latest(this.parts);
    const expiry = found.then(async () => Math.min((await this.time()) + Math.ceil(validForS), 2 ** 32 - 1));
    // A key for each stream, so that the group-wide stream shows no trace of a circle's.
    const wideFirst = [...new Set(streams)].sort((a, b) => Number(b === this.id) - Number(a === this.id));
    const keys = wideFirst.map((stream) => [stream, new SecretKey()] as const);
    const first = keys[0]?.[1].public;
    const writes = keys.map(([stream, { public: key }]) => {
      const content = expiry.then((expires): Content => ({ kind: "Invite", key, terms: { expires, uses } }));
      return first && key !== first
        ? this.writer.writeTied(stream, first, key, content)
        : this.writer.writeOnceKnown(stream, content);
    });
    const failed = (await Promise.allSettled(writes)).filter((write) => write.status === "rejected");
    if (failed[0]) throw failed.length < writes.length ? new PartlyDone(failed[0].reason) : failed[0].reason;
    return linkWith(
      this.parts,
      await found,
      keys.map(([stream, key]) => [stream, key.exportSeed()]),
    );
  }

  /**
   * As the owner, publishes an invite to the group that is the group's own: it outlasts a change of the owner's key, and
   * of the owner. Any moderator can still pause or revoke it. By default it does not expire.
   */
  async lastingInvite(options: InviteOptions = {}): Promise<string> {
    // Or a moderator's call would fail with an invite published.
    if ((await this.read(this.id, newest(0))).member.role !== "Owner") throw new Refused("NotAllowed");
    const link = await this.invite([this.id], { validForS: 2 ** 32 - 1, ...options });
    await this.keepInvite(new SecretKey(parseLink(link).invites[0]?.[1]).public).catch((error) => {
      throw new PartlyDone(error);
    });
    return link;
  }

  /** As the owner, makes a group-wide invite such a one, or undoes that. One that has died with its maker's key admits again. */
  keepInvite(key: Key, isLasting = true): Promise<Receipt> {
    return this.write(this.id, { kind: "KeepInvite", key, is_lasting: isLasting });
  }

  /** A fresh link to `invites` that are published already, as `parseLink` gives them. */
  async link(invites: InviteLink["invites"]): Promise<string> {
    return linkWith(this.parts, await latest(this.parts), invites);
  }

  /** Withdraws the invite whose public half is `key`, or the offer to that member. */
  revoke(stream: Hash, key: Key): Promise<Receipt> {
    return this.write(stream, { kind: "Revoke", key });
  }

  /** Has that invite admit nobody for now, or admit again. */
  pauseInvite(stream: Hash, key: Key, isPaused: boolean): Promise<Receipt> {
    return this.write(stream, { kind: "PauseInvite", key, is_paused: isPaused });
  }

  /** Sets how many that invite admits in a minute, or lifts the limit. */
  rateInvite(stream: Hash, key: Key, perMinute: number | null): Promise<Receipt> {
    return this.write(stream, { kind: "RateInvite", key, per_minute: perMinute });
  }

  /** Offers a member of the group a place in a circle, for 30 days. They are in once they `accept`. */
  add(circle: Hash, user: Key): Promise<Receipt> {
    return this.write(circle, { kind: "Offer", user });
  }

  accept(circle: Hash): Promise<Receipt> {
    return this.write(circle, { kind: "Accept" });
  }

  /** Turns an offer down. The circle's members see that. The receipt names no commit, which would show its size. */
  decline(circle: Hash): Promise<Receipt> {
    return this.write(circle, { kind: "Decline" });
  }

  /** Leaves a circle, or by the group-wide stream the whole group. */
  leave(stream: Hash): Promise<Receipt> {
    return this.write(stream, { kind: "Leave" });
  }

  send(stream: Hash, contentType: string, body: Body): Promise<Receipt> {
    return this.write(stream, { kind: "Message", content_type: contentType, body });
  }

  /** Purges the user's own message, name or topic. Throws `NotRetracted` if `position` holds none. */
  async retract(stream: Hash, position: Position): Promise<Receipt> {
    return this.writer.writeOnceKnown(stream, retraction(this, this.parts.requester, stream, position));
  }

  /** Purges the messages in ascending, disjoint `ranges`. A range of one position also takes a name or topic in use. Throws `NotPurged`. */
  async purge(stream: Hash, ranges: readonly Range[]): Promise<Receipt> {
    return this.writer.purge(stream, { kind: "Purge", ranges });
  }

  /** Removes a member of lower rank. */
  kick(stream: Hash, user: Key): Promise<Receipt> {
    return this.write(stream, { kind: "Kick", user });
  }

  /** Removes a user and keeps them out. */
  ban(stream: Hash, user: Key): Promise<Receipt> {
    return this.write(stream, { kind: "Ban", user });
  }

  unban(stream: Hash, user: Key): Promise<Receipt> {
    return this.write(stream, { kind: "Unban", user });
  }

  /**
   * Keeps `user` from adding anything to any of the group's streams for so many seconds, in place of any earlier timeout.
   * They can still read, retract and leave, and it outlasts a rejoin.
   */
  async timeOut(user: Key, forS: number): Promise<Receipt> {
    return this.write(this.id, { kind: "Timeout", user, for_s: Math.min(Math.ceil(forS), 2 ** 32 - 1) });
  }

  liftTimeout(user: Key): Promise<Receipt> {
    return this.timeOut(user, 0);
  }

  /** When the timeout of `user` ends by the authority's `time`, if one is running. It is proven. */
  async timeoutOf(user: Key): Promise<number | null> {
    const { value } = await this.parts.reader
      .list(this.id, "Timeouts", never(), { from: hash.mapPath(user), rows: 1 })
      .next();
    const until = value?.rows.find(([key]) => key === user)?.[1] ?? 0;
    return (await this.time()) < until ? until : null;
  }

  /** The timeouts that are running, proven, each with its end by the authority's `time`. The one that ends first comes first. */
  async timeouts(): Promise<Map<Key, number>> {
    const all: (readonly [Key, number])[] = [];
    // Pages are of different moments.
    for await (const row of this.list(this.id, "Timeouts")) check(all.push(row) <= 2 * LIMITS.timeouts, "Rows");
    const now = await this.time();
    return new Map(all.filter(([, until]) => now < until).sort(([, one], [, other]) => one - other));
  }

  /** Makes a member a moderator or a plain member. */
  setRole(stream: Hash, user: Key, role: Role): Promise<Receipt> {
    return this.write(stream, { kind: "SetRole", user, role });
  }

  /** Changes one of a stream's settings. */
  set(stream: Hash, value: Setting): Promise<Receipt> {
    return this.write(stream, { kind: "Set", value });
  }

  /** Changes the user's name in this group. */
  setName(value: string): Promise<Receipt> {
    return this.write(this.id, { kind: "SetName", value });
  }

  /** Names the client's home, or that it has none, as the user's in this group. */
  setHome(): Promise<Receipt> {
    return this.write(this.id, { kind: "SetHome", value: this.parts.user.home?.server ?? null });
  }

  /** Changes the user's name and home together. */
  setProfile(value: Profile): Promise<Receipt> {
    return this.write(this.id, { kind: "SetProfile", value });
  }
}

type Body = Extract<Content, { kind: "Message" }>["body"];

/** Its hints are the authority, the user's home and `homes`. Those are told of every handoff, so it outlives the authority. */
function linkWith(
  { user, directory }: GroupParts,
  { chain, homes }: { chain: Chain; homes: readonly Hint[] },
  invites: InviteLink["invites"],
): string {
  const { group, current, last } = chain;
  const authority = directory.card?.value.hint ?? directory.hints.find(({ server }) => server === current.server);
  const all = [authority ?? [], user.homeHint ?? [], homes].flat();
  const hints = all.filter((hint, at) => all.findIndex(({ server }) => server === hint.server) === at);
  return formatLink({
    group,
    tenure: current.number,
    hints: hints.slice(0, LIMITS.hints),
    invites,
    last,
    web: directory.card?.value.web ?? null,
  });
}
