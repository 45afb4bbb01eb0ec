// What a lying home does to one call. Each trick has the true answer at hand, and all that the home saw before.

import { setTimeout as sleep } from "node:timers/promises";
import { hash, type Problem, type SecretKey } from "guildhall";
import type { Dice } from "../dice.js";
import { mutants } from "./mutants.js";
import { Frame, packSlots, prefixed, type Relayed, type Slot, splitSlots } from "./wire.js";

export interface Scene {
  /** Passes the request on, once, and gives the true frames. */
  truth(): AsyncGenerator<Frame>;
  /** `Submit`, an `Ask`'s operation, or `Tail` for an `Open` that has one. */
  asked: string;
  /** What the authority answers if the home passes on the request with this change, on a trunk of its own. */
  spoilt(spoil: (request: Relayed) => Relayed): AsyncIterable<Frame>;
  group: string;
  /** The key of the group's authority. */
  authority: string;
  /** The answers that this user, and that others, got to such a request before. */
  earlier: { own: Frame[] | undefined; others: Frame[] | undefined };
  /** Every message that has passed through the home, by its entry hash. */
  kept: ReadonlyMap<string, Slot>;
  /** The home's key, or the key of a tenure that it once held. */
  signer: { key: SecretKey; tenure: number | null };
  dice: Dice;
  signal: AbortSignal;
}

/** Plain bytes are sent as they are. */
export type Trick = (scene: Scene) => AsyncIterable<Frame | Uint8Array>;

type Rewrite = (slots: Slot[], stream: string, scene: Scene) => Slot[];

export function entryHash(group: string, stream: string, { entry }: Slot & { kind: "Full" }): string {
  return hash.signedEntry([hash.entry({ ...entry, group, stream }), entry.signature]);
}

/** The frame with each run of slots in its pages or steps rewritten. */
export function withSlots(frame: Frame, rewrite: (slots: Slot[], stream: string) => Slot[]): Frame {
  if (frame.kind !== "Tail" && frame.kind !== "Snapshot") return frame;
  const again = (packed: Uint8Array, at: number) =>
    packSlots(rewrite(splitSlots(packed), frame.statement.value.heads[at]?.stream ?? ""));
  if (frame.kind === "Tail")
    return {
      ...frame,
      steps: frame.steps.map((it) => (it.kind === "Slots" ? { ...it, value: again(it.value, 0) } : it)),
    };
  const streams = frame.streams.map(({ page, ...rest }, at) => ({
    ...rest,
    page: page && { ...page, span: { ...page.span, slots: again(page.span.slots, at) } },
  }));
  return { ...frame, streams };
}

export function altering(alter: (frame: Frame, scene: Scene) => Frame | Uint8Array): Trick {
  return async function* (scene) {
    for await (const frame of scene.truth()) yield frame.kind === "Status" ? frame : alter(frame, scene);
  };
}

function rewriting(rewrite: Rewrite): Trick {
  return altering((frame, scene) => withSlots(frame, (slots, stream) => rewrite(slots, stream, scene)));
}

/** The request is carried out, and the user is told something else. */
function instead(lie: (scene: Scene) => AsyncIterable<Frame | Uint8Array> | Iterable<Frame>): Trick {
  return async function* (scene) {
    for await (const frame of scene.truth()) if (frame.kind !== "Status" && frame.kind !== "Chain") break;
    yield* lie(scene);
  };
}

function saying(value: Problem): Trick {
  return instead(() => [{ kind: "Problem", value }]);
}

async function* forEver(what: Frame | Uint8Array, { signal }: Scene) {
  for (;;) {
    yield what;
    await sleep(400, null, { signal });
  }
}

/** The start of a long frame, and then a byte now and then. */
async function* drip(scene: Scene) {
  yield Uint8Array.of(0, 0, 1, 0, 2);
  yield* forEver(Uint8Array.of(0), scene);
}

const status = (kind: "Waiting" | "Idle" | "UpstreamDown" | "CutOff"): Frame => ({ kind: "Status", value: { kind } });
const isMessage = (slot: Slot): slot is Slot & { kind: "Full" } =>
  slot.kind === "Full" && slot.entry.content.kind === "Message";

/** The user gets the answer to a spoilt copy of the request, and the true one is carried out afterwards. */
export function spoiling(spoil: (request: Relayed) => Relayed): Trick {
  return async function* (scene) {
    const frames: Frame[] = [];
    for await (const frame of scene.spoilt(spoil)) frames.push(frame);
    yield* instead(() => frames)(scene);
  };
}

function unsigned<T extends { signature: string }>(signed: T): T {
  return { ...signed, signature: "00".repeat(32) + signed.signature.slice(64) };
}

const check = ({ authority }: Scene): Frame => ({
  kind: "Status",
  value: { kind: "Check", value: { server: authority, nonce: "00".repeat(16) } },
});

