// Finds what later releases have put in a value.

import { Outdated } from "../lie.js";
import type { Content, Entry } from "../wire/entries.js";
import { type Extension, isCritical } from "../wire/extensions.js";
import type { Frame, Statement, Verdict } from "../wire/frames.js";
import type { ChainRecord } from "../wire/records.js";

/** Throws `Outdated` if any must be understood. Only for what has been found signed. */
export function checkUnderstood(parts: readonly Extension[] = []): void {
  if (parts.some(isCritical)) throw new Outdated();
}

function laterKind(content: Content): Extension | null {
  const kind = content.kind === "Set" ? content.value : content;
  return kind.kind === "Later" ? kind.value : null;
}

export function laterInEntry(entry: Entry | null): readonly Extension[] {
  const [kind, fields] = [entry && laterKind(entry.content), entry?.annex.extensions ?? []];
  return kind ? [kind, ...fields] : fields;
}

export function laterInStatement({ verdicts, extensions = [] }: Statement): readonly Extension[] {
  return [...extensions, ...verdicts.flatMap((it) => (it.kind === "Later" ? [it.value] : []))];
}

/** The frame's kind, if that is of a later release. */
export function laterInFrame(frame: Frame): Extension | null {
  const kind = frame.kind === "Status" ? frame.value : frame;
  return kind.kind === "Later" ? kind.value : null;
}

/** A statement's verdicts, without the first if those are of a later release. */
export function knownVerdicts({ value: { verdicts } }: { readonly value: Statement }): readonly Verdict[] {
  const first = verdicts.findIndex(({ kind }) => kind !== "Later");
  return first < 0 ? [] : verdicts.slice(first);
}

export function laterProvision(record: ChainRecord): readonly Extension[] {
  const change = record.kind === "Amendment" ? record.amendment.value.change : null;
  return change?.kind === "Later" ? [change.value] : [];
}
