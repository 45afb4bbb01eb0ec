import { check } from "../lie.js";
import { isChannel } from "../rules/channels.js";
import { countOfAll } from "../rules/counts.js";
import { hash } from "../rules/hashes.js";
import { checkUnderstood, knownVerdicts } from "../rules/later.js";
import { LIMITS } from "../rules/limits.js";
import { provenRows, type Row } from "../rules/map.js";
import { type Placed, placedMember } from "../rules/placed.js";
import { firstPosition, Numbering } from "../rules/positions.js";
import { isWhole, settingsHash, strippedRow } from "../rules/text.js";
import { headNamedBy, headOf, isIncluded, nextTenure, sameHead, type Tip, tipAfter } from "../rules/tip.js";
import { Tree } from "../rules/tree.js";
import { isForwards, newest, skips, skipsPurges, windowRange } from "../rules/window.js";
import type { Head, Header } from "../wire/entries.js";
import {
  type Frame,
  type Page,
  type Refusal,
  refusalOf,
  SNAPSHOT_STREAMS_MAX,
  type StreamSnapshot,
} from "../wire/frames.js";
import type { Ask, Operation, Want, Window } from "../wire/requests.js";
import { type Hash, type Key, Member, type Settings } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { type Basis, hasOnlyAskedChannels, rowInChannel } from "./channels.js";
import { Hindsight } from "./hindsight.js";
import { admitterOf, type Commit, type Linked, Linker, purgeIndex, withPurge } from "./slots.js";
import { type Answer, verifyAnswers } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** A stream at a signed head. */
export type StreamState = Verified<{
  readonly head: Head;
  readonly settings: Settings;
  /** The position of each index up to the head. */
  readonly numbering: Numbering;
  readonly members: bigint;
  /**
   * Rises with each commit but a message, a purge or an admission. While it stays the same, only a purge has changed a
   * row, so a reader who skips can keep the names that it has.
   */
  readonly edits: bigint;
  /** What the next commit must link to. */
  readonly tip: Tip;
}>;

export type StreamView = Verified<{
  readonly state: StreamState;
  /** The reader's own row, with their role and floor. In a channel it is made up from their row in the group. */
  readonly member: Placed<Member>;
  /** The same as it is stored and hashed, by index. */
  readonly storedMember: Member;
  /** The rows of those who were asked for, and are members. */
  readonly rows: readonly Row<Placed<Member>>[];
  /** Where their first stay began, or their floor if that is later. Only an open tells of an earlier stay. */
  readonly firstJoined: bigint;
  /** The index of the commit that admitted the reader. For a channel it is a group-wide one. */
  readonly admission: bigint;
  /** The position of each index that the head or the settings name. */
  readonly numbering: Numbering;
  /** The commit that ended the previous tenure. A circle's comes only to a reader who held one of its heads. */
  readonly seal: Commit | null;
  readonly page: readonly Commit[];
}>;

export type Snapshot = Verified<
  Answer & {
    /** For each join, why it was refused, or null. */
    readonly refusals: readonly (Refusal | null)[];
    readonly streams: readonly StreamView[];
    /** It lists as many streams as a snapshot can, so the user may be in more. Only release 0.1.0 allowed so many. */
    readonly mayOmitCircles: boolean;
    /**
     * Circles that the user is in, but that are left out of `streams`: a former authority showed them another history
     * of each, and nothing says which is true.
     */
    readonly disputed: readonly Hash[];
  }
>;

export function streamState(tip: Tip, settings: Settings, numbering: Numbering): StreamState {
  const { members } = tip.roots;
  const edits = tip.tree.size - countOfAll(tip.messages) - members;
  return verified({ head: headOf(tip), settings, numbering, members, edits: edits < 0n ? 0n : edits, tip });
}

/** What an operation wants, if it is a read of one stream. */
export function wantOf(operation: Operation): Want | null {
  return operation.kind === "Read" ? operation.value : operation.kind === "Members" ? operation.want : null;
}

