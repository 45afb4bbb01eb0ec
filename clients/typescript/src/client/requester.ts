// A request from start to end: retries, redirects and the authority's clock.

import { check } from "../lie.js";
import type { Frames, Lane } from "../net/transport.js";
import { hash } from "../rules/hashes.js";
import { randomHex } from "../rules/keys.js";
import type { Chain } from "../verify/chain.js";
import { holdsOffers } from "../verify/offers.js";
import { type Answer, verifyReceipts, verifyVerdict } from "../verify/statement.js";
import type { Addressed } from "../wire/entries.js";
import type { Frame, Refusal } from "../wire/frames.js";
import type { Ask, Operation, Request } from "../wire/requests.js";
import { busyMs, declines, incompatibility, type Route, type Send, type Won } from "./caller.js";
import type { Directory, User } from "./directory.js";
import { Declined, Full, Refused, Stopped, Unreachable } from "./errors.js";
import { Ledger } from "./ledger.js";
import { Outage, retryPauseMs } from "./outage.js";
import { sleep } from "./timing.js";

/** How far ahead deadlines lie: well inside the authority's 300 s, whichever way the estimate of its time errs. */
const LIFETIME_S = 120;
/** How long `Busy` is taken at its word. After that a home is gone around, and the authority is looked for again. */
const BUSY_PATIENCE_MS = 8000;
/** The least wait before a failing request asks the chain's sources again. It grows with the time spent. */
const LOCATE_AGAIN_MS = 500;
/** The clock is set by the first refusal, so more of them are the authority's own fault. */
const CLOCK_RETRIES = 2;

/** A verified answer, the chain that it was verified under, and the frames that follow it. */
export interface Reply<T> {
  readonly answer: T;
  readonly chain: Chain;
  readonly rest: Frames;
}

interface Exchange<T> {
  readonly request: Request;
  verify(frame: Frame): T;
}

export function isAboutTime(refusal: Refusal | null): boolean {
  return refusal === "DeadlinePassed" || refusal === "DeadlineTooFar";
}

export class Requester {
  readonly ledger = new Ledger();
  private readonly outage = new Outage();
  /** The authority's signed time less this machine's, once it is known. */
  private clockOffsetS: number | null = null;

  constructor(
    private readonly user: User,
    private readonly directory: Directory,
  ) {}

  get knowsTime(): boolean {
    return this.clockOffsetS !== null;
  }

  deadline(): number {
    return Math.floor(Date.now() / 1000 + (this.clockOffsetS ?? 0)) + LIFETIME_S;
  }

  /** Throws `Refused` if the whole request is. The caller hangs up. */
  async ask<T extends Answer>(
    operation: Operation,
    verify: (chain: Chain, ask: Ask, frame: Frame) => T,
    signal: AbortSignal,
  ): Promise<Won<Reply<T>>> {
    const { key } = this.user;
    const lane = operation.kind === "Open" ? "live" : "history";
    for (let clockRetries = 0; ; ) {
      const won = await this.exchange<Answer & ({ value: T } | { refusal: Refusal })>(
        lane,
        signal,
        (chain, { via }) => {
          // Only the home gets the secret, so an authority cannot send the ask there as the user.
          const secret = randomHex(16);
          const nonce = hash.nonce(secret).slice(0, 32);
          const ask = { ...addressTo(chain), nonce, user: key.public, via, expires: this.deadline(), operation };
          const signed = key.signed(hash.ask, ask);
          return {
            request: via ? { kind: "ViaHome", ask: signed, secret } : { kind: "Ask", value: signed },
            verify(frame) {
              if (frame.kind !== "Verdicts" || holdsOffers(frame)) {
                const value = verify(chain, ask, frame);
                return { statement: value.statement, value };
              }
              const { statement, verdict } = verifyVerdict(chain, ask, frame);
              check(verdict.kind === "Refused", "Shape");
              // Final for this route only.
              if (verdict.value === "WrongHome") throw new Refused(verdict.value);
              return { statement, refusal: verdict.value };
            },
          };
        },
      );
      const { answer, chain } = won.value;
      // Meanwhile another source may have shown that this tenure is over.
      const current = chain.current.number === this.directory.chain?.current.number;
      if (current && "value" in answer) return { ...won, value: { ...won.value, answer: answer.value } };
      won.hangUp();
      if (current && "refusal" in answer && (!isAboutTime(answer.refusal) || ++clockRetries > CLOCK_RETRIES)) {
        throw new Refused(answer.refusal);
      }
    }
  }

