// Who governs a group, and where they are.

import { check, Lie } from "../lie.js";
import type { Server } from "../net/transport.js";
import { hash } from "../rules/hashes.js";
import type { Keyring } from "../rules/keyring.js";
import type { SecretKey } from "../rules/keys.js";
import { LIMITS } from "../rules/limits.js";
import { type InviteLink, isValidHint } from "../rules/link.js";
import { Chain, verifyCard } from "../verify/chain.js";
import { goesOnFrom } from "../verify/settlement.js";
import type { Verified } from "../verify/verified.js";
import type { Statement } from "../wire/frames.js";
import type { Card, ChainPart, Hint } from "../wire/records.js";
import type { Lookup, Request } from "../wire/requests.js";
import { type Hash, type Key, type Signed, ZERO } from "../wire/state.js";
import type { Dispatcher } from "./dispatcher.js";
import { Behind, errorFor, OtherBranch } from "./errors.js";
import { type CallOptions, type Link, type Links, runErrand, unlessProblem } from "./link.js";
import { crossesLoss } from "./losses.js";
import type { Silence } from "./silence.js";
import { never } from "./timing.js";

/** What all of one user's groups share. */
export interface User {
  readonly key: Keyring;
  readonly name: string;
  readonly home: Link | null;
  /** The home as other servers would call it, if the application has said. */
  readonly homeHint: Hint | null;
  readonly formerHomes: readonly Hint[];
  readonly mayLackGroups: boolean;
  readonly isFirstHome: boolean;
  readonly links: Links;
  /** The newest card that any group has had of each server. */
  readonly cards: Map<Key, Verified<Signed<Card>>>;
  readonly dispatcher: Dispatcher;
  readonly timeLimitMs: number;
  readonly spotCheckAfterMs: number;
  readonly vouches: boolean;
  readonly protectsOwnership: boolean;
  readonly asksBeforeRepeating: boolean;
}

export const SOURCE_LIMIT_MS = 5000;
/** How long a server that is shown the chain is waited for. */
const SHOWING_MS = 2000;

export class Directory {
  /** The hints that answers have waited for in vain. */
  readonly silences = new Map<Key, Silence>();
  chain: Chain | null = null;
  hints: readonly Hint[] = [];
  /** A link's address for browsers. */
  private web: string | null = null;
  /** A chain must reach this tenure to be of use. */
  private leastTenure = 0;
  /** Nor is it of use while it lacks this record, which a link names. */
  private wanted: Hash | null = null;
  /** Once it has, an answer that is under way may continue the branch that was left. */
  hasChangedBranch = false;
  /** The key of the last link's invite, by which a newcomer may carry a handoff's seals. */
  invite: SecretKey | null = null;
  /** The proof from the last rival branch that was met. */
  evidence: Uint8Array | null = null;
  /** Until then, a request through the home carries the chain, which spares the home a far call. */
  isKnownAtHome = false;
  /** Told whenever the chain, the card or the hints may have changed. */
  changed = () => {};
  /** How often the chain has crossed a loss. What was asked or verified before says nothing of what is answered after. */
  breaks = 0;
  /** Told when it has. */
  crossed = (_old: Chain, _next: Chain) => {};
  /** The last lookup, with its hash, since every request through the home carries one. */
  private signedLookup: { readonly digest: Hash; readonly lookup: Signed<Lookup> } | null = null;

  constructor(
    private readonly user: User,
    readonly group: Hash,
    /** Whether the user holds a head that a later tenure than this one signed. */
    readonly isServedAfter: (tenure: number) => boolean = () => false,
  ) {}

  /** Takes no chain that is older than `link`, or on another branch. */
  want({ tenure, last = null, web = null }: Pick<InviteLink, "tenure" | "last" | "web">): void {
    this.web = web;
    [this.leastTenure, this.wanted] = [tenure, last];
    this.noteWanted();
  }

  /** The link's record may be on a branch that was left, and had more tenures. */
  private noteWanted(): void {
    if (!this.wanted || !goesOnFrom(this.chain, this.wanted)) return;
    if (!this.chain?.has(this.wanted)) this.leastTenure = 0;
    this.wanted = null;
  }

  /** Whether it would take none already. */
  follows({ tenure, last }: InviteLink): boolean {
    return this.tenure >= tenure && (!last || last === this.wanted || this.chain?.has(last) === true);
  }

