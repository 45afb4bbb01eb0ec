// Every file of vectors but the answers.

import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { test } from "node:test";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { passFor } from "../src/client/door.js";
import { messagesBefore, ofOthers, unreadRange } from "../src/client/inbox/rules.js";
import { crowdOf, markOf } from "../src/rules/crowd.js";
import { authorHash, entryDigest, entryHash } from "../src/rules/entry.js";
import { hash } from "../src/rules/hashes.js";
import { SecretKey, signatureHolds } from "../src/rules/keys.js";
import { formatLink, parseHint, parseLink } from "../src/rules/link.js";
import { LAST_PATH, provenRows } from "../src/rules/map.js";
import { Sealer } from "../src/rules/ordered.js";
import { firstPosition, Numbering } from "../src/rules/positions.js";
import { settingsAfter } from "../src/rules/settings.js";
import { settingsHash } from "../src/rules/text.js";
import { append, openTip } from "../src/rules/tip.js";
import { cover, Tree } from "../src/rules/tree.js";
import { Chain, verifyCard } from "../src/verify/chain.js";
import { isInDispute, yieldsTo } from "../src/verify/disputes.js";
import { verifyEvidence } from "../src/verify/evidence.js";
import { plainLossOrder } from "../src/verify/records.js";
import { settlementFor } from "../src/verify/settlement.js";
import { Linker } from "../src/verify/slots.js";
import { type Codec, encode, list, u64 } from "../src/wire/bcs.js";
import { Content, Entry, Header, Slot } from "../src/wire/entries.js";
import { ClockFault, Frame, Statement, Verdict } from "../src/wire/frames.js";
import { Card, ChainRecord } from "../src/wire/records.js";
import { Ask, Request, Submit } from "../src/wire/requests.js";
import { Invite, Member, Roots, Settings, signed, type Token, token, ZERO } from "../src/wire/state.js";
import { failureOf, type Json, read, shown, vectors } from "./vectors.js";

const CODECS: Json = {
  Content,
  Settings,
  Member,
  Invite,
  Slot,
  Verdict,
  Request,
  Frame,
  Roots,
  Header,
  Record: ChainRecord,
  Ask,
  Statement,
  ClockFault,
};

test("no file of vectors is left out", () => {
  const files = readdirSync(new URL("../../../vectors", import.meta.url)).filter((name) => name.endsWith(".json"));
  const covered =
    "answers chains crowds cursors dials encodings evidence hashes histories keys links maps markers outbox positions routes signatures sources starts trails trees unread upgrades vouches";
  assert.deepEqual(
    files.sort(),
    covered.split(" ").map((name) => `${name}.json`),
  );
});

test("crowds", () => {
  const { marks } = vectors("crowds");
  for (const { crowd, salt, mark } of marks) assert.equal(markOf(crowd, salt), mark);
  const { group } = marks[2].crowd;
  assert.deepEqual(crowdOf({ kind: "Chain", group, known: 0, last: null }), marks[2].crowd);
});

/** Runs a test on each file, and on those that earlier releases made. Since then a value may have gained fields. */
function inEachFormat(names: string[], run: (file: Json, same: (now: Json, then: Json) => void) => unknown): void {
  for (const name of names) test(name, async () => void (await run(vectors(name), assert.deepEqual)));
  const only = (now: Json, then: Json): Json =>
    then?.constructor === Object && now?.constructor === Object
      ? Object.fromEntries(Object.keys(then).map((name) => [name, only(now[name], then[name])]))
      : now;
  const same = (now: Json, then: Json) => assert.deepEqual(only(now, then), then);
  for (const old of [1, 2, 3].map((format) => `format-${format}/${names[0]}`))
    test(old, async () => void (await run(vectors(old), same)));
}

inEachFormat(["encodings"], ({ valid, invalid }, same) => {
  for (const { type, hex, value } of valid) {
    const codec: Codec<unknown> = CODECS[type];
    const decoded = read(codec, hex);
    same(shown(decoded), value);
    assert.equal(bytesToHex(encode(codec, decoded)), hex);
  }
  for (const { type, hex, name } of invalid)
    assert.equal(
      failureOf(() => read(CODECS[type], hex)),
      "Malformed",
      name,
    );
});

inEachFormat(["hashes"], ({ entries, values }) => {
  for (const { group, stream, ...expected } of entries) {
    const entry = read(Entry, expected.entry);
    assert.equal(entryDigest(group, stream, entry), expected.digest);
    assert.equal(entryHash(group, { stream, entry }), expected.entry_hash);
    assert.equal(hash.salt(entry.salt), expected.salt_hash);
    assert.equal(authorHash(entry), expected.author_hash);
    assert.equal(new SecretKey(expected.author_seed).sign(expected.digest), entry.signature);
    if (entry.content.kind === "Join") {
      const admission = hash.admission({ group, stream, user: entry.author });
      assert.equal(new SecretKey(expected.invite_seed).sign(admission), entry.content.proof);
    }
  }
  const byTag: Json = {
    5: hash.commit,
    11: settingsHash,
    12: hash.state,
    15: hash.record,
    23: hash.statement,
    24: hash.ask,
  };
  for (const value of values) assert.equal(byTag[value.tag](read(CODECS[value.type], value.hex)), value.hash);
});

