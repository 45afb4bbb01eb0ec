import { Lie } from "../lie.js";
import type { Server, Transport } from "../net/transport.js";
import { hash } from "../rules/hashes.js";
import { KeyError, Keyring } from "../rules/keyring.js";
import type { SecretKey } from "../rules/keys.js";
import { fits, LIMITS } from "../rules/limits.js";
import { type InviteLink, isValidHint, parseLink } from "../rules/link.js";
import type { Phrase } from "../rules/phrase.js";
import { verifyCard } from "../verify/chain.js";
import type { Preview } from "../verify/preview.js";
import type { Note } from "../wire/keys.js";
import type { Card, Charter, Hint } from "../wire/records.js";
import type { Request, Watch } from "../wire/requests.js";
import { type Hash, type Key, type Policy, type Signed, ZERO } from "../wire/state.js";
import { type Diagnosis, diagnose } from "./diagnose.js";
import type { User } from "./directory.js";
import { Dispatcher } from "./dispatcher.js";
import { charterFor, genesisAt } from "./founding.js";
import { Group } from "./group.js";
import { Inbox } from "./inbox/inbox.js";
import { Link, Links } from "./link.js";
import { announce, laterHome, nextKey, type Replacing, surveyWithOwnVault, type Untold } from "./replacement.js";
import type { Session, View } from "./session.js";
import { changeAccount, soleCall } from "./sole-call.js";
import type { Store } from "./store.js";
import { hasLeft, namedHint, survey } from "./survey.js";
import { never } from "./timing.js";
import { deposit, groupsOf, moveIn, noteOf, unregister } from "./vault.js";
import { pushKey, wakeFor } from "./wake-ups.js";

export interface Options {
  /** One `SecretKey` is a user with no recovery key. */
  readonly key: Keyring | SecretKey;
  /** `PinnedTransport` from "guildhall/node", or `WebTransport`. */
  readonly transport: Transport;
  /** Where the user is registered. With no home, every request goes direct. */
  readonly home?: Server | undefined;
  /** Those that the user has left, and that `tellFormerHomes` has not told so. */
  readonly formerHomes?: readonly Hint[];
  /**
   * The user may have groups that this device lacks, and that no home of theirs lists any more, as after a recovery with
   * no home. A vault that it begins is then not taken for whole.
   */
  readonly mayLackGroups?: boolean;
  /**
   * No device of the user's has had a home before. Without this, a vault is not taken for whole if it is begun at a home
   * that has been restored, or has closed an account of theirs.
   */
  readonly isFirstHome?: boolean;
  /** The name to join under. */
  readonly name?: string;
  /** When a request is given up. The default is 20 s. */
  readonly timeLimitMs?: number;
  /**
   * A session makes a spot check after this and up to as long again. The default is 60 s. While a home on another server
   * says that all is well, it is cut to a quarter, but not below 10 s.
   */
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
   * Has the outbox list the items that a loss took in `Group.lost`. Turned off, it repeats them all. That may bring back
   * a purged text or undo a later decision, since the loss may have taken those too.
   */
  readonly asksBeforeRepeating?: boolean;
}

/** A client, whose `keyring` and `home` are to be stored, with the groups that its user is in or has been in. */
export interface Recovered {
  readonly client: Client;
  readonly groups: readonly Group[];
  /** The user's at their home. */
  readonly handle: string | null;
  /** After `recover`: why the user may have further groups. */
  readonly gap: unknown;
}

/** One user. It trusts their key and each group's id, and hands over only what it has verified. */
export class Client {
  private readonly user: User;
  /** The charters of foundings that failed, and may have begun. */
  private readonly unfounded = new Map<string, Signed<Charter>>();
  /** Set if a replacement has made this client. */
  private replacing: Replacing | null = null;

