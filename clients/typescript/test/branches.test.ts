// An authority that keeps an owner's order can sign two tenures with one number.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Directory, type User } from "../src/client/directory.js";
import type { Link } from "../src/client/link.js";
import { readSaved, writeSaved } from "../src/client/saved.js";
import { never } from "../src/client/timing.js";
import {
  Client,
  Forked,
  formatLink,
  type Group,
  hash,
  Lie,
  NotMember,
  type Options,
  OtherBranch,
  parseLink,
  Refused,
  SecretKey,
  type Transport,
  verifyEvidence,
} from "../src/index.js";
import { Chain } from "../src/verify/chain.js";
import { plainLossOrder } from "../src/verify/records.js";
import { decodeMessage, encode } from "../src/wire/bcs.js";
import { Frame } from "../src/wire/frames.js";
import type { ChainRecord } from "../src/wire/records.js";
import { Request } from "../src/wire/requests.js";

const [owner, source, target, outgoing] = [new SecretKey(), new SecretKey(), new SecretKey(), new SecretKey()];
const hintOf = ({ public: server }: SecretKey) => ({ server, addresses: [`${server}:1`] });
const charter = owner.signed(hash.charter, {
  version: 1,
  owner: owner.public,
  server: source.public,
  salt: "00".repeat(16),
});
const signature = source.sign(hash.founding([charter, outgoing.public]));
const genesis: ChainRecord = { kind: "Genesis", charter, key: outgoing.public, signature };
const id = hash.record(genesis);

/** A release of the first tenure to `server`. */
function branchTo(server: SecretKey, key = new SecretKey()) {
  const order = owner.signed(hash.order, { version: 1, group: id, previous: id, tenure: 1, server: server.public });
  const succession = server.signed(hash.succession, { order, key: key.public });
  const release = outgoing.sign(hash.release(succession));
  const chain = Chain.verify(id, [genesis, { kind: "Handoff", succession, release }]);
  const card = server.signed(hash.card, { hint: hintOf(server), serial: 1n, name: "", web: null });
  return { key, chain, part: { skipped: 0, records: chain.records, card } };
}

/** The record by which the owner has `server` reopen the group after `chain`. */
function lossAfter(chain: Chain, server: SecretKey): ChainRecord {
  const order = owner.signed(hash.lossOrder, plainLossOrder(chain, server.public));
  const names = { version: 1, group: id, previous: chain.last, tenure: 2, server: server.public, key: server.public };
  return {
    kind: "Loss",
    ...server.signed(hash.loss, { ...names, number: 1, copied: 0, order, entrustment: { kind: "None" } }),
  };
}

type Branch = ReturnType<typeof branchTo>;
const truth = branchTo(target);
const link = parseLink(
  formatLink({ group: id, tenure: 1, hints: [hintOf(target)], invites: [], last: truth.chain.last }),
);

/** The target is on the true branch, and the source on `rival`. Each tells whoever asks it that they are no member. */
function scene(rival: Branch, options?: Partial<Options>) {
  const sent: Request[] = [];
  const answer = ({ key, chain, part }: Branch, server: string, request: Request): Frame => {
    const ask = request.kind === "Ask" && server === chain.current.server ? request.value.value : null;
    if (ask?.record !== chain.current.record) return { kind: "Chain", value: part };
    const statement = {
      group: id,
      tenure: 1,
      time: ask.expires - 120,
      request: hash.ask(ask),
      heads: [],
      verdicts: [],
    };
    return { kind: "Snapshot", statement: key.signed(hash.statement, statement), streams: [] };
  };
  const transport: Transport = {
    addresses: ({ addresses }) => addresses ?? [],
    async *call({ server, body }) {
      const request = decodeMessage(Request, body.subarray(1));
      sent.push(request);
      const bytes = encode(Frame, answer(server === target.public ? truth : rival, server, request));
      yield Uint8Array.of(...new Uint8Array(Uint32Array.of(bytes.length).buffer), ...bytes);
    },
  };
  const client = new Client({ key: new SecretKey(), transport, timeLimitMs: 3000, ...options });
  /** A member on `rival`, who holds a head of its tenure if it `hasServed` them. */
  const misled = (hasServed: boolean) => {
    const heads = hasServed ? [{ stream: id, position: 7n, id, tenure: 1 }] : [];
    const hints = [hintOf(source), hintOf(target)];
    const blank = readSaved(client.group(id, hints).save());
    return client.restore(writeSaved({ ...blank, chain: rival.part, hints, heads }));
  };
  return { client, sent, misled };
}

/** Settles once an authority has given an answer that verifies. */
const answered = (call: Promise<unknown>) =>
  call.catch((error) => assert.ok(error instanceof NotMember || error instanceof Refused, error));

function blamesTheSource({ evidence }: Pick<Group, "evidence">): boolean {
  assert.deepEqual(verifyEvidence(evidence ?? assert.fail("no evidence")).tenures, [0, 0]);
  return true;
}