  async submit(entries: readonly Addressed[], signal: AbortSignal) {
    const { value, hangUp } = await this.exchange("live", signal, (chain) => {
      const submit = { ...addressTo(chain), nonce: randomHex(16), entries };
      return { request: { kind: "Submit", value: submit }, verify: (frame) => verifyReceipts(chain, submit, frame) };
    });
    hangUp();
    return value.answer.results;
  }

  private async exchange<T extends Answer>(
    lane: Lane,
    signal: AbortSignal,
    prepare: (chain: Chain, route: Route) => Exchange<T>,
  ): Promise<Won<Reply<T>>> {
    const { caller, timeLimitMs } = this.user;
    const began = performance.now();
    const busyAwaitedUntil = began + Math.min(BUSY_PATIENCE_MS, timeLimitMs / 2);
    const inquiry = lane === "live" ? { group: this.directory.group, isCrowded: false } : null;
    for (let locateAt = began; ; ) {
      try {
        const chain = this.directory.usable ?? (await this.directory.locate(signal));
        const { value, ...call } = await caller.race({
          routes: this.directory.routes(chain),
          lane,
          signal,
          // Half, so that a round which hangs leaves time for another.
          limitMs: timeLimitMs / 2,
          homeAwaitedUntil: busyAwaitedUntil,
          inquiry,
          attempt: (send, route) => this.attempt(send, route, chain, prepare(chain, route)),
        });
        this.outage.end();
        if (value) return this.accept({ ...call, value });
        call.hangUp();
      } catch (error) {
        if (!(error instanceof Unreachable)) throw error;
        const incompatible = incompatibility(error);
        if (incompatible) throw incompatible;
        if (await this.isStopped(error, signal)) throw new Stopped();
        if (declines(error).some(({ problem }) => problem.kind === "Full")) throw new Full();
        const [now, askedMs] = [performance.now(), busyMs(error)];
        const pauseMs = retryPauseMs(this.outage.failed(began), timeLimitMs, askedMs);
        if (now + pauseMs >= began + timeLimitMs) throw error;
        const isInLine = askedMs !== null && now + askedMs <= busyAwaitedUntil;
        if (this.directory.usable && !isInLine && now >= locateAt) {
          // The authority may have moved. A longer chain is picked up by a later round.
          this.directory.locate(signal).catch(() => {});
          locateAt = now + Math.max(LOCATE_AGAIN_MS, (now - began) / 4);
        }
        await sleep(pauseMs, signal);
      }
    }
  }

  /** A restored server may not know that it had handed the group on, so other sources are asked first. */
  private async isStopped(error: Unreachable, signal: AbortSignal): Promise<boolean> {
    if (!declines(error).some(({ problem }) => problem.kind === "Stopped")) return false;
    const tenure = this.directory.chain?.current.number;
    await this.directory.locate(signal, true).catch(() => {});
    return this.directory.chain?.current.number === tenure;
  }

  /** Null means a redirect to a later tenure. */
  private async attempt<T>(
    send: Send,
    { via }: Route,
    chain: Chain,
    { request, verify }: Exchange<T>,
  ): Promise<Reply<T> | null> {
    const { first, rest } = await send(request).catch(async (error: unknown) => {
      if (!via || !(error instanceof Declined) || error.problem.kind !== "UnknownGroup") throw error;
      // A home learns of a group from its users' lookups.
      await send(this.directory.lookup(via));
      return send(request);
    });
    if (first.kind !== "Chain") return { answer: verify(first), chain, rest };
    check(this.directory.learn(first.value).current.number > chain.current.number, "Shape");
    return null;
  }

  private accept<T extends Answer>(won: Won<Reply<T>>): Won<Reply<T>> {
    const { answer, chain } = won.value;
    try {
      this.ledger.record(chain, answer.statement);
    } catch (forked) {
      won.hangUp();
      throw forked;
    }
    this.clockOffsetS = answer.statement.value.time - Date.now() / 1000;
    return won;
  }
}

function addressTo(chain: Chain) {
  return { group: chain.group, tenure: chain.current.number };
}
