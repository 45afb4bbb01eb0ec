// A browser whose storage is as the page of release 0.4.0 left it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, parseHint, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { readSaved, Version4 } from "../../clients/typescript/src/client/saved.js";
import { encode, pair, u8 } from "../../clients/typescript/src/wire/bcs.js";
import { cluster, newcomer, say, sees } from "./stage.js";

test("the same member returns to their group, and only what they have not been shown is new", async (context) => {
  const [key, transport, { origin }] = [new SecretKey(), new PinnedTransport(), new URL(cluster.web)];
  context.after(() => transport.close());
  const client = new Client({ key, transport, home: parseHint(cluster.hearth), name: "Wren" });
  await client.register(`web-${key.public.slice(0, 16)}`);
  const { group, session } = await client.join(await cluster.found("Earlier"), { mode: "Messages" });
  await cluster.owner("send", "Earlier", "seen");
  for await (const event of session)
    if (event.kind === "Commits" && event.commits.some(({ header }) => header.class === "Message")) break;
  const bytes = encode(pair(u8, Version4), [4, { ...readSaved(group.save()), left: [], unused: 0 }]);
  const saved = Buffer.from(bytes).toString("base64url");
  await cluster.owner("send", "Earlier", "missed");

  const localStorage = [
    { name: "guildhall.key", value: key.exportSeed() },
    { name: "guildhall.name", value: "Wren" },
    { name: `guildhall.group.${group.id}`, value: JSON.stringify({ id: group.id, name: "Earlier", saved }) },
  ];
  const page = await newcomer(context, { storageState: { cookies: [], origins: [{ origin, localStorage }] } });
  await page.goto(origin);
  await page.getByRole("link", { name: "Return to Earlier" }).click();
  assert.equal(await page.locator(".message:has(.new) .text").textContent(), "missed");
  await say(page, "back");
  await page.reload();
  await sees(page, ".message .who", `Wren ${key.public.slice(0, 8)}`);
  await sees(page, "header", "2 members");
});
