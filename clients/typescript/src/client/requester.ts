// Signing a request, checking its answer under the chain that comes with it, and the authority's clock.

import { check } from "../lie.js";
import type { Lane } from "../net/transport.js";
import { NO_TURN, namedHome, setsHome, signEntry } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { randomHex } from "../rules/keys.js";
import { knownVerdicts } from "../rules/later.js";
import { LIMITS } from "../rules/limits.js";
import { firstAlone, Sealer } from "../rules/ordered.js";
import { foresee } from "../verify/ahead.js";
import type { Chain } from "../verify/chain.js";
import {
  type Answer,
  isJoinedAlone,
  offsetVerdicts,
  verifyHeads,
  verifyReceipts,
  verifyVerdict,
} from "../verify/statement.js";
import { type Addressed, type Content, NO_ANNEX } from "../wire/entries.js";
import { type Frame, type Refusal, refusalOf, toldNumber, toldTurn } from "../wire/frames.js";
import type { HomeProof } from "../wire/keys.js";
import type { Hint } from "../wire/records.js";
import type { Ask, Operation, Relayed, Submit } from "../wire/requests.js";
import type { Hash, Key } from "../wire/state.js";
import type { Directory, User } from "./directory.js";
import { Behind, Declined, Refused } from "./errors.js";
import { Ledger } from "./ledger.js";
import { unlessProblem } from "./link.js";
import { Losses } from "./losses.js";
import { Erased } from "./record/erased.js";
import { Fates } from "./record/fates.js";
import type { Item } from "./record/item.js";
import { LIFETIME_S } from "./record/kinds.js";
import { noteReceipt, noteRefusal } from "./record/notes.js";
import { WriteRecord } from "./record/record.js";
import type { Attempt, Terms, Won } from "./routed.js";
import type { GroupRouter } from "./router.js";
import { Showing } from "./showing.js";
import { namedHint } from "./survey.js";
import { AuthorityTime } from "./time.js";
import { never } from "./timing.js";

/** The clock is set by the first refusal, so more of them are the authority's own fault. */
const CLOCK_RETRIES = 2;

/** A verified answer, and the chain that it was verified under. */
export interface Reply<T> {
  readonly answer: T;
  readonly chain: Chain;
  /** The directory's `breaks` then. */
  readonly breaks: number;
}

interface Question<T> {
  /** As a home takes it. An authority gets it without the secret. */
  readonly request: Relayed;
  verify(chain: Chain, frame: Frame): T | Promise<T>;
}

interface JoinTerms {
  /** Its deadline is later than this. */
  readonly after?: number;
  readonly pass?: number | null;
  readonly isOver?: boolean;
}

export function isAboutTime(refusal: Refusal | null): boolean {
  return refusal === "DeadlinePassed" || refusal === "DeadlineTooFar";
}

export class Requester {
  private sealer: Sealer | undefined;
  readonly ledger = new Ledger();
  readonly losses = new Losses();
  readonly record = new WriteRecord();
  readonly erased = new Erased();
  readonly fates: Fates = new Fates(this.record, this);
  readonly time = new AuthorityTime();
  readonly showing: Showing;
  /** Is told of each receipt for an entry of the user's. */
  receipted: (stream: Hash) => void = () => {};

  constructor(
    readonly user: User,
    private readonly directory: Directory,
    private readonly router: GroupRouter,
  ) {
    this.showing = new Showing(directory);
    this.ledger.contradicted = (statement) => void this.showing.show([statement]);
  }

  /** The longest chain that has verified. */
  get chain(): Chain | null {
    return this.directory.chain;
  }

  get breaks(): number {
    return this.directory.breaks;
  }

  /** One that asks the same servers, and has been told nothing yet. */
  blank(): Requester {
    return new Requester(this.user, this.directory, this.router);
  }

  get userKey(): Key {
    return this.user.key.public;
  }

  get timeLimitMs(): number {
    return this.user.timeLimitMs;
  }

  /** Whether requests go through a home on another server than the authority. */
  get isRelayed(): boolean {
    return this.router.isRelayed;
  }

  /** The more members a group has, the more slowly its tails leave a dead home. */
  noteSize(members: bigint): void {
    this.router.tell({ type: "Counted", members: Number(members) });
  }

