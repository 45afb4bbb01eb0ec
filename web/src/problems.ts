import { Declined, Forked, Full, LostRemovals, OutcomeUnknown, type Refusal, Refused, Unreachable } from "guildhall";
import { banner, button, byId, inOrder } from "./dom.js";
import { loadKey } from "./keyring.js";
import { lieIn } from "./retry.js";

const OUTAGE = "No server could answer for this group. Try again in a moment.";
const REFUSALS: Partial<Record<Refusal, string>> = {
  InviteInvalid: "This invite has expired, is used up or was revoked, or is closed to you for now. Ask for a new one.",
  WrongKey: "The key in this browser has been replaced. Restore from your recovery phrase to go on.",
  PassInvalid: "This pass is used, has expired, or is for another key than this browser's. Ask for a new one.",
  TimedOut: "A moderator has timed you out.",
  Banned: "You are banned from this group.",
  NoAccess: "You are not a member here. Unless you are banned, an invite lets you in.",
};

/** Whether one of the servers that were tried in vain answered with this kind of problem. */
export function isSaid(error: unknown, kind: string): boolean {
  return (
    error instanceof Unreachable &&
    error.errors.some(({ cause }) => cause instanceof Declined && cause.problem.kind === kind)
  );
}

export function explain(error: unknown): string {
  const refusal = error instanceof Refused && REFUSALS[error.refusal];
  if (refusal) return refusal;
  if (error instanceof Declined && error.problem.kind === "Full") {
    return "This server is full, and takes no more accounts. Ask its operator for more room.";
  }
  if (error instanceof OutcomeUnknown)
    return `No receipt came, so that may or may not be saved. ${explain(error.cause)}`;
  if (error instanceof LostRemovals)
    return "The server has lost a ban or a kick of yours, or the end of an invite. Send that again, or dismiss it, first.";
  if (error instanceof Full) {
    return "The server is full. Members can still read, leave and delete. Ask its operator for more room.";
  }
  const says = (kind: string) => isSaid(error, kind);
  if (says("Full")) return "Your home says that the group's server is full. Ask its operator for more room.";
  if (says("Stopped")) return "Your home says that the group is stopped. Ask the operator of its server.";
  if (error instanceof Declined && error.problem.kind === "BadToken")
    return "That token is not valid. It may have expired, or be used up.";
  if (needsToken(error))
    return `This server does not let you register. Ask its operator for a token, or to allow your key: ${loadKey().public}`;
  const lie = lieIn(error);
  if (lie) return `A server's answer failed the check “${lie.failure}”, and was thrown away.`;
  if (error instanceof Unreachable) return OUTAGE;
  // It may quote an operator.
  const text = inOrder(error instanceof Error ? error.message : String(error));
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}

/** The same for what holds the outbox up, which tries again by itself. */
export function explainWait(problem: unknown): string {
  const words = explain(problem instanceof OutcomeUnknown ? problem.cause : problem);
  return `${words === OUTAGE ? "No receipt has come yet." : words} The page keeps trying.`;
}

export function needsToken(error: unknown): boolean {
  return error instanceof Declined && error.problem.kind === "NotAllowed";
}

export function showProblem(error: unknown, ...more: (Node | string)[]): void {
  const evidence = error instanceof Forked && error.evidence;
  const save = evidence ? button("link", () => download(evidence), "Save the evidence") : "";
  byId("problem").replaceChildren(banner(explain(error), save && " ", save, ...more));
}

/** Runs a write for the buttons in `controls`, which take no other press unless it fails. */
export async function once(controls: HTMLElement, write: () => Promise<unknown>): Promise<void> {
  controls.inert = true;
  try {
    await write();
  } catch (error) {
    controls.inert = false;
    showProblem(error);
  }
}

export function clearProblem(): void {
  byId("problem").replaceChildren();
}

function download(evidence: Uint8Array): void {
  const href = URL.createObjectURL(new Blob([new Uint8Array(evidence)]));
  Object.assign(document.createElement("a"), { href, download: "fork.evidence" }).click();
}
