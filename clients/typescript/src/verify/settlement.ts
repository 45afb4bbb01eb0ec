// An owner's word that the group goes on along one branch, and that readers leave its rivals.

import { hash } from "../rules/hashes.js";
import { LIMITS } from "../rules/limits.js";
import { decode, encode, list } from "../wire/bcs.js";
import { type CarriedBranch, ChainRecord, type Settlement } from "../wire/records.js";
import type { Hash } from "../wire/state.js";
import type { ChainView } from "./chain-view.js";
import { keysNamedBy, laterKeys, ordersOf, speaksFor } from "./disputes.js";
import { overrulingOf, settlementOf } from "./records.js";

/** A settlement takes this part of the room that its chain has left, unless it must carry more. */
const ROOM_DIVISOR = 4;

interface Forked {
  readonly rival: ChainView;
  readonly fork: number;
}

/** What keeps `chain` and leaves `others`. If the group has been passed on there, it makes the newest owner that of `chain`. */
export function settlementFor(chain: ChainView, others: readonly ChainView[]): Settlement {
  const rivals = others.flatMap((rival) => {
    const fork = chain.partsFrom(rival);
    const keys = (speaksFor(rival, chain) && !speaksFor(chain, rival) && laterKeys(rival, chain)) || [];
    return fork === null ? [] : { rival, fork, keys };
  });
  const [first] = rivals.sort((one, other) => other.keys.length - one.keys.length);
  const newest = first?.keys.length ? first.rival : chain;
  return {
    left: ordersToLeave(chain, rivals),
    carried: branchesToCarry(chain, rivals, newest),
    owner: newest.owner,
    owner_keys: first?.keys ?? [],
    keeps_standing_order: rivals.every(({ rival }) => !speaksFor(newest, rival) || rival.provisions.has_standing_order),
  };
}

/** Those of `rivals` since their forks, and what those had left. The rivals take turns, each from its end. */
function ordersToLeave(chain: ChainView, rivals: readonly Forked[]): Hash[] {
  const all = rivals.flatMap(({ rival, fork }) => {
    const records = rival.records.slice(fork);
    return [...[...ordersOf(records).reverse(), ...settlementsIn(records).flatMap((it) => it.left)].entries()];
  });
  const orders = new Set(all.sort(([one], [other]) => one - other).map(([, order]) => order));
  return [...orders].slice(0, Math.ceil(roomForOrders(chain) / ROOM_DIVISOR));
}

/** Each of `rivals` that has the owner key of `newest`: whole, or else as far as it came to that key. */
function branchesToCarry(chain: ChainView, rivals: readonly Forked[], newest: ChainView): CarriedBranch[] {
  let room = Math.floor(roomForBranches(chain) / ROOM_DIVISOR);
  return rivals.flatMap(({ rival, fork }) => {
    const fits = encode(list(ChainRecord), rival.records.slice(fork)).length <= room / rivals.length;
    const last = rival.records.findLastIndex((record) => fits || keysNamedBy(record).length > 0);
    if (last < fork || rival.provisions.owner_key !== newest.provisions.owner_key) return [];
    const records = encode(list(ChainRecord), rival.records.slice(fork, last + 1));
    if (records.length > room && rival.last !== newest.last) return [];
    room -= records.length;
    return { shared: fork, records };
  });
}

/** Whether the record after `chain` may have `settlement`. `verify` makes a rival of a branch that it carries. */
export function admitsSettlement(
  chain: ChainView,
  { left, carried, owner, owner_keys }: Settlement,
  verify: (branch: CarriedBranch) => ChainView | null,
): boolean {
  if (left.length > roomForOrders(chain) || bytesOf(carried) > roomForBranches(chain)) return false;
  const [rivals, signer] = [carried.map(verify), owner_keys.at(-1) ?? chain.provisions.owner_key];
  if (!rivals.every((rival) => rival?.provisions.owner_key === signer)) return false;
  if (owner_keys.length === 0) return owner === chain.owner;
  const [newest] = rivals;
  return newest?.owner === owner && speaksFor(newest, chain) && `${laterKeys(newest, chain)}` === `${owner_keys}`;
}

/** Whether `settlement` leaves `rival`, as far as that is signed for, and may. `upToIt` gives the chain that ends with it. */
export function leaves(settlement: Settlement, rival: ChainView, upToIt: () => ChainView): boolean {
  const last = ordersOf(rival.records).at(-1);
  return !!last && settlement.left.includes(last) && (carries(settlement, last) || speaksFor(upToIt(), rival));
}

/** Whether `order` is on a branch that leads to the signer's ownership. */
function carries({ carried }: Settlement, order: Hash): boolean {
  const records = carried.flatMap(recordsOf);
  return ordersOf(records).includes(order) || settlementsIn(records).some((inner) => carries(inner, order));
}

export function recordsOf(branch: CarriedBranch): readonly ChainRecord[] {
  return decode(list(ChainRecord), branch.records);
}

/** Whether a link that names `record` may lead to `chain`: it has that, or its owner has left that for it. */
export function goesOnFrom(chain: ChainView | null, record: Hash): boolean {
  const isLeftBy = (it: ChainRecord): boolean =>
    branchesIn([it]).some((branch) => recordsOf(branch).some((left) => hash.record(left) === record || isLeftBy(left)));
  return chain !== null && (chain.has(record) || chain.records.some(isLeftBy));
}

function branchesIn(records: readonly ChainRecord[]): CarriedBranch[] {
  return records.flatMap((record) => overrulingOf(record) ?? settlementOf(record)?.carried ?? []);
}

/** The bytes of other branches that the next records may carry. */
export function roomForBranches({ records }: ChainView): number {
  return LIMITS.overruledBytes - bytesOf(branchesIn(records));
}

function roomForOrders({ records }: ChainView): number {
  return LIMITS.leftOrders - settlementsIn(records).reduce((sum, it) => sum + it.left.length, 0);
}

function bytesOf(branches: readonly CarriedBranch[]): number {
  return branches.reduce((sum, it) => sum + it.records.length, 0);
}

function settlementsIn(records: readonly ChainRecord[]): Settlement[] {
  return records.flatMap((record) => settlementOf(record) ?? []);
}
