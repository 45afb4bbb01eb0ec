// Finding out for sure that a write which a block or a quota has turned away is not saved.

import { Lie } from "../lie.js";
import type { Addressed } from "../wire/entries.js";
import { Refused } from "./errors.js";
import { noteRefusal } from "./record/notes.js";
import type { Requester } from "./requester.js";
import { never } from "./timing.js";

/** Says whether the authority has signed that none of `entries` is or will be committed. */
export async function withdraw(requester: Requester, entries: readonly Addressed[]): Promise<boolean> {
  if (entries.length === 0 || entries.some(({ entry }) => entry.author !== requester.userKey)) return false;
  const unexpected = (): never => {
    throw new Lie("Shape");
  };
  const error = await requester
    .ask({ kind: "Withdraw", value: entries }, unexpected, { signal: never() })
    .catch((error: unknown) => error);
  if (!(error instanceof Refused && error.refusal === "Withdrawn")) return false;
  for (const own of entries) noteRefusal(requester.record, own, "Withdrawn");
  return true;
}
