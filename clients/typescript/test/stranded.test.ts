// An owner's calls when a handoff's servers lose contact or die, and when the chain has two branches.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, SecretKey, WebTransport } from "../src/index.js";
import { scene } from "./handoff-scene.js";
import { textsIn } from "./resident.js";
import { shut } from "./servers.js";

const LIMIT = { timeout: 240_000 };

describe("each on servers of its own", { concurrency: 3 }, () => {
  test("the owner carries the end of a handoff between servers that have lost contact", LIMIT, async (context) => {
    const { group, to, released, assertWhole } = await scene(context);
    const [tenure] = await Promise.all([group.moveTo(to), released()]);
    assert.deepEqual([tenure.number, tenure.server, tenure.copied], [1, to.server, null]);
    await assertWhole();
  });

  test(
    "an owner who has learnt of the release carries before a member's write runs out of time",
    LIMIT,
    async (context) => {
      const { group, transport, from, to, released, assertWhole } = await scene(context);
      const moved = group.moveTo(to);
      await released();
      const { records } = await new Client({ key: new SecretKey(), transport }).group(group.id, [from]).locate();
      group.learn({ skipped: 0, records, card: null });
      await assertWhole();
      assert.equal((await moved).number, 1);
    },
  );

  test(
    "a waiting owner still carries after the source has died at the release and restarted",
    LIMIT,
    async (context) => {
      const { group, source, to, released, assertWhole } = await scene(context);
      const [tenure] = await Promise.all([group.moveTo(to), released().then(source.kill).then(source.start)]);
      assert.deepEqual([tenure.number, tenure.copied], [1, null]);
      await assertWhole();
    },
  );

  test("an order whose source died is finished later, by the phrase on a new device", LIMIT, async (context) => {
    const { group, source, to, released, recovered, assertWhole } = await scene(context);
    await Promise.all([assert.rejects(group.moveTo(to), /HandoffUnknown|PartlyDone/), released().then(source.kill)]);
    await source.start();
    const tenure = await (await recovered()).moveTo(to);
    assert.deepEqual([tenure.number, tenure.copied], [1, null]);
    await assertWhole();
  });

  test("a member carries the end of a handoff whose owner has given up", LIMIT, async (context) => {
    const { group, source, to, released, assertWhole } = await scene(context);
    await Promise.all([assert.rejects(group.moveTo(to), /HandoffUnknown|PartlyDone/), released().then(source.kill)]);
    await source.start();
    // The source first calls the target in vain.
    await sleep(8000);
    await assertWhole();
  });

  test("a newcomer carries the end of a handoff whose owner has given up", LIMIT, async (context) => {
    const { group, transport, source, to, released } = await scene(context);
    const link = await group.invite();
    await Promise.all([assert.rejects(group.moveTo(to), /HandoffUnknown|PartlyDone/), released().then(source.kill)]);
    await source.start();
    // The source first calls the target in vain.
    await sleep(8000);
    const joined = await new Client({ key: new SecretKey(), transport }).join(link);
    joined.session.close();
    assert.equal(joined.group.chain?.current.server, to.server);
  });

  test("a member follows one backup through reopenings that draw lower numbers", LIMIT, async (context) => {
    const { transport, source, from } = await scene(context);
    const group = await new Client({ key: new SecretKey(), transport }).found(from, "Unwitnessed");
    const restore = await source.backUp();
    // Without the member's word, five draws in a row rise once in 120.
    for (let round = 0; round < 5; round++) {
      await restore();
      await source.reopenAnyway();
      await group.sendText(group.id, "after");
    }
  });

  test("a target's copy is reopened once its source is lost for good", LIMIT, async (context) => {
    const { servers, group, member, hidden, source, to, released } = await scene(context);
    await Promise.all([
      assert.rejects(group.moveTo(to), /HandoffUnknown|PartlyDone/),
      released()
        .then(source.kill)
        .then(() => servers.setGate(() => {})),
    ]);
    const tenure = await group.reopenRiskingFork(to);
    assert.ok(tenure.server === to.server && tenure.copied !== null);
    await member.sendText(hidden, "after");
    const texts = await textsIn(member, hidden);
    assert.deepEqual([texts[0], texts.at(-1)], ["before", "after"]);
  });

  test(
    "an owner whose own branch has lost its server overrules it, and keeps the rival's commits",
    LIMIT,
    async (context) => {
      const { group, member, hidden, source, target, hearth, from, to } = await scene(context);
      const restoreOld = await source.backUp();
      await group.moveTo(to);
      await group.sendText(group.id, "on the lost branch");
      await Promise.all([target.kill(), hearth.kill()]);
      await restoreOld();
      await source.reopenAnyway();
      await member.sendText(hidden, "on the rival");
      await (await source.backUp())();
      await hearth.start();

      const tenure = await group.reopenRiskingFork(from);
      const last = group.chain?.records.at(-1);
      assert.ok(tenure.server === from.server && last?.kind === "Loss" && last.value.order?.value.overrules);
      assert.deepEqual(await group.reopen(from), tenure);
      await member.sendText(hidden, "after");
      assert.deepEqual(await textsIn(member, hidden), ["before", "on the rival", "after"]);
      assert.deepEqual(await textsIn(group, group.id), []);
      for (const lost of group.lost()) await group.repeat(lost);
      assert.deepEqual(await textsIn(member, group.id), ["on the lost branch"]);
    },
  );

  for (const keepsRescue of [true, false]) {
    test(
      `a new owner settles a rescue that raced her, and ${keepsRescue ? "keeps" : "leaves"} it`,
      LIMIT,
      async (t) => {
        const { owner, group, member, heir, hidden, transport, source, target, hearth, from, to } = await scene(t);
        await group.setStandby(to);
        while ((await group.standby())?.lagS === null) await sleep(100);
        const phone = owner.restore(group.save());
        await Promise.all([target.kill(), hearth.kill()]);
        await phone.passOwnership(group.id, heir);
        await member.sendText(hidden, "at the source");
        await source.kill();
        await target.start();
        await assert.rejects(group.rescue(to), { name: "Stopped" });
        await group.rescueRiskingFork(to);
        await group.sendText(group.id, "rescued");
        const link = await group.invite();
        await Promise.all([source.start(), hearth.start()]);
        while (!(await target.isIn("disputed"))) await sleep(100);

        const stopped = (await member.branches()).filter((it) => it.isStopped);
        assert.deepEqual(
          stopped.map((it) => it.server?.server),
          [to.server],
        );
        const kept = keepsRescue ? to : from;
        await assert.rejects(group.settle(kept), { name: "Refused" });
        const tenure = await member.settle(kept);
        assert.deepEqual([tenure.server, tenure.owner, await member.settle(kept)], [kept.server, heir, tenure]);
        await Promise.all([group.snapshot(), member.snapshot()]);
        assert.deepEqual([group.lost().length, member.lost().length], keepsRescue ? [0, 1] : [2, 0]);
        assert.deepEqual(await textsIn(member, group.id), keepsRescue ? ["rescued"] : []);
        // K1032: the link leads to the group even if its branch has lost, and its invite with that.
        const joining = new Client({ key: new SecretKey(), transport }).join(link);
        if (keepsRescue) (await joining).session.close();
        else await assert.rejects(joining, { name: "Refused" });
      },
    );
  }

  test("an owner in a browser asks her standby for its lag, and has it rescue the group", LIMIT, async (context) => {
    const { owner, group: saved, member, hidden, source, target, to } = await scene(context);
    const group = new Client({ key: owner.keyring, transport: new WebTransport() }).restore(saved.save());
    const standby = { ...to, web: target.url };
    await group.setStandby(standby);
    while ((await group.standby(standby))?.lagS === null) await sleep(100);
    while ((await group.standby(standby))?.witness === null) await sleep(100);
    await group.signRescueAhead(standby);
    await group.setStandingOrder(false);
    assert.equal((await group.standby(standby))?.isSignedAhead, true);
    await source.kill();
    assert.equal((await group.rescue(standby)).server, to.server);
    assert.deepEqual(await textsIn(member, hidden), ["before"]);
  });
});

test("a standby that has yet to get its first call is not whole, and no error", LIMIT, async (context) => {
  const { servers, transport, group, from, to } = await scene(context);
  const onlooker = new Client({ key: new SecretKey(), transport }).group(group.id, [from]);
  servers.setGate(async () => {
    // So that every replica has applied the appointment.
    await sleep(200);
    if ((await onlooker.locate().catch(shut)).provisions.standby) await shut();
  });
  await group.setStandby(to);
  assert.equal((await group.standby())?.lagS, null);
});

test("a dead server's front hides no rescue that its user hears of before it serves", LIMIT, async (context) => {
  const { group, transport, source, from, to } = await scene(context);
  await group.setStandby(to);
  while ((await group.standby())?.lagS === null) await sleep(100);
  const bot = new Client({ key: new SecretKey(), transport, home: { ...from, addresses: [await source.front()] } });
  await bot.register("bot");
  const { group: own, session } = await bot.join(await group.invite());
  session.close();
  // The standby must have the join.
  await sleep(2000);
  while (((await group.standby())?.lagS ?? 2) > 1) await group.sendText(group.id, "fresh");
  await source.kill();
  await Promise.all([group.rescue(to), own.snapshot().catch(() => {})]);
  await own.sendText(own.id, "found");
});
