import type { Server, Transport } from "../net/transport.js";
import { hash } from "../rules/hashes.js";
import { KeyError, Keyring } from "../rules/keyring.js";
import type { SecretKey } from "../rules/keys.js";
import { fits, LIMITS } from "../rules/limits.js";
import { type InviteLink, isValidHint, parseLink } from "../rules/link.js";
import type { Phrase } from "../rules/phrase.js";
import type { Note } from "../wire/keys.js";
import type { Charter, Hint } from "../wire/records.js";
import type { Request } from "../wire/requests.js";
import type { Hash, Key, Policy, Signed } from "../wire/state.js";
import { type Diagnosis, diagnose } from "./diagnose.js";
import type { User } from "./directory.js";
import { Dispatcher } from "./dispatcher.js";
import { Blocked, OutcomeUnknown, OverQuota } from "./errors.js";
import { charterFor, genesisAt } from "./founding.js";
import { Group } from "./group.js";
import { Inbox } from "./inbox/inbox.js";
import { SPARE_STEP_MS } from "./keys.js";
import { Link, Links } from "./link.js";
import type { Session, View } from "./session.js";
import { changeAccount } from "./sole-call.js";
import type { Store } from "./store.js";
import { deposit, each, groupsOf, noteOf, recall, unregister } from "./vault.js";

export interface Options {
  /** One `SecretKey` is a user with no recovery key. */
  readonly key: Keyring | SecretKey;
  /** `PinnedTransport` from "guildhall/node", or `WebTransport`. */
  readonly transport: Transport;
  /** Where the user is registered. With no home, every request goes direct. */
  readonly home?: Server;
  /** The name to join under. */
  readonly name?: string;
  /** When a request is given up. The default is 20 s. */
  readonly timeLimitMs?: number;
  /** A session makes a spot check after this and up to as long again. The default is 60 s. */
  readonly spotCheckAfterMs?: number;
  /**
   * Take a hint's vouch of the last 10 s, which comes with the answer, in place of asking it. That is the default. Off, a
   * former authority can fool a newcomer for about one second after a handoff, and a join waits for each hint's handshake.
   */
  readonly vouches?: boolean;
  /**
   * Make the recovery key the one that signs in the chain of each group that the user owns. That is the default. Turn it
   * off only while they have not saved their phrase, since they could then do nothing as its owner without it.
   */
  readonly protectsOwnership?: boolean;
  /**
   * Has the outbox fail a message that a loss took as `Lost`, for its user to retry. The same loss may have taken a
   * retraction or a purge that this device never saw.
   */
  readonly asksBeforeRepeating?: boolean;
}

/** A client, whose `keyring` is to be stored, with the groups that its user is in or has been in. */
export interface Recovered {
  readonly client: Client;
  readonly groups: readonly Group[];
  /** The user's at their home. */
  readonly handle: string | null;
}

/** Why the home lacks the certificate, and why an earlier key may still work in some groups. The call can be repeated. */
export interface Untold {
  readonly home: unknown;
  readonly groups: ReadonlyMap<Hash, unknown>;
}

/** How far an authority is believed that the user's key has moved on. A liar could use the numbers up. */
const NUMBERS_BELIEVED = 1024;

/** One user. It trusts their key and each group's id, and hands over only what it has verified. */
export class Client {
  private readonly user: User;
  /** The charters of foundings that failed, and may have begun. */
  private readonly unfounded = new Map<string, Signed<Charter>>();

