// A home that lies. A real server with the same key stands behind it, and gets the true answers for it.

import { type Hint, parseHint } from "guildhall";
import type { Server } from "../cluster.js";
import type { Dice } from "../dice.js";
import { keyOf, Mock } from "./mock.js";
import { entryHash, type Scene, type Trick, withSlots } from "./tricks.js";
import {
  bare,
  type Frame,
  frameOf,
  prefixed,
  type Relayed,
  Request,
  requestOf,
  type Slot,
  Up,
  versioned,
} from "./wire.js";

export type Shown = (Frame & { kind: "Tail" })["statement"];

function askedIn(request: Relayed): string {
  if (request.kind === "Submit") return "Submit";
  const { operation } = request.ask.value;
  return operation.kind === "Open" && operation.tail ? "Tail" : operation.kind;
}

function inFirstTenure(request: Request): Request {
  if (request.kind === "Lookup") return { kind: "Chain", group: request.value.value.group, known: 0, last: null };
  if (request.kind !== "ViaHome") return request;
  return {
    ...request,
    lookup: { ...request.lookup, value: { ...request.lookup.value, known: 0, tenure: 0, last: null } },
  };
}

export class Liar {
  readonly mock: Mock;
  /** Its users call this. */
  hint = "";
  /** Every request that a user sent through it. */
  readonly requests: Relayed[] = [];
  /** Every statement that it passed on. */
  readonly statements: Shown[] = [];
  /** By user: how often it sent something other than the next true frame. */
  readonly played = new Map<string, number>();
  /** What it does to a user's next call. With none it is honest. */
  trickFor: (user: string, asked: string) => Trick | undefined = () => undefined;
  /** Whether it hides later tenures from the server behind it, so that one with old disks goes on serving its own. */
  isStale = false;
  signer: Scene["signer"];
  /** Whom it passes spoilt requests to. */
  authority: Hint;
  private readonly behind: Hint;
  private readonly kept = new Map<string, Slot>();
  private readonly answers = new Map<string, Map<string, Frame[]>>();

  private constructor(
    server: Pick<Server, "directory" | "hint">,
    private readonly dice: Dice,
  ) {
    this.mock = new Mock(keyOf(server));
    this.behind = parseHint(server.hint);
    this.authority = this.behind;
    this.signer = { key: this.mock.key, tenure: null };
  }

  static async before(server: Pick<Server, "directory" | "hint">, dice: Dice): Promise<Liar> {
    const liar = new Liar(server, dice);
    liar.hint = await liar.mock.listen((body, signal) => liar.answer(body, signal));
    return liar;
  }

  private async *answer(body: Buffer, signal: AbortSignal): AsyncGenerator<Uint8Array> {
    const request = requestOf(body);
    const told = this.isStale ? versioned(Request, inFirstTenure(request)) : body;
    const passed = () => this.mock.call(this.behind.addresses[0] ?? "", "client", told, signal);
    // A server that is shown a longer chain stands down, and this one will not.
    if (request.kind === "Witness") return yield prefixed({ kind: "Done" });
    if (request.kind !== "ViaHome") {
      for await (const frame of passed()) yield prefixed(frame);
      return;
    }
    this.requests.push(request.request);
    const [{ user, group }, asked] = [request.lookup.value, askedIn(request.request)];
    const answers = this.answers.get(group + asked) ?? new Map<string, Frame[]>();
    this.answers.set(group + asked, answers);
    const earlier = { own: answers.get(user), others: [...answers].find(([other]) => other !== user)?.[1] };
    const keep = (frame: Frame) => {
      if (["Verdicts", "Snapshot", "Listing"].includes(frame.kind)) answers.set(user, [frame]);
      if ("statement" in frame || frame.kind === "Verdicts")
        this.statements.push("value" in frame ? frame.value : frame.statement);
      return withSlots(frame, (slots, stream) => {
        for (const slot of slots) if (slot.kind === "Full") this.kept.set(entryHash(group, stream, slot), slot);
        return slots;
      });
    };
    const unsent: Buffer[] = [];
    async function* truth() {
      for await (const frame of passed()) {
        unsent.push(prefixed(frame));
        yield keep(frameOf(frame));
      }
    }
    const count = () => this.played.set(user, (this.played.get(user) ?? 0) + 1);
    const trick = this.trickFor(user, asked);
    const { kept, signer, dice, mock, authority } = this;
    const { request: relayed, lookup, time_left_ms } = request;
    async function* spoilt(spoil: (request: Relayed) => Relayed) {
      const pass = { tenure: lookup.value.tenure, record: null, time_left_ms, request: bare(spoil(relayed)) };
      const up = versioned(Up, { kind: "Pass", ...pass, held: null, opening: null, card: null, more: [] });
      for await (const frame of mock.call(authority.addresses[0] ?? "", "trunk", up, signal)) yield frameOf(frame);
    }
    const scene = { truth, spoilt, asked, group, authority: authority.server, earlier, kept, signer, dice, signal };
    for await (const part of trick?.(scene) ?? truth()) {
      const bytes = part instanceof Uint8Array ? part : prefixed(part);
      if (!unsent.shift()?.equals(bytes)) count();
      yield bytes;
    }
    if (unsent.length > 0) count();
  }
}
