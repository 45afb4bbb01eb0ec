import {
  Declined,
  Forked,
  Full,
  Incompatible,
  OutcomeUnknown,
  type Refusal,
  Refused,
  Stopped,
  Unreachable,
} from "guildhall";
import { banner, button, byId } from "./dom.js";
import { loadKey } from "./keyring.js";
import { lieIn } from "./retry.js";

const REFUSALS: Partial<Record<Refusal, string>> = {
  InviteInvalid:
    "This invite has expired, is used up or was revoked, or its circle has banned you or is holding it back. Ask for a new one.",
  WrongKey: "The key in this browser has been replaced. Restore from your recovery phrase to go on.",
  Banned: "You are banned from this group.",
  NoAccess: "You are not a member here. To come in, you need an invite.",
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
  const unsigned = error instanceof OutcomeUnknown ? error.cause : error;
  if (unsigned instanceof Full) {
    return "The server is full. Members can still read, leave and delete. Ask its operator for more room.";
  }
  const says = (kind: string) => isSaid(unsigned, kind);
  const doubt = error instanceof OutcomeUnknown ? "No receipt came, so that may or may not be saved. " : "";
  if (says("Full")) return `${doubt}Your home says that the group's server is full. Ask its operator for more room.`;
  if (says("Stopped")) return `${doubt}Your home says that the group is stopped. Ask the operator of its server.`;
  // Only waiting helps with an outage. Any other cause has a step of its own.
  if (error instanceof OutcomeUnknown) {
    return unsigned instanceof Stopped || unsigned instanceof Incompatible ? doubt + explain(unsigned) : doubt.trim();
  }
  if (error instanceof Declined && error.problem.kind === "NotAllowed") {
    return `This server does not let you register. Ask its operator to allow your key: ${loadKey().public}`;
  }
  const lie = lieIn(error);
  if (lie) return `A server's answer failed the check “${lie.failure}”, and was thrown away.`;
  if (error instanceof Unreachable) return "No server could answer for this group. Try again in a moment.";
  const text = error instanceof Error ? error.message : String(error);
  return `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;
}

export function showProblem(error: unknown): void {
  const evidence = error instanceof Forked && error.evidence;
  const save = evidence ? button("link", () => download(evidence), "Save the evidence") : "";
  byId("problem").replaceChildren(banner(explain(error), save && " ", save));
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
