// Times one call for `guildhall-lab calls`, which checks the lines that it prints.

import { readFileSync, writeFileSync } from "node:fs";
import { Client, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";

const [savedFile, seed, link, call, argument] = process.argv.slice(2);
const transport = new PinnedTransport();
const client = new Client({ key: new SecretKey(seed), transport });
const lines = [];
const note = (stream, { position, id }) => lines.push({ stream, position: Number(position), id });

async function catchUp(session) {
  for await (const event of session) {
    if (event.kind === "CaughtUp") return;
    if (event.kind === "Commits") for (const commit of event.commits) note(event.stream, commit);
  }
}

const calls = {
  async join() {
    const { group, session } = await client.join(link);
    await catchUp(session);
    writeFileSync(savedFile, group.save());
  },
  async resume(group) {
    await catchUp(await group.resume({ mode: argument ?? "Full" }));
  },
  async send(group) {
    note(group.id, await group.sendText(group.id, "Hello!"));
  },
  async roster(group) {
    for await (const [user] of group.list(group.id, "Roster")) lines.push({ user });
  },
  async history(group) {
    for await (const page of group.pages(group.id, BigInt(argument))) for (const commit of page) note(group.id, commit);
  },
};

const began = performance.now();
await calls[call](call === "join" ? null : client.restore(readFileSync(savedFile, "utf8")));
console.log(JSON.stringify({ ms: performance.now() - began, lines }));
transport.close();
