// Signing a request, checking its answer under the chain that comes with it, and the authority's clock.

import { check } from "../lie.js";
import type { Lane } from "../net/transport.js";
import { hash } from "../rules/hashes.js";
import { randomHex } from "../rules/keys.js";
import type { Chain } from "../verify/chain.js";
import { holdsOffers } from "../verify/offers.js";
import { type Answer, verifyReceipts, verifyVerdict } from "../verify/statement.js";
import type { Addressed } from "../wire/entries.js";
import type { Frame, Refusal } from "../wire/frames.js";
import type { Ask, Operation, Request } from "../wire/requests.js";
import type { Hash, Key } from "../wire/state.js";
import type { Directory, User } from "./directory.js";
import { Refused } from "./errors.js";
import { Ledger } from "./ledger.js";
import { type Connection, unlessProblem } from "./link.js";
import type { Router, Won } from "./router.js";

/** How far ahead deadlines lie: well inside the authority's 300 s, whichever way the estimate of its time errs. */
const LIFETIME_S = 120;
/** The clock is set by the first refusal, so more of them are the authority's own fault. */
const CLOCK_RETRIES = 2;

/** A verified answer, and the chain that it was verified under. */
export interface Reply<T> {
  readonly answer: T;
  readonly chain: Chain;
}

/** The tenure that was the last one known when a request was made, and the server that was sent it. */
interface Asked {
  readonly tenure: number;
  readonly record: Hash | undefined;
  readonly source: Key | undefined;
}

interface Question<T> {
  readonly request: Request;
  verify(chain: Chain, frame: Frame): T;
}

export function isAboutTime(refusal: Refusal | null): boolean {
  return refusal === "DeadlinePassed" || refusal === "DeadlineTooFar";
}

export class Requester {
  readonly ledger = new Ledger();
  /** The authority's signed time less this machine's, once it is known. */
  private clockOffsetS: number | null = null;

  constructor(
    private readonly user: User,
    private readonly directory: Directory,
    private readonly router: Router,
  ) {}

  /** The longest chain that has verified. */
  get chain(): Chain | null {
    return this.directory.chain;
  }

  /** One that asks the same servers, and has been told nothing yet. */
  blank(): Requester {
    return new Requester(this.user, this.directory, this.router);
  }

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
    const lane = operation.kind === "Open" || operation.kind === "Heads" ? "live" : "history";
    for (let clockRetries = 0; ; ) {
      const won = await this.exchange<Answer & ({ value: T } | { refusal: Refusal })>(lane, signal, (via) => {
        // Only the home gets the secret, so an authority cannot send the ask there as the user.
        const secret = randomHex(16);
        const nonce = hash.nonce(secret).slice(0, 32);
        const ask = { ...this.address(via), nonce, user: key.public, via, expires: this.deadline(), operation };
        const signed = key.signed(hash.ask, ask);
        return {
          request: via
            ? {
                kind: "ViaHome",
                lookup: this.directory.lookup(via),
                request: { kind: "Ask", ask: signed, secret },
                time_left_ms: 0xffff_ffff,
                chain: null,
              }
            : { kind: "Ask", value: signed },
          verify(chain, frame) {
            if (
              frame.kind !== "Verdicts" ||
              holdsOffers(frame) ||
              (operation.kind === "Heads" && frame.value.value.verdicts.length === 0)
            ) {
              const value = verify(chain, ask, frame);
              return { statement: value.statement, value };
            }
            const { statement, verdict } = verifyVerdict(chain, ask, frame);
            check(verdict.kind === "Refused", "Shape");
            // Final for this way only.
            if (verdict.value === "WrongHome") throw new Refused(verdict.value);
            return { statement, refusal: verdict.value };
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

  async submit(entries: readonly Addressed[], signal: AbortSignal) {
    const { value, hangUp } = await this.exchange("live", signal, (via) => {
      const submit = { ...this.address(via), nonce: randomHex(16), entries };
      const request = { kind: "Submit", value: submit } as const;
      return {
        request: via
          ? { kind: "ViaHome", lookup: this.directory.lookup(via), request, time_left_ms: 0xffff_ffff, chain: null }
          : request,
        verify: (chain, frame) => verifyReceipts(chain, submit, frame),
      };
    });
    hangUp();
    return value.answer.results;
  }

  /** A direct request names its tenure's record, so that the server which gets it cannot use it anywhere else. */
  private address(via: Key | null) {
    const { group, tenure, chain } = this.directory;
    return { group, tenure, record: via ? null : (chain?.tenures[tenure]?.record ?? null) };
  }

  private async exchange<T extends Answer>(
    lane: Lane,
    signal: AbortSignal,
    prepare: (via: Key | null) => Question<T>,
  ): Promise<Won<Reply<T>>> {
    const won = await this.router.exchange(lane, signal, (via) => {
      const { tenure, chain } = this.directory;
      const [asked, question] = [
        { tenure, record: chain?.current.record, source: via ?? chain?.current.server },
        prepare(via),
      ];
      return { request: question.request, accept: (connection) => this.accept(connection, asked, question) };
    });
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

  /** Null means that a tenure later than the one `asked` has yet to answer. */
  private async accept<T>(
    { first, rest }: Connection,
    { tenure: asked, record, source }: Asked,
    question: Question<T>,
  ): Promise<Reply<T> | null> {
    const { directory } = this;
    let frame = unlessProblem(first);
    while (frame.kind === "Chain" || frame.kind === "Status") {
      if (frame.kind === "Chain") directory.learn(frame.value, source);
      // A home sends what the user lacks of the chain before it waits for the answer.
      const next = question.request.kind === "ViaHome" ? (await rest.next()).value : null;
      if (!next) break;
      frame = unlessProblem(next);
    }
    // Whatever an ended tenure says is dropped, so that a client never goes back to it.
    const statement = frame.kind === "Verdicts" ? frame.value : "statement" in frame ? frame.statement : null;
    if (directory.tenure > asked && (statement?.value.tenure ?? asked) < directory.tenure) return null;
    if (frame.kind === "Chain" && directory.usable && directory.usable.current.record !== record) return null;
    const chain = directory.usable;
    if (!chain || frame.kind === "Chain") throw new Error("its chain is older than the one asked for");
    return { answer: question.verify(chain, frame), chain };
  }
}