/**
 * Checks the answer to an open or a read. `held` has the reader's heads as they were when it asked.
 * `linked` is told where the first page ends, before any author is checked.
 */
export async function verifySnapshot(
  chain: Chain,
  ask: Ask,
  held: ReadonlyMap<Hash, Head>,
  frame: Frame,
  linked?: (end: bigint) => void,
): Promise<Snapshot> {
  const { operation } = ask;
  const read = wantOf(operation);
  check(frame.kind === "Snapshot" && (operation.kind === "Open" || read), "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.statement);
  const { heads } = statement.value;
  const last = statement.value.verdicts.at(-1);
  const signedPages = last?.kind === "Pages" ? last.value : null;
  const verdicts = knownVerdicts(statement).slice(0, signedPages ? -1 : undefined);
  const told = verdicts.at(-1);
  const returns = new Map(told?.kind === "Returns" ? told.value : []);
  if (told?.kind === "Returns") verdicts.pop();
  const isOpen = operation.kind === "Open";
  const wants = new Map((isOpen ? operation.wants : read ? [read] : []).map((want) => [want.stream, want]));

  check(verdicts.length === (isOpen ? operation.joins.length : 0), "Shape");
  const refusals = verdicts.map((verdict) => {
    check(verdict.kind === "Joined" || verdict.kind === "Refused", "Shape");
    return verdict.kind === "Refused" ? refusalOf(verdict.value) : null;
  });
  check(
    new Set(heads.map((head) => head.stream)).size === heads.length && frame.streams.length === heads.length,
    "Shape",
  );
  if (isOpen) check((heads[0]?.stream ?? chain.group) === chain.group, "Shape");
  else check(read && heads.length === (isChannel(read.stream) ? 2 : 1) && heads[0]?.stream === read.stream, "Shape");
  check(hasOnlyAskedChannels(ask, heads), "Shape");

  const linker = new Linker(chain);
  let weight = 0;
  let basis: Basis | undefined;
  const checkState = (claimed: StreamSnapshot, head: Head | undefined, passesPurges: boolean) => {
    linker.jumps = claimed.settings.jumps;
    const { tip, commits } = checkHead(chain, linker, claimed, head, passesPurges);
    check(settingsHash(claimed.settings) === tip.roots.settings && isWhole(...claimed.settings.namings), "Settings");
    checkUnderstood(claimed.settings.extensions);
    const numbering = new Numbering(claimed.settings.losses, firstPosition(chain.current), claimed.settings.jumps);
    check(numbering.fits(tip.tree.size), "Settings");
    const lender = isChannel(tip.stream) ? basis : undefined;
    const member = lender ? rowInChannel(lender, tip, claimed) : checkMembership(ask.user, tip, claimed);
    checkUnderstood(member.extensions);
    basis ??= { tip, member };
    return { tip, commits, numbering, member, admission: (lender?.member ?? member).joined };
  };
  // A read of a channel is followed by the group-wide state that it rests on, and gives none of that.
  const parts = isOpen ? frame.streams : frame.streams.slice(0, 1);
  if (!isOpen && frame.streams[1]) checkState(frame.streams[1], heads[1], false);
  const checked = parts.map((claimed, index) => {
    const head = heads[index];
    const want = head && wants.get(head.stream);
    const passesPurges = want !== undefined && skipsPurges(want.window);
    const { tip, commits, numbering, member, admission } = checkState(claimed, head, passesPurges);
    const isListed = operation.kind === "Members" && !isChannel(tip.stream);
    const paths = isListed ? operation.users.map((user) => hash.mapPath(user)) : null;
    const rows = paths ? provenRows(Member, claimed.membership, tip.roots.roster, paths, strippedRow) : [];
    check(
      rows?.every(([, row]) => isWhole(row.naming)),
      "Rows",
    );
    checkUnderstood(rows?.flatMap(([, row]) => row.extensions ?? []));
    const first = returns.get(tip.stream);
    check(first === undefined || (member.floor <= first && first < member.joined), "Membership");
    const needsSeal = isOpen && (tip.stream === chain.group || (want?.known ?? null) !== null);
    const isBelowFloor = (claimed.settings.seal ?? member.floor) < member.floor;
    const seal = needsSeal && !isBelowFloor ? checkSeal(chain, linker, tip, claimed) : null;
    checkDescent(tip, member, claimed, held.get(tip.stream));
    const page = commits ?? (claimed.page ? linker.span(tip, claimed.page.span, claimed.page.skips, passesPurges) : []);
    const sent = [...page];
    const purges = claimed.page ? linker.justify(tip, claimed.settings, claimed.page, page) : [];
    new Hindsight().checkPage(chain, { state: { tip, settings: claimed.settings }, storedMember: member, page });
    for (const commit of page) {
      checkAgainstState(chain, commit, ask.user, member, claimed.settings);
      check(commit.position === numbering.position(commit.index), "Seal");
    }
    if (claimed.page || weight < LIMITS.pagesWeight)
      checkWindow(page, want?.window ?? newest(0), member.floor, tip.tree.size);
    linker.warrant(tip.stream, member, [...page, ...purges], claimed.warrants);
    if (claimed.page) weight += weightOf(claimed.page);
    return { tip, settings: claimed.settings, member, rows: rows ?? [], numbering, seal, page, sent, admission };
  });
  check(hashOfPages(frame.streams.map((_, index) => checked[index]?.sent ?? [])) === signedPages, "Pages");
  const reached = checked[0]?.page.at(-1);
  if (reached) linked?.(reached.position + 1n);
  const pass = await linker.finish();
  const streams = checked.map(({ tip, settings, member, rows, numbering, seal, page, admission }) =>
    verified({
      state: streamState(tip, settings, numbering),
      member: placedMember(member, numbering),
      storedMember: member,
      rows: rows.map(([user, row]) => [user, placedMember(row, numbering)] as const),
      numbering,
      // A channel that is followed for the first time starts with its first screen.
      firstJoined: numbering.position(
        returns.get(tip.stream) ?? (isChannel(tip.stream) ? tip.tree.size : member.joined),
      ),
      admission,
      seal: seal && pass(seal),
      page: page.map((commit) => pass(withPurge(commit, numbering))),
    }),
  );
  const mayOmitCircles = streams.length === SNAPSHOT_STREAMS_MAX;
  return verified({ statement, refusals, streams, mayOmitCircles, disputed: [] });
}

/** `snapshot` with the streams that are disputed moved out. */
export function setAside(snapshot: Snapshot, isDisputed: (view: StreamView) => boolean): Snapshot {
  const disputed = snapshot.streams.filter(isDisputed).map(({ state }) => state.head.stream);
  return { ...snapshot, streams: snapshot.streams.filter((view) => !isDisputed(view)), disputed };
}

/** Covers where each page starts and ends, and what it withholds. Null if there is no page. */
function hashOfPages(pages: readonly (readonly Linked[])[]): Hash | null {
  const outlines = pages.map((page) => {
    const withheld = page.flatMap((it, at): [bigint, bigint][] =>
      it.purge === null ? [] : [[BigInt(at), purgeIndex(it, it.purge)]],
    );
    const skipped = page.flatMap(({ index }, at): [bigint, bigint][] => {
      const next = page[at + 1]?.index ?? index;
      return next > index + 1n ? [[index + 1n, next]] : [];
    });
    return page[0] ? { start: page[0].index, count: BigInt(page.length), withheld, skipped } : null;
  });
  return outlines.some(Boolean) ? hash.pages(outlines) : null;
}

function weightOf({ span, skips, purges }: Page): number {
  return [span, ...purges].reduce((sum, { slots }) => sum + slots.length + 1536, skips.length);
}

/** The tip after the head. If it comes from the page, also that page's commits. */
function checkHead(
  chain: Chain,
  linker: Linker,
  claimed: StreamSnapshot,
  head: Head | undefined,
  passesPurges: boolean,
): { tip: Tip; commits?: Linked[] } {
  const checkHeader = (header: Header | undefined) => {
    check(header && sameHead(headNamedBy(header), head), "Head");
    check(nextTenure(header) === chain.current.number, "Tenure");
  };
  if (claimed.head) {
    const { header, peaks, roots } = claimed.head;
    checkHeader(header);
    return { tip: tipAfter(chain.group, header, Tree.EMPTY.fill(header.position, peaks), roots) };
  }
  check(head && claimed.page?.span.closing.length === 0, "Head");
  const linked = linker.walk(head.stream, claimed.page, passesPurges);
  checkHeader(linked.commits.at(-1)?.header);
  linker.checkUnderstood();
  return linked;
}

function checkMembership(user: Key, { roots, tree }: Tip, { settings, membership }: StreamSnapshot): Member {
  const path = hash.mapPath(user);
  const member = provenRows(Member, membership, roots.roster, { first: path, last: path }, strippedRow)?.[0]?.[1];
  check(member && isWhole(member.naming) && member.floor <= member.joined && member.joined < tree.size, "Membership");
  const fullSince = settings.full_since;
  check(fullSince === null || fullSince > member.joined || member.floor === fullSince, "Membership");
  return member;
}

/** The row and the settings name some commits, which must be what they are said to be. */
function checkAgainstState(chain: Chain, commit: Linked, user: Key, member: Member, { seal }: Settings): void {
  const [{ index, header }, content, tenure] = [commit, commit.entry?.content, chain.current.number];
  if (isChannel(header.stream)) {
    // Its floor is proven apart.
  } else if (index === member.joined) check(header.time === member.joined_at && admitterOf(commit, user), "Membership");
  else if (index === member.floor) {
    const set = content?.kind === "Set" && content.value.kind === "History" && content.value.value;
    check((content?.kind === "Create" ? content.history : set) === "Full", "Membership");
  }
  // The last tenure begins just after the seal, or with the loss slot.
  const isSinceLoss = commit.position >= firstPosition(chain.current);
  const [isPast, isReached] = seal === null ? [isSinceLoss, isSinceLoss] : [index > seal, index >= seal];
  check(isPast === header.tenure >= tenure && isReached === nextTenure(header) >= tenure, "Seal");
}

function checkSeal(chain: Chain, linker: Linker, tip: Tip, { seal, settings }: StreamSnapshot): Linked | null {
  const tenure = chain.current.number;
  if (!seal) {
    check(
      settings.seal === null && (tip.stream !== chain.group || tenure === 0 || chain.current.copied !== null),
      "Seal",
    );
    return null;
  }
  const commit = linker.single(tip, seal);
  const { header } = commit;
  check(header.class === "Seal" && nextTenure(header) === tenure && header.position === settings.seal, "Seal");
  return commit;
}

function checkDescent(tip: Tip, member: Member, { known }: StreamSnapshot, held: Head | undefined): void {
  if (!held) return;
  check(held.position < tip.tree.size, "Rollback");
  // Nothing there is shown. The reader keeps `held`, in case a later floor is lower.
  if (held.position < member.floor || sameHead(headOf(tip), held)) return;
  check(known && isIncluded(held, known, tip), "Fork");
}

function checkWindow(page: readonly Linked[], window: Window, floor: bigint, size: bigint): void {
  const { start, end } = windowRange(window, floor, size);
  const [first, last] = [page[0]?.index, page.at(-1)?.index];
  if (first === undefined || last === undefined) {
    check(start === end, "Range");
    return;
  }
  check(skips(window) || last - first + 1n === BigInt(page.length), "Skipped");
  check(start <= first && last < end, "Range");
  check(isForwards(window) ? first === start : last === end - 1n, "Range");
  check(page.filter(({ header }) => header.class === "Message").length <= window.count, "Range");
}
