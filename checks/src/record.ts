// The record: what clients sent and got, as JSON Lines. The rules see nothing else.

import { appendFileSync, readFileSync } from "node:fs";

/** For so long after its signing an entry can land. */
export const DEADLINE_S = 120;

/** An entry's content, reduced to what the rules need. */
export interface Deed {
  kind: string;
  /** Every message carries a mark that occurs nowhere else, so that it can be found on a wire or a disk. */
  mark?: string;
  user?: string;
  /** A handoff's target, or the home whose contacts these are. */
  server?: string;
  /** Whether those contacts have the home's own card, and not only a client's word. */
  hasCard?: boolean;
  /** Equal contacts give equal text. */
  contacts?: string;
  /** The home that the author names from here on. */
  home?: string | null;
  role?: string;
  invite?: string;
  uses?: number | null;
  full?: boolean;
  /** Topics and members' names are marks too. They are empty once stripped. */
  topic?: string;
  name?: string;
  /** The author's turn, if the entry takes one. */
  turn?: number;
  /** Of a leave. */
  deadline?: number;
  /** Of the signing key that it certifies. */
  keyNumber?: number;
  retentionS?: number | null;
  ranges?: [start: number, end: number][];
  /** Whether one of them has a position that a jump skipped. */
  isAcrossJump?: boolean;
}

export interface Place {
  position: number;
  id: string;
}

export interface Slot extends Place {
  tenure: number;
  time: number;
  /** Null if the slot is withheld. Then `purge` is the position of the reason. */
  entry: { author: string; salt: string | null; deed: Deed } | null;
  purge: number | null;
}

/** A commit as an app is shown it. Only a loss slot has a `firstLost`. */
export interface Shown extends Place {
  firstLost: number | null;
}

export interface Row {
  role: string;
  joined: number;
  floor: number;
}

export interface StreamValues extends Place, Row {
  stream: string;
  members: number;
  topic: string;
  fullSince: number | null;
  seal: Place | null;
}

/** Times are in milliseconds on the machine's monotonic clock, which all processes share. */
export interface Asked {
  user: string;
  start: number;
  end: number;
}

export interface Span {
  start: number;
  end: number;
}

/** The first eight digits of an id or a key, which keeps the record of a large group small. */
export const SHORT_DIGITS = 8;

export function short(id: string): string {
  return id.slice(0, SHORT_DIGITS);
}

/** What the large group's clients sent and got. Only its group-wide stream is judged. */
interface LargeKinds {
  /** One `Submit`, repeated until it was answered. `purges` are the ranges that it purged. */
  batch: Span & { positions: number[]; ids: string; messages: number[]; purges: [start: number, end: number][] };
  /** Commits from `from` on: those in `count` positions, or all. `runs` are their positions, as they came. */
  export: Span & { from: number; count: number | null; runs: [number, number][]; ids: string; withheld: number[] };
  members: Span & { users: string };
  /** Every change of the roster and every jump, from the last export. */
  moves: { moves: [position: number, user: string, change: 1 | -1][]; jumps: [index: number, position: number][] };
}

/** Stories on a server of their own. */
interface EdgeKinds {
  /** One of a crowd. `answers` has what each try got. `commits` counts their joins in the stream. */
  crowded: { answers: string[]; gaveUp: boolean; joined: boolean; commits: number };
  /** `listed` and `readable` number a member's `circles` in the order of joining. */
  fullSnapshot: { bytes: number; circles: number; listed: number[] };
  /** What each of one reader's requests for a snapshot of `bytes` got, while none of them was read. */
  hoard: { bytes: number; answers: string[] };
  trial: {
    story:
      | "kept"
      | "switch"
      | "copies"
      | "standbys"
      | "partitions"
      | "habits"
      | "rebuilt"
      | "rival"
      | "restore"
      | "door"
      | "entry"
      | "heir"
      | "hoard"
      | "restart"
      | "status"
      | "secret"
      | "prying"
      | "replay"
      | "former"
      | "smother"
      | "cut"
      | "upgrade";
    setting: string;
    outcome: string;
  };
}

