// What a caller says of their errand before the handshake, so that a crowd waits in a line of its own.

import type { Hex } from "../wire/bcs.js";
import type { Request } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import { hash } from "./hashes.js";

/** The callers who have come for the same thing. A call to a home that passes it on names no group. */
export interface Crowd {
  readonly group: Hash | null;
  readonly is_joining: boolean;
}

/** Writes and orders are in none, and nor is a direct probe, which a write may be waiting for. */
export function crowdOf(request: Request): Crowd | null {
  if (request.kind === "Chain") return { group: request.group, is_joining: true };
  const relayed = request.kind === "ViaHome" && request.request.kind === "Ask" ? request.request.ask : null;
  const ask = (request.kind === "Ask" ? request.value : relayed)?.value;
  if (ask?.operation.kind !== "Open") return null;
  const { joins, wants, tail } = ask.operation;
  if (ask.via === null && joins.length + wants.length === 0 && tail === null) return null;
  const isPassedOn = request.kind === "ViaHome" && request.lookup.value.hints[0]?.server !== ask.via;
  return { group: isPassedOn ? null : ask.group, is_joining: joins.length > 0 };
}

/** The first label of the server name in a handshake. `salt` is eight random bytes, new for each connection. */
export function markOf(crowd: Crowd, salt: Hex): string {
  return `c${salt}${hash.crowd({ salt, ...crowd }).slice(0, 8)}`;
}
