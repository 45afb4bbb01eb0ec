import { isChannel } from "../rules/channels.js";
import { SecretKey } from "../rules/keys.js";
import { knownVerdicts } from "../rules/later.js";
import { LIMITS } from "../rules/limits.js";
import type { InviteLink } from "../rules/link.js";
import type { Row } from "../rules/map.js";
import { type Marker, mergeMarkers, prefixOf } from "../rules/markers.js";
import { PLACERS, type Placed, type PlacedValues } from "../rules/placed.js";
import type { Chain } from "../verify/chain.js";
import { verifyOwn } from "../verify/own.js";
import { type Preview, verifyPreview } from "../verify/preview.js";
import type { Commit } from "../verify/slots.js";
import type { Snapshot, StreamView } from "../verify/snapshot.js";
import type { Receipt } from "../verify/statement.js";
import type { Verified } from "../verify/verified.js";
import { encode, utf8 } from "../wire/bcs.js";
import type { Addressed, Content } from "../wire/entries.js";
import { type Offer, type Refusal, toldTurn } from "../wire/frames.js";
import type { Position } from "../wire/numbers.js";
import { type Card, Hint } from "../wire/records.js";
import { type MapName, TailMode, type Watch, type Window } from "../wire/requests.js";
import { Hash, Key, type Member, type Signed } from "../wire/state.js";
import { servedAfter, takeChain } from "./branches.js";
import { Courier } from "./courier/courier.js";
import { GroupCursors } from "./cursors.js";
import { Directory, type User } from "./directory.js";
import { admissionsBy } from "./door.js";
import { Erasures } from "./erasures.js";
import { Behind, errorForEntry, OtherBranch, Refused } from "./errors.js";
import { firstUnread } from "./inbox/rules.js";
import { announceKeys, keepKeys } from "./keys.js";
import type { Losses } from "./losses.js";
import { Outbox } from "./outbox.js";
import { OwnerCalls } from "./owner-calls.js";
import { carryIfUnserved } from "./parcels.js";
import { GroupReader } from "./reader.js";
import type { Fates, Lost } from "./record/fates.js";
import { noteJoins, withdrawTexts } from "./record/notes.js";
import { Repeats } from "./repeat.js";
import { isAboutTime, Requester } from "./requester.js";
import { GroupRouter } from "./router.js";
import { heldIn, readSaved, type Saved, writeSaved } from "./saved.js";
import { Follower, type GroupParts, type Session, type View } from "./session.js";
import { Keeper, type Store } from "./store.js";
import { never } from "./timing.js";
import { watch } from "./wake-ups.js";
import { CORRECTIONS_MAX, Writer } from "./writer.js";

/** One user's way into one group. The group-wide stream's id is `id`. */
export class Group extends OwnerCalls {
  protected readonly parts: GroupParts;
  /** Writes that outlast outages and restarts. */
  readonly outbox: Outbox;
  /** @internal */
  readonly writer: Writer;
  private readonly repeats: Repeats;
  /** What another process has stored on a rival branch. It stays in the store, unless this one has changed branch too. */
  private rival: Saved | null = null;
  /** @internal How far the user has read, on this device or another. See `Client.inbox`. */
  markers: readonly Marker[] = [];
  /** @internal Each is called when the user has made a commit in `stream`, opened a session, or followed other channels. */
  readonly onActed = new Set<(stream?: Hash) => void>();

