// What each kind of record after the genesis needs, and what it changes.

import { check } from "../lie.js";
import { hash } from "../rules/hashes.js";
import { type Claim, claimBy } from "../rules/keys.js";
import type { ChainRecord, Entrustment, LossOrder, Overruling, Settlement } from "../wire/records.js";
import { type Hash, type Key, RECORD_VERSION } from "../wire/state.js";
import type { ChainView, Provisions, Tenure } from "./chain-view.js";

/** How far a loss number may be above its record's index. */
const LOSS_LEAD_MAX = 7168;

/** The signatures of one record, to be checked once every link has been. */
export type Signatures = () => Claim[];

interface Step {
  readonly named: { readonly version: number; readonly group: Hash; readonly previous: Hash };
  readonly signatures: Signatures;
  readonly begins?: Omit<Tenure, "number" | "owner" | "record">;
  readonly owner?: Key;
  readonly provisions: Provisions;
}

type Of<Kind> = Extract<ChainRecord, { kind: Kind }>;

/** Whether no owner has signed for it. */
export function isWeak(record: ChainRecord): boolean {
  return record.kind === "Loss" && record.value.order === null;
}

export function overrulingOf(record: ChainRecord): Overruling | null {
  return (record.kind === "Loss" && record.value.order?.value.overrules) || null;
}

export function settlementOf(record: ChainRecord): Settlement | null {
  return (record.kind === "Loss" && record.value.order?.value.settles) || null;
}

const LASTING_ORDER_VERSION = 2;

/** The order that would let `server` declare a loss after `chain`. */
export function plainLossOrder({ group, lastStrong }: ChainView, server: Key): LossOrder {
  return { version: RECORD_VERSION, group, after: lastStrong, server, overrules: null, settles: null };
}

/** The order that would let the standby rescue the group after any records, until it is dismissed or the owner key changes. */
export function lastingLossOrder(chain: ChainView): LossOrder | null {
  const server = chain.provisions.standby;
  let appointment: ChainRecord | null = null;
  for (const record of chain.records) {
    const change = record.kind === "Amendment" ? record.amendment.value.change : null;
    const isHandedThere = record.kind === "Handoff" && record.succession.value.order.value.server === server;
    if (change?.kind === "Standby") appointment = change.value === server ? (appointment ?? record) : null;
    else if (record.kind === "Loss" || isHandedThere) appointment = null;
  }
  if (!server || !appointment) return null;
  return { ...plainLossOrder(chain, server), version: LASTING_ORDER_VERSION, after: hash.record(appointment) };
}

/** The owner who gives `order` after `chain`, and the key that signs for her. */
export function giverOf(order: LossOrder | undefined, chain: ChainView): { owner: Key; owner_key: Key } {
  const owner_key = order?.settles?.owner_keys.at(-1) ?? chain.provisions.owner_key;
  return order?.overrules ?? { owner: order?.settles?.owner ?? chain.owner, owner_key };
}

/** What `record` does as the next of `chain`. */
export function stepOf(chain: ChainView, record: ChainRecord): Step {
  check(record.kind !== "Genesis" && record.kind !== "Later", "Chain.Link");
  if (record.kind === "Handoff") return handoff(chain, record);
  if (record.kind === "Loss") return loss(chain, record);
  if (record.kind === "Amendment") return amended(chain, record);
  const [{ change, witness }, { provisions, current }] = [record, chain];
  const { owner } = change.value;
  const signatures: Signatures = () => [
    claimBy(provisions.owner_key, hash.ownerChange, change),
    [current.key, hash.witness(change), witness],
  ];
  return { named: change.value, signatures, owner, provisions: { ...provisions, owner_key: owner } };
}

function handoff({ provisions, tenures, current }: ChainView, { succession, release }: Of<"Handoff">): Step {
  const { order, key } = succession.value;
  const { server, tenure } = order.value;
  check(tenure === tenures.length, "Chain.Link");
  const signatures: Signatures = () => [
    claimBy(provisions.owner_key, hash.order, order),
    claimBy(server, hash.succession, succession),
    [current.key, hash.release(succession), release],
  ];
  const standby = provisions.standby === server ? null : provisions.standby;
  const begins = { server, key, loss: current.loss, copied: null };
  return { named: order.value, signatures, begins, provisions: { ...provisions, standby } };
}

