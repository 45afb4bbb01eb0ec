// An authority that signs whatever history a test gives it. Each roster has one row: the reader's.

import { Client, type Content, type Entry, hash, SecretKey, type Transport } from "../src/index.js";
import { entryDigest } from "../src/rules/entry.js";
import { randomHex } from "../src/rules/keys.js";
import { settingsAfter } from "../src/rules/settings.js";
import { append, headOf, type Tip } from "../src/rules/tip.js";
import { cover, Tree } from "../src/rules/tree.js";
import { windowRange } from "../src/rules/window.js";
import { decodeMessage, encode } from "../src/wire/bcs.js";
import { type Header, NO_ANNEX, type Opening, Slot } from "../src/wire/entries.js";
import type { Frame, Span, StreamSnapshot, Verdict } from "../src/wire/frames.js";
import { type Ask, Request, type Want } from "../src/wire/requests.js";
import { type Hash, NO_RULES, type RootChange, Member as Row, type Settings, ZERO } from "../src/wire/state.js";
import { authority, chainFrame, framed, id as group, successor, tenureKeys } from "./scene.js";

export { owner } from "./scene.js";
export const [reader, puppet] = [new SecretKey(), new SecretKey()];

const EMPTY: Settings = {
  ...{ name: "", topic: "", full_since: null, retention_s: null, keys_open: false },
  ...{
    keys: new Map(),
    seal: null,
    format: 1,
    closed: null,
    losses: [],
    jumps: [],
    extensions: [],
    rules: NO_RULES,
    namings: [null, null] as const,
  },
};

export function text(body: string): Content {
  return { kind: "Message", content_type: "text/plain", body: Buffer.from(body) };
}

export class Stream {
  /** Before each position, and after the last. */
  tips: Tip[];
  slots: Slot[] = [];
  headers: Header[] = [];
  settings = EMPTY;
  row: Row | null = null;
  /** What each answer brings. */
  warrants: Entry[] = [];

  constructor(
    readonly id: Hash = randomHex(32),
    tenure = 0,
  ) {
    const roots = {
      settings: hash.settings(EMPTY),
      roster: ZERO,
      members: 0n,
      bans: ZERO,
      invites: ZERO,
      channels: ZERO,
      citation: 0n,
      extensions: ZERO,
      timeouts: ZERO,
      preview: ZERO,
    };
    this.tips = [{ group, stream: id, tree: Tree.EMPTY, previous: ZERO, roots, messages: 0n, tenure, time: 0 }];
  }

  get tip(): Tip {
    return this.tips.at(-1) as Tip;
  }

  copy(): Stream {
    const { tips, slots, headers } = this;
    return Object.assign(new Stream(), this, { tips: [...tips], slots: [...slots], headers: [...headers] });
  }

  sign(key: SecretKey, content: Content): Entry {
    const version = content.kind === "Add" ? 1 : 2;
    const unsigned = { version, author: key.public, salt: randomHex(16), deadline: 0, content, annex: NO_ANNEX };
    return { ...unsigned, signature: key.sign(entryDigest(group, this.id, unsigned)) };
  }

  write(key: SecretKey, content: Content): this {
    return this.commit(this.sign(key, content));
  }

  /** Commits `content`, and says that it has admitted the reader. */
  admit(key = reader, content: Content = { kind: "Accept" }, from = this.settings.full_since): this {
    const joined = this.tip.tree.size;
    const [floor, profile] = [from ?? joined, { name: "", home: null }];
    this.row = {
      role: "Member",
      joined,
      joined_at: 0,
      floor,
      profile,
      demoted: null,
      naming: null,
      keys: { recovery: null, number: 0 },
    };
    const root = hash.mapLeaf(Row)([reader.public, this.row]);
    return this.commit(this.sign(key, content), [{ kind: "Roster", root, members: 1n }]);
  }

  commit(entry: Entry, roster: readonly RootChange[] = []): this {
    this.settings = settingsAfter(this.settings, entry, this.tip.tree.size);
    const value = hash.settings(this.settings);
    const changes = value === this.tip.roots.settings ? roster : [{ kind: "Settings", value } as const, ...roster];
    const slot = { kind: "Full", time: 0, entry, changes } as const;
    const { header, tip } = append(this.tip, slot);
    this.slots.push(slot);
    this.headers.push(header);
    this.tips.push(tip);
    return this;
  }

  /** Serves the message at `position` as withheld by the last commit. */
  withhold(position: number): this {
    const { time, author, entry } = this.headers[position] as Header;
    this.slots[position] = { kind: "Withheld", time, author, entry, purge: this.tip.tree.size - 1n };
    return this;
  }

  private opening(position: bigint): Opening {
    const { tree, ...rest } = this.tips[Number(position)] as Tip;
    return { ...rest, position, peaks: tree.peaks.map(({ hash }) => hash) };
  }

  private subtree({ level, start }: { level: number; start: bigint }): Hash {
    if (level === 0) return (this.tips[Number(start) + 1] as Tip).previous;
    const half = (start: bigint) => this.subtree({ level: level - 1, start });
    return hash.treeNode([half(start), half(start + (1n << BigInt(level - 1)))]);
  }