  /** Use `Client.group` or `Client.restore`. */
  constructor(
    user: User,
    readonly id: Hash,
    hints: readonly Hint[],
    link: Pick<InviteLink, "tenure" | "last" | "web"> = { tenure: 0 },
  ) {
    super();
    encode(Hash, id);
    for (const hint of hints) encode(Hint, hint);
    const directory = new Directory(user, id, (tenure) => servedAfter(this.parts, tenure).length > 0);
    directory.expect(0, hints);
    directory.want(link);
    const router = new GroupRouter(
      user,
      directory,
      (via, timeLeftMs) => requester.askTime(via, timeLeftMs),
      (): number => requester.time.guess(),
      () => carryIfUnserved({ user, directory }),
    );
    const requester: Requester = new Requester(user, directory, router);
    const cursors = new GroupCursors();
    const write = () => {
      const items = requester.record.all();
      const rival = !directory.hasChangedBranch && this.rival;
      const text = writeSaved(
        rival ? { ...rival, ...this.savedWrites() } : this.savedHandled(cursors.saved("released")),
      );
      this.parts.reader.follows.noteSaved();
      return { text, done: () => requester.record.noteStored(items) };
    };
    const keeper = new Keeper({
      merge: (stored) => this.merge(stored),
      write,
      releaseCursors: () => cursors.release(),
    });
    requester.receipted = (stream) => this.acted(stream);
    const reached = () => {
      this.outbox.hasten();
      this.acted();
    };
    const parts = {
      user,
      directory,
      requester,
      reader: new GroupReader(requester, cursors),
      cursors,
      keeper,
      reached,
      hastenOutbox: () => this.outbox.hasten(),
    } as GroupParts;
    // These two and the rest need each other.
    this.parts = Object.assign(parts, { courier: new Courier(parts), erasures: new Erasures(parts) });
    this.repeats = new Repeats(parts);
    this.outbox = new Outbox(parts);
    this.writer = new Writer(parts, this.outbox);
    directory.crossed = (old, next) => {
      this.parts.reader.crossLoss(old, next);
      this.outbox.hasten();
    };
  }

  static restore(user: User, text: string): Group {
    const saved = readSaved(text);
    const group = new Group(user, saved.group, saved.hints);
    const { directory, reader, cursors } = group.parts;
    if (saved.chain.records.length > 0) directory.learn(saved.chain);
    for (const [server, silence] of saved.silences) directory.silences.set(server, silence);
    reader.restore(saved);
    group.parts.requester.ledger.hindsight.recall(saved.deposed);
    group.parts.requester.losses.merge(null, saved.losses);
    cursors.merge(saved);
    group.mergeFollows(saved);
    group.parts.requester.record.merge(saved.record);
    group.parts.requester.erased.merge(saved.erased);
    group.markers = saved.markers;
    return group;
  }

  /** What to store between runs: the chain, the verified heads, receipts, the followed channels, how far events were delivered, the outbox, and the user's own last entries. No key. */
  save(): string {
    this.parts.cursors.confirm();
    this.parts.reader.follows.noteSaved();
    return writeSaved(this.savedHandled());
  }

  /** Has `persist`, each write, the outbox and a session's `texts` keep the state in `store`. Whatever waits in the outbox is sent. */
  keepIn(store: Store): void {
    this.parts.keeper.store = store;
    this.outbox.wake();
  }

  /** @internal Has `heir`, a copy under another key, take this group's place in its store. The outbox is then the heir's to send. */
  handOn(heir: Group): void {
    this.outbox.handOn(heir.outbox);
    heir.parts.requester.record.merge(this.parts.requester.record.saved());
    heir.parts.requester.erased.merge(this.parts.requester.erased.saved());
    heir.parts.keeper.store = this.parts.keeper.store;
  }

  /** @internal Has none of the user's lost messages and names in `stream` be sent again. The group-wide one stands for every channel too. */
  withdrawTexts(stream: Hash): void {
    const { record } = this.parts.requester;
    const channels =
      stream === this.id
        ? record
            .all()
            .map((it) => it.stream)
            .filter(isChannel)
        : [];
    for (const each of new Set([stream, ...channels])) withdrawTexts(record, each);
  }

  /** Merges what is in the store, and puts `save()` in its place. Calls that overlap share a write. */
  persist(): Promise<void> {
    this.parts.cursors.confirm();
    return this.parts.keeper.persist();
  }

  /** @internal What an inbox needs. None counts an event as handled. */
  aside(): {
    copy(): Group;
    persist(): Promise<void>;
    meetLoss(copy: Group): Promise<void>;
    fates: Fates;
    losses: Losses;
  } {
    const { user, keeper, requester, directory } = this.parts;
    const unwritten = { record: { items: [], madeWay: 0n }, erased: [] };
    const copy = () => Group.restore(user, writeSaved({ ...this.savedHandled(), ...unwritten }));
    const meetLoss = async ({ parts }: Group) => {
      directory.learn(parts.directory.known);
      await this.snapshot();
      await keeper.persistRecord();
    };
    return { copy, persist: () => keeper.persist(), meetLoss, fates: requester.fates, losses: requester.losses };
  }

