import { slotOf } from "./observe.js";
import { run } from "./program.js";
import type { Slot } from "./record.js";
import type { User, World } from "./user.js";

/** Notes each stream's final history, and has the command line audit it. */
export async function readEverything(world: World, owner: User, profile: string): Promise<void> {
  const { group, circles, channels = [], note } = world;
  for (const stream of [group, ...circles, ...channels]) {
    const nowS = Date.now() / 1000;
    const slots: Slot[] = [];
    for await (const commits of owner.group.pages(stream)) slots.push(...commits.map(slotOf));
    const { tenures, current } = await owner.group.locate();
    const tenureKeys = tenures.map(({ key }) => key);
    const servers = tenures.map(({ server }) => server);
    note({ kind: "history", group, stream, slots, tenureKeys, servers, authority: current.server, nowS });
    const { code, errors } = await run("--profile", profile, "audit", stream === group ? group : `${group}/${stream}`);
    if (code !== 0) note({ kind: "trouble", what: `audit: ${code} ${errors}` });
  }
}