  /** Whether answers have rested on vouches, with no home to tell of a handoff. */
  get restsOnVouches(): boolean {
    return this.router.corroboration.hasTakenVouch && !this.router.isRelayed;
  }

  deadline(): number {
    return this.time.guess() + LIFETIME_S;
  }

  /** Whether an entry has waited away half of its lifetime. */
  isStale({ entry }: Addressed): boolean {
    return entry.deadline < this.time.guess() + LIFETIME_S / 2;
  }

  /** Throws `Refused` if the whole request is. The caller hangs up. An operation that rests on held heads is made for each try. */
  async ask<T extends Answer>(
    wanted: Operation | (() => Operation),
    verify: (chain: Chain, ask: Ask, frame: Frame) => T | Promise<T>,
    {
      secret,
      extensions,
      ...terms
    }: Terms & { readonly secret?: () => string; readonly extensions?: Ask["extensions"] },
  ): Promise<Won<Reply<T>>> {
    const make = typeof wanted === "function" ? wanted : () => wanted;
    const { kind } = make();
    const lane = ["Open", "Heads", "Check", "Homes", "HandOff", "Preview", "Withdraw"].includes(kind)
      ? "live"
      : "history";
    for (let clockRetries = 0; ; ) {
      const won = await this.exchange<Answer & ({ value: T } | { refusal: Refusal })>(lane, terms, (via) => {
        const { ask, request } = this.sign(make(), via, this.deadline(), undefined, secret?.(), extensions);
        return {
          request,
          async verify(chain, frame) {
            if (isJoinedAlone(chain, ask, frame)) {
              terms.joined?.();
              throw new Declined({ kind: "Busy", retry_after_ms: 0 });
            }
            if (frame.kind !== "Verdicts" || knownVerdicts(frame.value)[0]?.kind !== "Refused") {
              const value = await verify(chain, ask, frame);
              return { statement: value.statement, value };
            }
            const { statement, verdict } = verifyVerdict(chain, ask, frame);
            check(verdict.kind === "Refused", "Shape");
            // Final for this way only.
            if (verdict.value === "WrongHome") throw new Refused(verdict.value);
            return { statement, refusal: refusalOf(verdict.value) };
          },
        };
      });
      const { answer, chain } = won.value;
      // Meanwhile another source may have shown that this tenure is over.
      const current = chain.current.record === this.directory.chain?.current.record;
      if (current && "value" in answer) return { ...won, value: { ...won.value, answer: answer.value } };
      won.hangUp();
      if (current && "refusal" in answer && (!isAboutTime(answer.refusal) || ++clockRetries > CLOCK_RETRIES)) {
        throw new Refused(answer.refusal);
      }
    }
  }

  /** If they must land `inOrder`, a relay gets them sealed, and perhaps only the first gets a result. */
  async submit(all: readonly Addressed[], terms: Terms, inOrder = false) {
    return (await this.verdictsOn(all, terms, inOrder)).results;
  }

  /**
   * The user's entry, with a deadline from now. A join ends no later than its `pass`, unless the authority has signed that
   * this `isOver`. It is then refused for that, in an answer that shows whether an earlier signing has landed.
   */
  signEntry(
    stream: Hash,
    content: Content,
    turn: number | null,
    salt?: string,
    { after = 0, pass = null, isOver = false }: JoinTerms = {},
  ): Addressed {
    const [{ key }, { group }, usual] = [this.user, this.directory, this.deadline()];
    // A leave must be later than a join that has outdated one, even within its second, and the other way round.
    const isOutdated = ({ status, ...it }: Item) =>
      it.stream === stream && it.lastDeadline === usual && status.kind === "Refused" && status.refusal === "WrongTurn";
    const isBumped = ["Leave", "Accept"].includes(content.kind) && this.record.all().some(isOutdated);
    const deadline = Math.min(Math.max(usual + Number(isBumped), after + 1), isOver ? Infinity : (pass ?? Infinity));
    const annex = { ...NO_ANNEX, turn, pass, signer: key.signerOf(content, stream === group) };
    return signEntry(key, group, stream, content, deadline, annex, salt);
  }