test("signatures", () => {
  const { signing, checks } = vectors("signatures");
  for (const { seed, key, digest, signature } of signing) {
    const secret = new SecretKey(seed);
    assert.deepEqual([secret.public, secret.sign(digest)], [key, signature]);
  }
  for (const { key, digest, signature, valid, name } of checks)
    assert.equal(signatureHolds(key, digest, signature), valid, name);
});

test("trees", () => {
  const { ids, trees, proofs, covers } = vectors("trees");
  const treeOf = (size: number): Tree =>
    ids.slice(0, size).reduce((tree: Tree, id: string) => tree.push(id), Tree.EMPTY);
  for (const { size, peaks, root } of trees) {
    assert.deepEqual(
      treeOf(size).peaks.map((peak) => peak.hash),
      peaks,
    );
    assert.equal(Tree.EMPTY.fill(BigInt(size), peaks)?.root(), root);
  }
  for (const { prefix, size, closing, fill } of proofs) {
    assert.ok(treeOf(size).descendsFrom(treeOf(prefix), closing));
    assert.ok(!treeOf(size).descendsFrom(treeOf(prefix - 1).push(ZERO), closing));
    assert.equal(treeOf(prefix).fill(BigInt(size), fill)?.root(), treeOf(size).root());
  }
  for (const { start, end, subtrees } of covers) {
    assert.deepEqual(
      cover(BigInt(start), BigInt(end)).map((subtree) => [subtree.level, Number(subtree.start)]),
      subtrees,
    );
  }
});

/** The proof that shows a whole map. */
function wholeProof(rows: [string, number][], depth = 0): Token<bigint>[] {
  const [row] = rows;
  if (!row) return [{ kind: "Empty" }];
  if (rows.length === 1) return [{ kind: "Leaf", key: row[0], value: BigInt(row[1]) }];
  const half = (bit: bigint) =>
    rows.filter(([key]) => ((BigInt(`0x${hash.mapPath(key)}`) >> BigInt(255 - depth)) & 1n) === bit);
  return [{ kind: "Branch" }, ...wholeProof(half(0n), depth + 1), ...wholeProof(half(1n), depth + 1)];
}

test("maps", () => {
  const { paths, roots, proofs } = vectors("maps");
  for (const { key, path } of paths) assert.equal(hash.mapPath(key), path);
  for (const { root, rows } of roots) {
    assert.equal(provenRows(u64, wholeProof(rows), root, { first: ZERO, last: LAST_PATH })?.length, rows.length);
  }
  for (const { proof, root, first, last, rows, name } of proofs) {
    assert.deepEqual(shown(provenRows(u64, read(list(token(u64)), proof), root, { first, last })), rows, name);
  }
});

test("chains and cards", () => {
  const { chains, continued, cards } = vectors("chains");
  for (const { group, records, chain, failure, name } of [...chains, ...continued]) {
    const verify = () => Chain.verify(group, read(list(ChainRecord), records));
    assert.equal(failureOf(verify), failure, name);
    if (failure) continue;
    const { owner, provisions, tenures } = verify();
    assert.deepEqual([owner, provisions], [chain.owner, chain.provisions], name);
    assert.deepEqual(
      tenures,
      chain.tenures.map(({ records: _, ...tenure }: Json) => tenure),
    );
  }
  for (const { card, valid, name } of cards) assert.equal(verifyCard(read(signed(Card), card)) !== null, valid, name);
});

test("positions", () => {
  const { streams } = vectors("positions");
  const jump = (it: Json) => ({ index: BigInt(it.index), position: BigInt(it.position) });
  const all: Numbering[] = streams.map(
    (it: Json) => new Numbering(it.losses.map(BigInt), firstPosition(it), it.jumps.map(jump)),
  );
  for (const [at, ours] of all.entries()) {
    const { loss: _, losses: __, jumps: ___, ...expected } = streams[at];
    const bound = ([position]: Json) => [position, ours.index(BigInt(position)), ours.has(BigInt(position))];
    const found = {
      positions: expected.positions.map((_: unknown, index: number) => ours.position(BigInt(index))),
      bounds: expected.bounds.map(bound),
      survivors: ours.survivors({ start: 2n, end: 2n ** 40n + 7n }),
      lost: expected.lost.map(([next, end]: Json) => [next, end, ours.lostSince(BigInt(next), BigInt(end))]),
      partings: all.map((other) => ours.parting(other)),
      brought_back: all.map((old) => ours.broughtBack(old)),
    };
    assert.deepEqual(shown(found), expected);
  }
});

