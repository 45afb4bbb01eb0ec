// One group's part in the client's routing: its requests, its errands, and where its authority is.

import type { Lane } from "../net/transport.js";
import type { Decision, Event } from "../routing/step.js";
import type { Hint } from "../wire/records.js";
import { Corroboration } from "./corroboration.js";
import type { Directory, User } from "./directory.js";
import { Errands } from "./errands.js";
import { errorFor, isDeclined } from "./errors.js";
import { Exchange } from "./exchange.js";
import type { Link } from "./link.js";
import type { Attempt, Routing, Terms, Won } from "./routed.js";

/** Time limits for a page of a gap. A crowd that goes direct fetches what its homes would share. */
const GAP_PATIENCE = 1.5;

export class GroupRouter implements Routing {
  readonly errands: Errands;
  readonly corroboration: Corroboration;
  private readonly id: number;
  private readonly exchanges = new Map<number, Pick<Exchange<never>, keyof Exchange<never>>>();
  /** What the router was last told of. */
  private place: { readonly name: string; readonly authority: Link | null; readonly hints: readonly Hint[] } | null =
    null;

  /** `askTime` is the least that shows a working authority. */
  constructor(
    readonly user: User,
    readonly directory: Directory,
    readonly askTime: Attempt<unknown>,
    readonly guessTime: () => number,
    readonly carryIfUnserved: () => Promise<void>,
  ) {
    this.id = user.dispatcher.add(this);
    this.errands = new Errands(this);
    this.corroboration = new Corroboration(user, directory);
    directory.changed = () => this.noteChange();
  }

  /** The authority, if it can be called. */
  get authority(): Link | null {
    const { authority } = this.directory;
    return authority?.addresses.length ? authority : null;
  }

  /** Whether a request or a tail is on its way to the authority, or open there. */
  get isDirect(): boolean {
    return [...this.exchanges.values()].some(({ way }) => way === "Direct");
  }

  get isAtHome(): boolean {
    return this.user.dispatcher.isAtHome(this.id);
  }

  /** Whether requests go by way of a home that only passes them on. */
  get isRelayed(): boolean {
    return this.isAtHome && this.directory.isRelay(this.user.home?.server ?? null);
  }

  /** The first true answer. Nothing above this retries. */
  exchange<T>(lane: Lane, terms: Terms, attempt: Attempt<T>): Promise<Won<T>> {
    return new Promise((resolve, reject) => {
      const { signal, isGap, limitMs = this.user.timeLimitMs * (isGap ? GAP_PATIENCE : 1) } = terms;
      const kind = terms.kind ?? (isGap ? "Gap" : "Plain");
      signal.throwIfAborted();
      this.noteChange();
      const request = this.user.dispatcher.hold(this);
      this.exchanges.set(request, new Exchange(this, request, { ...terms, lane, attempt }, { resolve, reject }));
      // The router takes null for no limit, and would then never doubt a home that says to wait.
      const limit = Math.min(Math.max(Math.ceil(limitMs), 0), Number.MAX_SAFE_INTEGER);
      this.tell({ type: "Begin", request, kind, limit });
    });
  }

  end(request: number): void {
    this.user.dispatcher.release(request);
    if (this.exchanges.delete(request)) this.tell({ type: "End", request });
  }

  timeLeftMs(request: number): number {
    return this.user.dispatcher.timeLeftMs(this.id, request);
  }

  tell(event: Event): void {
    this.user.dispatcher.tell(this.id, event);
  }

  act(decision: Decision): void {
    const exchange = "request" in decision ? this.exchanges.get(decision.request) : this.errands.act(decision);
    if (!exchange) return;
    if (decision.type === "Send")
      exchange.send(decision.way, decision.way === "Home" ? this.user.home : this.authority);
    else if (decision.type === "Recall") exchange.recall();
    else if (decision.type === "Reopen") exchange.reopen();
    else exchange.reject(this.errorOf(exchange.errors));
  }

  /** Ends the requests that neither a later round of the search nor their home could help. */
  failHopeless(isHopeless: (atHome: readonly Error[]) => boolean): void {
    for (const it of this.exchanges.values()) if (isHopeless(it.errors.Home)) it.reject(this.errorOf(it.errors));
  }

  private noteChange(): void {
    const { authority, directory, place } = this;
    const name = `${directory.tenure} ${directory.usable?.current.key} ${authority?.addresses}`;
    this.place = { name, authority, hints: directory.hints };
    if (place?.name !== name) this.tell({ type: "Moved", is_located: authority !== null });
    else if (place.hints !== directory.hints) this.tell({ type: "Hinted" });
    if (place?.authority?.server === authority?.server) return;
    // A former authority may keep a tail open and quiet for as long as it likes.
    for (const it of this.exchanges.values()) if (it.isAnswered && it.way === "Direct") it.reopen();
    place?.authority?.disconnect();
  }

  private errorOf({ Home, Direct }: Exchange<never>["errors"]): Error {
    // Once the chain is known, a source's failure is not what stands in the way.
    const { checkErrors, probeErrors, sourceErrors } = this.errands;
    const errors = [...Home, ...(!this.directory.usable ? sourceErrors : Direct.length > 0 ? Direct : probeErrors)];
    // No request is sent to a home that has been left, and only the application can mend this.
    if (!this.user.dispatcher.isAtHome(this.id))
      errors.push(...checkErrors.filter(({ cause }) => isDeclined(cause, "NotRegistered")));
    // Nobody else can say for the authority that it is full or stopped.
    const isAtHome = this.user.home?.server === this.directory.chain?.current.server;
    return errorFor(errors, Direct.length > 0 ? Direct : isAtHome ? Home : []);
  }
}