/** What dishonest servers did and got. */
interface DishonestKinds {
  /** One act of a user whose home `played` a trick so many times, and what the owner reads of the same. */
  ordeal: {
    trick: string;
    client: string;
    act: string;
    played: number;
    got: string[];
    error: string | null;
    truth: string[];
  };
  /** What one greedy act came to, the slowest write of anyone else meanwhile, and the replicas' memory so far. */
  greed: { what: string; outcome: string; worstMs: number; peakMiB: number };
  /** When the last of some users got in, counted from the moment at which strangers let go of every connection. */
  admitted: { who: string; afterMs: number };
  lie: { what: string };
  /** One frame that an honest server sent to a dishonest one. */
  loot: {
    server: string;
    end: number;
    marks: string[];
    circles: string[];
    runs: { stream: string; start: number; count: number }[];
    grants: { user: string; stream: string; floor: number }[];
  };
}

/** What happens around declared losses. */
interface LossKinds {
  /** The last backup began at `start`, and every replica was gone by `end`. They were held until `reopening`. */
  loss: Span & { reopening: number };
  /** The servers that gave a receipt: while the sites were parted, a minute later, or a minute after the settlement. */
  governors: { setting: string; when: "parted" | "joined" | "settled"; servers: string[] };
  /** The owner kept the branch of `server`, on whose side `users` were while the sites were `parted`. */
  settlement: Span & { setting: string; group: string; server: string; parted: Span; users: string[] };
  /** One of a user's own commits that their client listed as lost. */
  listed: { user: string; stream: string; position: number };
  /** A user who joined after `start`, and is in no circle. */
  latecomer: { user: string; group: string; start: number };
  /** What a user's client listed and repeated of commits that had survived where they could no longer read. */
  survivor: { setting: string; listed: number; landed: number };
  /** A session told its reader to drop what it had delivered from `first` up to `last`, exclusive. */
  dropped: { reader: string; stream: string; first: number; last: number };
}

/** What passers-by sent and got. Each has a new key, and enters once. */
interface VisitorKinds {
  channel: { stream: string; history: "Full" | "SinceJoin" };
  /** The owner's kick or ban had its receipt by `end`. The `answers` are to the user's later calls in the channels. */
  removal: { user: string; group: string; receipt: Place; end: number; answers: string[] };
  /** One of a crowd, who repeated their join until it ended. `words` are the statuses and problems that came. */
  entrant: Asked & { group: string; isIn: boolean; words: string[] };
}

/** What apps and thieves sent and got. A `reader` or a `store` is one saved state, through all its processes. */
interface AppKinds {
  queued: Span & { store: string; stream: string; mark: string };
  /** At the end. The `status` of a sent item is its position. */
  outbox: { store: string; items: { mark: string; status: number | string }[] };
  started: { reader: string; end: number };
  /** The ids of a snapshot's heads. */
  opened: { reader: string; heads: string[] };
  shown: { reader: string; stream: string; slots: Shown[] };
  newest: { reader: string; stream: string; slots: Shown[] };
  /** It follows to the end. */
  lastApp: { reader: string; isLight: boolean };
  /** The devices of one user, who writes nothing. */
  inbox: { user: string; readers: string[] };
  marked: { user: string; stream: string; position: number };
  unread: { reader: string; stream: string; count: number | null };
  /** The group took the user's signing key of that `number`. */
  replaced: Asked & { number: number };
  /** A snapshot under that key: its rows' key `numbers`, and their roles and floors. */
  keyed: Asked & { number: number; numbers: number[]; standing: string };
  /** A request under a stolen key, and the commits that it saw or made. */
  misuse: Asked & { number: number; act: string; ids: string[]; refusal: string | null };
}

/** A `setting` names one group, by what befalls it and its standby. */
interface StandbyKinds {
  /** The marks of its saved `messages`, and of its name and topic. */
  circle: {
    setting: string;
    stream: string;
    fate: "live" | "dormant" | "emptied";
    messages: string[];
    texts: string[];
  };
  /** One replica's disk, once all erasure is due. `isAway` is of the standby. */
  search: { setting: string; server: string; isAway: boolean; marks: string[] };
  /** What the circle's last member read at the former standby. Null is a refusal. */
  reread: { stream: string; messages: string[] | null };
}

/** A `setting` names one group, by its members' habit. */
interface ReplayKinds {
  /** The marks of its messages that have outlived its retention. */
  due: { setting: string; marks: string[] };
  /** Its history, as a newcomer is shown it afterwards. */
  served: { setting: string; text: string };
}

