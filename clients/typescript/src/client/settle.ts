// What an owner does when her group's chain has rival branches.

import { hash } from "../rules/hashes.js";
import { Chain, type Tenure, verifyCard } from "../verify/chain.js";
import { isInDispute, ordersOf, yieldsTo } from "../verify/disputes.js";
import { giverOf, plainLossOrder } from "../verify/records.js";
import { settlementFor } from "../verify/settlement.js";
import type { Key } from "../wire/state.js";
import { takeChain } from "./branches.js";
import { SOURCE_LIMIT_MS } from "./directory.js";
import { Declined, Refused } from "./errors.js";
import type { Link } from "./link.js";
import { linkTo, type Named, nextRecord, spreadChain } from "./orders.js";
import { orderOf, serving } from "./reopen.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";

/** Each answer can name further servers, which are asked in the next round. */
const ROUNDS_MAX = 3;

/** The end of one branch of a group's chain. */
export interface Branch {
  readonly chain: Chain;
  /** Its last server, if anyone has said where that is. */
  readonly server: Named | null;
  /** Whether another branch stops it. */
  readonly isStopped: boolean;
}

/** What the servers have shown. */
class Gathered {
  chains: Chain[];
  readonly servers = new Map<Key, Named>();
  readonly reached: Link[] = [];

  constructor(private readonly parts: GroupParts) {
    this.chains = parts.directory.chain ? [parts.directory.chain] : [];
  }

  /** Takes all that the server at `link` has filed, and gives the branch that it is on. */
  async ask(link: Link): Promise<Chain> {
    const { group } = this.parts.directory;
    const answer = await soleCall(link, { kind: "Compare", group, chain: null }, "Branches", SOURCE_LIMIT_MS);
    const own = Chain.verify(group, answer.chain.records);
    for (const chain of [own, ...answer.rivals.map(({ records }) => Chain.verify(group, records))]) {
      this.chains = this.chains.filter((it) => !["Longer", "Wins"].includes(it.contest(chain)));
      if (this.chains.every((it) => it.contest(chain) === "Undecided")) this.chains.push(chain);
    }
    for (const part of [answer.chain, ...answer.rivals]) {
      const card = part.card && verifyCard(part.card)?.value;
      const isNews = card && (card.hint.server === link.server || !this.servers.has(card.hint.server));
      if (isNews) this.servers.set(card.hint.server, { ...card.hint, web: card.web });
    }
    this.reached.push(link);
    return own;
  }

  /** Asks every server that the client knows of, and those that they name. */
  async askAll(): Promise<void> {
    const { user, directory } = this.parts;
    const asked = new Set(this.reached.map((link) => link.server));
    for (let round = 0; round < ROUNDS_MAX; round++) {
      const named = [...this.servers.values()].map((server) => linkTo(this.parts, server));
      const links = [...directory.sourceLinks(), ...(user.home ? [user.home] : []), ...named];
      const due = links.filter(({ server }) => !asked.has(server) && asked.add(server));
      await Promise.allSettled(due.map((link) => this.ask(link)));
    }
  }
}

export async function branches(parts: GroupParts): Promise<Branch[]> {
  const found = new Gathered(parts);
  await found.askAll();
  return found.chains.map((chain, _, all) => ({
    chain,
    server: found.servers.get(chain.current.server) ?? null,
    isStopped: all.some((other) => yieldsTo(chain, other)),
  }));
}

export async function settle(parts: GroupParts, server: Named): Promise<Tenure> {
  parts.directory.expect(0, [server]);
  const [found, link] = [new Gathered(parts), linkTo(parts, server)];
  const own = await found.ask(link);
  await found.askAll();
  const rivals = found.chains.filter((it) => own.contest(it) === "Undecided");
  const kept = found.chains.find((it) => !rivals.includes(it)) ?? own;
  if (rivals.some((rival) => isInDispute(kept, rival))) await orderSettlement(parts, link, kept, rivals);
  else takeChain(parts, { skipped: 0, records: kept.records, card: null }, false);
  await spreadChain(parts, found.reached);
  return serving(parts);
}

async function orderSettlement(parts: GroupParts, link: Link, kept: Chain, rivals: readonly Chain[]): Promise<void> {
  const [{ user }, { group }] = [parts, nextRecord(kept)];
  const due = { ...plainLossOrder(kept, link.server), settles: settlementFor(kept, rivals) };
  const { owner, owner_key } = giverOf(due, kept);
  const hers = rivals.find((it) => it.owner === owner && it.provisions.owner_key === owner_key) ?? kept;
  const choice = { kind: "Kept", rival_loss: Math.max(0, ...rivals.map((it) => it.current.loss)) } as const;
  const request = orderOf(parts, kept, due, { choice, risks_fork: false }, hers);
  const { value } = await soleCall(link, request, "Chain", user.timeLimitMs);
  const chain = Chain.verify(group, value.records);
  if (chain.last === kept.last) throw new Declined({ kind: "NotAllowed" });
  if (!ordersOf(chain.records).includes(hash.lossOrder(due))) throw new Refused("StaleChain");
  takeChain(parts, value, true);
}
