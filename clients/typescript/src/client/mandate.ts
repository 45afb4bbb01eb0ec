// What the owner holds a handoff's source to. The target takes no copy that lacks one of these commits.

import { isChannel } from "../rules/channels.js";
import { LIMITS } from "../rules/limits.js";
import { headersIn, verifyHeads, vouched } from "../verify/statement.js";
import { encode } from "../wire/bcs.js";
import { Statement } from "../wire/frames.js";
import type { Hint } from "../wire/records.js";
import type { MandateTerms } from "../wire/requests.js";
import { type Hash, type Signed, signed, ZERO } from "../wire/state.js";
import type { User } from "./directory.js";
import type { Held } from "./receipts.js";
import { meant } from "./record/item.js";
import { heldIn } from "./saved.js";
import type { GroupParts } from "./session.js";
import { never } from "./timing.js";

const HEAD_BYTES = 72;
/** For this long after a stream had a member or a commit, its authority cannot have erased it. */
const KEPT_S = LIMITS.deadlineS - 60;

/** Terms that name the user's home and `homes`, and no head. */
export function bareTerms({ homeHint }: User, homes: readonly Hint[]): MandateTerms {
  const all = [...(homeHint ? [homeHint] : []), ...homes.filter(({ server }) => server !== homeHint?.server)];
  return { heads: [], homes: all.slice(0, LIMITS.mandateHomes), statements: [] };
}

/**
 * No handoff was ordered, since its copy would lack these circles of the owner's if the authority is lying. If she has
 * left them or was put out, give them as `without`.
 */
export class CirclesMissing extends Error {
  override readonly name = "CirclesMissing";

  constructor(readonly circles: readonly Hash[]) {
    super(
      `nothing was handed off: the server no longer shows ${circles.length} of your circles, and you have not left them from here`,
    );
  }
}

/** The circles that `held` has and `present` lacks, unless the user's own leave is the last that is known of one. */
function missingCircles({ requester }: GroupParts, held: readonly Held[], present: Statement): Hash[] {
  const leaves = requester.record.all().filter((it) => meant(it)?.kind === "Leave");
  const isLeft = ({ stream, position }: Held) =>
    leaves.some(
      (it) =>
        it.stream === stream && it.landings.some((at) => requester.losses.indexOf(stream, at.position) >= position),
    );
  const shown = new Set(present.heads.map(({ stream }) => stream));
  return [
    ...new Set(
      held.filter((it) => !isChannel(it.stream) && !shown.has(it.stream) && !isLeft(it)).map(({ stream }) => stream),
    ),
  ];
}

/** Adds the present heads, and all that `tenure` has signed for the user. Seals vouch for earlier tenures' heads. */
export async function pinned(
  parts: GroupParts,
  terms: MandateTerms,
  tenure: number,
  mayLack: (circle: Hash) => boolean,
): Promise<MandateTerms> {
  const { requester, reader, directory } = parts;
  const { value, hangUp } = await requester.ask({ kind: "Heads" }, verifyHeads, { signal: never() });
  hangUp();
  const { heads, receipts } = heldIn(reader.saved());
  const newestFirst = receipts.toSorted((a, b) => (b.statement?.value.time ?? 0) - (a.statement?.value.time ?? 0));
  // One that only bars its position was never signed.
  const held = [...heads, ...newestFirst].filter((head) => head.tenure === tenure && head.id !== ZERO);
  const missing = missingCircles(parts, held, value.answer.statement.value).filter((it) => !mayLack(it));
  if (missing.length > 0) throw new CirclesMissing(missing);

  const [statements, covered] = [[] as Signed<Statement>[], new Set<Hash>()];
  let room = LIMITS.mandateHeads * HEAD_BYTES;
  for (const { stream, statement } of [{ stream: directory.group, statement: value.answer.statement }, ...held]) {
    if (statement?.value.tenure !== tenure || covered.has(stream)) continue;
    const [kept, { length }] = [keptAt(statement.value, requester.time.guess()), encode(signed(Statement), statement)];
    if (!kept.includes(stream) || length > room) continue;
    room -= length;
    for (const each of kept) covered.add(each);
    if (statements.push(statement) === LIMITS.mandateStatements) break;
  }
  const proven = new Set(statements.flatMap(vouched).map(({ id }) => id));
  return { ...terms, statements, heads: held.filter(({ id }) => !proven.has(id)).slice(0, room / HEAD_BYTES) };
}

/** The streams that the signer cannot have erased by `now`. The time of a tail's frame shows no such thing. */
function keptAt(statement: Statement, now: number): Hash[] {
  const { heads, request, tenure, time } = statement;
  const shown = request ? heads.map(({ stream }) => ({ stream, time })) : [];
  const written = headersIn(statement).filter((it) => it.tenure === tenure);
  return [...shown, ...written].filter((it) => now <= it.time + KEPT_S).map(({ stream }) => stream);
}
