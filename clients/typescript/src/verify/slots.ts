// Slots, spans and pages.

import { check, Outdated } from "../lie.js";
import { authorClaims } from "../rules/certificates.js";
import { countLessPurges, countOfAll, countsAfter } from "../rules/counts.js";
import { entryDigest, isByAuthority, isOrderly, isWellFormed } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { allHold, type Claim } from "../rules/keys.js";
import { laterInEntry } from "../rules/later.js";
import { LIMITS } from "../rules/limits.js";
import { admitsJump, indexOf, type Numbering, positionIn } from "../rules/positions.js";
import { append, openTip, type Tip, tipPast } from "../rules/tip.js";
import { decode, Reader } from "../wire/bcs.js";
import { type Entry, type Head, type Header, Slot } from "../wire/entries.js";
import { isCritical } from "../wire/extensions.js";
import { type Page, Skip, type Span } from "../wire/frames.js";
import type { Index, Position } from "../wire/numbers.js";
import type { TailMode } from "../wire/requests.js";
import {
  FORMAT_1,
  FORMAT_VERSION,
  type Hash,
  type Jumps,
  type Key,
  type Member,
  type Settings,
} from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Verified, verified } from "./verified.js";
import { checkWarrants } from "./warrants.js";

/** A slot with the id that follows from it. Nothing vouches for it yet. */
export type Linked = {
  readonly stream: Hash;
  /** No other commit of its stream ever has it. */
  readonly position: Position;
  /** How many commits are before it. Headers, heads and state count so. It is `position` until a loss or a jump. */
  readonly index: Index;
  readonly id: Hash;
  readonly header: Header;
  readonly settingsRoot: Hash;
  /** It is no message, purge or change of settings. A page of messages has such a commit only at an end. */
  readonly isSkippable: boolean;
  /** For a purge, that means that it has taken a name. */
  readonly changesRoster: boolean;
  /** It is a purge that its page has skipped, together with changes of the settings around it. */
  readonly isAmongSkippedSettings?: true;
} & ({ readonly entry: Entry; readonly purge: bigint | null } | { readonly entry: null; readonly purge: bigint });

/**
 * A commit under a signed head. If it is withheld it has no `entry`, and `purge` is the position of the reason. One
 * that has both has lost only its names or its topic.
 */
export type Commit = Verified<Linked>;

export function headOfCommit({ stream, index, id }: Linked): Head {
  return { stream, position: index, id };
}

/** The bytes of up to `count` slots or skips, with null for a last one that is cut short. */
function* unpack(reader: Reader, count: number): Generator<Uint8Array | null> {
  for (let taken = 0; taken < count && reader.left > 0; taken++) {
    const length = reader.left >= 2 ? reader.number(2) : Number.POSITIVE_INFINITY;
    if (length > reader.left) return yield null;
    yield reader.take(length);
  }
}

function changesSettings(slot: Slot): boolean {
  return slot.kind !== "Withheld" && slot.changes[0]?.kind === "Settings";
}

/** Refuses an expiry by another retention than that of `settings`, which are those of its time. */
export function checkExpiry({ entry }: Linked, settings: Settings): void {
  check(entry?.content.kind !== "Expire" || entry.content.retention_s === settings.retention_s, "Entry");
}

/** Refuses a list of missing texts that does not follow a loss of `settings`, which are no earlier. */
export function checkMissing({ entry, index }: Linked, { losses, jumps }: Settings): void {
  if (entry?.content.kind !== "Missing") return;
  const { ranges } = entry.content;
  // Other lists may come between, if the stream has room for them to be full before the first range.
  const lists = indexOf(jumps, ranges[0]?.start ?? 0n) / BigInt(LIMITS.missingRanges);
  const follows = (slot: bigint) => slot < index && index - slot - 1n <= lists;
  check(
    losses.some((lost) => ranges.every(({ end }) => end <= lost) && follows(indexOf(jumps, lost))),
    "Entry",
  );
}

/** Links the slots of one frame. Their authors' signatures, the costly part, wait for `finish`. */
export class Linker {
  private readonly signed: { readonly entry: Entry; readonly digest: Hash }[] = [];
  /** Those of the joins in warrants. */
  private readonly proofs: Claim[] = [];

