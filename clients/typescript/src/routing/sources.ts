// Whose word on the chain an answer needs. The server that answers may be a former authority, which would never tell
// of its successor. `vectors/sources.json` holds both libraries to this rule.

/** How long a source's word stands if only the authority's own server carries the answer, and if a home elsewhere does. */
export const TERM_MS = { alone: 10_000, relayed: 600_000 };

/**
 * `Live` is a write or a snapshot. `Upkeep` is a read, the time or a tail that is opened again, which a whole crowd may
 * want at once. A session's first spot check tests the word that its snapshot rested on.
 */
export type Purpose = "Live" | "Upkeep" | "FirstCheck" | "Check";

export interface Occasion {
  readonly purpose: Purpose;
  /** A home on another server carries the answer. */
  readonly is_relayed: boolean;
  /** Since an answer was last let through. */
  readonly answered_ago: number | null;
}

export interface Source {
  /** The home speaks with its answer, and is checked by the router once it has been left. */
  readonly standing: "Home" | "Authority" | "Former" | "Other";
  /** Since the last question to it, or the time of its last vouch. */
  readonly asked_ago: number | null;
  /** If the last question failed, how long after the first in a row that did. */
  readonly failing_for: number | null;
}

/**
 * A vouch is wanted `Soon` if the word may lapse while the request is under way. `Now`, without one the source is asked.
 * Of those that are due `One`, one is drawn and asked: a home holds all its users' checks through an outage, and no vouch
 * is fresh when they are answered.
 */
export type Due = "No" | "Soon" | "One" | "Now";

function termMs({ purpose, is_relayed, answered_ago }: Occasion, { standing, failing_for }: Source): number | null {
  const { alone, relayed } = TERM_MS;
  if (standing === "Home" || standing === "Authority") return null;
  if (purpose === "Upkeep" && (answered_ago ?? Infinity) < relayed) return null;
  if (purpose === "FirstCheck") return alone;
  if (purpose === "Check") return Math.min(Math.max(failing_for ?? relayed, alone), relayed);
  // After a handoff the users of all homes would call the former server at once.
  if (is_relayed) return standing === "Former" ? null : relayed;
  return alone;
}

export function dueOf(occasion: Occasion, source: Source): Due {
  const [term, ago] = [termMs(occasion, source), source.asked_ago ?? Infinity];
  if (term === null || ago < term / 2) return "No";
  if (ago < term) return "Soon";
  return occasion.is_relayed && ["FirstCheck", "Check"].includes(occasion.purpose) ? "One" : "Now";
}

/**
 * How long ago a vouch counts as a question, if it counts. One from far ahead would be good for as long as the witness's
 * clock is wrong.
 */
export function ageOfVouch(signedS: number, nowMs: number): number | null {
  const ageMs = nowMs - signedS * 1000;
  return Math.abs(ageMs) < TERM_MS.alone ? Math.max(ageMs, 0) : null;
}