  constructor(private readonly options: Options) {
    const {
      key,
      transport,
      home,
      formerHomes = [],
      mayLackGroups = false,
      isFirstHome = false,
      name = "",
      timeLimitMs = 20_000,
      spotCheckAfterMs = 60_000,
      vouches = true,
      protectsOwnership = true,
      asksBeforeRepeating = true,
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
      formerHomes: formerHomes.filter(({ server }) => server !== home?.server),
      mayLackGroups,
      isFirstHome,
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

  /** Closes the user's account at their home, which frees `handle` and drops their list of groups. With a vault it takes the phrase. */
  unregister(handle: string): Promise<void> {
    return unregister(this.user, handle);
  }

  /**
   * The home's card, with its present addresses. An application that stores those asks now and then, and takes a card
   * with a higher serial. Otherwise it loses a home that moves.
   */
  async homeCard(): Promise<Card> {
    const { home, timeLimitMs } = this.user;
    if (!home) throw new RangeError("the client has no home");
    const card = verifyCard((await soleCall(home, { kind: "Card" }, "Card", timeLimitMs)).value);
    if (card?.value.hint.server !== home.server) throw new Lie("Shape");
    return card.value;
  }

  /** The key under which the device subscribes at its push service: the `applicationServerKey`. */
  pushKey(): Promise<Uint8Array> {
    return pushKey(this.user);
  }

  /**
   * Has the home send one empty push to `endpoint` at the first news in `watches`. Once woken, call this again with new
   * ones, and only then read, so that nothing falls in between. It replaces the last call for that endpoint, and with no
   * watches cancels it.
   */
  wakeFor(endpoint: string, watches: readonly Watch[]): Promise<void> {
    return wakeFor(this.user, endpoint, watches);
  }

  get keyring(): Keyring {
    return this.user.key;
  }

  /** After `recover` or `replacement`, it is the one that the user has now. */
  get home(): Server | undefined {
    return this.options.home;
  }

  /** Another client like this one, with other keys. */
  withKeys(key: Keyring): Client {
    return new Client({ ...this.options, key });
  }

  /**
   * The user with `phrase`, and their groups, from their home or the one that they have moved to. With no home it is the
   * first key, which needs the phrase to enter a group, and no group.
   */
  static async recover(phrase: Phrase, options: Omit<Options, "key">): Promise<Recovered> {
    const { user } = new Client({ ...options, key: phrase.recovery() });
    const found = await survey(user, phrase);
    const hasMoved = found.moveFrom(options.home?.server) !== null;
    const home = hasMoved ? (laterHome(user, found) ?? undefined) : options.home;
    const own = found.at(home?.server);
    if (home && !own?.held) throw own?.error;
    // The account is closed.
    if (hasMoved && !home && found.notes.length === 0) throw new KeyError("NoAccount");
    const restored = found.latest ?? Keyring.restore(phrase, null);
    const key = hasMoved
      ? restored.atHome(found.residence?.home ?? null)
      : home
        ? restored.atHome(namedHint(user))
        : restored;
    const formerHomes = found.homes.filter((it) => it !== own && !(home && hasLeft(it))).map(({ hint }) => hint);
    const client = new Client({ ...options, key, home, formerHomes, mayLackGroups: options.mayLackGroups || !home });
    const partial = !home || found.hasMore || found.gap ? new KeyError("PartialList") : null;
    return { ...client.withGroups([], found.notes), gap: found.homes.find(({ held }) => !held)?.error ?? partial };
  }

  /**
   * Has the home keep the user's certificate, their `handle`, their `formerHomes` and the way to `groups`, for `recover`.
   * Call it after registering and joining. It only adds. Without a home or a recovery key, it does nothing.
   */
  deposit(handle: string, groups: readonly Group[]): Promise<void> {
    return deposit(this.user, [{ kind: "Handle", value: handle }, ...groups.map(noteOf)]);
  }

  /**
   * Makes the client's home, or its having none, the user's. It takes the phrase. The `formerHomes` hand their lists on,
   * and keep the way here, so each group that names one of them changes to this by itself. It returns those that were not told.
   */
  async tellFormerHomes(): Promise<ReadonlyMap<Key, unknown>> {
    const { key, formerHomes } = this.user;
    if (!key.certificate || formerHomes.length === 0) return new Map();
    return moveIn(this.user).catch((error: unknown) => new Map(formerHomes.map(({ server }) => [server, error])));
  }

  /**
   * A client with the next signing key, with `groups` and any others that the user's homes list. It takes a keyring that
   * is `unlocked`. Store the new keyring, and then have that client `announceKeys`. It throws unless a home or a group takes
   * the key, since another device would later choose the same one.
   */
  replacement(groups: readonly Group[]): Promise<Recovered> {
    return this.nextClient(groups, false);
  }

  /**
   * The same on the user's word that those are all their groups, after `PartialList` or when a former home is gone for
   * good. Later replacements go by the list that this one leaves.
   */
  replacementOfAll(groups: readonly Group[]): Promise<Recovered> {
    return this.nextClient(groups, true);
  }

  private async nextClient(given: readonly Group[], isAllListed: boolean): Promise<Recovered> {
    // A key must be replaced even while the home is down.
    const found = await surveyWithOwnVault(this.user);
    const home = laterHome(this.user, found);
    const { user, options } = home ? new Client({ ...this.options, home }) : this;
    const { keyring: key, groups, notes, ...replacing } = await nextKey(user, found, given, isAllListed);
    const next = new Client({ ...options, key }).withGroups(groups, notes);
    next.client.replacing = replacing;
    for (const [at, heir] of next.groups.entries()) given[at]?.handOn(heir);
    return next;
  }

  /**
   * Has the home and each of `groups` take a recovery key that was added, or a signing key that replaces the earlier ones.
   * The client of a `replacement` also tells every other group that the user's home lists, and names that home in
   * each. No other client changes a group's home.
   */
  announceKeys(groups: readonly Group[]): Promise<Untold> {
    return announce(this.user, groups, this.replacing);
  }

  private withGroups(groups: readonly Group[], notes: readonly Note[]): Recovered {
    const handle = notes.find((note) => note.kind === "Handle")?.value ?? null;
    return { client: this, groups: groupsOf(this.user, groups, notes), handle, gap: null };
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
    this.keyring.homeProof(namedHint(this.user), ZERO);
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

  /**
   * The name, the topic and the size of a pasted link's group, proven. It joins nothing. It throws `Refused` as a join
   * would, or with `NoPreview` if the link works and the owner shows nothing. The authority learns who has asked.
   */
  async preview(pasted: string, signal: AbortSignal = never()): Promise<Preview> {
    const link = parseLink(pasted);
    return this.invited(link).preview(link, signal);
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
