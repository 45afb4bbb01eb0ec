import { Lie, Outdated } from "../lie.js";
import { Crowded } from "../net/transport.js";
import type { Failure } from "../routing/step.js";
import type { Addressed } from "../wire/entries.js";
import type { Block, Problem, Quota, Refusal } from "../wire/frames.js";
import { WIRE_VERSION } from "../wire/state.js";

/** No server gave a true answer in time. `errors` says what each address did, with any `Lie` as its cause. */
export class Unreachable extends AggregateError {
  override readonly name = "Unreachable";

  constructor(errors: readonly Error[]) {
    super(
      errors,
      `no server gave a true answer: ${errors.map((error) => error.message).join("; ") || "no address to call"}`,
    );
  }
}

/** One of an `Unreachable`'s `errors`. Unless the server `wasHeard`, it may have taken no connection. */
export class CallFailed extends Error {
  constructor(
    address: string,
    cause: unknown,
    readonly wasHeard = true,
  ) {
    super(`${address}: ${cause instanceof Error ? cause.message : cause}`, { cause });
  }
}

/** A server knows less of the chain than the user's invite or their own copy. */
export class Behind extends Error {
  constructor() {
    super("its chain is older than the one asked for");
  }
}

const BY_RULE: Partial<Record<Refusal, string>> = {
  ReadOnly: "only moderators can post here",
  SlowMode: "slow mode is on here, so wait before you post again",
  NoCircles: "only moderators can make circles in this group",
  Guarded:
    "only the owner can set the retention, purge over 1,024 positions at once, purge over 1,024 a day that are " +
    "older than 7 days or by members who are, remove or time out over 32 such members a day, or remove the owner " +
    "of a circle that you are in",
  InvitePaused: "the invite is paused; try again later, or ask a moderator",
  InviteBusy: "the invite has admitted all that it may for now; try again in a minute",
  NeedsPhrase: "this takes the owner's recovery phrase; restore this device from the phrase, and give it",
  Later: "the group's authority refused, for a reason that this program does not know; upgrade it to see that",
  Archived: "the channel is archived",
  Inherited:
    "a moderator removed this circle's owner, so for 30 days nobody can set its retention, purge over 1,024 positions " +
    "at once, or purge what is older than 7 days",
  Locked: "the group is locked down, so only its moderators can post, invite or add anything",
  TimedOut: "a moderator has timed you out; you can still read, retract and leave until it ends",
  PassInvalid: "the pass is not valid: it is for another key, is used, has expired, or ends over 30 days from now",
  NoPreview: "the link works, but the group's owner shows nothing before a join",
  Withdrawn: "the entry was withdrawn when a block or a quota had turned it away; sign it again",
  GroupClosed: "the group's owner has closed it; members can still read it, retract what they wrote, and leave",
};

/** The authority signed a no. An entry that met this is never committed. */
export class Refused extends Error {
  override readonly name = "Refused";

  constructor(readonly refusal: Refusal) {
    super(BY_RULE[refusal] ?? `the group's authority refused: ${refusal}`);
  }
}

/** The user is not in the group. That is no verdict on an entry, which could land if they joined before its deadline. */
export class NotMember extends Error {
  override readonly name = "NotMember";

  constructor() {
    super("you are not a member of this group; to come in, you need an invite to it");
  }
}

/** Nothing was sent, since whoever a removal in `Group.lost()` shut out could read it. */
export class LostRemovals extends Error {
  override readonly name = "LostRemovals";

  constructor() {
    super("a declared loss has undone a ban, kick or revocation of yours; repeat or dismiss your lost commits first");
  }
}

/** The error for what `submit` said of `entry`. It is `Refused` only if the entry has not landed and never will. */
export function errorForEntry(entry: Addressed, refusal: Refusal): Refused | NotMember | OutcomeUnknown {
  if (refusal === "NotMember") return new NotMember();
  const refused = new Refused(refusal);
  return refusal === "DeadlinePassed" || refusal === "Unsettled" ? new OutcomeUnknown([entry], refused) : refused;
}

