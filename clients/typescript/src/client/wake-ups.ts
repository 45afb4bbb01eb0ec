// Has the home wake this device, by an empty Web Push.

import { isChannel } from "../rules/channels.js";
import { hash } from "../rules/hashes.js";
import { fits, LIMITS } from "../rules/limits.js";
import { newest } from "../rules/window.js";
import { verifyHeads } from "../verify/statement.js";
import { encode, fixed, list } from "../wire/bcs.js";
import type { Extension } from "../wire/extensions.js";
import { Request, type Watch } from "../wire/requests.js";
import { type Hash, ZERO } from "../wire/state.js";
import type { User } from "./directory.js";
import { Refused } from "./errors.js";
import type { GroupReads } from "./parts.js";
import type { GroupParts } from "./session.js";
import { soleCall } from "./sole-call.js";
import { never } from "./timing.js";

const MOST = { groups: 64, streams: 256, endpointBytes: 2048, requestBytes: 2 ** 20 };

function homeOf({ home }: User) {
  if (!home) throw new RangeError("the client has no home");
  return home;
}

/** The field by which a check's answer leaves the user's other circles out: the first three bytes of each id. */
function naming(streams: readonly Hash[]): Extension[] {
  const prefixes = streams.map((it) => it.slice(0, 6));
  return streams.length > MOST.streams ? [] : [{ tag: 16, value: encode(list(fixed(3)), prefixes) }];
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
    { signal: never(), extensions: naming(streams) },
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
  const request = { kind: "WakeUp", value: key.signed(hash.wakeUp, asked) } as const;
  // An authority of an earlier release shows all the user's circles.
  if (encode(Request, request).length >= MOST.requestBytes) throw new Refused("TooLarge");
  await soleCall(home, request, "Done", timeLimitMs);
}
