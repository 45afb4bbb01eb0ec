import { check } from "../lie.js";
import { authorHash, classOf, entryHash } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { signedBy } from "../rules/keys.js";
import { checkUnderstood, knownVerdicts, laterInStatement } from "../rules/later.js";
import type { WithPositions } from "../rules/placed.js";
import { firstPosition, withinLoss } from "../rules/positions.js";
import { headNamedBy } from "../rules/tip.js";
import type { Head, Header } from "../wire/entries.js";
import { type Frame, type Overload, type Refusal, refusalOf, type Statement, type Verdict } from "../wire/frames.js";
import type { Index } from "../wire/numbers.js";
import type { Ask, Operation, Submit } from "../wire/requests.js";
import { type Hash, type Signed, ZERO } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Verified, verified } from "./verified.js";

export type VerifiedStatement = Verified<Signed<Statement>>;

/** Every verified answer carries the statement that it rests on. */
export interface Answer {
  readonly statement: VerifiedStatement;
}

/** The authority's signed word that an entry is saved, and where. Its `position` is the commit's, and no index. */
export type Receipt = Verified<WithPositions<Head> & { readonly index: Index }>;

export function verifySigned(chain: Chain, statement: Signed<Statement>, digest = hash.statement): VerifiedStatement {
  const tenure = chain.tenures[statement.value.tenure];
  check(tenure, "Tenure");
  check(statement.value.group === chain.group && signedBy(tenure.key, digest, statement), "Signature");
  return verified(statement);
}

/** The same for one that was kept, which an earlier release may have signed. */
export function verifyKept(chain: Chain, statement: Signed<Statement>): VerifiedStatement {
  const key = chain.tenures[statement.value.tenure]?.key;
  const isFlat = key && statement.value.heads.length > 1 && signedBy(key, hash.flatStatement, statement);
  return verifySigned(chain, statement, isFlat ? hash.flatStatement : hash.statement);
}

export function verifyAnswers(chain: Chain, request: Hash, claimed: Signed<Statement>): VerifiedStatement {
  check(claimed.value.tenure === chain.current.number, "Tenure");
  const statement = verifySigned(chain, claimed);
  check(statement.value.request === request, "OtherRequest");
  checkUnderstood(laterInStatement(statement.value));
  return statement;
}

/** For how many seconds the authority's word that it is overloaded counts. */
const OVERLOAD_TERM_S = 5;

/** Whether the current tenure has said, at about the time `now`, that it is overloaded. */
export function isOverloaded(chain: Chain, { tenure, time, signature }: Overload, now: number): boolean {
  const value: Statement = {
    group: chain.group,
    tenure,
    time,
    request: null,
    heads: [],
    verdicts: [{ kind: "Overloaded" }],
  };
  const isFresh = tenure === chain.current.number && Math.abs(time - now) <= OVERLOAD_TERM_S;
  return isFresh && signedBy(chain.current.key, hash.statement, { value, signature });
}

/** Whether `frame` is the statement of a snapshot that had no room, after a join of `ask` that took effect. */
export function isJoinedAlone(chain: Chain, ask: Ask, frame: Frame): boolean {
  if (frame.kind !== "Verdicts" || !frame.value.value.verdicts.some(({ kind }) => kind === "Joined")) return false;
  verifyAnswers(chain, hash.ask(ask), frame.value);
  return true;
}

/** A statement's verdicts on a request's entries, and for each, what jumps add to the position of its commit. */
export function offsetVerdicts(statement: Signed<Statement>): {
  verdicts: readonly Verdict[];
  offsets: readonly bigint[];
} {
  const verdicts = knownVerdicts(statement);
  const last = verdicts.at(-1);
  if (last?.kind === "Offsets") return { verdicts: verdicts.slice(0, -1), offsets: last.value };
  return { verdicts, offsets: verdicts.map(() => 0n) };
}

/** What `statement` says that jumps add to the position of the commit `id`, if it is a receipt for that. Otherwise 0. */
export function offsetOf(statement: Signed<Statement>, id: Hash): bigint {
  const { verdicts, offsets } = offsetVerdicts(statement);
  return offsets[verdicts.findIndex((it) => it.kind === "Committed" && headNamedBy(it.value).id === id)] ?? 0n;
}