  /** An event that the application may still be handling does not count as delivered in this. */
  private savedHandled(cursors = this.parts.cursors.saved()): Saved {
    const { directory, reader } = this.parts;
    return {
      group: this.id,
      chain: directory.known,
      hints: directory.savedHints,
      silences: [...directory.silences],
      ...reader.saved(),
      ...cursors,
      losses: this.parts.requester.losses.saved(),
      deposed: this.parts.requester.ledger.hindsight.saved(),
      ...this.savedWrites(),
    };
  }

  /** What holds on any branch of the chain. */
  private savedWrites(): Pick<Saved, "record" | "erased" | "markers" | "follows"> {
    const { record, erased } = this.parts.requester;
    return {
      record: record.saved(),
      erased: erased.saved(),
      markers: this.markers,
      follows: this.parts.reader.follows.saved(),
    };
  }

  private acted(stream?: Hash): void {
    for (const listener of this.onActed) listener(stream);
  }

  private takeFollowed(): void {
    this.parts.renew?.();
    this.acted();
  }

  /** Call it once the cursors are merged. */
  private mergeFollows(saved: Saved): void {
    const { reader, cursors } = this.parts;
    if (reader.follows.merge(saved.follows)) this.takeFollowed();
    for (const [stream] of cursors.saved().cursors)
      if (isChannel(stream) && !this.followed.has(stream)) cursors.leave(stream);
  }

  /**
   * Takes on what another process has saved of this group beyond what is known here: a longer chain, and later heads,
   * receipts, follows and cursors. So the next `save` undoes none of it. An open session skips nothing for it, and a rival branch
   * is left out.
   */
  merge(text: string): void {
    const saved = readSaved(text);
    if (saved.group !== this.id) throw new RangeError("that is another group's saved state");
    this.parts.requester.record.merge(saved.record);
    this.parts.requester.erased.merge(saved.erased);
    this.outbox.start();
    this.markers = mergeMarkers(this.markers, saved.markers);
    this.mergeBranch(saved);
    this.mergeFollows(saved);
  }

  private mergeBranch(saved: Saved): void {
    this.rival = null;
    try {
      if (saved.chain.records.length > 0) this.parts.directory.learn(saved.chain);
    } catch (error) {
      if (error instanceof OtherBranch) this.rival = saved;
      if (error instanceof OtherBranch || error instanceof Behind) return;
      throw error;
    }
    const [{ chain }, { losses }] = [this, this.parts.requester];
    const theirs = chain?.tenures.findLast(({ record }) => chain.hashes.indexOf(record) < saved.chain.records.length);
    this.parts.cursors.merge(saved, losses.merge(chain, saved.losses));
    // The other process may not have heard of a loss.
    const { heads, receipts } = heldIn(saved);
    if (chain && theirs && !chain.continues(theirs.record)) losses.setAside(chain, heads, receipts, saved.losses);
    else this.parts.reader.merge(saved);
  }

  /** The longest chain that has verified. */
  get chain(): Chain | null {
    return this.parts.directory.chain;
  }

  /** The current authority's name and addresses. */
  get card(): Verified<Signed<Card>> | null {
    return this.parts.directory.card;
  }

  /** The proof, for `verifyEvidence`, of two branches of the chain or two histories, if one has been met. */
  get evidence(): Uint8Array | null {
    const { proof, rollback } = this.parts.requester.ledger;
    return this.parts.directory.evidence ?? proof?.evidence ?? rollback;
  }

  /** Finds and verifies the chain now. Every other call does so when it needs to. */
  async locate(link?: InviteLink): Promise<Chain> {
    const found = link && (await this.reachTenureOf(link, (copy) => copy.locate()));
    return found ?? this.parts.directory.locate();
  }

