// Seeded writes, retractions, removals and returns, with crashes, two processes on each store and repeated losses,
// against a list of what each user was told. Each seed has a group, and all share the server's backups and restores.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { type TestContext, test } from "node:test";
import { type Client, NotRetracted, parseHint, parseLink, Refused } from "../src/index.js";
import { type Device, device, idle, joining, type Process, repeatAll, said, shown } from "./devices.js";
import { cluster } from "./running.js";

const FIRST_SEED = Number(process.env.WRITES_SEED ?? 0);
const [SEEDS, LOSSES, STEPS] = [Number(process.env.WRITES_SEEDS ?? 6), 4, 6];
/** From here on the outbox repeats a lost message only when told, so later ones may be ahead of it. */
const FIRST_ASKING_SEED = 100_000;
const STRANGER = "07".repeat(32);

function dice(seed: string): (end: number) => number {
  let count = 0;
  return (end) => createHash("sha256").update(`${seed} ${count++}`).digest().readUInt32LE() % end;
}

async function play(context: TestContext, seed: number) {
  const asksBeforeRepeating = seed >= FIRST_ASKING_SEED;
  const both = async ({ start }: Device): Promise<[Process, Process]> => [await start(), await start()];
  const found = (client: Client) =>
    client.register(`seed${seed}`).then(() => client.found(parseHint(cluster.ember), "Guild", "Full"));
  // With no home as their witness, two reopenings would be rival branches.
  const founder = await device(context, found, { home: parseHint(cluster.hearth) });
  const moderators = await both(founder);
  const [{ id }, link, below] = [moderators[0], await moderators[0].invite(), dice(`${seed}`)];
  const [guest, blank] = [await device(context, joining(link), { asksBeforeRepeating }), moderators[0].save()];
  const writers = await both(guest);
  const model = { plain: [] as string[], outbox: [] as string[], isBanned: false, count: 100 };
  /** A failed item holds up no other, so these may be out of order. */
  const retried = new Set<string>();

  /** Each is given which process of each device acts. */
  const acts: ((at: 0 | 1) => Promise<unknown>)[] = [
    async (at) => {
      model.plain.push(`plain ${++model.count}`);
      await writers[at].sendText(id, `plain ${model.count}`);
    },
    async (at) => {
      model.outbox.push(`outbox ${++model.count}`);
      await writers[at].outbox.addText(`${model.count}`, id, `outbox ${model.count}`);
    },
    async (at) => {
      const last = (await shown(founder.client.restore(blank))).at(-1);
      if (!last) return;
      await writers[at].retract(id, last.position).catch((error: unknown) => {
        // An outbox may just have repeated its lost retraction.
        assert.deepEqual(error, new NotRetracted(last.position, "Withheld"));
        assert.ok(![...model.plain, ...model.outbox].includes(last.text), `seed ${seed}`);
      });
      for (const kind of ["plain", "outbox"] as const) model[kind] = model[kind].filter((it) => it !== last.text);
    },
    async (at) => {
      const kind = below(2) === 0 ? "Ban" : "Unban";
      // Or the repeat of an earlier one would stand over it.
      await repeatAll(moderators[at]);
      try {
        await moderators[at].write(id, { kind, user: STRANGER });
        model.isBanned = kind === "Ban";
      } catch (error) {
        assert.deepEqual(error, new Refused("NoSuchTarget"));
      }
    },
    async (at) => {
      await founder.client.restore(blank).kick(id, guest.key.public);
      (await writers[at].join(parseLink(link))).close();
      for (const process of [...writers, writers[at]]) await idle(process);
      // An item that met the removal has failed, and said so.
      for (const item of writers[at].outbox.items())
        if (item.content && (item.failure === "NotMember" || item.failure === "Unknown"))
          await writers[at].outbox.retry(item.id).then(() => retried.add(`outbox ${item.id}`));
    },
    async (at) => {
      for (const [processes, { start }] of [
        [writers, guest],
        [moderators, founder],
      ] as const) {
        processes[at].life.updates = below(8);
        await repeatAll(processes[at]).catch((error: Error) => assert.equal(error.message, "crashed"));
        processes[at].life.updates = 0;
        processes[at].outbox.close();
        processes[at] = await start();
      }
    },
  ];

  async function steps(): Promise<void> {
    for (let step = 0; step < STEPS; step++) {
      const at = below(2) as 0 | 1;
      // Messages come twice as often as anything else.
      await acts[below(acts.length + 2) % acts.length]?.(at);
      await Promise.all([writers[at].persist(), moderators[at].persist()]);
    }
  }

  async function judge(): Promise<void> {
    for (const process of [...writers, ...moderators]) {
      await idle(process).then(() => repeatAll(process));
      assert.deepEqual(process.lost(), [], `seed ${seed}`);
    }
    const texts = await said(moderators[0]);
    const unfailed = texts.filter((it) => it.startsWith("outbox") && !retried.has(it));
    if (!asksBeforeRepeating) assert.deepEqual(unfailed, unfailed.toSorted(), `seed ${seed}: ${texts}`);
    // A plain message is repeated only when asked, so later ones may be ahead of it.
    const found = {
      ...model,
      plain: texts.filter((it) => it.startsWith("plain")).sort(),
      outbox: texts.filter((it) => it.startsWith("outbox")).sort(),
      isBanned: false,
    };
    for await (const _ of moderators[0].list(id, "Bans")) found.isBanned = true;
    assert.deepEqual({ seed, ...found }, { seed, ...model });
  }
  return { steps, judge };
}

test("each write lands once and the last decision stands, through any crashes and losses", {
  timeout: 600_000,
}, async (context) => {
  const from = (first: number, length: number) => Array.from({ length }, (_, at) => play(context, first + at));
  const plays = await Promise.all([...from(FIRST_SEED, SEEDS), ...from(FIRST_ASKING_SEED + FIRST_SEED, SEEDS / 2)]);
  const [restores, below] = [[await cluster.backUpEmber()], dice(`losses ${FIRST_SEED}`)];
  const steps = () => Promise.all(plays.map((it) => it.steps()));
  for (let loss = 0; loss < LOSSES; loss++) {
    restores.push(await steps().then(() => cluster.backUpEmber()));
    await steps().then(() => restores[below(restores.length)]?.());
  }
  await steps();
  await Promise.all(plays.map((it) => it.judge()));
});
