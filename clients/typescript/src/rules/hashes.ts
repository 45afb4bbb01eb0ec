import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  bool,
  bytes,
  type Codec,
  fixed,
  joined,
  list,
  option,
  pair,
  string,
  struct,
  u32,
  u64,
  Writer,
} from "../wire/bcs.js";
import { Head, Header, Unsigned } from "../wire/entries.js";
import { Precedents } from "../wire/evidence.js";
import { growing } from "../wire/extensions.js";
import { PreviewTexts, Statement, Verdict } from "../wire/frames.js";
import { Binding, Deposit, Recall, Relisting, Unregistration, VaultList } from "../wire/keys.js";
import {
  Amendment,
  Card,
  ChainRecord,
  Charter,
  Hint,
  Loss,
  LossOrder,
  Order,
  OwnerChange,
  Succession,
} from "../wire/records.js";
import { Ask, Delivery, Endorsement, Lookup, Mandate, Registration, Submit, WakeUp } from "../wire/requests.js";
import { FirstRoots, Hash, Key, type Roots, Salt, Settings, Signature, signed, ZERO } from "../wire/state.js";
import { Vouch } from "../wire/vouches.js";
import { native } from "./native.js";

/** Shared, because making a buffer costs more than hashing it. No codec hashes while it writes. */
const writer = new Writer();

function tagged<T>(tag: number, input: Codec<T>): (value: T) => Hash {
  return (value) => {
    writer.clear();
    writer.number(1, tag);
    input.write(writer, value);
    return native?.hash?.("sha256", writer.finish()) ?? bytesToHex(sha256(writer.finish()));
  };
}

const twoHashes = pair(Hash, Hash);

/** The protocol's table of hashes. Each tag takes one type, so no hash can be made of the wrong input. */
export const hash = {
  entry: tagged(1, joined(struct({ group: Hash, stream: Hash }), Unsigned)),
  signedEntry: tagged(2, pair(Hash, Signature)),
  salt: tagged(3, Salt),
  author: tagged(4, twoHashes),
  commit: tagged(5, Header),
  treeNode: tagged(6, twoHashes),
  treeRoot: tagged(7, twoHashes),
  mapPath: tagged(8, Key),
  mapLeaf: <V>(value: Codec<V>) => tagged(9, pair(Key, value)),
  mapBranch: tagged(10, twoHashes),
  settings: tagged(11, Settings),
  state: stateRoot,
  circle: tagged(13, Hash),
  channel: tagged(13, pair(Hash, Hash)),
  offers: tagged(13, list(struct({ circle: Hash, maker: Hash, expires: u32 }))),
  admission: tagged(14, struct({ group: Hash, stream: Hash, user: Key })),
  pass: tagged(110, struct({ group: Hash, stream: Hash, user: Key, until: u32 })),
  preview: tagged(111, PreviewTexts),
  record: tagged(15, ChainRecord),
  charter: tagged(16, Charter),
  founding: tagged(17, pair(signed(Charter), Key)),
  order: tagged(18, Order),
  succession: tagged(19, Succession),
  release: tagged(20, signed(Succession)),
  ownerChange: tagged(21, OwnerChange),
  card: tagged(22, Card),
  statement: statementDigest,
  /** Releases up to 0.4.0 signed this, however many heads there were. */
  flatStatement: tagged(23, Statement),
  ask: tagged(24, Ask),
  submit: tagged(25, Submit),
  parcelKey: tagged(31, struct({ use: string, shared: Hash, receiver: Key, salt: Salt })),
  lookup: tagged(26, Lookup),
  registration: tagged(27, Registration),
  link: tagged(28, bytes),
  witness: tagged(30, signed(OwnerChange)),
  nonce: tagged(32, Salt),
  pages: tagged(
    33,
    list(option(struct({ start: u64, count: u64, withheld: list(pair(u64, u64)), skipped: list(pair(u64, u64)) }))),
  ),
  endorsement: tagged(35, Endorsement),
  mandate: tagged(36, Mandate),
  delivery: tagged(37, Delivery),
  head: tagged(80, Head),
  heads: tagged(
    81,
    growing(
      { group: Hash, tenure: u32, time: u32, request: option(Hash), root: Hash, verdicts: list(Verdict) },
      "request",
      Hash,
    ),
  ),
  text: tagged(82, pair(Salt, string)),
  heldHeads: tagged(84, list(Hash)),
  precedents: tagged(85, Precedents),
  appointment: tagged(90, pair(Key, Key)),
  certificate: tagged(91, struct({ user: Key, number: u32, key: Key })),
  recoverySeed: tagged(92, Salt),
  signingSeed: tagged(93, pair(Salt, u32)),
  sealingKey: tagged(94, Hash),
  deposit: tagged(95, Deposit),
  recall: tagged(96, Recall),
  relisting: tagged(98, Relisting),
  vaultList: tagged(99, VaultList),
  residence: tagged(100, struct({ user: Key, serial: u64, home: option(Hint) })),
  binding: tagged(101, Binding),
  homeProof: tagged(102, pair(option(Hint), Hash)),
  namerSeed: tagged(103, Salt),
  boundSeed: tagged(93, pair(pair(Salt, u32), bool)),
  unregistration: tagged(97, Unregistration),
  wakeUp: tagged(130, WakeUp),
  crowd: tagged(120, struct({ salt: fixed(8), group: option(Hash), is_joining: bool })),
  vouch: tagged(50, Vouch),
  vouchLeaf: tagged(51, Hash),
  vouchNode: tagged(52, twoHashes),
  lossOrder: tagged(60, LossOrder),
  loss: tagged(61, Loss),
  amendment: tagged(62, Amendment),
  consent: tagged(63, signed(Amendment)),
  entrustment: tagged(65, Order),
  amendmentWitness: tagged(64, pair(signed(Amendment), option(Signature))),
};

