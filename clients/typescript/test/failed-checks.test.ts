// A check that fails or never ends is never taken for one that passed.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Withheld } from "../src/index.js";
import type { Frame } from "../src/wire/frames.js";
import { IDLE, resident, WAITING } from "./resident.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };

function isCheck(frame: Frame): boolean {
  return frame.kind === "Verdicts" && frame.value.value.verdicts.every(({ kind }) => kind === "Current");
}

describe("failed checks", { concurrency: true }, () => {
  for (const timeLimitMs of [2000, 3_600_000]) {
    test(`a tail whose checks get no answer in ${timeLimitMs} ms is not shown as live`, limit, async ({ signal }) => {
      let isLying = true;
      const options = { spotCheckAfterMs: 300, timeLimitMs, isConfined: true };
      const user = await resident(cluster, `Held${timeLimitMs}`, signal, options, async function* (frames, call) {
        for await (const frame of frames) {
          while (isLying && isCheck(frame)) yield await setTimeout(100, WAITING, call);
          yield frame;
        }
      });
      const told = () => user.only("Reachable").map(({ isReachable }) => isReachable);
      await user.until(() => told().length > 0, 20_000);
      isLying = false;
      await user.until(() => told().length > 1);
      assert.deepEqual([told(), user.only("Snapshot").length], [[false, true], 1]);
    });
  }

  test("a muted tail does not outlast a check that fails for good", limit, async ({ signal }) => {
    const options = { spotCheckAfterMs: 300, timeLimitMs: 2000, isConfined: true };
    const user = await resident(cluster, "Refusing", signal, options, async function* (frames) {
      for await (const frame of frames) {
        if (isCheck(frame)) yield { kind: "Problem", value: { kind: "Stopped" } };
        else yield frame.kind === "Tail" ? IDLE : frame;
      }
    });
    await user.group.sendText(user.group.id, "news");
    await user.until(() => user.texts.includes("news"), 20_000);
  });

  test("a home that hides a circle which was entered again is caught", limit, async ({ signal }) => {
    let isHiding = false;
    const user = await resident(cluster, "Again", signal, { spotCheckAfterMs: 300 }, async function* (frames, call) {
      for await (const frame of frames) {
        while (isHiding && frame.kind === "Renew") yield await setTimeout(500, IDLE, call);
        yield frame;
      }
    });
    const circle = await user.enter("Inner");
    await user.until(() => user.only("CaughtUp").length === 2);
    await user.group.sendText(circle, "inside");
    await user.until(() => user.texts.includes("inside"));
    isHiding = true;
    await user.owner("kick", "Again/Inner", user.key.public);
    await user.until(() => user.only("StreamRemoved").length === 1);
    await user.owner("add", "Again/Inner", user.key.public);
    await user.group.write(circle, { kind: "Accept" });
    await user.group.sendText(circle, "news");
    await user.until(() => user.texts.includes("news"), 20_000);
    assert.deepEqual(user.only("Reconnecting"), [{ kind: "Reconnecting", cause: new Withheld() }]);
  });

  test("the authority is no second source", limit, async ({ signal }) => {
    const user = await resident(cluster, "Alone", signal, { spotCheckAfterMs: 50 });
    await user.until(() => user.count("home Check") > 3);
    assert.equal(user.count("direct Chain"), 0);
  });

  test("a rejoin whose floor lies within a light session's cursor is told once", limit, async ({ signal }) => {
    const user = await resident(cluster, "Back", signal);
    const { group, key, owner } = user;
    await user.until(() => user.only("CaughtUp").length === 1);
    user.session.close();
    const told: string[] = [];
    const read = async (mode: "Full" | "Messages", meanwhile?: () => Promise<unknown>) => {
      for await (const event of await group.resume({ mode })) {
        if (event.kind === "StreamRemoved") told.push("removed");
        const entries = event.kind === "Commits" ? event.commits.map(({ entry }) => entry?.content) : [];
        for (const it of entries) if (it?.kind === "Message") told.push(Buffer.from(it.body).toString());
        if (meanwhile ? told.includes("one") : event.kind === "CaughtUp") break;
        if (event.kind === "CaughtUp") await meanwhile?.();
      }
    };
    await read("Messages", async () => {
      await owner("invite", "create", "Back");
      await owner("settings", "Back", "--history", "full");
      await group.sendText(group.id, "one");
    });
    await owner("kick", "Back", key.public);
    await owner("send", "Back", "two");
    (await user.client.join((await owner("invite", "create", "Back")).link)).session.close();
    await read("Messages");
    await read("Full");
    assert.deepEqual(told, ["one", "removed", "two"]);
  });
});
