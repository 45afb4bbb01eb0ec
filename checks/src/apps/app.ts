// An app on the TypeScript client, with a store, an outbox, and at will a session or an inbox. It obeys lines of JSON,
// and prints what it is given. `crates/check-app` is its twin in Rust.

import { writeSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Commit, type Event, Keyring, parseHint } from "guildhall";
import { FileStore, PinnedTransport } from "guildhall/node";
import { noteEveryLie } from "../observe.js";
import type { Shown } from "../record.js";

export interface Settings {
  keyring: string;
  store: string;
  link: string;
  home?: string | undefined;
  follows?: "Full" | "Messages" | undefined;
  counts?: boolean;
}

/** Each is answered: with null, with the position that was marked if any, and with the outbox's items. */
export type Command =
  | { kind: "add"; stream: string; mark: string }
  | { kind: "mark"; stream: string; position: number }
  | { kind: "items" };

export type Line =
  | { kind: "answer"; value: unknown }
  | { kind: "error"; what: string }
  | { kind: "opened"; heads: string[] }
  | { kind: "shown" | "newest"; stream: string; slots: Shown[] }
  | { kind: "dropped"; stream: string; first: number; last: number }
  | { kind: "unread"; stream: string; count: number | null };

const print = (line: Line) => void writeSync(1, `${JSON.stringify(line)}\n`);
const complain = (error: unknown) => print({ kind: "error", what: `${error}` });

function place({ position, id, entry }: Commit): Shown {
  const firstLost = entry?.content.kind === "Loss" ? Number(entry.content.first_lost) : null;
  return { position: Number(position), id, firstLost };
}

function show(event: Event): void {
  if (event.kind === "Snapshot") print({ kind: "opened", heads: event.snapshot.streams.map((it) => it.state.head.id) });
  if (event.kind === "Commits") print({ kind: "shown", stream: event.stream, slots: event.commits.map(place) });
  if (event.kind === "Newest") print({ kind: "newest", stream: event.stream, slots: event.commits.map(place) });
  if (event.kind === "Lost")
    print({ kind: "dropped", stream: event.stream, first: Number(event.start), last: Number(event.end) });
}

noteEveryLie((fact) => complain(JSON.stringify(fact)));
const { keyring, store, link, home, follows, counts }: Settings = JSON.parse(process.argv[2] ?? "");
const [key, transport] = [Keyring.import(keyring), new PinnedTransport()];
const client = new Client({ key, transport, asksBeforeRepeating: false, ...(home ? { home: parseHint(home) } : {}) });
const view = { screen: 10, mode: follows ?? "Full", newestFirst: true };
const group = await client.open(new FileStore(store), async () => {
  const { group, session } = await client.join(link, view);
  session.close();
  return group;
});
const inbox = counts ? client.inbox([group]) : null;

async function follow(): Promise<void> {
  for await (const event of await group.resume(view)) {
    show(event);
    await group.persist();
  }
}

async function followForGood(): Promise<void> {
  for (; ; await sleep(500)) await follow().catch(complain);
}

async function count(): Promise<void> {
  for await (const { stream, count } of inbox ?? []) print({ kind: "unread", stream, count });
}

async function obey(command: Command): Promise<unknown> {
  if (command.kind === "add") return group.outbox.addText(command.mark, command.stream, command.mark);
  if (command.kind === "items")
    return group.outbox
      .items()
      .map((it) => ({ mark: it.id, status: it.status === "Sent" ? Number(it.position) : (it.failure ?? it.status) }));
  const window = { kind: "From", start: BigInt(command.position), count: 1 } as const;
  const commit = (await group.read(command.stream, window).catch(complain))?.page[0];
  if (!commit) return null;
  inbox?.markRead(group.id, commit);
  await group.persist();
  return Number(commit.position);
}

if (follows) void followForGood();
void count();
for await (const line of createInterface(process.stdin))
  print({ kind: "answer", value: (await obey(JSON.parse(line))) ?? null });
process.exit(0);
