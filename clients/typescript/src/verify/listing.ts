import { check } from "../lie.js";
import { isChannel } from "../rules/channels.js";
import { hash } from "../rules/hashes.js";
import { checkUnderstood } from "../rules/later.js";
import { LAST_PATH, pathAfter, provenRows, type Row } from "../rules/map.js";
import type { MapValues } from "../rules/placed.js";
import { isWhole, strippedChannel, strippedRow } from "../rules/text.js";
import { headNamedBy, sameHead } from "../rules/tip.js";
import { u32, u64 } from "../wire/bcs.js";
import type { Head } from "../wire/entries.js";
import type { Frame } from "../wire/frames.js";
import type { Ask, MapName } from "../wire/requests.js";
import { Channel, type Hash, Invite, Member, type Roots } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Answer, verifyAnswers } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** Every row in a range of paths. `next` is where the next range starts, or null after the last. */
export type Listing<Name extends MapName> = Verified<
  Answer & {
    readonly head: Head;
    readonly roots: Roots;
    readonly rows: readonly Row<MapValues[Name]>[];
    readonly next: Hash | null;
  }
>;

export function verifyListing<Name extends MapName>(chain: Chain, ask: Ask, map: Name, frame: Frame): Listing<Name> {
  const { operation } = ask;
  check(frame.kind === "Listing" && operation.kind === "List", "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.statement);
  const { heads } = statement.value;
  const { header, roots, through, rows: proof } = frame;
  const head = headNamedBy(header);
  check(heads.length === 1 && sameHead(head, heads[0]) && head.stream === operation.stream, "Head");
  check(hash.state(roots) === header.state, "Link.Roots");
  check(proof.kind === map, "Shape");
  const range = { first: operation.from, last: through };
  const rows = rowsOf(proof, roots, range);
  check(rows && (map !== "Channels" || rows.every(([id]) => isChannel(id))), "Rows");
  for (const [, row] of rows) if (typeof row === "object" && "extensions" in row) checkUnderstood(row.extensions);
  check(rows.length > 0 || through === LAST_PATH, "Range");
  return verified({ statement, head, roots, rows: rows as Row<MapValues[Name]>[], next: pathAfter(through) });
}

function rowsOf(proof: Extract<Frame, { kind: "Listing" }>["rows"], roots: Roots, range: { first: Hash; last: Hash }) {
  switch (proof.kind) {
    case "Roster":
      return whole(provenRows(Member, proof.value, roots.roster, range, strippedRow));
    case "Bans":
      return provenRows(u64, proof.value, roots.bans, range);
    case "Invites":
      return provenRows(Invite, proof.value, roots.invites, range);
    case "Channels":
      return whole(provenRows(Channel, proof.value, roots.channels, range, strippedChannel));
    case "Timeouts":
      return provenRows(u32, proof.value, roots.timeouts, range);
  }
}

function whole<V extends Member | Channel>(rows: Row<V>[] | null): Row<V>[] | null {
  return rows?.every(([, row]) => isWhole(row.naming)) ? rows : null;
}