/** A server's own, unsigned no. */
export class Declined extends Error {
  override readonly name: string = "Declined";

  constructor(readonly problem: Problem) {
    super(
      `the server declined: ${problem.kind}${problem.kind === "BadRequest" ? ` ${JSON.stringify(problem.value.slice(0, 200))}` : ""}`,
    );
  }
}

const BLOCKED: Record<Block["what"], string> = {
  Group: "blocked this group, which its owner can hand to another server",
  DeletedGroup: "deleted this group",
  User: "blocked your key",
  Key: "heard that your key is replaced; restore it from your phrase, or replace it if you never have",
};

/** The server's operator has blocked the group or the user, or deleted the group. The `reason` is their own text. */
export class Blocked extends Declined {
  override readonly name = "Blocked";

  constructor(readonly block: Block) {
    super({ kind: "Blocked", value: block });
    const reason = block.reason && `, and says ${JSON.stringify(block.reason.slice(0, 200))}`;
    this.message = `the server's operator has ${BLOCKED[block.what]}${reason}`;
  }
}

function describeQuota(quota: Quota): string {
  switch (quota.kind) {
    case "Bytes":
      return `you have written all that you may in this group, and have room in ${quota.retry_after_s} s`;
    case "Length":
      return `you may write at most ${quota.bytes_max} bytes at once in this group`;
    case "Circles":
      return `you own as many circles as you may in this group, which is ${quota.most}`;
    case "Registrations":
      return `your address has registered too often, and may again in ${quota.retry_after_s} s`;
  }
}

/** The user, or their address, has used up a quota of the server's. */
export class OverQuota extends Declined {
  override readonly name = "OverQuota";

  constructor(readonly quota: Quota) {
    super({ kind: "OverQuota", value: quota });
    this.message = describeQuota(quota);
  }
}

/** The server runs a release that this one cannot talk to. `version` is its wire version. */
export class Incompatible extends Error {
  override readonly name = "Incompatible";

  constructor(readonly version: number) {
    super(
      `the server speaks wire version ${version}, and this program version ${WIRE_VERSION}; ` +
        (version < WIRE_VERSION ? "its operator must upgrade it" : "upgrade this program, or reload this page"),
    );
  }
}

/** Every release begins its answer to another wire version with this sentence. */
const MISMATCH = /^format version (\d{1,3}) is not supported; this release speaks version (?!\1\b)(\d{1,3})(;|$)/;

export function errorOf(problem: Problem): Declined | Incompatible {
  if (problem.kind === "Blocked") return new Blocked(problem.value);
  if (problem.kind === "OverQuota") return new OverQuota(problem.value);
  const version = problem.kind === "BadRequest" && MISMATCH.exec(problem.value)?.[2];
  return version ? new Incompatible(Number(version)) : new Declined(problem);
}

/** The server takes nothing that only adds. Reads, removals and purges go on. */
export class Full extends Error {
  override readonly name = "Full";

  constructor() {
    super("the server is full; ask its operator for more room");
  }
}

/** The authority was restored from a backup or lost two disks, and holds the group rather than fork it. */
export class Stopped extends Error {
  override readonly name = "Stopped";

  constructor() {
    super(
      "the group is stopped: its authority was restored from a backup or lost two disks, or its chain has a rival " +
        "branch, so trying again will not help until it is reopened or settled; ask its operator or its owner",
    );
  }
}

/** The entries may have been saved. Submit them again: they land once. After their deadline, read the stream. */
export class OutcomeUnknown extends Error {
  override readonly name = "OutcomeUnknown";

  constructor(
    readonly entries: readonly Addressed[],
    cause: Error,
  ) {
    super("the write may or may not have been saved", { cause });
  }
}

