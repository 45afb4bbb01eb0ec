// A whole roster at one head, on real servers.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { GroupReader } from "../src/client/reader.js";
import { Client, type Group, Keyring, parseHint } from "../src/index.js";
import { pinned as transport } from "./resident.js";
import { cluster } from "./running.js";

/** What fetches the pages of a listing. */
function pagerOf(group: Group): GroupReader {
  return Reflect.get(group, "parts").reader;
}

async function join(link: string, name: string) {
  const client = new Client({ key: Keyring.generate(), transport, name, home: parseHint(cluster.hearth) });
  await client.register(client.keyring.public.slice(0, 16));
  const { group, session } = await client.join(link);
  session.close();
  return { client, group, user: client.keyring.public };
}

test("it is right whether or not its pages show what happens meanwhile", { timeout: 180_000 }, async ({ mock }) => {
  for (const isShown of [false, true]) {
    const owner = await new Client({ key: Keyring.generate(), transport }).found(parseHint(cluster.ember), "Busy");
    const [{ id }, link] = [owner, await owner.invite([owner.id])];
    const [reader, ann, bob, cy, di] = await Promise.all([
      join(link, "reader"),
      join(link, "ann"),
      join(link, "bob"),
      join(link, "cy"),
      join(link, "di"),
    ]);
    const churn = async () => {
      await owner.set(id, { kind: "History", value: "Full" });
      await join(link, "new");
      await ann.group.leave(id);
      await bob.group.setName("robert");
      await bob.group.write(id, { kind: "SetHome", value: null });
      await owner.setRole(id, bob.user, "Moderator");
      await owner.setRole(id, bob.user, "Member");
      await cy.group.retract(id, (await cy.group.setName("regretted")).position);
      const replaced = await di.client.replacement([di.group]);
      await replaced.client.announceKeys(replaced.groups);
      await owner.passOwnership(id, reader.user);
    };
    const pager = pagerOf(reader.group);
    const list = pager.list.bind(pager);
    mock.method(pager, "list", async function* (...call: Parameters<GroupReader["list"]>) {
      if (isShown) await churn();
      yield* list(...call);
      if (!isShown) await churn();
    });
    const { head, members } = await reader.group.roster(id);
    assert.deepEqual([...members.values()].map((it) => it.profile.name).sort(), [
      "",
      "",
      "di",
      "new",
      "reader",
      "robert",
    ]);
    assert.deepEqual({ head, members }, await owner.roster(id));
  }
});

test("it fails if the rows do not make the signed root", { timeout: 120_000 }, async ({ mock }) => {
  const { group, user } = await join(await cluster.found("Short"), "reader");
  const own = await group.members(group.id, [user]);
  mock.method(pagerOf(group), "list", async function* () {
    yield { rows: [...own] };
  });
  await assert.rejects(group.roster(group.id), /Rows/);
});