const firstState = tagged(12, FirstRoots);
const WithChannels = joined(FirstRoots, struct({ channels: Hash, citation: u64 }));
const stateWithChannels = tagged(12, WithChannels);
const stateWithTimeouts = tagged(12, joined(WithChannels, struct({ timeouts: Hash })));
const Outer = struct({ inner: Hash, members: u64, extensions: Hash });
const extendedState = tagged(12, Outer);
/** The state root of a group that is previewed. */
export const previewedState = tagged(12, joined(Outer, struct({ preview: Hash })));

function stateRoot(roots: Roots): Hash {
  const isFirst = roots.channels === ZERO && roots.citation === 0n;
  const inner = (roots.timeouts !== ZERO ? stateWithTimeouts : isFirst ? firstState : stateWithChannels)(roots);
  if (roots.preview !== ZERO) return previewedState({ ...roots, inner });
  return roots.extensions === ZERO ? inner : extendedState({ ...roots, inner });
}

/** Each level of the tree, from the leaves up to the root. */
export function headLevels(heads: readonly Head[]): Hash[][] {
  const all = [heads.map(hash.head)];
  for (let level = all[0] ?? []; level.length > 1; all.push(level))
    level = level.flatMap((left, at, row) => (at % 2 ? [] : [hash.treeNode([left, row[at + 1] ?? ZERO])]));
  return all;
}

/** What a tenure signs. */
function statementDigest(statement: Statement): Hash {
  const { heads, verdicts } = statement;
  const [head, path] = [heads[0], verdicts.at(-1)];
  if (heads.length > 1) return hash.heads({ ...statement, root: headLevels(heads).at(-1)?.[0] ?? ZERO });
  if (!head || path?.kind !== "Among") return hash.flatStatement(statement);
  const up = (node: Hash, sibling: Hash, level: number) =>
    hash.treeNode((path.index >>> level) & 1 ? [sibling, node] : [node, sibling]);
  return hash.heads({ ...statement, root: path.siblings.reduce(up, hash.head(head)), verdicts: verdicts.slice(0, -1) });
}