  expect(tenure: number, hints: readonly Hint[]): void {
    this.leastTenure = Math.max(this.leastTenure, tenure);
    const distinct = new Map([...hints, ...this.hints].map((hint) => [nameOf(hint), hint]));
    this.hints = [...distinct.values()].slice(0, LIMITS.hints);
    this.changed();
  }

  /** The current authority's. */
  get card(): Verified<Signed<Card>> | null {
    return (this.chain && this.user.cards.get(this.chain.current.server)) ?? null;
  }

  /** The chain, unless it is missing or older than an invite. */
  get usable(): Chain | null {
    return this.chain && !this.wanted && this.chain.current.number >= this.leastTenure ? this.chain : null;
  }

  /** The chain and the card, as `learn` takes them. */
  get known(): ChainPart {
    return { skipped: 0, records: this.chain?.records ?? [], card: this.card };
  }

  /** The least tenure that may answer. */
  get tenure(): number {
    return Math.max(this.leastTenure, this.chain?.current.number ?? 0);
  }

  /** Whether a request goes `via` a server that only passes it on. */
  isRelay(via: Key | null): boolean {
    return via !== null && via !== this.chain?.current.server;
  }

  get authority(): Link | null {
    return this.usable && this.user.links.to(this.usable.current.server, this.sources());
  }

  /**
   * Verifies what `source` sent, and keeps what is new. A branch that wins is always taken. Whoever shows another proves only that some authority
   * signed twice, and may be that authority. So it is taken only in place of one that never served the user, and only
   * if a link names it or the server of that one shows it.
   */
  learn(part: ChainPart, source?: Key): Chain {
    const rival = this.chain?.rival(part);
    if (!rival) return this.take(this.merged(part), part.card);
    const contest = this.chain?.contest(rival.chain);
    if (contest === "Wins") return this.take(rival.chain, part.card);
    if (contest === "Loses") {
      if (!this.chain || !this.wanted || !rival.chain.has(this.wanted)) throw new Behind();
      // The chain has won against the link's branch.
      [this.wanted, this.leastTenure] = [null, 0];
      return this.take(this.chain, null);
    }
    this.evidence = rival.evidence ?? this.evidence;
    const isDue = (this.wanted && goesOnFrom(rival.chain, this.wanted)) || source === this.chain?.current.server;
    if (isDue && !this.isServedAfter(rival.signer.number)) return this.take(rival.chain, part.card);
    // The rival may lead to the link's record.
    if (this.wanted && part.card && isValidHint(part.card.value.hint)) this.expect(0, [part.card.value.hint]);
    throw new OtherBranch(rival.evidence);
  }

  private merged(part: ChainPart): Chain {
    try {
      return Chain.merge(this.group, this.chain, part);
    } catch (error) {
      const isAstray = error instanceof Lie && ["Chain.Link", "Chain.Conflict"].includes(error.failure);
      // A loss can race any record, and a tail's server goes by tenure numbers. So it may honestly leave out where its
      // branch parts from this one.
      const hasLoss = part.records.some(({ kind }) => kind === "Loss") || (this.chain?.current.loss ?? 0) > 0;
      const mayBe = this.hasChangedBranch || (hasLoss && part.skipped > 1);
      throw isAstray && mayBe ? new Error("its chain continues another branch") : error;
    }
  }

  /** Takes `chain` in place of the one known, and `card` if it is newer. */
  take(chain: Chain, card: ChainPart["card"]): Chain {
    this.hasChangedBranch ||= this.chain !== null && !chain.has(this.chain.last);
    const former = this.card?.value.hint;
    const old = this.chain;
    this.chain = chain;
    // The link's tenure may have been on the branch that has lost.
    if (old?.contest(chain) === "Wins") this.leastTenure = Math.min(this.leastTenure, chain.current.number);
    if (old && crossesLoss(old, chain)) {
      this.breaks++;
      this.crossed(old, chain);
    }
    this.noteWanted();
    const { server } = chain.current;
    // A former authority keeps the chain for good, so it stays a source.
    if (former && former.server !== server) this.expect(0, [former]);
    if (card?.value.hint.server === server && card.value.serial > (this.card?.value.serial ?? -1n)) {
      const newest = verifyCard(card);
      if (newest) this.user.cards.set(server, newest);
    }
    this.changed();
    return chain;
  }