  /** Whether the last step was a skip that only the next slot can prove. */
  isOwedASlot = false;

  /** A slot must be understood, and is not. From there on only the hashes are checked. */
  isBeyond = false;

  constructor(
    private readonly chain: Chain,
    /** Those of the stream that is linked next, at least up to there. Linking adds any more. */
    public jumps: Jumps = [],
  ) {}

  /** For when the slots have led to a signed head. */
  checkUnderstood(): void {
    if (this.isBeyond) throw new Outdated();
  }

  /** The tip after `skip`, if a reader in `mode` may pass over it. */
  skip(from: Tip, skip: Skip, mode: TailMode, passesPurges = false): Tip {
    check(mode !== "Full" && !this.isOwedASlot, "Skipped");
    const tip = tipPast(from, skip);
    this.isOwedASlot = skip.last.kind === "Id";
    check(tip.stream === from.stream, "Head");
    check(tip.tenure === from.tenure, "Tenure");
    const [before, after] = [from.messages, tip.messages];
    const mayRise = mode === "Heads" || (passesPurges && countLessPurges(after) === countLessPurges(before));
    const hasCount = after === before || (mayRise && countOfAll(after) > countOfAll(before));
    check(hasCount && tip.roots.settings === from.roots.settings, "Skipped");
    return tip;
  }

  link(from: Tip, packed: Uint8Array, most: number = LIMITS.slots): { tip: Tip; commits: Linked[] } {
    return this.linkEach(from, [...unpack(new Reader(packed), most + 1)], most);
  }

  private linkEach(from: Tip, slots: (Uint8Array | null)[], most: number): { tip: Tip; commits: Linked[] } {
    check(slots.length >= 1 && slots.length <= most, "Range");
    let tip = from;
    const commits = slots.map((bytes): Linked => {
      check(bytes, "Malformed");
      const slot = decode(Slot, bytes);
      check(!(this.isOwedASlot && changesSettings(slot)), "Skipped");
      this.isOwedASlot = false;
      const appended = append(tip, slot);
      const { header } = appended;
      const [reached, tenure] = [this.chain.tenures[tip.tenure], this.chain.tenures[header.tenure]];
      tip = appended.tip;
      check(reached && tenure, "Tenure");
      const [{ stream, position: index }, id, settingsRoot] = [header, tip.previous, tip.roots.settings];
      const changesRoster = slot.kind !== "Withheld" && slot.changes.some(({ kind }) => kind === "Roster");
      const isSkippable = header.class !== "Message" && header.class !== "Purge" && !changesSettings(slot);
      if (!this.isBeyond) this.takeJump(tenure, index, slot);
      const position = positionIn(this.jumps, tenure, index);
      const linked = {
        stream,
        position,
        index,
        id,
        header,
        settingsRoot,
        isSkippable,
        changesRoster,
      };
      if (slot.kind === "Withheld") return { ...linked, entry: null, purge: position - index + slot.purge };
      const { content } = slot.entry;
      if (content.kind === "Loss") {
        const follows = tenure.copied !== null && tenure.number > reached.number;
        check(follows && content.first_lost === positionIn(this.jumps, reached, index), "Tenure");
      }
      this.isBeyond ||= laterInEntry(slot.entry).some(isCritical);
      if (!this.isBeyond) this.checkEntry(slot.entry, header);
      this.signed.push({ entry: slot.entry, digest: appended.digest });
      return Object.assign(linked, {
        entry: slot.entry,
        purge: slot.kind === "Full" ? null : position - index + slot.purge,
      });
    });
    return { tip, commits };
  }

  /** Holds the slot at `index` to what the jumps say of it, or adds it to them if it is a later jump. */
  private takeJump(tenure: { readonly loss: number }, index: Index, slot: Slot): void {
    const content = slot.kind === "Withheld" ? null : slot.entry.content;
    const position = content?.kind === "Jump" ? content.position : undefined;
    if (position !== undefined && index > (this.jumps.at(-1)?.index ?? -1n)) {
      check(admitsJump(this.jumps, tenure, index, position), "Entry");
      this.jumps = [...this.jumps, { index, position }];
    }
    const last = this.jumps.findLast((it) => it.index <= index);
    check((last?.index === index ? last.position : undefined) === position, "Settings");
  }

