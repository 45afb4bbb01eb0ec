// Making and listing a group's channels.

import { check } from "../lie.js";
import { isChannel } from "../rules/channels.js";
import { channelOf } from "../rules/entry.js";
import { LIMITS } from "../rules/limits.js";
import type { Placed } from "../rules/placed.js";
import type { Receipt } from "../verify/statement.js";
import { type Channel, type Hash, type Policy, type Role, ZERO } from "../wire/state.js";
import { errorForEntry } from "./errors.js";
import type { Group } from "./group.js";

/** As a moderator, adds a channel that every member can read, and gives its id. Its `history` never changes. */
export async function createChannel(group: Group, name: string, history: Policy): Promise<Hash> {
  const signed = await group.sign(group.id, { kind: "Channel", value: { kind: "Create", name, history } });
  const [result] = await group.submit([signed]);
  if (typeof result === "string") throw errorForEntry(signed, result);
  return channelOf(group.id, signed.entry) as Hash;
}

/** As a moderator, gives a channel another name. */
export function renameChannel(group: Group, channel: Hash, name: string): Promise<Receipt> {
  return group.write(group.id, { kind: "Channel", value: { kind: "Rename", channel, name } });
}

/** As a moderator, stops all posting in a channel, or lets it go on. It stays readable. */
export function archiveChannel(group: Group, channel: Hash, isArchived = true): Promise<Receipt> {
  return group.write(group.id, { kind: "Channel", value: { kind: "Archive", channel, is_archived: isArchived } });
}

/** All the group's channels, proven, in the order of their creation. It takes one request. */
export async function listChannels(group: Group): Promise<Map<Hash, Placed<Channel>>> {
  const all: (readonly [Hash, Placed<Channel>])[] = [];
  for await (const row of group.list(group.id, "Channels")) check(all.push(row) <= LIMITS.channels, "Rows");
  return new Map(all.sort(([, one], [, other]) => Number(one.created - other.created)));
}

/** All that the user can read, with their role there: their own streams, and every channel. */
export async function allStreams(group: Group): Promise<[Hash, Role][]> {
  const own = (await group.snapshot()).streams.filter(({ state }) => !isChannel(state.head.stream));
  const all = own.map(({ state, member }): [Hash, Role] => [state.head.stream, member.role]);
  const [wide] = own;
  if (wide && wide.state.tip.roots.channels !== ZERO)
    for (const channel of (await listChannels(group)).keys()) all.push([channel, wide.member.role]);
  return all;
}
