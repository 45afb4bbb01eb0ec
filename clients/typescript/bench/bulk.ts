// Times joins, many writes at once and a long catch-up, through a home on real processes.
// Usage: npx tsx bench/bulk.ts [ROUNDS], where each round writes 10,000 messages.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { performance } from "node:perf_hooks";
import { Client, parseHint, SecretKey } from "../src/index.js";
import { startCluster } from "../test/cluster.js";
import { pinned } from "../test/resident.js";

const cluster = await startCluster();
const joinsMs: number[] = [];

async function timed<T>(name: string, work: () => Promise<T>): Promise<T> {
  const [began, cpu, loop] = [performance.now(), process.cpuUsage(), performance.eventLoopUtilization()];
  const result = await work();
  const { user, system } = process.cpuUsage(cpu);
  const times = [performance.now() - began, (user + system) / 1000, performance.eventLoopUtilization(loop).active];
  if (name === "join") joinsMs.push(Math.round(performance.now() - began));
  console.log("%s: %d ms, %d of processor time, %d on the main thread", name, ...times.map(Math.round));
  return result;
}

async function member(link: string, key = new SecretKey()) {
  const client = new Client({ key, home: parseHint(cluster.hearth), transport: pinned });
  await client.register(key.public.slice(0, 16));
  const { group, session } = await timed("join", () => client.join(link));
  for await (const event of session) if (event.kind === "CaughtUp") break;
  return group;
}

try {
  await cluster.as("owner", "group", "create", "bulk", "--server", cluster.ember, "--as", "Olga");
  const { link } = await cluster.as("owner", "invite", "create", "bulk");
  for (let joins = 0; joins < 19; joins++) await member(link);
  const key = new SecretKey();
  const [writer, reader] = [await member(link, key), await member(link)];
  // A plain member's quota would run out.
  await cluster.as("owner", "role", "bulk", key.public, "moderator");
  const [sent, read]: [string[], string[]] = [[], []];
  for (let round = 0; round < Number(process.argv[2] ?? 10); round++) {
    const texts = Array.from({ length: 10_000 }, () => randomUUID());
    await timed("10,000 sendText", () => Promise.all(texts.map((text) => writer.sendText(writer.id, text))));
    sent.push(...texts);
  }
  await timed(`catch up on ${sent.length}`, async () => {
    for await (const event of await reader.resume()) {
      if (event.kind === "CaughtUp") break;
      for (const { entry } of event.kind === "Commits" ? event.commits : [])
        if (entry?.content.kind === "Message") read.push(Buffer.from(entry.content.body).toString());
    }
  });
  assert.deepEqual(read, sent);
  console.log("of 21 joins, the first: %d ms, the median: %d ms", joinsMs[0], joinsMs.sort((a, b) => a - b)[10]);
} finally {
  pinned.close();
  await cluster.stop();
}
