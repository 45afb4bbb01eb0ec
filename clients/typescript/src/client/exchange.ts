// One request, and then its tail. It makes the calls that the router decides on, and tells it what came of them.

import type { Lane } from "../net/transport.js";
import type { Failure, News, Way } from "../routing/step.js";
import { isOverloaded } from "../verify/statement.js";
import type { Frame, Overload } from "../wire/frames.js";
import type { Errands } from "./errands.js";
import { CallFailed, failureOf, Unreachable } from "./errors.js";
import { type Link, Superseded } from "./link.js";
import type { Connection } from "./replica-call.js";
import type { Attempt, Routing, Terms, Won } from "./routed.js";

export class Exchange<T> {
  /** Why its last call on each way failed. */
  readonly errors: Record<Way, readonly Error[]> = { Home: [], Direct: [] };
  way: Way = "Home";
  isAnswered = false;
  private readonly calls: Partial<Record<Way, AbortController>> = {};
  /** How one of the home's replicas has sent the tail on, unless it has moved since. */
  private sentOn: { readonly status: "CutOff" | "Congested"; readonly address: string } | null = null;
  /** The tail has fallen silent, and not moved since. */
  private isSilent = false;
  private readonly abort = () => this.reject(this.terms.signal.reason);

  constructor(
    private readonly router: Routing & { readonly errands: Errands },
    private readonly request: number,
    private readonly terms: Terms & { readonly lane: Lane; readonly attempt: Attempt<T> },
    private readonly caller: { resolve(won: Won<T>): void; reject(error: unknown): void },
  ) {
    terms.signal.addEventListener("abort", this.abort);
  }

  send(way: Way, link: Link | null): void {
    const isRepeatedAtHome = way === "Home" && this.calls.Home?.signal.aborted === false;
    this.drop("Direct", way);
    // As in `discard`: the call may have been answered by now.
    if (isRepeatedAtHome && this.terms.lane === "live") link?.disconnect();
    const call = new AbortController();
    [this.calls[way], this.way] = [call, way];
    const { signal } = call;
    if (link) this.ask(way, link, signal).catch((error) => signal.aborted || this.reject(error));
  }

  recall(): void {
    this.drop("Home", "Direct");
  }

  /** Ends the tail, which is to go the other way. */
  reopen(): void {
    // A full link or a starved process is one replica's, so a reader comes back to another.
    if (this.sentOn?.status === "Congested") this.router.user.home?.avoid(this.sentOn.address);
    if (this.sentOn) this.fail("Home", this.errors.Home, this.sentOn.status);
    this.calls[this.way]?.abort(this.way === "Home" ? new Error("the home has failed a request") : new Superseded());
  }

  reject(error: unknown): void {
    if (this.isAnswered) return;
    this.hangUp();
    this.caller.reject(error);
  }

  private hangUp(): void {
    this.terms.signal.removeEventListener("abort", this.abort);
    this.drop("Home", "Direct");
    this.router.end(this.request);
  }

  private drop(...ways: Way[]): void {
    for (const way of ways) this.calls[way]?.abort();
  }

  private async ask(way: Way, link: Link, signal: AbortSignal): Promise<void> {
    const { router, request, terms } = this;
    const sent = terms.attempt(way === "Home" ? link.server : null, router.timeLeftMs(request));
    if (this.errors[way].length === 0) this.errors[way] = [new CallFailed(link.addresses.join(), "no answer")];
    const purpose = terms.purpose ?? (terms.lane === "history" || terms.kind === "Reopen" ? "Upkeep" : "Live");
    router.corroboration.askAhead(way, purpose);
    let connection: Connection;
    try {
      connection = await link.call(sent.request, {
        lane: terms.lane,
        wanted: router.corroboration.wanted(way, purpose),
        signal,
        isInterim: (frame, address) => {
          const isChain = this.heed(way, frame, address);
          // Without a chain it was not known whom to ask.
          if (isChain) router.corroboration.askAhead(way, purpose);
          return isChain;
        },
        heard: (bytes) => {
          terms.heard?.(bytes);
          this.tell(way, { Heard: bytes });
        },
        inLine: () => way === "Direct" && this.tell(way, "Overloaded"),
        silent: () => {
          terms.troubled?.();
          this.tell(way, "Silent");
        },
      });
    } catch (error) {
      if (signal.aborted || !(error instanceof Unreachable)) throw error;
      return this.fail(way, error.errors);
    }
    const { first, address } = connection;
    if (first.staples) await router.corroboration.takeStaples(link, way, purpose, first.staples);
    // Neither is an answer, and a redirect shows a later tenure by itself.
    if (first.kind !== "Problem" && first.kind !== "Chain")
      await router.corroboration.wait(way, purpose, router.timeLeftMs(request), signal);
    if (way === "Direct") await router.errands.homeHasSpoken;
    signal.throwIfAborted();
    // Another replica may know the group already.
    if (first.kind === "Problem" && first.value.kind === "UnknownGroup") link.avoid(address);
    try {
      const value = await sent.accept(first);
      if (signal.aborted) return;
      if (value === null) this.discard(way, link, connection);
      else this.win(way, value, link, connection);
    } catch (cause) {
      if (!signal.aborted) this.fail(way, [new CallFailed(address, cause)]);
    }
  }

