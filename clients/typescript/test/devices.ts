// Members whose processes share a store, on the cluster of `running.ts`.

import assert from "node:assert/strict";
import type { TestContext } from "node:test";
import { Client, type Group, type Options, SecretKey, type Store, type Text, textOf } from "../src/index.js";
import { pinned } from "./resident.js";

export type Device = Awaited<ReturnType<typeof device>>;
export type Process = Awaited<ReturnType<Device["start"]>>;

export async function device(
  context: TestContext,
  fresh: (client: Client) => Promise<Group>,
  options: Partial<Options> = {},
) {
  const key = options.key ?? new SecretKey();
  const client = new Client({ key, transport: pinned, ...options });
  let stored = (await fresh(client)).save();
  /** A process, which stores and sends nothing once its `updates` have run out. */
  const start = async () => {
    const life = { updates: Infinity };
    const store: Store = {
      read: async () => stored,
      async update(change) {
        if (life.updates-- <= 0) throw new Error("crashed");
        stored = change(stored);
      },
    };
    const group = await client.open(store, assert.fail);
    context.after(() => group.outbox.close());
    return Object.assign(group, { life });
  };
  return { key, client, start };
}

export const joining =
  (link: string) =>
  async (client: Client): Promise<Group> => {
    const { group, session } = await client.join(link);
    session.close();
    return group;
  };

export async function repeatAll(group: Group): Promise<void> {
  await group.snapshot();
  for (const lost of group.lost()) await group.repeat(lost);
}

export async function shown(group: Group, stream = group.id): Promise<Text[]> {
  const texts: Text[] = [];
  for await (const page of group.pages(stream)) texts.push(...page.flatMap((commit) => textOf(commit) ?? []));
  return texts;
}

export async function said(group: Group, stream = group.id): Promise<string[]> {
  return (await shown(group, stream)).map(({ text }) => text);
}

/** Until the outbox has heard of any loss, and has nothing left to do. */
export async function idle(group: Group): Promise<void> {
  await group.snapshot();
  await group.persist();
  group.outbox.wake();
  while (Reflect.get(group.outbox, "pause")) await new Promise((resolve) => setTimeout(resolve, 20));
}