  constructor(private readonly options: Options) {
    const {
      key,
      transport,
      home,
      name = "",
      timeLimitMs = 20_000,
      spotCheckAfterMs = 60_000,
      vouches = true,
      protectsOwnership = true,
      asksBeforeRepeating = false,
    } = options;
    if (!fits(name, LIMITS.labelBytes)) throw new RangeError(`a name has at most ${LIMITS.labelBytes} bytes`);
    if (!(spotCheckAfterMs > 0)) throw new RangeError("spotCheckAfterMs must be more than 0");
    const homeLink = home ? new Link(transport, home.server, transport.addresses(home)) : null;
    const [links, dispatcher] = [new Links(transport, homeLink !== null), new Dispatcher(homeLink, timeLimitMs)];
    const hint = home?.addresses && { server: home.server, addresses: home.addresses };
    const homeHint = hint && isValidHint(hint) ? hint : null;
    this.user = {
      key: key instanceof Keyring ? key : Keyring.import(key.exportSeed()),
      name,
      home: homeLink,
      homeHint,
      links,
      cards: new Map(),
      dispatcher,
      timeLimitMs,
      spotCheckAfterMs,
      vouches,
      protectsOwnership,
      asksBeforeRepeating,
    };
  }

  /** Registers the user at their home, with any `token` from its operator. Throws `Declined` if the home says no. */
  async register(handle: string, token?: string): Promise<void> {
    const { key, home, dispatcher, timeLimitMs } = this.user;
    if (!home) throw new RangeError("the client has no home");
    const claim = { user: key.public, home: home.server, handle, certificate: key.credential };
    const request = (place: bigint): Request => {
      const value = key.signed(hash.registration, { ...claim, place });
      return token ? { kind: "RegisterWithToken", registration: value, token } : { kind: "Register", value };
    };
    await changeAccount(home, request, timeLimitMs);
    dispatcher.tellAll({ type: "Mended" });
  }

  /** Closes the user's account at their home, which frees `handle` and drops their vault. With a vault it takes the phrase. */
  unregister(handle: string): Promise<void> {
    return unregister(this.user, handle);
  }

  get keyring(): Keyring {
    return this.user.key;
  }

  /** Another client like this one, with other keys. */
  withKeys(key: Keyring): Client {
    return new Client({ ...this.options, key });
  }

  /** The user with `phrase`, and their groups, from their home. With no home it is the first key, and no group. */
  static async recover(phrase: Phrase, options: Omit<Options, "key">): Promise<Recovered> {
    const caller = new Client({ ...options, key: phrase.recovery() });
    const vault = await recall(caller.user, phrase);
    const client = caller.withKeys(Keyring.restore(phrase, vault));
    return client.withGroups([], vault ? client.keyring.open(vault) : []);
  }

  /**
   * Has the home keep the user's certificate, their `handle` and the way to `groups`, for `recover`. Call it after
   * registering and joining. It only adds. Without a home or a recovery key it does nothing.
   */
  deposit(handle: string, groups: readonly Group[]): Promise<void> {
    return deposit(this.user, [{ kind: "Handle", value: handle }, ...groups.map(noteOf)], []);
  }

  /**
   * A client with the next signing key, with `groups` and any others that the home lists. It takes a keyring that is
   * `unlocked`. Nothing changes until that client makes a request: store its keyring, and then `announceKeys`.
   */
  async replacement(groups: readonly Group[]): Promise<Recovered> {
    const { keyring, user } = this;
    const { phrase } = keyring;
    if (!phrase) throw new KeyError("NeedsPhrase");
    // A key must be replaced even while the home is down.
    const [atHome, notes] = await recall(user, phrase)
      .then((vault) => [Keyring.restore(phrase, vault).keys.number, vault ? keyring.open(vault) : []] as const)
      .catch(() => [0, []] as const);
    const [all, known] = [groupsOf(user, groups, notes), Math.max(atHome, keyring.keys.number)];
    // The stolen device may have a key of which neither this one nor the home has heard.
    const told = await each(all, (group) => group.laterKey(SPARE_STEP_MS).catch(() => null));
    const believed = told.map((number) => (number !== null && number - known <= NUMBERS_BELIEVED ? number : 0));
    const next = this.withKeys(keyring.replacement(Math.max(known, ...believed))).withGroups(all, notes);
    for (const [at, heir] of next.groups.entries()) groups[at]?.handOn(heir);
    return next;
  }

