// What the stories of dishonest servers share.

import type { Server } from "../cluster.js";
import type { Dice } from "../dice.js";
import type { Founder } from "../founder.js";
import type { Note } from "../record.js";
import { shown } from "./lodgers.js";

export interface Stage {
  story: string;
  root: string;
  note: Note;
  dice: Dice;
  /** An honest authority, which no story may disturb. */
  keep: Pick<Server, "directory" | "hint">;
  /** A home, whose key the dishonest side holds. */
  den: Pick<Server, "directory" | "hint">;
}

/** As `Promise.all` over `items`, with at most `width` under way. */
export async function inTurns<T, R>(items: readonly T[], act: (item: T, at: number) => Promise<R>, width = 4) {
  const [results, queue] = [[] as R[], items.entries()];
  const work = async () => {
    for (const [at, item] of queue) results[at] = await act(item, at);
  };
  await Promise.all(Array.from({ length: width }, work));
  return results;
}

/** A whole stream, as its owner reads it from the authority. */
export async function shownIn(founder: Founder, stream: string): Promise<string[]> {
  const commits: string[] = [];
  for await (const page of founder.seenBy(founder.key).pages(stream)) commits.push(...page.map(shown));
  return commits;
}
