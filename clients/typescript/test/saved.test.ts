// What a saved group remembers: receipts, and how far it has been delivered.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { readSaved, writeSaved } from "../src/client/saved.js";
import {
  Forked,
  type Group,
  parseLink,
  SecretKey,
  type TailMode,
  type Transport,
  Unreachable,
  verifyEvidence,
} from "../src/index.js";
import { decodeMessage, encode } from "../src/wire/bcs.js";
import { Request } from "../src/wire/requests.js";
import { type Fixture, startFixture } from "./fixture.js";
import { pinned } from "./resident.js";

const limit = { timeout: 120_000 };
let fixture: Fixture;

before(async () => {
  fixture = await startFixture();
});

after(() => fixture.stop());

/** A new member with no open session, who has been shown everything so far. */
async function member(servers = fixture) {
  const key = new SecretKey();
  const client = await servers.client(key.public.slice(0, 16), key);
  const { group, session } = await client.join(servers.read("links/after-handoff"), { screen: 1 });
  for await (const { kind } of session) if (kind === "CaughtUp") break;
  return { client, group, joined: session.snapshot.streams[0]?.member.joined ?? assert.fail() };
}

/** The member whom the fixture has for this library. */
async function tess(servers: Fixture, saved = servers.read("libraries/typescript"), options = {}): Promise<Group> {
  const key = new SecretKey(servers.read("users/tess/user.key"));
  const group = (await servers.client("tess", key, options)).restore(saved);
  await group.locate();
  return group;
}

/** As to an authority that ignores what it is shown. An honest one would stop the group at the first lost head. */
const unheeded: Transport = {
  addresses: pinned.addresses,
  call(sent) {
    const request = decodeMessage(Request, sent.body.subarray(1));
    if (request.kind !== "Witness") return pinned.call(sent);
    const body = Uint8Array.of(...sent.body.subarray(0, 1), ...encode(Request, { ...request, statement: null }));
    return pinned.call({ ...sent, body });
  },
};

/** Each snapshot brings a new statement of the same heads. */
function withoutStatements(group: Group): string {
  return writeSaved({ ...readSaved(withoutOwn(group)), statements: [] });
}

/** Without the user's last commits, which have a bound of their own. */
function withoutOwn(group: Group): string {
  const saved = readSaved(group.save());
  return writeSaved({ ...saved, record: { items: [], madeWay: 0n } });
}

test("a lost receipt is caught after others write past it", limit, async (context) => {
  const original = await startFixture();
  context.after(original.stop);
  const writer = await tess(original);
  await writer.sendText(writer.id, "saved");
  const reader = await tess(original);
  await reader.snapshot();
  await original.stop();

  const restored = await startFixture();
  context.after(restored.stop);
  const { group: other } = await member(restored);
  const post = () => other.sendText(other.id, "another history");
  for (let count = 0; count < 4; count++) await post();
  const calls: ((group: Group) => Promise<unknown>)[] = [
    (group) => group.resume().then((session) => session.close()),
    (group) => group.resume({ mode: "Heads" }).then((session) => session.close()),
    (group) => group.snapshot(),
    (group) => group.read(group.id, { kind: "From", start: 0n, count: 1 }),
  ];
  const device = (group: Group) => tess(restored, group.save(), { transport: unheeded });
  for (const call of calls) await assert.rejects(call(await device(writer)), Forked);
  const listing = (await device(reader)).list(reader.id, "Bans")[Symbol.asyncIterator]().next();
  await assert.rejects(listing, ({ evidence }: Forked) => {
    assert.deepEqual(verifyEvidence(evidence ?? assert.fail()).tenures, [1, 1]);
    return true;
  });
});

