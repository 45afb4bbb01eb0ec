// Who governs a group, and where they are.

import { check } from "../lie.js";
import type { Server } from "../net/transport.js";
import { hash } from "../rules/hashes.js";
import type { SecretKey } from "../rules/keys.js";
import { LIMITS } from "../rules/limits.js";
import { Chain, verifyCard } from "../verify/chain.js";
import type { Verified } from "../verify/verified.js";
import type { Card, ChainPart, Hint } from "../wire/records.js";
import type { Request } from "../wire/requests.js";
import type { Hash, Key, Signed } from "../wire/state.js";
import { type Caller, incompatibility, type Route } from "./caller.js";
import { Unreachable } from "./errors.js";
import { never, within } from "./timing.js";

/** What all of one user's groups share. */
export interface User {
  readonly key: SecretKey;
  readonly name: string;
  readonly home: Server | null;
  readonly caller: Caller;
  readonly timeLimitMs: number;
}

const SOURCE_LIMIT_MS = 5000;

export class Directory {
  chain: Chain | null = null;
  /** The current authority's. */
  card: Verified<Signed<Card>> | null = null;
  hints: readonly Hint[] = [];
  /** A chain must reach this tenure to be of use. */
  private leastTenure = 0;

  constructor(
    private readonly user: User,
    readonly group: Hash,
  ) {}

  expect(tenure: number, hints: readonly Hint[]): void {
    this.leastTenure = Math.max(this.leastTenure, tenure);
    const distinct = new Map([...hints, ...this.hints].map((hint) => [`${hint.server}@${hint.addresses}`, hint]));
    this.hints = [...distinct.values()].slice(0, LIMITS.hints);
  }

  /** The chain, unless it is missing or older than an invite. */
  get usable(): Chain | null {
    return this.chain && this.chain.current.number >= this.leastTenure ? this.chain : null;
  }

  learn(part: ChainPart): Chain {
    const chain = Chain.merge(this.group, this.chain, part);
    this.chain = chain;
    const { server } = chain.current;
    if (this.card && this.card.value.hint.server !== server) {
      // A former authority keeps the chain for good, so it stays a source.
      this.expect(0, [this.card.value.hint]);
      this.card = null;
    }
    const { card } = part;
    if (card?.value.hint.server === server && card.value.serial > (this.card?.value.serial ?? -1n)) {
      this.card = verifyCard(card) ?? this.card;
    }
    return chain;
  }

  /** Where a signed request may go: the home, and then the authority. */
  routes(chain: Chain): Route[] {
    const { caller, home } = this.user;
    const direct = this.sources()
      .filter(({ server }) => server === chain.current.server)
      .flatMap((server) => caller.routes(server, null));
    const distinct = new Map(direct.map((route) => [route.address, route]));
    return [...(home ? caller.routes(home, home.server) : []), ...distinct.values()];
  }

  private sources(): Server[] {
    const card = this.card?.value;
    return card ? [{ ...card.hint, web: card.web }, ...this.hints] : [...this.hints];
  }

  lookup(home: Key): Request {
    const { key } = this.user;
    const hints = [...(this.card ? [this.card.value.hint] : []), ...this.hints].slice(0, LIMITS.hints);
    const tenure = Math.max(this.leastTenure, this.chain?.current.number ?? 0);
    const lookup = { user: key.public, home, group: this.group, known: this.chain?.records.length ?? 0, tenure, hints };
    return { kind: "Lookup", value: key.signed(hash.lookup, lookup) };
  }

  /** Asks every source at once, and returns with the first usable chain. Slower ones may still lengthen it. */
  async locate(signal: AbortSignal, hearAll = false): Promise<Chain> {
    const { caller, home } = this.user;
    const sources = [
      ...(home ? [caller.routes(home, home.server)] : []),
      ...this.sources().map((server) => caller.routes(server, null)),
    ];
    const asked = sources.map(async (routes) => {
      const { value, hangUp } = await caller.race({
        routes,
        lane: "live",
        limitMs: SOURCE_LIMIT_MS,
        signal: never(),
        attempt: async (send, { via }) => {
          const { first } = await send(
            via ? this.lookup(via) : { kind: "Chain", group: this.group, known: this.chain?.records.length ?? 0 },
          );
          check(first.kind === "Chain", "Shape");
          this.learn(first.value);
          if (!this.usable) throw new Error("its chain is older than the invite");
          return this.usable;
        },
      });
      hangUp();
      return value;
    });
    if (hearAll) await within(Promise.allSettled(asked), SOURCE_LIMIT_MS, signal);
    const first = Promise.any(asked).catch(({ errors }: AggregateError) => {
      const error = new Unreachable(errors.flatMap((source: Unreachable) => source.errors));
      throw incompatibility(error) ?? error;
    });
    const chain = await within(first, this.user.timeLimitMs, signal);
    if (!chain) throw new Unreachable([new Error("no source of the chain answered")]);
    return chain;
  }
}
