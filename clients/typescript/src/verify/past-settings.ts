// Holds expiries and the reader's floor to the settings of their time. Only the head's settings are shown whole. But the
// retention and the policy change only by a `Set`, so all that is said of one of them between two such commits must agree.

import { check } from "../lie.js";
import { isChannel } from "../rules/channels.js";
import type { Tip } from "../rules/tip.js";
import type { Hash, Member, Settings } from "../wire/state.js";
import type { Chain } from "./chain.js";
import type { Linked } from "./slots.js";

const EDGES_MAX = 4096;

/** A page, with the signed state that it came under. */
export interface Shown {
  readonly state: { readonly tip: Tip; readonly settings: Settings };
  readonly storedMember: Member;
  readonly page: readonly Linked[];
}

/** What is known of the settings after one commit. */
interface Edge {
  retentionS?: number | null | undefined;
  isFull?: boolean | undefined;
  root?: Hash | undefined;
  /** The next commit, if it sets the policy. */
  next?: PolicySet | undefined;
}

interface PolicySet {
  isFull: boolean;
  rootAfter: Hash;
}

/** One setting along a page: before the first commit, and after the latest. */
class Trace<T> {
  first: T | undefined;
  latest: T | undefined;
  private wasSet = false;
  private readonly lie: "Entry" | "Membership";

  constructor(first: T | undefined, lie: "Entry" | "Membership") {
    this.first = first;
    this.latest = first;
    this.lie = lie;
  }

  set(value: T | undefined): void {
    this.latest = value;
    this.wasSet = true;
  }

  claim(value: T | undefined): void {
    if (value === undefined) return;
    check(this.latest === undefined || this.latest === value, this.lie);
    this.latest = value;
    if (!this.wasSet) this.first = value;
  }
}

function policySet({ entry, settingsRoot }: Linked): PolicySet | undefined {
  if (entry?.content.kind !== "Set" || entry.content.value.kind !== "History") return undefined;
  return { isFull: entry.content.value.value === "Full", rootAfter: settingsRoot };
}

/** The policy under `root`, given the `Set` that follows. That changes the root only if it changes the policy. */
function wasFull(root: Hash | undefined, set: PolicySet | undefined): boolean | undefined {
  return root && set ? set.isFull === (root === set.rootAfter) : undefined;
}

/** Each page is held to a new one. A reader who keeps one holds adjacent pages to each other too. */
export class PastSettings {
  /** Whose word this is. No other tenure is held to it. */
  private tenure = 0;
  /** By the commit just before each end of a page. */
  private readonly edges = new Map<Hash, Edge>();

  /** Checks the page, and remembers its ends. */
  check(chain: Chain, { state: { tip, settings }, storedMember: { floor, joined }, page }: Shown): void {
    const [first, last] = [page[0], page.at(-1)];
    if (!first || !last) return;
    if (this.tenure !== chain.current.number) this.edges.clear();
    this.tenure = chain.current.number;
    const [start, end] = [this.edges.get(first.header.previous), this.edges.get(last.id)];
    const retentionS = new Trace(start?.retentionS, "Entry");
    const isFull = new Trace(start?.isFull, "Membership");
    let root = start?.root;
    for (const commit of page) {
      if (commit.isAmongSkippedSettings) continue;
      const [content, set] = [commit.entry?.content, policySet(commit)];
      if (content?.kind === "Create" || content?.kind === "BeginChannel")
        for (const trace of [retentionS, isFull]) trace.set(undefined);
      isFull.claim(wasFull(root, set));
      if (set) isFull.set(set.isFull);
      if (content?.kind === "Set" && content.value.kind === "RetentionS") retentionS.set(content.value.value);
      if (content?.kind === "Expire") retentionS.claim(content.retention_s);
      root = commit.settingsRoot;
      if (root === tip.roots.settings) {
        retentionS.claim(settings.retention_s);
        isFull.claim(settings.full_since !== null);
      }
      if (commit.index === joined && joined > 0n && !isChannel(tip.stream)) isFull.claim(floor < joined);
      const known = this.edges.get(commit.id);
      retentionS.claim(known?.retentionS);
      isFull.claim(known?.isFull);
      isFull.claim(wasFull(root, known?.next));
    }
    if (this.edges.size >= EDGES_MAX) this.edges.clear();
    const next = policySet(first);
    this.edges.set(first.header.previous, { ...start, retentionS: retentionS.first, isFull: isFull.first, next });
    this.edges.set(last.id, { ...end, retentionS: retentionS.latest, isFull: isFull.latest, root });
  }
}
