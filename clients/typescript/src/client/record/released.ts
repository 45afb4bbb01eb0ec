// The two lists that release 0.5.0 saved in place of the record.

import { authorHash } from "../../rules/entry.js";
import { type Infer, list, struct, u32, u64 } from "../../wire/bcs.js";
import { Addressed } from "../../wire/entries.js";
import { Hash } from "../../wire/state.js";
import { type Landing, releasedFields, UNLANDED, withLanding } from "./item.js";
import { kindOf } from "./kinds.js";
import { noteReceipt } from "./notes.js";
import { type SavedRecord, WriteRecord } from "./record.js";

/** One of the user's last commits. Once an outbox's item was sent, only this had its content. */
const Own = struct({ record: Hash, position: u64, time: u32, addressed: Addressed, bytes: u32 });
export const ReleasedLists = struct({ own: list(Own), outbox: list(struct(releasedFields)) });

function landingOf({ record, position, time, addressed }: Infer<typeof Own>): Landing {
  return { position, time, stream: addressed.stream, record };
}

export function recordOf({ own, outbox }: Infer<typeof ReleasedLists>): SavedRecord {
  const [record, commits] = [new WriteRecord(), new Map(own.map((it) => [authorHash(it.addressed.entry), it]))];
  for (const item of outbox) {
    const [{ status, stream }, commit] = [item, commits.get(item.authorHash)];
    const addressed = status.kind === "Discarded" ? null : (item.addressed ?? commit?.addressed ?? null);
    let landings: readonly Landing[] = commit ? [landingOf(commit)] : [];
    if (status.kind === "Sent")
      landings = withLanding(landings, {
        position: status.position,
        time: commit?.time ?? item.lastDeadline,
        stream,
        record: status.record,
      });
    const unanswered = item.addressed?.entry.deadline ? item.since : null;
    const kind = addressed ? kindOf(addressed.entry.content) : "Message";
    record.push({ ...item, ...UNLANDED, isPlain: false, kind, addressed, landings, unanswered });
  }
  for (const commit of own) noteReceipt(record, commit.addressed, landingOf(commit));
  return record.saved();
}
