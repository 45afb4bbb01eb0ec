// A crowd that joins all at once. It is a process of its own, so that it holds up no other user.

import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, parseHint, parseLink, SecretKey, type Transport } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { FrameHeads } from "./frames.js";
import { noteEveryLie } from "./observe.js";
import { now, recorder } from "./record.js";
import { attempt } from "./user.js";

/** A connection carries 256 calls at once. */
const USERS_PER_CONNECTION = 200;
/** Longer than any fault that the crowd meets, with the recovery from it. */
const PATIENCE_MS = 120_000;

const { record, link, home, size } = JSON.parse(process.argv[2] ?? "");
const [note, invite] = [recorder(record), parseLink(link)];
const world = { note, mayBeHeld: true };
noteEveryLie(note);

/** Signing takes a while, so the first calls are held until all can leave together, for one replica. */
const gate = new EventEmitter();
const opened = once(gate, "open");
let isRushing = false;

function overheard(inner: Transport, words: Set<string>): Transport {
  return {
    addresses: (server) => inner.addresses(server).slice(0, isRushing ? 1 : undefined),
    async *call(call) {
      if (isRushing) await opened;
      const frames = new FrameHeads();
      for await (const chunk of inner.call(call)) {
        for (const { problem, status } of frames.take(chunk)) words.add(problem ?? status ?? "an answer");
        yield chunk;
      }
    },
  };
}

const connections = Array.from({ length: Math.ceil(size / USERS_PER_CONNECTION) }, () => new PinnedTransport());
const people = [];
for (let at = 0; at < size; at++) {
  const [key, words, hasHome] = [new SecretKey(), new Set<string>(), at % 4 > 0];
  const transport = overheard(connections[at % connections.length] as Transport, words);
  const client = new Client({ key, transport, ...(hasHome && { home: parseHint(home) }) });
  people.push({ user: key.public, words, client, hasHome, group: client.group(invite.group, invite.hints) });
}

async function persist(action: () => Promise<unknown>): Promise<boolean> {
  let isDone = false;
  for (const limit = now() + PATIENCE_MS; !isDone && now() < limit; await sleep(100))
    await attempt(world, () => action().then(() => (isDone = true)));
  return isDone;
}

await Promise.all(
  people.map(({ client, user, hasHome }) => hasHome && persist(() => client.register(user.slice(0, 12)))),
);
await Promise.all(people.map(({ group }) => persist(() => group.locate())));
isRushing = true;
const joins = people.map(async ({ user, words, group }) => {
  const start = now();
  const isIn = await persist(async () => (await group.join(invite, { screen: 1, mode: "Heads" })).close());
  note({ kind: "entrant", user, start, end: now(), group: invite.group, isIn, words: [...words] });
});
await sleep(1);
process.send?.("ready");
await once(process, "message");
gate.emit("open");
isRushing = false;
await Promise.all(joins);
process.exit(0);
