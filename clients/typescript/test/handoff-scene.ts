// A handoff between real servers, which a test can cut just after its release.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Keyring, Phrase, parseHint, SecretKey } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { textsIn } from "./resident.js";
import { shut, startServers } from "./servers.js";

/** A group on `source`, whose member has a circle that is hidden from the owner. */
export async function scene(context: TestContext) {
  const [servers, transport] = [startServers(), new PinnedTransport()];
  context.after(() => {
    transport.close();
    return servers.stop();
  });
  const [source, target, hearth] = await Promise.all([
    servers.serve("source", 3),
    servers.serve("target", 3),
    servers.serve("hearth", 1),
  ]);
  const [from, to, home] = [parseHint(source.hint), parseHint(target.hint), parseHint(hearth.hint)];
  const owner = new Client({ key: Keyring.generate(), transport, home });
  await owner.register("olga");
  const group = await owner.found(from, "Guild", "Full");
  await owner.deposit("olga", [group]);
  const key = new SecretKey();
  const { group: member, session } = await new Client({ key, transport }).join(await group.invite());
  session.close();
  const hidden = await member.createCircle("hidden");
  const written = ["before"];
  await member.sendText(hidden, "before");

  return {
    ...{ servers, transport, owner, source, target, hearth, from, to, group, member, hidden, written },
    heir: key.public,
    /** Returns once the source has released the group, of which no other server hears. The member writes until then. */
    async released(): Promise<void> {
      let isReleased = false;
      servers.setGate(async () => {
        isReleased = (await source.isIn("released")) || isReleased;
        if (isReleased) await shut();
      });
      const write = async () => {
        while (!isReleased) {
          const text = `during ${written.length}`;
          await member.sendText(hidden, text);
          written.push(text);
        }
      };
      write().catch(() => {});
      while (!isReleased) await sleep(5);
    },
    /** The owner's group on a new device, which has only her phrase. */
    async recovered() {
      const phrase = Phrase.parse(owner.keyring.phrase?.words() ?? "");
      return (await Client.recover(phrase, { transport, home })).groups[0] ?? assert.fail();
    },
    async assertWhole(): Promise<void> {
      await member.sendText(hidden, "after");
      const [receipted, texts] = [[...written], await textsIn(member, hidden)];
      assert.deepEqual(texts.slice(0, receipted.length), receipted);
      assert.equal(texts.at(-1), "after");
    },
  };
}