  /**
   * The user's turn, or the refusal that `content` meets at any. A guess could come true later, and the entry then land
   * after its call had failed.
   */
  async turnFor(stream: Hash, content: Content, terms: JoinTerms = {}): Promise<number | Refusal> {
    const question = this.signEntry(stream, content, NO_TURN, undefined, terms);
    const { statement } = await this.verdictsOn([question], { signal: never() }, false);
    const [verdict] = knownVerdicts(statement);
    return toldTurn(verdict) ?? (verdict?.kind === "Refused" ? refusalOf(verdict.value) : NO_TURN);
  }

  private seal(submit: Submit): Submit {
    const to = this.directory.chain?.current.key;
    if (!to || submit.entries.length < 2) return firstAlone(submit);
    if (this.sealer?.to !== to) this.sealer = new Sealer(to);
    return this.sealer.seal(submit);
  }

  private async verdictsOn(all: readonly Addressed[], terms: Terms, inOrder: boolean) {
    const { value, hangUp } = await this.exchange("live", terms, (via) => {
      const home = this.homeToBring(all, via);
      const submit = {
        ...this.address(via),
        nonce: randomHex(16),
        entries: all,
        home,
        proof: this.proofToBring(all),
        sealed: null,
        extensions: [],
      };
      const isFirstAlone = (frame: Frame) =>
        inOrder && frame.kind === "Verdicts" && offsetVerdicts(frame.value).verdicts.length === 1;
      return {
        request: { kind: "Submit", value: inOrder && this.directory.isRelay(via) ? this.seal(submit) : submit },
        verify: (chain, frame) => verifyReceipts(chain, isFirstAlone(frame) ? firstAlone(submit) : submit, frame),
      };
    });
    hangUp();
    const { answer, chain, breaks } = value;
    if (breaks === this.breaks) this.ledger.receive(answer.statement);
    for (const [at, verdict] of knownVerdicts(answer.statement).entries()) {
      const own = all[at];
      if (own?.entry.author !== this.userKey) continue;
      if (verdict.kind === "Refused") noteRefusal(this.record, own, refusalOf(verdict.value));
      if (verdict.kind !== "Committed") continue;
      const [tenure, receipt] = [chain.tenures[verdict.value.tenure], answer.results[at]];
      if (!tenure || typeof receipt !== "object") continue;
      const place = {
        position: receipt.position,
        time: verdict.value.time,
        stream: own.stream,
      };
      // A later tenure that answers a retry has the commit too.
      for (const { record } of new Set([tenure, chain.tenures[answer.statement.value.tenure] ?? tenure]))
        noteReceipt(this.record, own, { ...place, record });
      this.receipted(own.stream);
    }
    this.record.trim();
    return answer;
  }

  /** Shows the user's certificate, which is committed if it is news. `later` numbers their key if it is refused. */
  async presentKey(terms: Terms): Promise<{ later: number | null; mayRead: boolean }> {
    for (let clockRetries = 0; ; clockRetries++) {
      const { value, hangUp } = await this.exchange<Answer>("live", terms, (via) => {
        const { ask, request } = this.sign({ kind: "Heads" }, via, this.deadline(), this.user.key.certificate);
        const isRefusal = (frame: Frame) => frame.kind === "Verdicts" && knownVerdicts(frame.value).length > 0;
        return {
          request,
          verify: (chain, frame) => (isRefusal(frame) ? verifyVerdict : verifyHeads)(chain, ask, frame),
        };
      });
      hangUp();
      const [verdict] = knownVerdicts(value.answer.statement);
      const refusal = verdict?.kind === "Refused" ? refusalOf(verdict.value) : null;
      // The key is checked first, and a new one has cleared the home.
      if (!refusal || refusal === "WrongHome" || refusal === "WrongKey")
        return { later: toldNumber(verdict, "WrongKey"), mayRead: !refusal };
      if (!isAboutTime(refusal) || clockRetries === CLOCK_RETRIES) throw new Refused(refusal);
    }
  }

  askTime(via: Key | null, timeLeftMs: number): ReturnType<Attempt<unknown>> {
    return this.attempt(this.timeQuestion(via), via, timeLeftMs);
  }

  /** Sets the clock, also through a home that the roster does not name. */
  async learnTime(signal: AbortSignal): Promise<void> {
    (await this.exchange("live", { signal }, (via) => this.timeQuestion(via))).hangUp();
  }

  /** An ask that has already expired. Its refusal is the cheapest signed time there is. */
  private timeQuestion(via: Key | null): Question<Answer> {
    const { ask, request } = this.sign(
      { kind: "Open", joins: [], wants: [], tail: null, home: null, proof: null, channels: [] },
      via,
      0,
    );
    return { request, verify: (chain, frame) => verifyVerdict(chain, ask, frame) };
  }

