// Chat messages, for an application that wants nothing else.

import type { Commit } from "../verify/slots.js";
import type { Position } from "../wire/numbers.js";
import type { Hash, Key } from "../wire/state.js";
import type { SessionCursors } from "./cursors.js";
import type { Event } from "./events.js";
import type { Keeper } from "./store.js";

export interface Text {
  /** Its `header.author`. A message keeps that if it is sent again after a loss, so it suits as the start of the outbox ids of its answers. */
  readonly id: Hash;
  readonly stream: Hash;
  readonly position: Position;
  readonly author: Key;
  readonly text: string;
}

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** Null unless it is a message of type `text/plain` that is not withheld. Bytes that are no UTF-8 become U+FFFD. */
export function textOf({ header, stream, position, entry }: Commit): Text | null {
  if (entry?.content.kind !== "Message" || entry.content.content_type !== "text/plain") return null;
  return { id: header.author, stream, position, author: entry.author, text: decoder.decode(entry.content.body) };
}

export async function* textsOf(
  events: AsyncIterable<Event>,
  cursors: SessionCursors,
  keeper: Keeper,
): AsyncGenerator<Text> {
  for await (const event of events) {
    for (const text of event.kind === "Commits" ? event.commits.flatMap((commit) => textOf(commit) ?? []) : []) {
      cursors.handling = text;
      cursors.confirm();
      yield text;
    }
    cursors.handling = null;
    cursors.confirm();
    await keeper.persist();
  }
}
