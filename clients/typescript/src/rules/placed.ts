// Rows as an application is given them. As it is stored and hashed, a row names commits by index.

import type { Index, Position } from "../wire/numbers.js";
import type { MapName } from "../wire/requests.js";
import type { Channel, Invite, Member } from "../wire/state.js";
import type { Numbering } from "./positions.js";

declare const hasPositions: unique symbol;

/** A row that names each commit by its position. */
export type Placed<Row> = WithPositions<Row> & { readonly [hasPositions]: true };
export type WithPositions<T> = T extends bigint
  ? Position
  : T extends string | number | boolean | Uint8Array | null
    ? T
    : { readonly [K in keyof T]: WithPositions<T[K]> };

export type PlacedMember = WithPositions<Member>;
export type PlacedInvite = WithPositions<Invite>;
export type PlacedChannel = WithPositions<Channel>;

export function placedMember(row: Member, numbering: Numbering): Placed<Member> {
  const { joined, floor, demoted, naming } = row;
  return {
    ...row,
    joined: numbering.position(joined),
    floor: numbering.position(floor),
    demoted: demoted === null ? null : numbering.position(demoted),
    naming: naming && { ...naming, position: numbering.position(naming.position) },
  } as Placed<Member>;
}

function placedInvite(row: Invite, numbering: Numbering): Placed<Invite> {
  const { origin } = row;
  return { ...row, origin: origin && { ...origin, position: numbering.position(origin.position) } } as Placed<Invite>;
}

function placedChannel(row: Channel, numbering: Numbering): Placed<Channel> {
  const naming = row.naming && { ...row.naming, position: numbering.position(row.naming.position) };
  return { ...row, naming, created: numbering.position(row.created) } as Placed<Channel>;
}

/** What each map holds for a key. A ban's value is its position, and a timeout's its end. */
export interface PlacedValues {
  Roster: Placed<Member>;
  Bans: Position;
  Invites: Placed<Invite>;
  Channels: Placed<Channel>;
  Timeouts: number;
}

/** The same by index. */
export interface MapValues {
  Roster: Member;
  Bans: Index;
  Invites: Invite;
  Channels: Channel;
  Timeouts: number;
}

export const PLACERS: { [Name in MapName]: (value: MapValues[Name], numbering: Numbering) => PlacedValues[Name] } = {
  Roster: placedMember,
  Bans: (index, numbering) => numbering.position(index),
  Invites: placedInvite,
  Channels: placedChannel,
  Timeouts: (until) => until,
};