  /** Has the home and each of `groups` take a recovery key that was added, or a signing key that replaces the earlier ones. */
  async announceKeys(groups: readonly Group[]): Promise<Untold> {
    const [ids, untold] = [groups.map(({ id }) => id), new Map<Hash, unknown>()];
    const home = deposit(this.user, groups.map(noteOf), ids).then(
      () => null,
      (error: unknown) => error,
    );
    // A blocked group takes a key before it says so, and a deleted one needs none. A quota holds up only the home.
    const isTaken = (error: unknown) =>
      [Blocked, OverQuota].some((kind) => (error instanceof OutcomeUnknown ? error.cause : error) instanceof kind);
    await each(groups, (group) =>
      group.announceKeys().catch((error: unknown) => isTaken(error) || untold.set(group.id, error)),
    );
    return { home: await home, groups: untold };
  }

  private withGroups(groups: readonly Group[], notes: readonly Note[]): Recovered {
    const handle = notes.find((note) => note.kind === "Handle")?.value ?? null;
    return { client: this, groups: groupsOf(this.user, groups, notes), handle };
  }

  /**
   * Founds a group that `server` governs and the user owns. If it fails, the next call with the same arguments finishes the
   * same group. To do so after a restart, store a `charterFor` first, and repeat `chartered` and `group.create`.
   */
  async found(server: Server, name: string, history: Policy = "SinceJoin"): Promise<Group> {
    if (!fits(name, LIMITS.streamNameBytes)) throw new RangeError(`a name has at most ${LIMITS.streamNameBytes} bytes`);
    const founding = `${server.server} ${history} ${name}`;
    const charter = this.unfounded.get(founding) ?? this.charterFor(server.server, history);
    this.unfounded.delete(founding);
    try {
      const group = await this.chartered(server, charter);
      await group.create(name);
      return group;
    } catch (error) {
      this.unfounded.set(founding, charter);
      throw error;
    }
  }

  /** It founds one group at `server`, however often it is sent. It is no secret, and can be stored as JSON. */
  charterFor(server: Key, history: Policy = "SinceJoin"): Signed<Charter> {
    return charterFor(this.user, server, history);
  }

  /** The group that `charter` founds, or has founded. It is empty until `group.create`. */
  async chartered(server: Server, charter: Signed<Charter>): Promise<Group> {
    const { addresses } = server;
    const { id, part } = await genesisAt(this.user, server, charter);
    const group = this.group(id, addresses ? [{ server: server.server, addresses }] : []);
    group.learn(part);
    return group;
  }

  /** Joins by a pasted invite link. Throws `Refused` if that leaves the user outside the group. */
  async join(pasted: string, view?: View): Promise<{ group: Group; session: Session }> {
    const link = parseLink(pasted);
    const group = this.invited(link);
    return { group, session: await group.join(link, view) };
  }

  /** Asks every source of a pasted link on its own, and then the authority. It joins nothing. */
  async diagnose(pasted: string): Promise<Diagnosis> {
    return diagnose(this.user, parseLink(pasted));
  }

  /** The group of a link, with no request yet. */
  invited(link: InviteLink): Group {
    return new Group(this.user, link.group, link.hints, link);
  }

  group(id: Hash, hints: readonly Hint[] = []): Group {
    return new Group(this.user, id, hints);
  }

  /** The group that `store` has, or else the one that `fresh` founds or joins. It is kept there from now on. */
  async open(store: Store, fresh: () => Group | Promise<Group>): Promise<Group> {
    const saved = await store.read();
    const group = saved === null ? await fresh() : this.restore(saved);
    group.keepIn(store);
    if (saved === null) await group.persist();
    return group;
  }

  /** Starts counting what is unread in `groups`, until it is closed. */
  inbox(groups: readonly Group[]): Inbox {
    return new Inbox(this.user, groups);
  }

  /** A group as `Group.save` left it. */
  restore(saved: string): Group {
    return Group.restore(this.user, saved);
  }
}