  /** Joins the link's streams, unless the user is in them, and follows all of the user's streams. */
  async join(link: InviteLink, view: View = {}): Promise<Session> {
    const { user } = this.parts;
    const admissions = admissionsBy(link, user.key.public);
    this.parts.directory.invite = link.invites[0] ? new SecretKey(link.invites[0][1]) : null;
    await this.reachTenureOf(link, (copy) => copy.parts.reader.probe(view.signal ?? never()), true);
    await this.writer.endLateLeaves(link);
    const joins = admissions.map(([stream, { invite, proof, pass }]) => {
      const profile =
        stream === this.id ? { name: user.name, home: user.home?.server ?? null } : { name: "", home: null };
      return this.parts.requester.signEntry(stream, { kind: "Join", invite, proof, profile }, 0, undefined, { pass });
    });
    return this.follow(view, joins);
  }

  /** @internal See `Client.preview`. */
  async preview(link: InviteLink, signal: AbortSignal): Promise<Preview> {
    const admission = admissionsBy(link, this.parts.user.key.public).find(([stream]) => stream === this.id)?.[1];
    if (!admission) throw new Refused("InviteInvalid");
    const { value, hangUp } = await this.parts.requester.ask({ kind: "Preview", value: admission }, verifyPreview, {
      signal,
    });
    hangUp();
    return value.answer;
  }

  /**
   * Follows the user's streams from where the last session stopped. A user who is out of the group is refused. If they
   * have yet to be told of a loss, they first get one session with no streams, which tells it and ends.
   */
  resume(view: View = {}): Promise<Session> {
    return this.follow(view, []);
  }

  /** The channels that sessions and snapshots include. Any channel can be paged and written without that. */
  get followed(): ReadonlySet<Hash> {
    return this.parts.reader.follows.channels;
  }

  /**
   * Adds to `followed`. An open session goes on with a new snapshot.
   * With a `mode`, which is not saved, a tail has that one there, whatever it has elsewhere.
   */
  followChannel(channel: Hash, mode?: TailMode): void {
    const [{ follows, modes }, channels] = [this.parts.reader, this.followed];
    encode(Hash, channel);
    if (!isChannel(channel)) throw new Refused("Misplaced");
    if (mode !== undefined) encode(TailMode, mode);
    if (!channels.has(channel) && channels.size >= LIMITS.channels) throw new Refused("TooLarge");
    const isSame = channels.has(channel) && modes.get(channel) === mode;
    follows.choose(channel, true);
    if (mode) modes.set(channel, mode);
    else modes.delete(channel);
    if (!isSame) this.takeFollowed();
  }

  /** Undoes `followChannel`. An open session tells it as `StreamRemoved`. */
  unfollowChannel(channel: Hash): void {
    const [{ follows, modes }, wasFollowed] = [this.parts.reader, this.followed.has(channel)];
    encode(Hash, channel);
    if (isChannel(channel)) follows.choose(channel, false);
    if (!wasFollowed) return;
    modes.delete(channel);
    this.parts.cursors.leave(channel);
    this.takeFollowed();
  }

  /** Moves each stream's read marker past all that has been delivered, as for a state that was saved before there were markers. */
  markDeliveredRead(): void {
    const { cursors } = this.parts.cursors.saved();
    const delivered = cursors.map(([stream, { messages }]) => ({ stream: prefixOf(stream), next: messages, time: 0 }));
    this.markers = mergeMarkers(this.markers, delivered);
  }

  /** Makes the next session start each stream with a first screen. The verified heads are kept. */
  clearCursors(): void {
    this.parts.cursors.clear();
  }

  /** The first position in `stream` that the user has not marked as read, on this device or another. */
  firstUnread(stream: Hash): bigint {
    return firstUnread(this.markers, stream, this.parts.requester.losses.numbering(stream));
  }

  /** The user's streams as they are now, with no pages. A non-member gets none. If it shows a loss, their purges and retractions are repeated first. */
  async snapshot(): Promise<Snapshot> {
    const snapshot = await this.parts.reader.probe(never());
    await this.parts.erasures.review(snapshot);
    return snapshot;
  }

