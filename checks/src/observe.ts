// Turns what the TypeScript client hands over, and the bytes that it receives, into facts.

import { inspect } from "node:util";
import {
  type Addressed,
  type Commit,
  type Content,
  Lie,
  type Member,
  type StreamView,
  type Transport,
} from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { takesTurn } from "../../clients/typescript/src/rules/entry.js";
import { FrameHeads } from "./frames.js";
import { type Deed, marksIn, type Note, now, type Row, type Slot, type StreamValues } from "./record.js";

export function deedOf({ content, deadline, annex: { turn } }: Addressed["entry"]): Deed {
  return {
    ...deedOfContent(content),
    ...(turn === null || !takesTurn(content) ? {} : { turn }),
    ...(content.kind === "Leave" && { deadline }),
  };
}

function deedOfContent(content: Content): Deed {
  const { kind } = content;
  switch (kind) {
    case "Message":
      return { kind, mark: marksIn(Buffer.from(content.body))[0] ?? "unmarked" };
    case "Create":
      return { kind, full: content.history === "Full" };
    case "Join":
      return { kind, invite: content.invite, home: content.profile.home };
    case "SetProfile":
      return { kind, ...content.value };
    case "SetHome":
      return { kind, home: content.value };
    case "SetName":
      return { kind, name: content.value };
    case "Invite":
      return { kind, invite: content.key, uses: content.terms.uses };
    case "Seal":
    case "HandoffAborted":
      return { kind, server: content.server };
    case "Standby":
      return content.value ? { kind, server: content.value.server } : { kind };
    case "Home":
      return {
        kind,
        server: content.home,
        hasCard: content.contacts.some((it) => it.kind === "Card"),
        contacts: inspect(content.contacts, { depth: null }),
      };
    case "Certify":
    case "CertifyAtHome":
      return { kind: "Certify", user: content.user, keyNumber: content.certificate.number };
    case "SetRole":
      return { kind, user: content.user, role: content.role };
    case "Retract":
      return { kind, ranges: [[Number(content.position), Number(content.position) + 1]] };
    case "Purge":
    case "Missing":
      return { kind, ranges: content.ranges.map(({ start, end }) => [Number(start), Number(end)]) };
    case "Expire":
      return { kind, ranges: [[0, Number(content.before)]] };
    case "Set": {
      const setting = content.value;
      if (setting.kind === "History") return { kind, full: setting.value === "Full" };
      if (setting.kind === "RetentionS") return { kind, retentionS: setting.value };
      return setting.kind === "Topic" ? { kind, topic: setting.value } : { kind };
    }
    default:
      return "user" in content ? { kind, user: content.user } : { kind };
  }
}

export function slotOf({ position, id, header, entry, purge }: Commit): Slot {
  return {
    position: Number(position),
    id,
    tenure: header.tenure,
    time: header.time,
    entry: entry && { author: entry.author, salt: entry.salt, deed: deedOf(entry) },
    purge: purge === null ? null : Number(purge),
  };
}

export function rowOf({ role, joined, floor }: Member): Row {
  return { role, joined: Number(joined), floor: Number(floor) };
}

export function valuesOf({ state: { head, members, settings }, member, seal, numbering }: StreamView): StreamValues {
  return {
    ...head,
    ...rowOf(member),
    position: Number(numbering.position(head.position)),
    members: Number(members),
    topic: settings.topic,
    fullSince: settings.full_since === null ? null : Number(numbering.position(settings.full_since)),
    seal: seal && { position: Number(seal.position), id: seal.id },
  };
}

/** A transport that notes the marks, circle ids, tail frames and problems that reach `user`. With `replica` it calls only that one. */
export function tapped(user: string, circles: readonly string[], note: Note, replica?: number): Transport {
  const inner = new PinnedTransport();
  return {
    addresses: (server) => inner.addresses(server).filter((_, at) => at === (replica ?? at)),
    async *call(call) {
      const start = now();
      const unseen = new Set(circles);
      const frames = new FrameHeads();
      let isTail = false;
      let window = Buffer.alloc(0);
      for await (const chunk of inner.call(call)) {
        // A mark or an id may straddle two chunks.
        window = Buffer.concat([window.subarray(-31), chunk]);
        const marks = marksIn(window);
        const found = [...unseen].filter((circle) => window.includes(circle, 0, "hex") && unseen.delete(circle));
        if (marks.length + found.length > 0)
          note({ kind: "wire", user, start, end: now(), lane: call.lane, marks, circles: found });
        for (const { problem, status, isSnapshot } of frames.take(chunk)) {
          if (problem) note({ kind: "problem", user, problem });
          if (isTail) note({ kind: "pulse", user, status: status ?? null, end: now() });
          isTail ||= isSnapshot;
        }
        yield chunk;
      }
    },
  };
}

/**
 * The client works around a false answer without a word, and these servers are meant to be honest.
 * Every failed check makes a `Lie`, so a base class slipped under it hears of them all.
 */
export function noteEveryLie(note: Note): void {
  class Noted extends Error {
    constructor(message: string) {
      super(message);
      note({ kind: "trouble", what: `${this.stack}` });
    }
  }
  Object.setPrototypeOf(Lie, Noted);
}
