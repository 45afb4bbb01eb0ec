// The calls that the router makes for itself: probes, searches, checks of the home, and signatures fetched for it.

import { type Decision, errandLimit, type Failure, type Way } from "../routing/step.js";
import { LIMITS } from "../rules/limits.js";
import type { Attestation, Frame } from "../wire/frames.js";
import { CallFailed, failureOf, incompatibility } from "./errors.js";
import { type CallOptions, type Errand, type Link, runErrand } from "./link.js";
import type { Routing } from "./routed.js";
import { never, sleep } from "./timing.js";

const isRefused = (errors: readonly Error[]) => ["Lied", "Declined"].includes(`${failureOf(errors)}`);

export class Errands {
  /** Why the latest probe failed, and the sources of the latest round. */
  probeErrors: readonly Error[] = [];
  sourceErrors: readonly Error[] = [];
  /** Why the latest check of the home failed. */
  checkErrors: readonly Error[] = [];
  /**
   * A direct answer waits for this, since it may be a former authority's: the check under way has brought the home's
   * first frame, which is the chain if the home knows better, or the home is late with it.
   */
  homeHasSpoken: Promise<unknown> | null = null;
  private isHelping = false;
  private errand = new AbortController();
  private challenge: { readonly asked: Attestation; readonly address: string } | null = null;

  constructor(private readonly router: Routing) {}

  act(decision: Decision): undefined {
    const { router } = this;
    // The home is kept waiting, and may be unable to carry what the authority lacks.
    if (decision.type === "Probe" || decision.type === "Vouch") this.help("Home", "Unavailable");
    if (decision.type === "Probe") void this.probe(decision.limit);
    else if (decision.type === "Search") void this.search(decision.source, decision.limit, decision.line_limit);
    else if (decision.type === "Check" && router.user.home) void this.check(router.user.home, decision.limit);
    else if (decision.type === "Vouch") void this.vouch();
    else if (decision.type === "Cancel") this.errand.abort();
    else if (decision.type === "Close") router.authority?.disconnect();
  }

  /** Takes what a frame from the home tells of the group. Returns whether that was its chain. */
  heed(frame: Frame, address: string): boolean {
    const { directory, user } = this.router;
    if (frame.kind === "Chain") directory.learn(frame.value, user.home?.server);
    const asked = frame.kind === "Status" && frame.value.kind === "Check" && frame.value.value;
    if (asked && asked.server === directory.chain?.current.server) {
      this.challenge = { asked, address };
      this.router.tell({ type: "Challenged" });
    }
    return frame.kind === "Chain";
  }

  /** Brings the authority what it may lack, after a call has met `failure`: the chain, or the end of a handoff. */
  help(way: Way, failure: Failure): void {
    const { directory, authority } = this.router;
    const isBehind = failure === "Behind" && way === "Direct" && authority;
    if (this.isHelping || !(isBehind || failure === "Unavailable" || failure === "CutOff")) return;
    this.isHelping = true;
    const done = () => {
      this.isHelping = false;
    };
    (isBehind ? directory.show(authority) : this.router.carryIfUnserved()).then(done, done);
  }

  /** A server may leave an idle tail without a frame for long, so `replica` is asked once it has. */
  async pingUntilSilent(replica: Link, signal: AbortSignal): Promise<void> {
    const { directory } = this.router;
    const ping: Errand = (options) =>
      replica.call({ kind: "Chain", group: directory.group, ...directory.held }, options);
    for (;;) {
      await sleep(LIMITS.idleStatusRepeatMs + LIMITS.statusPeriodMs, signal);
      const { outcome } = await runErrand(ping, errandLimit(0), signal);
      if (outcome === "Silent" || outcome === "Failed") return;
    }
  }

  private async probe(limitMs: number): Promise<void> {
    const { signal } = this.renew();
    const ask: Errand = (options) => this.time(null, options, limitMs);
    const { outcome, errors } = await runErrand(ask, limitMs, signal, this.router.authority ?? undefined);
    if (signal.aborted) return;
    this.probeErrors = errors;
    this.router.tell({ type: "Probed", outcome });
  }

  private async check(home: Link, limitMs: number): Promise<void> {
    const spoken = new AbortController();
    this.homeHasSpoken = sleep(LIMITS.firstStatusMs + home.path.timeoutMs(), spoken.signal).catch(() => {});
    const isInterim = (frame: Frame, address: string) => {
      const isChain = this.heed(frame, address);
      spoken.abort();
      if (frame.kind === "Status" && ["CutOff", "Congested"].includes(frame.value.kind))
        throw new Error("it is cut off, or its link is full");
      return isChain;
    };
    const { outcome, errors } = await runErrand(
      (options) => this.time(home, { ...options, isInterim }, limitMs),
      limitMs,
      never(),
      this.router.user.home ?? undefined,
    );
    spoken.abort();
    this.checkErrors = errors;
    this.router.tell({ type: "Checked", outcome });
  }

  /** Asks for the authority's signed time, through `home` or direct. */
  private async time(home: Link | null, options: CallOptions, limitMs: number): Promise<void> {
    const link = home ?? this.router.authority;
    if (!link) throw new Error("no address to call");
    const { request, accept } = this.router.askTime(home?.server ?? null, limitMs);
    const { first } = await link.call(request, options);
    if ((await accept(first)) !== null) return;
    // A redirect has named the next authority.
    if (home || link === this.router.authority) throw new Error("its tenure has ended");
    return this.time(null, options, limitMs);
  }

  private async search(index: number, limitMs: number, lineLimitMs: number): Promise<void> {
    const { router } = this;
    const { directory, user } = router;
    const { signal } = this.renew();
    const inUse = router.authority?.addresses.join();
    const sources = [
      ...directory.searchLinks().filter((it) => it.addresses.join() !== inUse),
      ...(user.home ? [user.home] : []),
    ];
    const [link, began] = [sources[index], performance.now()];
    const earlier = index > 0 ? this.sourceErrors : [];
    // A request can run out of time before the first source does.
    if (link && this.sourceErrors.length === 0) this.sourceErrors = [new CallFailed(`${link.addresses}`, "no answer")];
    const { outcome, errors } = link
      ? await runErrand((options) => directory.ask(link, options), limitMs, signal, link, lineLimitMs)
      : await Promise.resolve({ outcome: "Failed" as const, errors: [] });
    if (link && outcome === "Answered") router.corroboration.heard(link, performance.now() - began);
    if (link !== user.home && !(link?.server === router.authority?.server && router.isDirect)) link?.disconnect();
    if (signal.aborted) return;
    this.sourceErrors = [...earlier, ...errors];
    const isLast = index + 1 >= sources.length;
    if (isLast && !router.authority) {
      router.failHopeless((atHome) => (directory.usable ? isRefused(atHome) : !!incompatibility(this.sourceErrors)));
    }
    router.tell({ type: "Searched", outcome, is_last: isLast });
  }

  /** Shows the home that the authority is up. The home checks the signature. */
  private async vouch(): Promise<void> {
    const [{ authority, user }, challenge] = [this.router, this.challenge];
    if (!authority || !user.home || !challenge) return;
    const home = user.home.at(challenge.address);
    const bring: Errand = async (options) => {
      const { first } = await authority.call({ kind: "Attest", value: challenge.asked.nonce }, options);
      if (first.kind === "Attested") await home.call({ kind: "Reached", value: first.value }, options);
    };
    await runErrand(bring, errandLimit(0), never());
    if (!this.router.isDirect) authority.disconnect();
  }

  private renew(): AbortController {
    this.errand = new AbortController();
    return this.errand;
  }
}