  /** One page, which may stop short at the far end of its window. */
  read(stream: Hash, window: Window): Promise<StreamView> {
    return this.parts.reader.read(stream, window, never());
  }

  /** All that the user may read in `start..end`, oldest first, up to the head at the first page. */
  async *pages(stream: Hash, start: Position = 0n, end: Position = 2n ** 53n): AsyncIterable<readonly Commit[]> {
    yield* this.parts.reader.pages(stream, start, end, never());
  }

  /** The same with only messages, purges and changes of settings. The rest is skipped with proof, at little cost. */
  async *messages(stream: Hash, start: Position = 0n, end: Position = 2n ** 53n): AsyncIterable<readonly Commit[]> {
    for await (const page of this.parts.reader.pages(stream, start, end, never(), { ofMessages: true })) {
      const kept = page.filter(({ isSkippable }) => !isSkippable);
      if (kept.length > 0) yield kept;
    }
  }

  /**
   * The rows of those `users` who are in `stream`. The others are proven not to be. Names are in the group-wide
   * stream's. It takes one request for each 1,024.
   */
  async members(stream: Hash, users: readonly Key[]): Promise<Map<Key, Placed<Member>>> {
    for (const user of users) encode(Key, user);
    return this.parts.reader.members(isChannel(stream) ? this.id : stream, users, never());
  }

  /** Every row of a map. Each page of it is proven complete under the head of its moment. */
  async *list<Name extends MapName>(stream: Hash, map: Name): AsyncIterable<Row<PlacedValues[Name]>> {
    for await (const { rows, numbering } of this.parts.reader.list(stream, map, never()))
      for (const [key, value] of rows) yield [key, PLACERS[map](value, numbering)];
  }

  /** @internal The index and salt hash of the user's own messages and names among 1,024 slots, also below their floor. See `retractAll`. */
  async own(stream: Hash, from: bigint): Promise<readonly (readonly [bigint, Hash])[]> {
    const { value, hangUp } = await this.parts.requester.ask({ kind: "Own", stream, from }, verifyOwn, {
      signal: never(),
    });
    hangUp();
    return value.answer.own;
  }

  /** The places in circles that the user has been offered. Answer one by writing `Accept` or `Decline` to its circle. */
  offers(): AsyncIterable<Offer> {
    return this.parts.reader.offers(never());
  }

  /**
   * What `Client.wakeFor` needs of this group: from now on, others' messages in `streams` are news, and so is any change
   * of the user's `offers`. The push service learns when there is news, so circles count only if they are named.
   */
  watch(streams: readonly Hash[] = [this.id], { offers = true } = {}): Promise<Watch> {
    return watch(this, this.parts, streams, offers);
  }

  /**
   * Those of the user's last commits that a declared loss has taken as far as this client has heard, in their order, which
   * is the one to `repeat` them in. Purges and retractions are repeated unasked, and stay listed only until that has worked.
   * While a ban, a kick or a revocation has been neither tried again nor dismissed, later writes throw `LostRemovals`.
   */
  lost(): Lost[] {
    return this.parts.requester.fates.lost();
  }

  /**
   * Commits a lost entry again, at most once however often and wherever this is called. It is a new decision, and stands
   * over any that was made meanwhile. Gives null if it is there already, has nothing left to do, or is known to be purged.
   * After a failure it stays listed.
   */
  repeat(lost: Lost): Promise<Receipt | null> {
    return this.repeats.repeat(lost);
  }

  /** Has it be neither listed nor repeated. */
  dismiss(lost: Lost): void {
    this.repeats.dismiss(lost);
  }

  /**
   * Has the group take the client's keys, whether the user is in it or has left. If it `namesHome`, the client's takes
   * the place of any that a thief has named. It makes an owner's recovery key the one that signs in the chain.
   */
  announceKeys(namesHome = true): Promise<void> {
    return announceKeys(this.parts, this, namesHome);
  }

  /** Null if the group admits the client's certificate, and else the number of the key that it has for the user. */
  async laterKey(limitMs: number): Promise<number | null> {
    return (await this.parts.requester.presentKey({ signal: never(), limitMs })).later;
  }

