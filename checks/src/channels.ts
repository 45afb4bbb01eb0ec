// Two channels, and visitors who join, read them, are removed from the group, and try again.

import { createChannel, NotMember, Refused } from "guildhall";
import type { Dice } from "./dice.js";
import type { Founder } from "./founder.js";
import { type Note, now } from "./record.js";
import { attempt, message, User, type World } from "./user.js";

const PAGE = 32;

export async function makeChannels(founder: Founder, note: Note): Promise<string[]> {
  const channels: string[] = [];
  for (const history of ["Full", "SinceJoin"] as const) {
    const stream = await createChannel(founder.seenBy(founder.key), history, history);
    note({ kind: "channel", stream, history });
    channels.push(stream);
  }
  return channels;
}

/** The visitor's tail stays open throughout. */
export async function visitChannels(world: World, founder: Founder, home: string | undefined, dice: Dice) {
  const { group, channels = [], note } = world;
  const visitor = new User(world, { home, mode: dice.pick(["Full", "Messages"] as const) });
  await attempt(world, async () => {
    if (home) await visitor.client.register(visitor.id.slice(0, 12));
    await visitor.join(world.link);
    await dice.pause(4000);
    for (const channel of channels) await visitor.page(channel, 0, PAGE);
    // A new device each time, since one that has lost a removal writes nothing.
    const owner = new User(world, { key: founder.key }).group;
    const removal = await owner[dice.pick(["kick", "ban"] as const)](group, visitor.id).catch(unlessRefused);
    if (removal === null) return;
    const [end, answers] = [now(), [] as string[]];
    const ask = (call: Promise<unknown>) =>
      attempt(world, async () => answers.push((await call.catch(unlessRefused)) === null ? "refused" : "served"));
    for (const channel of channels) {
      await dice.pause(1000);
      await ask(visitor.group.write(channel, message()));
      await ask(visitor.group.read(channel, { kind: "Before", end: 2n ** 62n, count: PAGE }));
    }
    const receipt = { position: Number(removal.position), id: removal.id };
    note({ kind: "removal", user: visitor.id, group, receipt, end, answers });
  });
  await visitor.hangUp();
}

function unlessRefused(error: unknown): null {
  if (error instanceof Refused || error instanceof NotMember) return null;
  throw error;
}
