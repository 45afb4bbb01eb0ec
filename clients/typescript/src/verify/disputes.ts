// Which server stops, where owners have signed for two branches and neither wins. No rule may pick a winner, or whoever
// has kept an old order could seize the group. So this one moves no reader, and the owner settles the dispute.

import { hash } from "../rules/hashes.js";
import type { ChainRecord } from "../wire/records.js";
import type { Hash, Key } from "../wire/state.js";
import type { ChainView } from "./chain-view.js";
import { isWeak, overrulingOf, settlementOf } from "./records.js";

/** The hashes of what owners have signed for `records`. One order can make any number of records. */
export function ordersOf(records: readonly ChainRecord[]): Hash[] {
  return records.flatMap((record) => {
    if (record.kind === "Genesis") return hash.charter(record.charter.value);
    if (record.kind === "Handoff") return hash.order(record.succession.value.order.value);
    if (record.kind === "Owner") return hash.ownerChange(record.change.value);
    if (record.kind === "Amendment") return hash.amendment(record.amendment.value);
    return record.kind === "Loss" && record.value.order ? hash.lossOrder(record.value.order.value) : [];
  });
}

/** The keys that `record` makes the owner key, in turn. */
export function keysNamedBy(record: ChainRecord): readonly Key[] {
  if (record.kind === "Genesis") return [record.charter.value.owner];
  if (record.kind === "Owner") return [record.change.value.owner];
  const change = record.kind === "Amendment" ? record.amendment.value.change : null;
  const key = change?.kind === "OwnerKey" ? change.value : overrulingOf(record)?.owner_key;
  return key ? [key] : (settlementOf(record)?.owner_keys ?? []);
}

/** Every key that has been the owner key, in order. */
function ownerKeys(chain: ChainView): Key[] {
  return chain.records.flatMap(keysNamedBy).filter((key, at, all) => key !== all[at - 1]);
}

/** The owner keys that `chain` has had after all those of `other`. Null unless it has had those first. */
export function laterKeys(chain: ChainView, other: ChainView): Key[] | null {
  const [keys, first] = [ownerKeys(chain), ownerKeys(other)];
  return first.every((key, at) => key === keys[at]) ? keys.slice(first.length) : null;
}

/**
 * Whether the owner of `chain` may settle `other`: she is its owner too, or its owner has passed the group on in `chain`.
 * Unless a loss has raced, or one order made both, a tenure has signed twice, and may have kept that change back.
 */
export function speaksFor(chain: ChainView, other: ChainView): boolean {
  const fork = chain.partsFrom(other);
  const isRace = fork !== null && [chain, other].some((it) => it.records[fork]?.kind === "Loss");
  const last = ordersOf(other.records).at(-1);
  return (
    chain.provisions.owner_key === other.provisions.owner_key ||
    (isRace && laterKeys(chain, other) !== null) ||
    ordersOf(chain.records).some((order) => order === last)
  );
}

/** Whether a server on `chain` must give no more receipts, once it is shown `rival`. */
export function yieldsTo(chain: ChainView, rival: ChainView): boolean {
  const [contest, fork] = [chain.contest(rival), chain.partsFrom(rival)];
  if (contest !== "Undecided" || fork === null) return contest === "Longer" || contest === "Wins";
  const isOutranked = rank(rival, fork) > rank(chain, fork);
  if (chain.provisions.owner_key === rival.provisions.owner_key) return isOutranked;
  return speaksFor(rival, chain) || (isOutranked && !speaksFor(chain, rival) && !isSettledSince(chain, fork));
}

/** Whether a settlement would let `chain` be served again, or move the readers of `rival`. */
export function isInDispute(chain: ChainView, rival: ChainView): boolean {
  return chain.contest(rival) === "Undecided" && (yieldsTo(chain, rival) || speaksFor(chain, rival));
}

/** Whether the present owner key has signed a settlement from the record `fork` on. */
function isSettledSince(chain: ChainView, fork: number): boolean {
  let signer: Key | undefined;
  return chain.records.some((record, at) => {
    signer = keysNamedBy(record).at(-1) ?? signer;
    return at >= fork && settlementOf(record) !== null && signer === chain.provisions.owner_key;
  });
}

/** Sorts as the rule compares: by settlement, last ordered loss, change of server, number of orders, and then hashes. */
function rank(chain: ChainView, fork: number): string {
  const strong = chain.records.slice(fork).filter((record) => !isWeak(record));
  const loss = strong.findLast((record) => record.kind === "Loss")?.value.number ?? 0;
  const names = strong.flatMap((record) => (record.kind === "Loss" ? hash.record(record) : ordersOf([record])));
  const before = chain.tenures.findLastIndex(({ record }) => chain.hashes.indexOf(record) < fork);
  const hasMoved = new Set(chain.tenures.slice(before).map(({ server }) => server)).size > 1;
  const counts = [Number(isSettledSince(chain, fork)), loss, Number(hasMoved), names.length];
  return [...counts.map((count) => `${count}`.padStart(10, "0")), ...names].join();
}
