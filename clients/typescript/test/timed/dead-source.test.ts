// How long an owner waits for a handoff whose source has died.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, SecretKey } from "../../src/index.js";
import { scene } from "../handoff-scene.js";

const LIMIT = { timeout: 240_000 };

for (const hasLearnt of [false, true])
  test(
    `an owner gives up on a dead source in time${hasLearnt ? ", also once she knows of its release" : ""}`,
    LIMIT,
    async (context) => {
      const [{ owner, group, transport, source, from, to, released }, timeLimitMs] = [await scene(context), 10_000];
      const hasty = new Client({ key: owner.keyring, transport, timeLimitMs }).restore(group.save());
      const die = async () => {
        await released();
        const stranger = new Client({ key: new SecretKey(), transport }).group(group.id, [from]);
        const records = hasLearnt ? (await stranger.locate()).records : null;
        await source.kill();
        if (records) hasty.learn({ skipped: 0, records, card: null });
        return performance.now();
      };
      const [error, diedAt] = await Promise.all([hasty.moveTo(to).catch((error: unknown) => error), die()]);
      const tookMs = performance.now() - diedAt;
      assert.match(`${error}`, /HandoffUnknown|PartlyDone/);
      assert.ok(tookMs < 1.1 * timeLimitMs, `K541: it took ${tookMs} ms to end with ${error}`);
    },
  );
