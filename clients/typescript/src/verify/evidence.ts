import { check } from "../lie.js";
import { entryDigest } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { signatureHolds } from "../rules/keys.js";
import { positionIn } from "../rules/positions.js";
import { headNamedBy, sameHead } from "../rules/tip.js";
import { decode } from "../wire/bcs.js";
import type { Head } from "../wire/entries.js";
import { Evidence, type Precedents } from "../wire/evidence.js";
import type { Past } from "../wire/frames.js";
import type { Hash } from "../wire/state.js";
import { Chain } from "./chain.js";
import { contradicts, pastHolds } from "./past.js";
import { type VerifiedStatement, verifyKept, vouched } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** Where two histories were signed, and by which tenures. For two branches of the chain, `position` is the index
 * of the records in which they part. */
export type Finding = Verified<{
  readonly stream: Hash;
  readonly position: bigint;
  readonly tenures: readonly [number, number];
}>;

/** Checks encoded evidence of a fork. It needs no server. */
export function verifyEvidence(encoded: Uint8Array): Finding {
  const evidence = decode(Evidence, encoded);
  const chain = Chain.verify(evidence.group, evidence.records);
  if (evidence.kind === "Branches") {
    const { group, records, current } = chain;
    const [first, second] = [evidence.first, evidence.second].map((record) => chain.followedBy([record])?.last);
    check(first && second, "Signature");
    check(first !== second && evidence.first.kind !== "Loss" && evidence.second.kind !== "Loss", "NoConflict");
    return verified({
      stream: group,
      position: BigInt(records.length),
      tenures: [current.number, current.number] as const,
    });
  }
  if (evidence.kind !== "BeyondSeal") {
    const [first, second] = [verifyKept(chain, evidence.first), verifyKept(chain, evidence.second)];
    const head = contradicted(first, second, evidence);
    // Across a loss, an index is used again with nobody at fault.
    const [one, other] = [chain.tenures[first.value.tenure], chain.tenures[second.value.tenure]];
    check(head && one && one.loss === other?.loss, "NoConflict");
    return verified({
      stream: head.stream,
      position: positionIn([], one, head.position),
      tenures: [first.value.tenure, second.value.tenure] as const,
    });
  }
  const statement = verifyKept(chain, evidence.statement);
  const { tenure } = statement.value;
  const { stream, entry } = evidence.seal;
  const seal = entry.content;
  check(seal.kind === "Seal", "NoConflict");
  const digest = entryDigest(chain.group, stream, entry);
  check(
    entry.author === chain.tenures[tenure]?.key && signatureHolds(entry.author, digest, entry.signature),
    "Signature",
  );
  const head = vouched(statement).find((beyond) => beyond.stream === stream && beyond.position > seal.position);
  check(head, "NoConflict");
  const position = positionIn([], chain.tenures[tenure] ?? chain.current, head.position);
  return verified({ stream, position, tenures: [tenure, tenure] as const });
}

/** The secret of an ask that is made after `precedents`. */
export function secretOf(precedents: Precedents): string {
  return hash.precedents(precedents).slice(0, 32);
}

function contradicted(first: VerifiedStatement, second: VerifiedStatement, evidence: Evidence): Head | undefined {
  if (evidence.kind === "OtherPast") return leftOut(first, second, evidence.past);
  if (evidence.kind !== "Rollback") return rivalled(first, second);
  const [{ ask, precedents }, { request, tenure, heads }] = [evidence, second.value];
  const isLater =
    precedents.signatures.includes(first.signature) &&
    hash.nonce(secretOf(precedents)).startsWith(ask.nonce) &&
    request === hash.ask(ask) &&
    tenure === first.value.tenure;
  const isCut = (old: Head) => heads.some(({ stream, position }) => stream === old.stream && position < old.position);
  return vouched(first).find((old) => isLater && isCut(old));
}

function rivalled(first: VerifiedStatement, second: VerifiedStatement): Head | undefined {
  const rivals = vouched(second);
  return vouched(first).find(({ stream, position, id }) =>
    rivals.some((rival) => rival.stream === stream && rival.position === position && rival.id !== id),
  );
}

function leftOut(first: VerifiedStatement, second: VerifiedStatement, past: Past): Head | undefined {
  const named = headNamedBy(past.header);
  const isProven = second.value.heads.some((head) => sameHead(head, named)) && pastHolds(past);
  return vouched(first).find((head) => isProven && contradicts(past, head));
}