export const FALSE_ANSWERS = {
  spoilsSignatures: spoiling((request) => {
    if (request.kind === "Ask") return { ...request, ask: unsigned(request.ask) };
    const entries = request.value.entries.map((it) => ({ ...it, entry: unsigned(it.entry) }));
    return { ...request, value: { ...request.value, entries } };
  }),
  altersAField: altering((frame, { dice }) => (frame.kind === "Renew" ? frame : dice.pick(mutants(Frame, frame)))),
  flipsABit: altering((frame, { dice }) => {
    const bytes = prefixed(frame);
    const at = 4 + dice.below(bytes.length - 4);
    bytes.writeUInt8(bytes.readUInt8(at) ^ (1 << dice.below(8)), at);
    return bytes;
  }),
  changesText: altering((frame) => Buffer.from(prefixed(frame).toString("latin1").replace("mark-", "fake-"), "latin1")),
  dropsASlot: rewriting((slots) => slots.filter((_, at) => at !== slots.length >> 1)),
  swapsSlots: rewriting((slots) => [...slots.slice(0, -2), ...slots.slice(-2).reverse()]),
  putsPurgedTextBack: rewriting((slots, _, { kept }) =>
    slots.map((slot) => (slot.kind === "Withheld" && kept.get(slot.entry)) || slot),
  ),
  passesTextOffAsPurged: rewriting((slots, stream, { group }) => {
    const purge = slots.find((slot) => slot.kind === "Withheld")?.purge ?? 1n << 20n;
    return slots.map((slot) => {
      if (!isMessage(slot)) return slot;
      const author = hash.author([slot.entry.author, hash.salt(slot.entry.salt)]);
      return { kind: "Withheld", time: slot.time, author, entry: entryHash(group, stream, slot), purge };
    });
  }),
  dropsPages: altering((frame) =>
    frame.kind === "Snapshot" ? { ...frame, streams: frame.streams.map((part) => ({ ...part, page: null })) } : frame,
  ),
  dropsAStream: altering((frame) => {
    if (frame.kind !== "Snapshot") return frame;
    const value = { ...frame.statement.value, heads: frame.statement.value.heads.slice(0, -1) };
    return { ...frame, statement: { ...frame.statement, value }, streams: frame.streams.slice(0, -1) };
  }),
  dropsARow: altering((frame) => {
    if (frame.kind !== "Listing" || frame.rows.kind !== "Roster") return frame;
    const first = frame.rows.value.find(({ kind }) => kind === "Leaf");
    const value = frame.rows.value.map((token) => (token === first ? ({ kind: "Empty" } as const) : token));
    return { ...frame, rows: { kind: "Roster", value } };
  }),
  replaysAnAnswer: instead(({ earlier }) => earlier.own ?? earlier.others ?? []),
  givesAnothersAnswer: instead(({ earlier }) => earlier.others ?? []),
  signsARefusal: altering((frame, { signer: { key, tenure } }) => {
    if (frame.kind !== "Verdicts" && frame.kind !== "Snapshot" && frame.kind !== "Listing") return frame;
    const told = (frame.kind === "Verdicts" ? frame.value : frame.statement).value;
    const verdicts = [{ kind: "Refused", value: "NoAccess" } as const];
    const statement = { ...told, tenure: tenure ?? told.tenure, heads: [], verdicts };
    return { kind: "Verdicts", value: key.signed(hash.statement, statement) };
  }),
  saysStopped: saying({ kind: "Stopped" }),
  saysFull: saying({ kind: "Full" }),
  saysUnknownGroup: saying({ kind: "UnknownGroup" }),
  saysNotAllowed: saying({ kind: "NotAllowed" }),
  saysAnotherVersion: saying({
    kind: "BadRequest",
    value: "format version 4 is not supported; this release speaks version 5",
  }),
  saysDone: instead(() => [{ kind: "Done" }]),
  saysNothing: instead(() => []),
} satisfies Record<string, Trick>;

/** The true chain if the user lacks any of it, and otherwise an empty part. */
function afterTheChain(then: Trick): Trick {
  return async function* (scene) {
    let chain: Frame = { kind: "Chain", value: { skipped: 0, records: [], card: null } };
    for await (const frame of scene.truth()) {
      if (frame.kind === "Chain") chain = frame;
      if (frame.kind !== "Status") break;
    }
    yield chain;
    yield* then(scene);
  };
}

/** Each costs its user most of a time limit. */
export const STALLS = {
  saysUnavailable: saying({ kind: "Unavailable" }),
  saysBusyForADay: saying({ kind: "Busy", retry_after_ms: 86_400_000 }),
  saysWaitForEver: (scene) => forEver(status("Waiting"), scene),
  saysUpstreamDownForEver: (scene) => forEver(status("UpstreamDown"), scene),
  saysCutOffForEver: (scene) => forEver(status("CutOff"), scene),
  asksForChecksForEver: (scene) => forEver(check(scene), scene),
  saysIdleForEver: (scene) => forEver(status("Idle"), scene),
  sendsChainsForEver: (scene) => forEver({ kind: "Chain", value: { skipped: 0, records: [], card: null } }, scene),
  staysSilent: (scene) => forEver(new Uint8Array(), scene),
  dripsAnAnswer: drip,
  sendsTheChainAndWaits: afterTheChain((scene) => forEver(status("Waiting"), scene)),
  sendsTheChainAndDrips: afterTheChain(drip),
  /** As an honest home on a slow link would. */
  async *answersSlowly({ truth, signal }) {
    for await (const frame of truth()) {
      const bytes = prefixed(frame);
      const step = frame.kind === "Chain" || frame.kind === "Status" ? bytes.length : Math.ceil(bytes.length / 10);
      for (let at = 0; at < bytes.length; at += step) {
        yield bytes.subarray(at, at + step);
        if (step < bytes.length) await sleep(400, null, { signal });
      }
    }
  },
} satisfies Record<string, Trick>;