test("what a former tenure signed outside its seal is told once, and then given up", limit, async (context) => {
  const original = await startFixture("1", "no-jump");
  context.after(original.stop);
  const [writer, reader] = [await tess(original), await tess(original)];
  const lost: { saved: string; position: bigint }[] = [];
  for (let count = 0; count < 8; count++) {
    const { position } = await writer.sendText(writer.id, "lost");
    for await (const { kind } of await reader.resume()) if (kind === "CaughtUp") break;
    lost.push({ saved: writer.save(), position }, { saved: reader.save(), position });
  }
  await original.stop();

  const restored = await startFixture("1", "no-jump");
  context.after(restored.stop);
  const { group: other } = await member(restored);
  await restored.handOff();
  await other.sendText(other.id, "kept");
  const last = await other.sendText(other.id, "also kept");
  const seal = last.position - 2n;
  const positions = lost.map(({ position }) => position);
  assert.ok([seal - 1n, seal, last.position, last.position + 1n].every((it) => positions.includes(it)));
  for (const { saved, position } of lost) {
    const told = await tess(restored, saved);
    await assert.rejects(told.snapshot(), Forked);
    for (const group of [await tess(restored, told.save()), told]) {
      const delivered: bigint[] = [];
      for await (const event of await group.resume()) {
        if (event.kind === "Commits") delivered.push(...event.commits.map((commit) => commit.position));
        if (event.kind === "CaughtUp") break;
      }
      assert.ok([position < seal ? position : seal, last.position].every((it) => delivered.includes(it)));
    }
  }
  // One that still has the statement can prove it.
  await writer.locate({ ...parseLink(restored.read("links/after-handoff")), tenure: 2, hints: [restored.frost] });
  await assert.rejects(writer.snapshot(), ({ evidence }: Forked) => {
    assert.deepEqual(verifyEvidence(evidence ?? assert.fail()).tenures, [1, 1]);
    return true;
  });
  await writer.sendText(writer.id, "back");
});

test("a link that names a tenure which never was fails, and leaves nothing behind", limit, async () => {
  const key = new SecretKey();
  const client = await fixture.client("dupe", key, { timeLimitMs: 3000 });
  const link = parseLink(fixture.read("links/after-handoff"));
  const group = client.group(link.group);
  (await group.join(link)).close();
  // Each replica dates and signs the same card for itself, and any of them may answer.
  const kept = () => {
    const { chain, ...saved } = readSaved(withoutStatements(group));
    return { ...saved, chain: { ...chain, card: { ...chain.card?.value, serial: 0n } } };
  };
  const before = kept();
  const hints = [{ server: key.public, addresses: fixture.frost.addresses }];
  await assert.rejects(group.locate({ ...link, tenure: 9, hints }), Unreachable);
  await assert.rejects(group.join({ ...link, tenure: 9, hints }), Unreachable);
  await group.snapshot();
  assert.deepEqual(kept(), before);
});

test("a member who only writes keeps a bounded state", limit, async () => {
  const [{ group }, { group: other }] = [await member(), await member()];
  const [sizes, bare] = [[withoutOwn(group).length], withoutStatements(group).length];
  for (let count = 0; count < 100; count++) {
    await other.sendText(group.id, "theirs");
    await group.sendText(group.id, "mine");
    sizes.push(withoutOwn(group).length);
  }
  assert.equal(Math.max(...sizes), sizes[32]);
  await group.snapshot();
  assert.ok(withoutOwn(group).length <= Math.min(...sizes));
  assert.equal(withoutStatements(group).length, bare);
});

const MODES = ["Full", "Messages", "Heads"] as const;
for (const modes of MODES.flatMap((first) => MODES.map((second): TailMode[] => [first, second, "Full"]))) {
  test(`only delivery moves a cursor: ${modes.join(", ")}`, limit, async () => {
    const { client, group, joined } = await member();
    let saved = group.save();
    const [delivered, posted]: [bigint[], bigint[]] = [[], []];
    for (const mode of modes) {
      const reader = client.restore(saved);
      let last: bigint | undefined;
      for await (const event of await reader.resume({ mode })) {
        if (event.kind === "Commits") delivered.push(...event.commits.map(({ position }) => position));
        if (event.kind === "Commits" && event.state.numbering.position(event.state.head.position) === last) break;
        if (event.kind !== "CaughtUp" || last !== undefined) continue;
        assert.ok(mode === "Heads" || posted.every((position) => delivered.includes(position)));
        const { group: newcomer } = await member();
        for (let count = 0; count < 5; count++) posted.push((await newcomer.sendText(group.id, "hello")).position);
        await member();
        posted.push((await newcomer.sendText(group.id, "again")).position);
        last = posted.at(-1);
      }
      saved = reader.save();
    }
    assert.deepEqual(
      delivered.filter((position) => posted.includes(position)),
      posted,
    );
    assert.equal(BigInt(new Set(delivered).size), (posted.at(-1) ?? 0n) - joined);
    assert.equal(delivered.length, new Set(delivered).size);
  });
}