  sendText(stream: Hash, text: string): Promise<Receipt> {
    return this.write(stream, { kind: "Message", content_type: "text/plain", body: utf8(text) });
  }

  /** Signs and commits any content. Throws `Refused`, `NotMember` or `OutcomeUnknown`. */
  async write(stream: Hash, content: Content): Promise<Receipt> {
    return this.writer.write(stream, content);
  }

  /** An entry that can be submitted for two minutes, by the authority's clock. If it takes a turn, that is asked for. */
  sign(stream: Hash, content: Content): Promise<Addressed> {
    return this.writer.sign(stream, content);
  }

  /** A receipt or a refusal for each entry. Entries that were saved before get their first receipt. */
  submit(entries: readonly Addressed[]): Promise<(Receipt | Refusal)[]> {
    return this.writer.submit(entries);
  }

  /**
   * Finds the link's chain by `search`, unless it is known, and takes the link's hints. Anyone can write a link, so the
   * search runs on a copy of what is known, and only the verified chain and card are taken from it.
   */
  private async reachTenureOf<T>(
    link: InviteLink,
    search: (copy: Group) => Promise<T>,
    isJoining = false,
  ): Promise<T | undefined> {
    if (link.group !== this.id) throw new RangeError("the invite is for another group");
    const { user, directory } = this.parts;
    let found: T | undefined;
    if (!directory.follows(link)) {
      const copy = new Group(user, this.id, [...link.hints, ...directory.hints]);
      if (directory.chain) copy.parts.directory.take(directory.chain, directory.card);
      copy.parts.directory.want(link);
      found = await search(copy);
      takeChain(this.parts, copy.parts.directory.known, isJoining);
    }
    directory.expect(0, link.hints);
    return found;
  }

  private async follow(view: View, joins: readonly Addressed[]): Promise<Session> {
    const [follower, { keeper }] = [new Follower(this.parts, view), this.parts];
    // Until there is a session, a change of channels would only abort the call.
    const [{ renew }, asked] = [this.parts, { isRenewal: false }];
    this.parts.renew = () => {
      asked.isRenewal = true;
    };
    const open = async (sent: readonly Addressed[]) => {
      const opened = await follower.open(sent);
      noteJoins(this.parts.requester.record, opened.value.chain, sent, opened.value.answer);
      return opened;
    };
    try {
      let sent = joins;
      let opened = await open(sent);
      for (let corrections = 0; corrections < CORRECTIONS_MAX; corrections++) {
        // The answer has set the clock, and a refusal may tell the turn.
        const { refusals, statement } = opened.value.answer;
        const mended = sent.map((join, index) => {
          const turn = isAboutTime(refusals[index] ?? null)
            ? join.entry.annex.turn
            : toldTurn(knownVerdicts(statement)[index]);
          const { content, annex, deadline } = join.entry;
          const after = refusals[index] === "WrongTurn" && turn === annex.turn ? deadline : 0;
          const isOver = refusals[index] === "DeadlinePassed" && (annex.pass ?? Infinity) <= deadline;
          const terms = { after, pass: annex.pass, isOver };
          return turn === null ? join : this.parts.requester.signEntry(join.stream, content, turn, undefined, terms);
        });
        if (mended.every((join, index) => join === sent[index])) break;
        sent = mended;
        opened = await open(sent);
      }
      const { streams, refusals } = opened.value.answer;
      if (streams.length === 0 && (sent[0] || !follower.lost.hasUntold(opened.value.chain)))
        throw sent[0] && refusals[0] ? errorForEntry(sent[0], refusals[0]) : new Refused("NoAccess");
      await keepKeys(this.parts, opened.value.answer);
      const session = follower.session(opened);
      Object.assign(this.parts, { renew });
      if (asked.isRenewal) renew?.();
      // Or a run that is killed now would leave the next to start at its own first screen. The next save tells of a failure.
      if (keeper.store && !this.parts.cursors.saved("released").isResumed) await keeper.persist().catch(() => {});
      return session;
    } catch (error) {
      follower.close();
      throw error;
    }
  }
}