  private sign(
    asked: Operation,
    via: Key | null,
    expires: number,
    certificate = this.user.key.credential,
    secret = randomHex(16),
    extensions: Ask["extensions"] = [],
  ): { ask: Ask; request: Relayed } {
    const { key } = this.user;
    const operation =
      asked.kind === "Open"
        ? { ...asked, home: this.homeToBring(asked.joins, via), proof: this.proofToBring(asked.joins) }
        : asked;
    // Only the home gets the secret, so an authority cannot send the ask there as the user.
    const nonce = hash.nonce(secret).slice(0, 32);
    const ask = { ...this.address(via), nonce, user: key.public, via, expires, operation, certificate, extensions };
    return { ask, request: { kind: "Ask", ask: key.signed(hash.ask, ask), secret } };
  }

  /** The home's addresses, if one of `entries` names it and it does not carry them itself. */
  private homeToBring(entries: readonly Addressed[], via: Key | null): Hint | null {
    const { homeHint } = this.user;
    return !via && entries.some(({ entry }) => namedHome(entry.content) === homeHint?.server) ? homeHint : null;
  }

  /** What the user's id needs, if one of `entries` sets their home. */
  private proofToBring(entries: readonly Addressed[]): HomeProof | null {
    const [{ key }, { group }] = [this.user, this.directory];
    const own = entries.findLast(
      ({ stream, entry }) => stream === group && entry.author === key.public && setsHome(entry.content),
    );
    return own ? key.homeProof(namedHome(own.entry.content) ? namedHint(this.user) : null, group) : null;
  }

  /** A direct request names its tenure's record, so that the server which gets it cannot use it anywhere else. */
  private address(via: Key | null) {
    const { group, tenure, chain } = this.directory;
    return { group, tenure, record: via ? null : (chain?.tenures[tenure]?.record ?? null) };
  }

  private async exchange<T extends Answer>(
    lane: Lane,
    terms: Terms,
    prepare: (via: Key | null) => Question<T>,
  ): Promise<Won<Reply<T>>> {
    const won = await this.router.exchange(lane, terms, (via, timeLeftMs) =>
      this.attempt(prepare(via), via, timeLeftMs),
    );
    this.directory.isKnownAtHome ||= won.isViaHome;
    const { answer, chain, breaks } = won.value;
    try {
      if (breaks === this.breaks) this.ledger.record(chain, answer.statement);
    } catch (forked) {
      won.hangUp();
      await this.showing.finish();
      throw forked;
    }
    this.time.set(answer.statement.value.time);
    return won;
  }

  private attempt<T>(
    { request, verify }: Question<T>,
    via: Key | null,
    timeLeftMs: number,
  ): ReturnType<Attempt<Reply<T>>> {
    const { directory } = this;
    const { tenure: asked, chain: known, breaks } = directory;
    const accept = async (first: Frame) => {
      const frame = unlessProblem(first);
      await foresee(directory.group, directory.chain, frame);
      if (frame.kind === "Chain") directory.learn(frame.value, known?.current.server);
      // Whatever an ended tenure says is dropped, so that a client never goes back to it.
      const statement = frame.kind === "Verdicts" ? frame.value : "statement" in frame ? frame.statement : null;
      if (directory.tenure > asked && (statement?.value.tenure ?? asked) < directory.tenure) return null;
      if (breaks !== directory.breaks) return null;
      const chain = directory.usable;
      if (frame.kind === "Chain" && chain && chain.current.record !== known?.current.record) return null;
      if (!chain || frame.kind === "Chain") throw new Behind();
      return { answer: await verify(chain, frame), chain, breaks };
    };
    if (!via) return { request: request.kind === "Ask" ? { kind: "Ask", value: request.ask } : request, accept };
    const isHanded = known && !directory.isKnownAtHome && known.records.length <= LIMITS.handedRecords;
    const time_left_ms = Math.min(Math.max(timeLeftMs, 0), 2 ** 32 - 1);
    const chain = isHanded ? directory.known : null;
    return { request: { kind: "ViaHome", lookup: directory.lookup(via), request, time_left_ms, chain }, accept };
  }
}