  /** The hints to store. The user's home is told of handoffs, and may not be theirs next time. */
  get savedHints(): readonly Hint[] {
    const { homeHint } = this.user;
    if (!homeHint || this.hints.some((hint) => nameOf(hint) === nameOf(homeHint))) return this.hints;
    return [...this.hints.slice(0, LIMITS.hints - 1), homeHint];
  }

  private sources(): Server[] {
    const card = this.card?.value;
    return card ? [{ ...card.hint, web: card.web }, ...this.hints] : [...this.hints];
  }

  /** How much of the chain a server need not send, if it is on the same branch. */
  get held(): { known: number; last: Hash | null } {
    // While a record is wanted, those that are known may be of another branch.
    if (this.wanted) return { known: 0, last: this.wanted };
    return { known: this.chain?.records.length ?? 0, last: this.chain?.last ?? null };
  }

  lookup(home: Key): Signed<Lookup> {
    const { key } = this.user;
    const hints = [...(this.card ? [this.card.value.hint] : []), ...this.hints].slice(0, LIMITS.hints);
    const { group, tenure } = this;
    const { held } = this;
    const lookup = { user: key.public, home, group, ...held, tenure, hints, certificate: key.credential };
    const digest = hash.lookup(lookup);
    if (this.signedLookup?.digest !== digest) this.signedLookup = { digest, lookup: key.signed(hash.lookup, lookup) };
    return this.signedLookup.lookup;
  }

  /** Asks one source after another, the home first, and returns with the first usable chain. */
  async locate(): Promise<Chain> {
    const { home } = this.user;
    const errors: Error[] = [];
    for (const link of [...(home ? [home] : []), ...this.searchLinks()]) {
      const failed = await this.askOnce(link);
      if (failed.length === 0 && this.usable) return this.usable;
      errors.push(...failed);
    }
    throw errorFor(errors);
  }

  /** Whom to ask for the chain. A link's web address stands for no server, so it gets no signed request and no say. */
  searchLinks(): Link[] {
    const web = this.user.links.to(ZERO, [{ server: ZERO, web: this.web }]);
    return [...this.sourceLinks(), ...(web.addresses.length > 0 ? [web] : [])];
  }

  sourceLinks(): Link[] {
    const links = this.sources().map((source) => this.user.links.to(source.server, [source]));
    return links.filter(({ addresses }) => addresses.length > 0);
  }

  /** Learns what a source has of the chain. Only the home gets a signed request, which lets it ask others. */
  async ask(link: Link, options: CallOptions): Promise<void> {
    const request: Request =
      link === this.user.home
        ? { kind: "Lookup", value: this.lookup(link.server) }
        : { kind: "Chain", group: this.group, ...this.held };
    const frame = unlessProblem((await link.call(request, options)).first);
    check(frame.kind === "Chain", "Shape");
    // A loss may have been declared with no word of this client's branch, which its owner could then not settle. Any
    // other rival is a liar's, and showing it would stop an honest server.
    const theirs = this.chain?.rival(frame.value)?.chain;
    const hasOwnLoss = theirs?.tenures.some(({ copied, record }) => copied !== null && !this.chain?.has(record));
    if (theirs && hasOwnLoss && this.chain?.contest(theirs) === "Undecided") await this.show(link);
    this.learn(frame.value, link.server);
    if (!this.usable) throw new Behind();
  }

  /** Shows a server the whole chain, and perhaps a statement of its own. Nothing depends on its answer. */
  async show(link: Link, statement: Signed<Statement> | null = null): Promise<void> {
    const request = { kind: "Witness", group: this.group, chain: this.known, statement } as const;
    await runErrand(({ signal }) => link.call(request, { signal }), SHOWING_MS, never());
  }

  /** Gives why the source failed, if it did. */
  async askOnce(link: Link): Promise<readonly Error[]> {
    const limitMs = Math.min(SOURCE_LIMIT_MS, this.user.timeLimitMs);
    const { errors } = await runErrand(({ signal }) => this.ask(link, { signal }), limitMs, never(), link);
    if (link !== this.user.home && link.server !== this.chain?.current.server) link.disconnect();
    return errors;
  }
}

function nameOf({ server, addresses }: Hint): string {
  return `${server}@${addresses}`;
}