export function verifyReceipts(
  chain: Chain,
  submit: Submit,
  frame: Frame,
): Verified<Answer & { results: (Receipt | Refusal)[] }> {
  check(frame.kind === "Verdicts", "Shape");
  const statement = verifyAnswers(chain, hash.submit(submit), frame.value);
  const { verdicts, offsets } = offsetVerdicts(statement);
  check(verdicts.length === submit.entries.length && offsets.length === verdicts.length, "Shape");
  const results = submit.entries.map((sent, index) => {
    const verdict = verdicts[index];
    if (verdict?.kind === "Refused") return refusalOf(verdict.value);
    check(verdict?.kind === "Committed", "Shape");
    const header = verdict.value;
    check(header.stream === sent.stream && header.entry === entryHash(chain.group, sent), "Receipt");
    // A withheld slot can name any entry hash. These say what it counts as, and who may retract it.
    check(header.class === classOf(sent.entry.content) && header.author === authorHash(sent.entry), "Receipt");
    check(!isBlank(header) || sent.entry.content.kind === "Decline", "Receipt");
    const tenure = chain.tenures[header.tenure];
    const within = BigInt(header.position) + (offsets[index] ?? 0n);
    check(tenure && withinLoss(within) === within, "Receipt");
    return verified({ ...headNamedBy(header), position: firstPosition(tenure) + within, index: header.position });
  });
  return verified({ statement, results });
}

/** An answer that has one verdict, and no heads. */
export function soleVerdict(chain: Chain, ask: Ask, frame: Frame): Answer & { verdict: Verdict | undefined } {
  check(frame.kind === "Verdicts", "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.value);
  const [{ heads }, verdicts] = [statement.value, knownVerdicts(statement)];
  check(heads.length === 0 && verdicts.length === 1, "Shape");
  return { statement, verdict: verdicts[0] };
}

/** The one verdict on a whole `Ask`. */
export function verifyVerdict(
  chain: Chain,
  ask: Ask,
  frame: Frame,
): Verified<Answer & { verdict: Extract<Verdict, { kind: "Refused" | "Handoff" }> }> {
  const { statement, verdict } = soleVerdict(chain, ask, frame);
  check(verdict?.kind === "Refused" || verdict?.kind === "Handoff", "Shape");
  return verified({ statement, verdict });
}

/** The answer to a spot check. Its statement's heads are those of all the user's streams. */
export function verifyHeads(chain: Chain, ask: Ask, frame: Frame): Verified<Answer> {
  check(frame.kind === "Verdicts", "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.value);
  check(knownVerdicts(statement).length === 0, "Shape");
  return verified({ statement });
}

/** The spot check of a reader who holds `heads`, in any order, and follows `channels`. */
export function checkOf(heads: readonly Head[], channels: readonly Hash[] = []): Extract<Operation, { kind: "Check" }> {
  return { kind: "Check", held: hash.heldHeads(heads.map(({ id }) => id).sort()), channels: channels.toSorted() };
}

/** The authority's `heads` are the `held` ones that the check named, if it says that they are current. */
export function verifyCheck(
  chain: Chain,
  ask: Ask,
  held: readonly Head[],
  frame: Frame,
): Verified<Answer & { heads: readonly Head[] }> {
  check(frame.kind === "Verdicts", "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.value);
  const [{ heads }, verdicts, { operation }] = [statement.value, knownVerdicts(statement), ask];
  if (verdicts.length === 0) return verified({ statement, heads });
  check(heads.length === 0 && verdicts.length === 1 && verdicts[0]?.kind === "Current", "Shape");
  check(operation.kind === "Check" && operation.held === checkOf(held).held, "Shape");
  return verified({ statement, heads: held });
}

/** A decline's author is outside the circle, so its header lacks all that follows from other commits. */
function isBlank({ state }: Header): boolean {
  return state === ZERO;
}

/** Those of a statement's receipts that name a commit. */
export function headersIn({ verdicts }: Statement): Header[] {
  return verdicts.flatMap((it) => (it.kind === "Committed" && !isBlank(it.value) ? [it.value] : []));
}

/** The heads that a statement vouches for. */
export function vouched({ value }: Signed<Statement>): Head[] {
  return [...value.heads, ...headersIn(value).map((header) => headNamedBy(header))];
}
