// A member who holds a commit that a server with no witness has lost stops the group.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, type Group, SecretKey } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { startServers } from "./servers.js";

const servers = startServers();
after(() => servers.stop());

/** What is lost, and how many messages someone else then writes. A jump takes an index too. */
const stories: Record<string, [(group: Group) => Promise<unknown>, number]> = {
  shorter: [(group) => group.sendText(group.id, "lost"), 0],
  level: [(group) => group.sendText(group.id, "lost"), 1],
  circle: [async (group) => group.sendText(await group.createCircle("Plans"), "lost"), 0],
};

test("a lost commit stops its group, in any stream and at any size", { timeout: 180_000 }, async ({ signal }) => {
  const site = await servers.serve("ember", 3);
  const join = async (link: string) => {
    const client = new Client({ key: new SecretKey(), transport, timeLimitMs: 10_000 });
    const { group, session } = await client.join(link, { signal });
    session.close();
    return group;
  };
  const casts = [];
  for (const [name, [lose, written]] of Object.entries(stories)) {
    const link = await servers.found(name, site.hint);
    casts.push({ name, lose, written, other: await join(link), holder: await join(link) });
  }
  const goBack = await site.snapshot();
  for (const { holder, lose } of casts) await lose(holder);
  await goBack();
  for (const { name, written, other, holder } of casts) {
    if (written > 0) await other.sendText(other.id, "another");
    await holder.resume({ signal }).then(
      (session) => session.close(),
      () => {},
    );
    assert.ok(await site.isIn("stopped: shown a head"), name);
    await site.reopenAnyway();
    while (await site.isIn("stopped")) await setTimeout(50, null, { signal });
  }
});
