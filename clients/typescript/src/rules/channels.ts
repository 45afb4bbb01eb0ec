// Channels: streams that the group-wide state lists, and that have no roster of their own.

import type { Content } from "../wire/entries.js";
import type { Hash, Policy } from "../wire/state.js";

/** Ends a channel's id, and is followed by its policy. */
const MARK = "6368616e6e656c";

/** The policy of a channel, which never changes. Null for any other stream. */
export function channelPolicy(stream: Hash): Policy | null {
  return stream.endsWith(`${MARK}00`) ? "SinceJoin" : stream.endsWith(`${MARK}01`) ? "Full" : null;
}

/** Whether the id is a channel's. That channel need not exist. */
export function isChannel(stream: Hash): boolean {
  return channelPolicy(stream) !== null;
}

export function markedAsChannel(id: Hash, history: Policy): Hash {
  return `${id.slice(0, 48)}${MARK}${history === "Full" ? "01" : "00"}`;
}

/** Whether a channel can have it after its first commit. */
export function belongsInChannel(content: Content): boolean {
  if (content.kind === "Expire") return content.retention_s > 0;
  if (content.kind !== "Set")
    return ["Message", "Retract", "Purge", "Seal", "Loss", "Jump", "Missing", "Upgrade", "Later"].includes(
      content.kind,
    );
  const set = content.value;
  if (set.kind === "Rule") return set.value.kind === "ReadOnly" || set.value.kind === "SlowS";
  return set.kind !== "Name" && set.kind !== "History";
}