test("an ask to a rival tenure names that one, also if it has the true one's key", async () => {
  const rival = branchTo(source, truth.key);
  const { sent, misled } = scene(rival);
  await answered(misled(false).snapshot());
  const records = sent.flatMap((request) => (request.kind === "Ask" ? [request.value.value.record] : []));
  assert.deepEqual(records, [rival.chain.last]);
  assert.notEqual(rival.chain.last, truth.chain.last);
});

test("a member who was shown a dead release is set right by its target", async () => {
  const group = scene(branchTo(target)).misled(false);
  await answered(group.snapshot());
  assert.equal(group.chain?.last, truth.chain.last);
  blamesTheSource(group);
});

test("a server that shows another branch moves nobody, and is not called a liar", async () => {
  const rival = branchTo(source);
  const directory = new Directory({ cards: new Map() } as unknown as User, id);
  directory.learn(rival.part);
  assert.throws(() => directory.learn(truth.part, target.public), OtherBranch);
  const { misled } = scene(rival);
  for (const group of [misled(false), misled(true)]) {
    await group.locate();
    assert.equal((await group.locate(link)).last, truth.chain.last);
    assert.equal(group.chain?.last, rival.chain.last);
    blamesTheSource(group);
  }
});

test("a server is shown a rival branch only if its own has a loss, since any other is a liar's", async () => {
  const lost = Chain.verify(id, [...truth.chain.records, lossAfter(truth.chain, target)]);
  for (const [{ records }, expected] of [
    [truth.chain, ["Chain"]],
    [lost, ["Chain", "Witness"]],
  ] as const) {
    const [directory, sent] = [new Directory({ cards: new Map() } as User, id), [] as string[]];
    directory.learn(branchTo(source).part);
    const call = async ({ kind }: Request) => {
      sent.push(kind);
      return { first: { kind: "Chain", value: { ...truth.part, records } } };
    };
    const server = { server: target.public, call } as unknown as Link;
    await assert.rejects(directory.ask(server, { signal: never() }), OtherBranch);
    assert.deepEqual(sent, expected);
  }
});

test("a server cannot take back what its own branch has served", async () => {
  const dead = branchTo(target);
  const group = scene(dead, { timeLimitMs: 300 }).misled(true);
  await assert.rejects(group.snapshot(), ({ errors }) =>
    errors.some(({ cause }: Error) => cause instanceof OtherBranch),
  );
  assert.equal(group.chain?.last, dead.chain.last);
});

test("a new link brings a member off a rival that served them, and says so once", async () => {
  const group = scene(branchTo(source)).misled(true);
  await assert.rejects(group.join(link), (error) => error instanceof Forked && blamesTheSource(error));
  await answered(group.join(link));
  assert.equal(group.chain?.last, truth.chain.last);
});

test("a newcomer whose home is on a rival branch follows the link's", async () => {
  const { client, sent } = scene(branchTo(source), { home: hintOf(source) });
  await answered(client.join(formatLink(link)));
  const [first, last] = [sent[0], sent.findLast(({ kind }) => kind === "Ask")];
  assert.equal(first?.kind === "ViaHome" && first.lookup.value.last, truth.chain.last);
  assert.equal(last?.kind === "Ask" && last.value.value.record, truth.chain.last);
});

test("an answer to what was asked on a branch that is left is no lie", () => {
  const user = { key: new SecretKey(), cards: new Map() } as unknown as User;
  const directory = new Directory(user, id);
  const late = () => directory.learn({ skipped: 3, records: [], card: null });
  directory.learn(branchTo(target).part);
  assert.throws(late, Lie);
  directory.learn(truth.part, target.public);
  assert.throws(late, (error) => !(error instanceof Lie));
});

test("the end of a branch with a loss is no lie, although it leaves out where that parts from the reader's", () => {
  const loss = lossAfter(branchTo(source).chain, source);
  const directory = new Directory({ cards: new Map() } as User, id);
  directory.learn(truth.part);
  const learn = () => directory.learn({ skipped: 2, records: [loss], card: null });
  assert.throws(learn, (error) => !(error instanceof Lie));
  assert.equal(directory.chain?.last, truth.chain.last);
});

test("a process that stays on a rival branch does not undo another's change of branch in their store", async () => {
  const { client, misled } = scene(branchTo(source));
  let stored = misled(false).save();
  const store = {
    read: async () => stored,
    async update(change: (stored: string) => string) {
      stored = change(stored);
    },
  };
  const [stale, fresh] = [await client.open(store, assert.fail), await client.open(store, assert.fail)];
  await answered(fresh.join(link));
  for (const group of [stale, fresh, stale, stale]) await group.persist();
  assert.equal(client.restore(stored).chain?.last, truth.chain.last);
});