/** A call of several steps met its `cause` after one had taken effect. */
export class PartlyDone extends Error {
  override readonly name = "PartlyDone";

  constructor(cause: Error) {
    super(`only a part was done: ${cause.message}`, { cause });
  }
}

/** The authority told two histories. If it signed both, `evidence` proves that to `verifyEvidence`. */
export class Forked extends Error {
  override readonly name = "Forked";

  constructor(readonly evidence: Uint8Array | null) {
    super("the group has been shown with two different histories; tell its owner");
  }
}

/** A server is on a rival branch of the chain. Only an authority that signed both has lied, as `evidence` proves. There
 * is none if a declared loss raced another record. */
export class OtherBranch extends Error {
  override readonly name = "OtherBranch";

  constructor(readonly evidence: Uint8Array | null) {
    const cause = evidence
      ? "an authority signed two branches of the group's chain"
      : "the group's chain has two branches";
    super(`${cause}, and the server is on the other; ask for a new link`);
  }
}

/** A tail is too far behind what a spot check showed, though its server has said nothing false. */
export class Late extends Error {
  override readonly name = "Late";

  constructor() {
    super("the server was too slow with the group's commits");
  }
}

/** A tail stood still, short of what a spot check showed, and its server did not say that it was late. */
export class Withheld extends Error {
  override readonly name = "Withheld";

  constructor() {
    super("the server held back commits that the group's authority had signed");
  }
}

/** What lies behind the `errors` of an `Unreachable`. */
export function causes(errors: readonly Error[]): unknown[] {
  return errors.map(({ cause }) => cause);
}

export function isDeclined(cause: unknown, kind: Problem["kind"]): boolean {
  return cause instanceof Declined && cause.problem.kind === kind;
}

/** What the router is told of a call whose replicas all failed, or whose answer was thrown away. */
export function failureOf(errors: readonly Error[]): Failure {
  const [cause] = causes(errors);
  const isFalse = (it: unknown) =>
    [Lie, Withheld, OtherBranch].some((kind) => it instanceof kind) ||
    (it instanceof Refused && it.refusal === "WrongHome");
  if (causes(errors).some(isFalse)) return "Lied";
  if (cause instanceof Declined && cause.problem.kind === "Busy") return { Busy: cause.problem.retry_after_ms };
  if (causes(errors).some((it) => it instanceof Crowded)) return "Crowded";
  if (cause instanceof Behind || cause instanceof Late || isDeclined(cause, "UnknownGroup")) return "Behind";
  if (causes(errors).some((it) => it instanceof Outdated)) return "Declined";
  if (cause instanceof Incompatible || (cause instanceof Declined && !isDeclined(cause, "Unavailable")))
    return "Declined";
  return errors.some((error) => error instanceof CallFailed && error.wasHeard) ? "Unavailable" : "Unreachable";
}

/** What the application is told of a request that met `errors`. Only the `believed` can speak for the authority. */
export function errorFor(errors: readonly Error[], believed: readonly Error[] = []): Error {
  if (causes(believed).some((cause) => isDeclined(cause, "Stopped"))) return new Stopped();
  if (causes(believed).some((cause) => isDeclined(cause, "Full"))) return new Full();
  const byPolicy = causes(believed).find((cause) => cause instanceof Blocked || cause instanceof OverQuota);
  if (causes(believed).some((it) => it instanceof Outdated) || causes(errors).some(isOutdated)) return new Outdated();
  return byPolicy ?? incompatibility(errors) ?? new Unreachable(errors);
}

export function isOutdated(cause: unknown): cause is Outdated {
  return cause instanceof Outdated && cause.isCertain;
}

/** The version error among `errors`, unless some server might yet help. */
export function incompatibility(errors: readonly Error[]): Incompatible | undefined {
  const helpful = causes(errors).filter((cause) => !isDeclined(cause, "UnknownGroup"));
  return helpful.every((cause) => cause instanceof Incompatible) ? helpful.at(-1) : undefined;
}