  /** Gives up an answer that a later tenure has overtaken. */
  private discard(way: Way, link: Link, { address, first }: Connection): void {
    this.drop(way);
    // Cancelling a tail does not recall what the server has handed to its connection. On a slow link the next answer
    // would wait behind that.
    if (this.terms.lane === "live" && first.kind === "Snapshot") link.disconnect([address]);
    this.fail(way, [new CallFailed(address, new Error("its tenure has ended"))]);
  }

  private win(way: Way, value: T, link: Link, { address, next }: Connection): void {
    const { router } = this;
    const isHomeOutrun = way === "Direct" && this.calls.Home?.signal.aborted === false;
    this.drop(way === "Home" ? "Direct" : "Home");
    if (isHomeOutrun) router.user.home?.disconnect();
    [this.isAnswered, this.way] = [true, way];
    this.tell(way, "Answered");
    this.caller.resolve({
      value,
      isViaHome: way === "Home",
      hangUp: () => this.hangUp(),
      next: async (periodMs, fellSilent) => {
        // Silence may be the user's own link, which a new snapshot would only load. A small request finds out.
        const test = (signal: AbortSignal) => {
          fellSilent();
          this.isSilent = true;
          link.avoid(address);
          return router.exchange("live", { signal, kind: "Upkeep", purpose: "Upkeep" }, router.askTime).then(
            ({ hangUp }) => hangUp(),
            () => {},
          );
        };
        const pings = (signal: AbortSignal) => router.errands.pingUntilSilent(link.at(address), signal);
        const frame = await next(periodMs, pings, test).catch((error: unknown): Frame => {
          if (error instanceof Superseded) return { kind: "Renew" };
          throw error;
        });
        if (frame && this.isSilent) this.tell(way, { Heard: 0 });
        this.isSilent = false;
        if (frame?.kind === "Status") this.heed(way, frame, address);
        if (frame?.kind === "Tail") this.stay();
        return frame;
      },
      end: (cause) => {
        if (cause && !this.calls[way]?.signal.aborted) link.avoid(address);
        this.fail(way, [new CallFailed(address, cause)]);
        this.hangUp();
      },
    });
  }

  /** Takes what the home says beside its answer. Returns whether the frame was its chain. */
  private heed(way: Way, frame: Frame, address: string): boolean {
    const { router } = this;
    if (way === "Direct") return false;
    if (frame.kind === "Status") {
      const isDown = !["Waiting", "Idle", "Overloaded", "Congested"].includes(frame.value.kind);
      if (frame.value.kind === "Overloaded" && this.isExcusedBy(frame.value.value)) this.tell(way, "Overloaded");
      if (isDown && !this.isAnswered) this.terms.troubled?.();
      if (isDown) this.errors.Home = [new CallFailed(address, "it cannot reach the group's authority")];
      // For a client that can call no address of the authority, the home is still the best place to wait.
      const isConfined = router.directory.usable && !router.authority;
      const { kind } = frame.value;
      if ((kind === "CutOff" || kind === "Congested") && !isConfined) this.goOn(kind, address);
      if (kind === "UpstreamDown" && !this.isAnswered) this.tell(way, "Down");
      if (kind === "Idle" && this.sentOn?.status === "CutOff") this.stay();
    }
    return router.errands.heed(frame, address);
  }

  private goOn(status: "CutOff" | "Congested", address: string): void {
    if (this.isAnswered) {
      this.sentOn = { status, address };
      this.tell("Home", status === "CutOff" ? "SentOn" : status);
    } else this.fail("Home", this.errors.Home, status);
  }

  /** The tail is moving, so a reader who was sent on need not go. */
  private stay(): void {
    if (this.sentOn) this.tell("Home", { Heard: 0 });
    this.sentOn = null;
  }

  /** Nothing excuses a spot check, which is how a home that holds commits back is found out. */
  private isExcusedBy(word: Overload): boolean {
    const [{ directory, guessTime }, { purpose }] = [this.router, this.terms];
    const isCheck = purpose === "Check" || purpose === "FirstCheck";
    return !isCheck && !this.isAnswered && !!directory.chain && isOverloaded(directory.chain, word, guessTime());
  }

  private fail(way: Way, errors: readonly Error[], failure: Failure = failureOf(errors)): void {
    this.calls[way]?.abort(errors[0]);
    this.errors[way] = errors;
    this.router.errands.help(way, failure);
    // A busy authority can make a home say so too.
    this.tell(way, { Failed: failure === "Unavailable" && this.terms.isGap ? { Busy: 0 } : failure });
    if (!this.isAnswered && Object.values(this.calls).every((call) => call.signal.aborted)) this.terms.troubled?.();
  }

  private tell(way: Way, news: News): void {
    this.router.tell({ type: "Call", request: this.request, way, news });
  }
}
