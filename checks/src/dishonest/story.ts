// Runs one story of dishonest servers. Each is a process of its own, because signatures are checked on its thread.

import type { Server } from "../cluster.js";
import { Dice } from "../dice.js";
import { recorder } from "../record.js";
import { STORIES, type StoryName } from "./all.js";

export interface Orders {
  story: StoryName;
  root: string;
  record: string;
  seed: string;
  keep: Pick<Server, "directory" | "hint">;
  den: Pick<Server, "directory" | "hint">;
}

const { story, record, seed, ...rest }: Orders = JSON.parse(process.argv[2] ?? "");
await STORIES[story]({ ...rest, story, note: recorder(record), dice: new Dice(`${seed} ${story}`) });
process.exit(0);