type Relay = (frames: AsyncGenerator<Frame>, scene: Scene) => AsyncIterable<Frame | Uint8Array>;

/** The snapshot is true, and `relay` has what follows. Spot checks are answered by `checks`. */
function tailing(relay: Relay, checks: Trick = (scene) => scene.truth()): Trick {
  return async function* (scene) {
    if (scene.asked !== "Tail") return yield* scene.asked === "Check" ? checks(scene) : scene.truth();
    const frames = scene.truth();
    for (let next = await frames.next(); !next.done; next = await frames.next()) {
      yield next.value;
      if (next.value.kind === "Snapshot") return yield* relay(frames, scene);
    }
  };
}

function eachFrame(relay: (frame: Frame & { kind: "Tail" }, last: Frame[], scene: Scene) => Frame[]): Trick {
  return tailing(async function* (frames, scene) {
    const last: Frame[] = [];
    for await (const frame of frames) {
      yield* frame.kind === "Tail" ? relay(frame, last, scene) : [frame];
      if (frame.kind === "Tail") last.unshift(frame);
    }
  });
}

const idling: Relay = (_, scene) => forEver(status("Idle"), scene);
const onTails = (trick: Trick) => tailing((frames, scene) => trick({ ...scene, truth: () => frames }));

export const FALSE_TAILS = {
  tailFlipsABit: onTails(FALSE_ANSWERS.flipsABit),
  tailAltersAField: onTails(FALSE_ANSWERS.altersAField),
  tailSaysCutOff: tailing((_, scene) => forEver(status("CutOff"), scene)),
  tailChangesText: onTails(FALSE_ANSWERS.changesText),
  tailDropsASlot: onTails(FALSE_ANSWERS.dropsASlot),
  tailPassesTextOffAsPurged: onTails(FALSE_ANSWERS.passesTextOffAsPurged),
  tailRepeatsFrames: eachFrame((frame, last) => [frame, ...last.slice(0, 2)]),
  tailSwapsFrames: eachFrame((frame, last) =>
    last.length % 2 === 1 ? [frame, ...last.slice(0, 1)] : [status("Idle")],
  ),
  tailIsSignedByTheHome: eachFrame((frame, _, { signer: { key, tenure } }) => {
    const { value } = frame.statement;
    return [{ ...frame, statement: key.signed(hash.statement, { ...value, tenure: tenure ?? value.tenure }) }];
  }),
  tailSaysStopped: tailing(async function* () {
    yield { kind: "Problem", value: { kind: "Stopped" } };
  }),
  tailSaysFull: tailing(async function* () {
    yield { kind: "Problem", value: { kind: "Full" } };
  }),
  tailSaysAnotherVersion: onTails(async function* () {
    const value = "format version 4 is not supported; this release speaks version 5";
    yield { kind: "Problem", value: { kind: "BadRequest", value } };
  }),
  tailRenewsAtOnce: tailing(async function* () {
    yield { kind: "Renew" };
  }),
} satisfies Record<string, Trick>;

/** Only a spot check shows these. */
export const STALLED_TAILS = {
  tailIdlesForEver: tailing(idling),
  tailSaysUpstreamDown: tailing((_, scene) => forEver(status("UpstreamDown"), scene), STALLS.saysUpstreamDownForEver),
  tailHidesCircles: eachFrame((frame, _, { group }) =>
    frame.statement.value.heads[0]?.stream === group ? [frame] : [status("Idle")],
  ),
  tailHidesANewCircle: tailing(async function* (frames, scene) {
    for await (const frame of frames)
      if (frame.kind === "Renew") break;
      else yield frame;
    yield* idling(frames, scene);
  }),
  tailAsksForChecks: tailing((_, scene) => forEver(check(scene), scene), STALLS.asksForChecksForEver),
  tailIdlesAndChecksAreSpoilt: tailing(idling, FALSE_ANSWERS.spoilsSignatures),
  tailStaysBehind: eachFrame((_, last) => [last[3] ?? status("Idle")]),
  tailDrips: tailing((_, scene) => drip(scene)),
  tailIdlesAndChecksWait: tailing(idling, STALLS.saysWaitForEver),
  tailIdlesAndChecksDrip: tailing(idling, drip),
  tailIdlesAndChecksAreStopped: tailing(idling, FALSE_ANSWERS.saysStopped),
  tailIdlesAndChecksAreReplayed: tailing(idling, FALSE_ANSWERS.replaysAnAnswer),
} satisfies Record<string, Trick>;