  private checkEntry(entry: Entry, header: Header): void {
    const { content } = entry;
    const { group, tenures } = this.chain;
    check(entry.version >= FORMAT_1 && entry.version <= FORMAT_VERSION, "Malformed");
    check(isWellFormed(group, entry, header), "Entry");
    if (content.kind === "Purge" || content.kind === "Missing") {
      const indexes = content.ranges.map(({ start, end }) => ({
        start: indexOf(this.jumps, start),
        end: indexOf(this.jumps, end),
      }));
      check(isOrderly(indexes), "Entry");
    }
    if (content.kind === "Loss" && content.owner)
      check(header.stream === group && content.owner.user === tenures[header.tenure]?.owner, "Entry");
    check(!isByAuthority(content) || entry.author === tenures[header.tenure]?.key, "Author");
    if (content.kind !== "Seal") return;
    const next = tenures[header.tenure + 1];
    check(content.position === header.position && content.previous === header.previous, "Seal");
    check(!next || (content.server === next.server && next.copied === null), "Seal");
  }

  /** The commits of a page, the tip after them, and the one before their last run. Nothing vouches for them yet. */
  walk(
    stream: Hash,
    { span, skips }: Pick<Page, "span" | "skips">,
    passesPurges = false,
  ): { tip: Tip; commits: Linked[]; lastRun: Tip } {
    const [commits, rest] = [[] as Linked[], new Reader(span.slots)];
    let lastRun = openTip(this.chain.group, stream, span.opening);
    for (const bytes of unpack(new Reader(skips), Infinity)) {
      check(bytes, "Malformed");
      const skip = decode(Skip, bytes);
      const count = Math.min(Number(skip.positions.start - lastRun.tree.size), LIMITS.slots + 1);
      const run = this.linkEach(lastRun, [...unpack(rest, count)], LIMITS.slots - commits.length);
      commits.push(...run.commits);
      lastRun = this.skip(run.tip, skip, "Messages", passesPurges);
    }
    const run = this.link(lastRun, rest.take(rest.left), LIMITS.slots - commits.length);
    return { tip: run.tip, commits: [...commits, ...run.commits], lastRun };
  }

  span(head: Tip, span: Span, skips: Uint8Array = new Uint8Array(), passesPurges = false): Linked[] {
    const { tip, commits } = this.walk(head.stream, { span, skips }, passesPurges);
    check(head.tree.descendsFrom(tip.tree, span.closing), "Head");
    this.checkUnderstood();
    return commits;
  }

  single(head: Tip, span: Span): Linked {
    const [commit, ...more] = this.span(head, span);
    check(commit && more.length === 0, "Shape");
    return commit;
  }

  /** Checks the reasons for the withheld slots among a page's `commits`. Puts those that it skips among them, and returns the rest. */
  justify(head: Tip, settings: Settings, page: Page, commits: Linked[]): Linked[] {
    check(page.purges.length <= commits.length, "Shape");
    const purges = page.purges.map((span) => this.single(head, span));
    checkWithheld(commits, purges);
    for (const commit of [...commits, ...purges]) checkMissing(commit, settings);
    for (const purge of purges) if (purge.settingsRoot === head.roots.settings) checkExpiry(purge, settings);
    const [first, last] = [page.span.opening.position, commits.at(-1)?.index ?? 0n];
    const isWithin = ({ index }: Linked) => first <= index && index < last;
    const skipped = purges.filter(isWithin).map((purge): Linked => {
      const before = commits[commits.findIndex(({ index }) => index >= purge.index) - 1];
      return before && before.settingsRoot !== purge.settingsRoot ? { ...purge, isAmongSkippedSettings: true } : purge;
    });
    const byIndex = new Map([...skipped, ...commits].map((commit) => [commit.index, commit]));
    commits.splice(0, commits.length, ...[...byIndex.values()].sort((a, b) => Number(a.index - b.index)));
    return purges.filter((purge) => !isWithin(purge));
  }