/** Whether `server` is the standby, or was that until a loss, and so may have what that has lost. */
function isUndismissedStandby({ records }: ChainView, server: Key): boolean {
  let standby: Key | null = null;
  for (const record of records) {
    if (record.kind === "Loss" && standby === server) return true;
    const change = record.kind === "Amendment" ? record.amendment.value.change : null;
    if (change?.kind === "Standby") standby = change.value;
  }
  return standby === server;
}

/** The claim that `word` was given for `server`. Null if there is none. */
function entrusting(chain: ChainView, server: Key, word: Entrustment): Claim | null {
  if (word.kind === "None") return null;
  const records = word.kind === "Last" ? chain.records : chain.records.slice(0, word.records);
  const begun = records.filter(({ kind }) => kind === "Genesis" || kind === "Handoff" || kind === "Loss").length;
  const [giver, last] = [chain.tenures[begun - 1], records.at(-1)];
  check(
    giver !== undefined && last !== undefined && (word.kind === "Last" || giver.loss < chain.current.loss),
    "Chain.Link",
  );
  const handoff = { version: RECORD_VERSION, group: chain.group, previous: hash.record(last), tenure: begun, server };
  return [giver.key, hash.entrustment(handoff), word.kind === "Last" ? word.value : word.signature];
}

function loss(chain: ChainView, record: Of<"Loss">): Step {
  const { provisions, tenures, current } = chain;
  const { tenure, server, key, number, copied, order, entrustment } = record.value;
  const entrusted = entrusting(chain, server, entrustment);
  const [{ owner, owner_key }, { overrules, settles }] = [giverOf(order?.value, chain), { ...order?.value }];
  const isNumbered = number > current.loss && number <= chain.records.length + LOSS_LEAD_MAX;
  check(tenure === tenures.length && isNumbered && !(overrules && settles), "Chain.Link");
  if (order) {
    const isLasting = order.value.version === LASTING_ORDER_VERSION && !overrules && !settles;
    const due = isLasting ? lastingLossOrder(chain) : plainLossOrder(chain, server);
    const plain = hash.lossOrder({ ...order.value, overrules: null, settles: null });
    const hasCopy =
      entrusted !== null || isUndismissedStandby(chain, server) || tenures.some((it) => it.server === server);
    check(hasCopy && due?.server === server && hash.lossOrder(due) === plain, "Chain.Link");
  } else {
    check(provisions.has_standing_order && !provisions.standby && current.server === server, "Chain.Link");
  }
  const signatures = () =>
    [claimBy(server, hash.loss, record), order && claimBy(owner_key, hash.lossOrder, order), entrusted].filter(
      (claim) => claim !== null,
    );
  const begins = { server, key, loss: number, copied };
  const has_standing_order =
    provisions.has_standing_order && (overrules?.has_standing_order ?? settles?.keeps_standing_order ?? true);
  return {
    named: record.value,
    signatures,
    begins,
    owner,
    provisions: { owner_key, has_standing_order, standby: null },
  };
}

function amended({ provisions, current }: ChainView, { amendment, consent, witness }: Of<"Amendment">): Step {
  const { change } = amendment.value;
  const consenter = change.kind === "Standby" ? change.value : null;
  check((consenter === null) === (consent === null), "Chain.Link");
  const signatures: Signatures = () => [
    claimBy(provisions.owner_key, hash.amendment, amendment),
    [current.key, hash.amendmentWitness([amendment, consent]), witness],
    ...(consenter === null || consent === null ? [] : [[consenter, hash.consent(amendment), consent] as const]),
  ];
  if (change.kind === "Later") return { named: amendment.value, signatures, provisions };
  const field = { StandingOrder: "has_standing_order", Standby: "standby", OwnerKey: "owner_key" }[change.kind];
  return { named: amendment.value, signatures, provisions: { ...provisions, [field]: change.value } };
}