interface Kinds
  extends AppKinds,
    VisitorKinds,
    ReplayKinds,
    StandbyKinds,
    LossKinds,
    LargeKinds,
    EdgeKinds,
    DishonestKinds {
  /** With neither receipt nor refusal, the outcome is unknown. */
  write: Asked & { stream: string; salt: string | null; deed: Deed; receipt?: Place; refusal?: string };
  /** A join by a link to these `streams`, whatever came of it. It was judged by `latestS`, in Unix time, if at all. */
  knock: Asked & { streams: string[]; latestS: number };
  snapshot: Asked & { group: string; streams: StreamValues[] };
  page: Asked & { values: StreamValues; from: number; slots: Slot[] };
  refusedRead: Asked & { stream: string; refusal: string };
  roster: Asked & { stream: string; rows: [string, Row][] };
  bans: Asked & { stream: string; users: string[] };
  /** What a newcomer was given of one stream, having asked for the newest `count` slots. */
  screen: { values: StreamValues; count: number; positions: number[] };
  /** A head that an owner's tail reached in a mode that skips, and the positions that came with it. */
  skim: Place & { mode: string; stream: string; end: number; positions: number[] };
  /** What a member who reads only messages was given. */
  lightDelivery: { user: string; reader: string; stream: string; end: number; slots: Slot[] };
  /** What a member was given of one stream, having asked for the newest `count` messages. */
  lightScreen: { values: StreamValues; count: number; slots: Slot[] };
  /** A reader of messages who was still following at the end. */
  lastLightReader: { user: string; reader: string; group: string };
  /** The owner named a standby. */
  standby: { group: string; server: string };
  /** A frame of a tail arrived. */
  pulse: { user: string; status: string | null; end: number };
  /** A response's unsigned advice. */
  problem: { user: string; problem: string };
  /** The servers had long been well, and nobody wrote. A few last messages follow. */
  calm: Span & { group: string };
  /** An order, and the command's exit code. */
  order: { group: string; server: string; code: number };
  /** Its operator has given it other addresses. */
  moved: { server: string };
  /** A `reader` lasts through reconnects and resumes. No slots means that it was told of its removal. */
  delivery: { user: string; reader: string; stream: string; end: number; slots: Slot[] };
  /** This reader was still following when the load had stopped and the servers were well. */
  lastReader: { user: string; reader: string; group: string; tapped: boolean };
  /** The marks and circle ids in a response's raw bytes, whether or not the client used that response. */
  wire: Asked & { lane: string; marks: string[]; circles: string[] };
  /** A whole stream, as its owner read it at the end. */
  history: {
    group: string;
    stream: string;
    slots: Slot[];
    tenureKeys: string[];
    servers: string[];
    authority: string;
    nowS: number;
  };
  /** What the older build printed, and what this one does. */
  kept: { what: string; before: string[]; after: string[] };
  disk: { server: string; replica: number; marks: string[] };
  fault: { what: string; start: number; end: number };
  /** A failed verification, a crash, a failed audit, or a server that did not come back. */
  trouble: { what: string };
  /** No answer in time, which faults may cause. */
  unanswered: { what: string };
}

type AnyFact = { [Kind in keyof Kinds]: { kind: Kind } & Kinds[Kind] }[keyof Kinds];
export type Fact<Kind extends keyof Kinds = keyof Kinds> = Extract<AnyFact, { kind: Kind }>;

export function only<Kind extends keyof Kinds>(facts: readonly Fact[], kind: Kind): Fact<Kind>[] {
  return facts.filter((fact): fact is Fact<Kind> => fact.kind === kind);
}

export function now(): number {
  return Number(process.hrtime.bigint() / 1000n) / 1000;
}

export type Note = (fact: Fact) => void;

export function recorder(file: string): Note {
  return (fact) => appendFileSync(file, `${JSON.stringify(fact)}\n`);
}

export function readRecord(file: string): Fact[] {
  const lines = readFileSync(file, "utf8").trimEnd().split("\n");
  return lines.map((line) => JSON.parse(line));
}

export function marksIn(bytes: Buffer): string[] {
  return [...new Set(bytes.toString("latin1").match(/mark-[0-9a-f]{16}/g))];
}
