// What the user has sent, for the moment until the outbox has stored it. A page that is closed ends its database's
// transactions, but keeps what it has put in `localStorage`.

import { type Content, fromJson, type Group, type Hash, type Key, toJson } from "guildhall";

interface Unstored {
  readonly id: string;
  readonly stream: Hash;
  readonly content: Content;
  readonly order: number;
}

const prefixOf = (user: Key, { id }: Group) => `guildhall.unstored.${user}.${id}.`;
let lastOrder = 0;

/** Adds to the group's outbox. */
export async function addToOutbox(user: Key, group: Group, item: Omit<Unstored, "order">): Promise<void> {
  const key = prefixOf(user, group) + item.id;
  lastOrder = Math.max(lastOrder + 1, Date.now());
  try {
    localStorage.setItem(key, toJson({ order: lastOrder, ...item }));
  } catch {
    // The database has room of its own.
  }
  await group.outbox.add(item.id, item.stream, item.content).finally(() => localStorage.removeItem(key));
}

/** Adds what a page that was closed had yet to store. One id lands once, so that page may also be open still. */
export function addLeftovers(user: Key, group: Group): Promise<unknown> {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(prefixOf(user, group)));
  const items = keys.map((key) => ({ key, item: fromJson(localStorage.getItem(key) ?? "") as Unstored }));
  items.sort((one, other) => one.item.order - other.item.order);
  return Promise.all(
    items.map(({ key, item }) =>
      group.outbox.get(item.id) ? localStorage.removeItem(key) : addToOutbox(user, group, item),
    ),
  );
}