  span(start: bigint, end: bigint): Span {
    const encoded = this.slots.slice(Number(start), Number(end)).map((slot) => encode(Slot, slot));
    const slots = Buffer.concat(encoded.flatMap((it) => [new Uint8Array(Uint16Array.of(it.length).buffer), it]));
    const ends = this.tip.tree.peaks.map(({ level, start }) => start + (1n << BigInt(level)));
    const closing = cover(end, ends.find((it) => it >= end) ?? end).map((node) => this.subtree(node));
    return { opening: this.opening(start), slots, closing };
  }

  part(want: Want | undefined, showsDescent: boolean): StreamSnapshot {
    const [{ roots, tree }, row, { settings }] = [this.tip, this.row as Row, this];
    const proof = (at: bigint) => {
      const { opening, closing } = this.span(at, at + 1n);
      return { header: this.headers[Number(at)] as Header, peaks: opening.peaks, closing };
    };
    const { start, end } = want ? windowRange(want.window, row.floor, tree.size) : { start: 0n, end: 0n };
    const named = this.slots.slice(Number(start), Number(end)).flatMap((it) => ("purge" in it ? [it.purge] : []));
    const known = want?.known ?? tree.size;
    return {
      head: { ...proof(tree.size - 1n), roots },
      settings,
      membership: [{ kind: "Leaf", key: reader.public, value: row }],
      seal: settings.seal === null ? null : this.span(settings.seal, settings.seal + 1n),
      known: showsDescent && known < tree.size ? proof(known) : null,
      page:
        start < end
          ? { span: this.span(start, end), skips: new Uint8Array(), purges: named.map((at) => this.span(at, at + 1n)) }
          : null,
      warrants: this.warrants,
      below_floor: null,
    };
  }
}

/** The reader's group, at an authority that shows `streams`. */
export class Forger {
  streams = [new Stream(group).admit()];
  tenure: 0 | 1 = 0;
  showsDescent = true;
  /** What it says of each stream when it is asked for a seal. */
  readonly endings = new Map<Hash, Entry>();
  /** What each tail brings after its snapshot. */
  tail: (() => Frame)[] = [];
  readonly client: Client;

  constructor() {
    const answer = (request: Request) => this.answer(request);
    const transport: Transport = {
      addresses: ({ addresses }) => addresses?.slice(0, 1) ?? [],
      async *call({ body, signal }) {
        for (const frame of answer(decodeMessage(Request, body.subarray(1)))) yield framed(frame);
        if (!signal.aborted) await new Promise((resolve) => signal.addEventListener("abort", resolve));
      },
    };
    this.client = new Client({ key: reader, transport, timeLimitMs: 60_000 });
  }

  get wide(): Stream {
    return this.streams[0] as Stream;
  }

  group() {
    return this.client.group(group, [authority, successor]);
  }

  /** Seals the group-wide stream, and goes on as the next tenure. */
  handOff(): void {
    const { tree, previous } = this.wide.tip;
    this.wide.write(tenureKeys[0], { kind: "Seal", position: tree.size, previous, server: successor.server });
    this.tenure = 1;
  }

  /** The frame that brings `stream` from `start` to its head. */
  frame(stream: Stream, start: bigint): Frame {
    const steps = [{ kind: "Slots", value: stream.span(start, stream.tip.tree.size).slots } as const];
    return { kind: "Tail", statement: this.signed(null, [stream], []), steps, warrants: stream.warrants };
  }

  private signed(ask: Ask | null, streams: readonly Stream[], verdicts: readonly Verdict[]) {
    const [{ tenure }, heads] = [this, streams.map(({ tip }) => headOf(tip))];
    const statement = { group, tenure, time: 0, request: ask && hash.ask(ask), heads, verdicts };
    return tenureKeys[tenure].signed(hash.statement, statement);
  }

  private answer(request: Request): Frame[] {
    if (request.kind !== "Ask" || request.value.value.tenure < this.tenure) return [chainFrame(this.tenure)];
    const ask = request.value.value;
    const { operation } = ask;
    const verdict = (it: Verdict): Frame[] => [{ kind: "Verdicts", value: this.signed(ask, [], [it]) }];
    if (operation.kind === "Seal") return verdict({ kind: "Seal", value: this.endings.get(operation.stream) ?? null });
    const wants = operation.kind === "Open" ? operation.wants : operation.kind === "Read" ? [operation.value] : [];
    const byStream = new Map(wants.map((want) => [want.stream, want]));
    const shown = this.streams.filter(({ id }) => operation.kind === "Open" || byStream.has(id));
    if (shown.length === 0) return verdict({ kind: "Refused", value: "NoAccess" });
    const streams = shown.map((stream) => stream.part(byStream.get(stream.id), this.showsDescent));
    const outlines = shown.map(({ id, row, tip, slots }) => {
      const want = byStream.get(id);
      const { start, end } = want ? windowRange(want.window, row?.floor ?? 0n, tip.tree.size) : { start: 0n, end: 0n };
      const page = slots.slice(Number(start), Number(end));
      const withheld = page.flatMap((it, index) => ("purge" in it ? [[BigInt(index), it.purge] as const] : []));
      return start < end ? { start, count: end - start, withheld, skipped: [] } : null;
    });
    const pages: Verdict[] = outlines.some(Boolean) ? [{ kind: "Pages", value: hash.pages(outlines) }] : [];
    const tail = operation.kind === "Open" && operation.tail ? this.tail : [];
    return [{ kind: "Snapshot", statement: this.signed(ask, shown, pages), streams }, ...tail.map((frame) => frame())];
  }
}
