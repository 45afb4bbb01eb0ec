// Has the home wake this device, by an empty Web Push.

import { isChannel } from "../rules/channels.js";
import { hash } from "../rules/hashes.js";
import { fits, LIMITS } from "../rules/limits.js";
import { newest } from "../rules/window.js";
import { verifyHeads } from "../verify/statement.js";
import type { Watch } from "../wire/requests.js";
import { type Hash, ZERO } from "../wire/state.js";
import type { User } from "./directory.js";
import { Refused } from "./errors.js";
import type { GroupReads } from "./parts.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";
import { never } from "./timing.js";

const MOST = { groups: 64, streams: 256, endpointBytes: 2048 };

function homeOf({ home }: User) {
  if (!home) throw new RangeError("the client has no home");
  return home;
}

export async function watch(
  group: GroupReads,
  parts: GroupParts,
  wanted: readonly Hash[],
  offers: boolean,
): Promise<Watch> {
  const [home, streams] = [homeOf(parts.user).server, [...new Set(wanted)].sort()];
  const { value, hangUp } = await parts.requester.ask(
    { kind: "Check", held: ZERO, channels: streams.filter(isChannel) },
    (chain, ask, frame) => ({ ...verifyHeads(chain, ask, frame), ask }),
    { signal: never() },
  );
  hangUp();
  const { ask, statement: heads } = value.answer;
  if (![group.id, ...streams].every((it) => heads.value.heads.some(({ stream }) => stream === it)))
    throw new Refused("NoAccess");
  // Another home would be sent nothing, and could only wake the device to say so.
  if (ask.via === null && value.chain.current.server !== home) {
    const { member } = await group.read(group.id, newest(0));
    if (member.profile.home !== home) throw new Refused("WrongHome");
  }
  if (!offers) return { ask, heads, streams, offers: null };
  const page = [];
  for await (const offer of group.offers()) if (page.push(offer) === LIMITS.offers) break;
  return { ask, heads, streams, offers: hash.offers(page) };
}

export async function pushKey(user: User): Promise<Uint8Array> {
  return (await soleCall(homeOf(user), { kind: "PushKey" }, "PushKey", user.timeLimitMs)).value;
}

export async function wakeFor(user: User, endpoint: string, watches: readonly Watch[]): Promise<void> {
  const [{ key, timeLimitMs }, home] = [user, homeOf(user)];
  const streams = watches.flatMap((it) => it.streams);
  if (watches.length > MOST.groups || streams.length > MOST.streams || !fits(endpoint, MOST.endpointBytes))
    throw new Refused("TooLarge");
  const asked = { user: key.public, home: home.server, endpoint, watches, certificate: key.credential };
  await soleCall(home, { kind: "WakeUp", value: key.signed(hash.wakeUp, asked) }, "Done", timeLimitMs);
}