  /** See {@link checkWarrants}. */
  warrant(stream: Hash, reader: Member | null, commits: readonly Linked[], warrants: readonly Entry[]): void {
    const { group } = this.chain;
    for (const { stream: of, entry } of checkWarrants(this.chain, stream, reader, commits, warrants)) {
      const { author, content } = entry;
      this.signed.push({ entry, digest: entryDigest(group, of, entry) });
      if (content.kind === "Join")
        this.proofs.push([content.invite, hash.admission({ group, stream: of, user: author }), content.proof]);
    }
  }

  /** Checks the authors of all that was linked, and returns the function that marks those commits verified. */
  async finish(): Promise<(commit: Linked) => Commit> {
    const certified = new Set<string>();
    const claims = this.signed.flatMap(({ entry, digest }) => authorClaims(entry, digest, certified));
    check(await allHold([...claims, ...this.proofs]), "Author");
    return verified;
  }
}

/** The index of the `purge` of a commit that has only been linked. */
export function purgeIndex({ position, index }: Linked, purge: bigint): bigint {
  return purge - (position - index);
}

/** Gives such a commit its purge's position, since a loss or a jump may lie between them. */
export function withPurge(commit: Linked, numbering: Numbering): Linked {
  return commit.purge === null ? commit : { ...commit, purge: numbering.position(purgeIndex(commit, commit.purge)) };
}

/** Each withheld slot needs its purge, among `commits` or `purges`. */
export function checkWithheld(commits: readonly Linked[], purges: readonly Linked[] = []): void {
  const byIndex = new Map([...commits, ...purges].map((commit) => [commit.index, commit]));
  for (const commit of commits) {
    if (commit.purge === null) continue;
    const purge = byIndex.get(purgeIndex(commit, commit.purge));
    check(purge && covers(purge, commit), "Withheld");
  }
}

/** The last of the ascending `commits` that a message or a purge parts from the one before it. */
export function lastAfterCounted(commits: readonly Commit[]): Commit | undefined {
  const isParted = ({ header, entry }: Commit, index: number) => {
    const before = commits[index - 1];
    return before && countsAfter(before.header.messages, entry) !== header.messages;
  };
  return commits.filter(isParted).at(-1);
}

/** `commits`, with each message withheld that a later one of them purges. */
export function applyPurges(commits: readonly Linked[]): Linked[] {
  const purges = commits.filter(({ header }) => header.class === "Purge");
  return commits.map((commit) => {
    const purge = commit.entry && purges.find((purge) => withholds(purge, commit));
    return purge ? { ...commit, entry: null, purge: purge.position } : commit;
  });
}

/** Who signed `commit`, if it admits `user`. That is the user, but for a circle's `Add` of format 1. */
export function admitterOf({ entry }: Linked, user: Key): Key | null {
  if (entry?.content.kind === "Add") return entry.content.user === user ? entry.author : null;
  if (entry?.content.kind === "Loss")
    return entry.content.owner?.is_admitted && entry.content.owner.user === user ? entry.author : null;
  return entry?.author === user && ["Create", "Join", "Accept"].includes(entry.content.kind) ? user : null;
}

/** Whether `purge` takes the message `target` away. An application uses it to drop text that it already shows. */
export function withholds(purge: Linked, target: Linked): boolean {
  return target.header.class === "Message" && covers(purge, target);
}

function covers(purge: Linked, target: Linked): boolean {
  const { entry } = purge;
  const { position, header } = target;
  if (!entry || purge.stream !== target.stream || purge.index <= target.index) return false;
  const { content } = entry;
  switch (content.kind) {
    case "Retract":
      return content.position === position && hash.author([entry.author, content.salt_hash]) === header.author;
    case "Purge":
    case "Missing":
      return content.ranges.some(({ start, end }) => start <= position && position < end);
    case "Expire":
      if (header.class !== "Message") return false;
      return position < content.before && Math.min(header.time + content.retention_s, 2 ** 32 - 1) <= purge.header.time;
    default:
      return false;
  }
}