test("unread", () => {
  const { counts, headers } = vectors("unread");
  for (const it of counts) {
    const numbering = new Numbering(it.losses.map(BigInt), firstPosition(it));
    const unread = unreadRange(numbering, BigInt(it.marker), BigInt(it.joined), BigInt(it.size));
    const count = ofOthers(BigInt(it.messages), it.own.map(BigInt), unread, numbering);
    assert.deepEqual([[unread.start, unread.end].map(Number), count], [it.unread, it.count], it.name);
  }
  for (const it of headers)
    assert.equal(messagesBefore({ ...it, messages: BigInt(it.messages) }), BigInt(it.before), it.name);
});

test("which branch wins", () => {
  const { contests } = vectors("chains");
  const chains: Chain[] = contests.map((it: Json) => Chain.verify(it.group, read(list(ChainRecord), it.records)));
  assert.deepEqual(
    chains.map((ours) => chains.map((other) => ours.contest(other))),
    contests.map((it: Json) => it.others),
  );
});

test("which branch stops, and the order that settles it", () => {
  const { disputes } = vectors("chains");
  const chains: Chain[] = disputes.map((it: Json) => Chain.verify(it.group, read(list(ChainRecord), it.records)));
  for (const [at, ours] of chains.entries()) {
    const plain = plainLossOrder(ours, ours.tenures[0]?.server ?? assert.fail());
    const order = (rivals: Chain[]) => hash.lossOrder({ ...plain, settles: settlementFor(ours, rivals) });
    const pair = (it: Chain) => [ours.contest(it), yieldsTo(ours, it), isInDispute(ours, it), order([it]).slice(0, 8)];
    assert.deepEqual([chains.map(pair), order(chains)], [disputes[at].others, disputes[at].order_against_all]);
  }
});

inEachFormat(["histories", "upgrades"], async ({ group, records, streams }, same) => {
  const chain = Chain.verify(group, read(list(ChainRecord), records));
  for (const { stream, slots, ids, state } of streams) {
    let settings = read(Settings, "00".repeat(7));
    const roots = {
      settings: hash.settings(settings),
      roster: ZERO,
      members: 0n,
      bans: ZERO,
      invites: ZERO,
      channels: ZERO,
      citation: 0n,
      extensions: ZERO,
      timeouts: ZERO,
      preview: ZERO,
    };
    const start = openTip(group, stream, {
      position: 0n,
      previous: ZERO,
      peaks: [],
      roots,
      messages: 0n,
      tenure: 0,
      time: 0,
    });
    const linker = new Linker(chain);
    const { tip, commits } = linker.link(start, hexToBytes(slots));
    await linker.finish();
    assert.deepEqual(
      commits.map((commit) => commit.id),
      ids,
    );
    settings = { ...settings, format: commits[0]?.entry?.version ?? 0 };
    for (const { entry, position } of commits) if (entry) settings = settingsAfter(settings, entry, position);
    same(shown(settings), state.settings);
    assert.deepEqual([tip.roots.settings, tip.roots.members], [settingsHash(settings), BigInt(state.roster.length)]);
  }
});

test("links", () => {
  const { link, text, passes, pastes } = vectors("links");
  assert.equal(passFor(text, passes[0].link.pass.user, passes[0].link.pass.until), passes[0].text);
  for (const pass of passes)
    assert.deepEqual([parseLink(`<${pass.text}> is yours`), formatLink(pass.link)], [pass.link, pass.text]);
  assert.equal(formatLink(link), text);
  for (const paste of pastes) {
    assert.equal(
      failureOf(() => parseLink(paste.text)),
      paste.failure,
      paste.text,
    );
    if (!paste.failure) assert.deepEqual(parseLink(paste.text), link);
  }
  const [hint] = link.hints;
  assert.deepEqual(parseHint(`\ufeff ${hint.server.toUpperCase()}@${hint.addresses.join(", ")}\r\n`), hint);
  assert.throws(() => parseHint(`${hint.server}@no-port`), RangeError);
});

test("evidence", () => {
  for (const { hex, finding, failure, name } of vectors("evidence").evidence) {
    const verify = () => verifyEvidence(hexToBytes(hex));
    assert.equal(failureOf(verify), failure, name);
    if (!failure) assert.deepEqual(shown(verify()), finding, name);
  }
});

test("a count of messages wraps at the top of its range", () => {
  const [top, roots] = [2n ** 64n - 1n, read(Roots, "00".repeat(136))];
  const tip = openTip(ZERO, ZERO, {
    position: 0n,
    peaks: [],
    previous: ZERO,
    messages: top,
    roots,
    tenure: 0,
    time: 0,
  });
  const { header } = append(tip, { kind: "Withheld", time: 0, author: ZERO, entry: ZERO, purge: 1n });
  assert.equal(header.messages, 0n);
});

test("signatures are sealed to a tenure", () => {
  const [{ submit, to, from_seed, sealed }] = vectors("signatures").sealing;
  assert.deepEqual(new Sealer(to, new SecretKey(from_seed)).seal(read(Submit, submit)), read(Submit, sealed));
  assert.equal(new Sealer(ZERO).seal(read(Submit, submit)).entries.length, 1);
});
