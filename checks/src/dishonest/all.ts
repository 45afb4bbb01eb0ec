// The stories of dishonest servers, and the load that one of them besieges.

import { join } from "node:path";
import { parseHint } from "guildhall";
import { type Server, startServer } from "../cluster.js";
import { Dice } from "../dice.js";
import { Saboteur } from "../faults.js";
import { start, startLoad } from "../processes.js";
import { must } from "../program.js";
import { now, recorder } from "../record.js";
import { FIELDS } from "./fields.js";
import { formerAuthority } from "./former.js";
import { greed } from "./greed.js";
import { keptHistory } from "./kept-history.js";
import { LYING_HOME } from "./lying-home.js";
import { NOSY_HOME } from "./nosy-home.js";
import { powerCuts } from "./power-cuts.js";
import { rebuiltPast } from "./rebuilt-past.js";
import { RIVALS } from "./rivals.js";
import { smothering } from "./smothering.js";
import { staleHome } from "./stale-home.js";
import type { Orders } from "./story.js";
import { strangers } from "./strangers.js";
import { sulking } from "./sulking.js";
import { thinPrying } from "./thin-prying.js";

/** These begin once those that are held to a time limit have ended, since they would take their cores. */
const LATER = { ...FIELDS, ...RIVALS, rebuiltPast, thinPrying, keptHistory, strangers };
const TIMED = ["stalls", "shellStalls", "stalledTails", "sulking", "greed"];
/** A story that hangs is ended, so that the others are still judged. */
const STORY_LIMIT_MS = 15 * 60_000;

export const STORIES = {
  ...LYING_HOME,
  ...NOSY_HOME,
  ...LATER,
  smothering,
  formerAuthority,
  staleHome,
  sulking,
  powerCuts,
  greed,
};
export type StoryName = keyof typeof STORIES;

const placeOf = ({ directory, hint }: Server) => ({ directory, hint });

export async function tellStories(root: string, record: string, seed: string, names: readonly string[]) {
  const note = recorder(record);
  const [keep, den] = [await startServer(root, "keep", 3, note), await startServer(root, "den", 1, note)];
  const tell = async (story: StoryName) => {
    const began = now();
    const orders: Orders = { story, root, record, seed, keep: placeOf(keep), den: placeOf(den) };
    await start("dishonest/story.ts", orders, { timeout: STORY_LIMIT_MS }).ended.catch((error) =>
      note({ kind: "trouble", what: `${story}: ${error}` }),
    );
    note({ kind: "fault", what: story, start: began, end: now() });
    console.log(`${story} took ${Math.round((now() - began) / 1000)} s.`);
  };
  const tellAll = (isTold: (name: string) => boolean) => Promise.all((names.filter(isTold) as StoryName[]).map(tell));
  await Promise.all([
    tellAll((name) => TIMED.includes(name)).then(() => tellAll((name) => name in LATER)),
    tellAll((name) => !TIMED.includes(name) && !(name in LATER)),
  ]);
  await Promise.all([...keep.replicas, ...den.replicas].map((replica) => replica.stop()));
}

/** Two groups begin at `ash`, which hands them on and then turns dishonest. It stays the home of some members. */
export async function siege(root: string, record: string, seed: string, seconds: number): Promise<void> {
  const note = recorder(record);
  const [ember, frost] = [await startServer(root, "ember", 3, note), await startServer(root, "frost", 3, note)];
  const [ash, hearth] = [await startServer(root, "ash", 3, note), await startServer(root, "hearth", 1, note)];
  const dishonest = { directory: ash.directory, hint: ash.hint, targets: [ember.hint, frost.hint] };
  const loads = await Promise.all(
    [ember, frost].map(async ({ name, hint }) => {
      const profile = join(root, `owner-${name}`);
      const orders = { seed: seed + name, record, profile, first: ash.hint, home: hearth.hint, dishonest };
      const load = await startLoad("load.ts", orders);
      await must("--profile", profile, "handoff", load.group, hint);
      note({ kind: "order", group: load.group, server: parseHint(hint).server, code: 0 });
      return load;
    }),
  );
  const saboteur = new Saboteur(new Dice(seed), note, now() + seconds * 1000, "brief");
  await saboteur.prepare([ember, frost]);
  await Promise.all([saboteur.harass([ember, frost], loads), saboteur.harassHome(hearth)]);
  for (const load of loads) load.stop();
  await Promise.all(loads.map(({ ended }) => ended));
  await Promise.all([ember, frost, ash, hearth].flatMap(({ replicas }) => replicas.map((replica) => replica.stop())));
}
