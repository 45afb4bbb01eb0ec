// What commits that a reader has seen show about further ones, without the stream's whole state.

import { check } from "../lie.js";
import { Recent } from "../recent.js";
import { isChannel } from "../rules/channels.js";
import { isByAuthority, removedBy } from "../rules/entry.js";
import { LIMITS } from "../rules/limits.js";
import { needsOwner, refusalBy, rulesAfter } from "../rules/moderation.js";
import { bool, type Infer, list, pair, struct, u64 } from "../wire/bcs.js";
import type { Content, Entry } from "../wire/entries.js";
import { Hash, Key, NO_RULES, type Role, type Rules } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { PastSettings, type Shown } from "./past-settings.js";
import type { Linked } from "./slots.js";
import { needs } from "./warrants.js";

/** Entries remembered, and moderators of one stream. */
const REMEMBERED_MAX = LIMITS.slots;

/** Of those who were, in a saved state. */
const SAVED_MAX = 64;

/** For each stream, the end of a run and who has lost their role in it. */
export const SavedDeposed = list(struct({ stream: Hash, position: u64, id: Hash, users: list(pair(Key, bool)) }));
export type SavedDeposed = Infer<typeof SavedDeposed>;

/** Who may do what in a stream that has been seen from its start, with no gap. */
interface Rights {
  /** The last commit seen. */
  last: Hash;
  /** The owner and the moderators. */
  readonly roles: Map<Key, Role>;
  retentionS: number | null;
  rules: Rules;
}

/** Who has been seen to lose their role, in the newest run of commits with no gap. A warrant shows only that a right was once given. */
class Deposed {
  constructor(
    public last: { readonly position: bigint; readonly id: Hash } | null = null,
    /** Each with whether they are known to have had a role. Most who go had none. */
    readonly users = new Map<Key, boolean>(),
  ) {}

  check({ header, entry, position, id }: Linked, tenure: Key | undefined): void {
    const { last, users } = this;
    if (last && position <= last.position) return;
    if (last?.id !== header.previous || header.class === "Seal" || users.size === REMEMBERED_MAX) users.clear();
    this.last = { position, id };
    if (!entry) return;
    const [{ author, content }, removed] = [entry, removedBy(entry)];
    const governs = needs(entry) !== null && !(content.kind === "Set" && content.value.kind === "Key");
    // A tenure's key may also be a member's, and then still expires messages and names heirs.
    check(!(governs && users.has(author) && author !== tenure), "Entry");
    if (content.kind === "SetRole" && content.role === "Member") users.set(content.user, true);
    else if (content.kind === "SetRole" || content.kind === "PassOwnership") users.delete(content.user);
    else if (content.kind === "Loss") users.clear();
    else if (removed) users.set(removed, users.get(removed) ?? false);
  }
}

/** Each page and tail frame is held to a new one. A reader who keeps one holds them to each other too. */
export class Hindsight {
  /** The positions of the last entries seen, oldest first. */
  private readonly entries = new Recent<string, bigint>();
  private readonly rights = new Map<Hash, Rights>();
  private readonly deposed = new Map<Hash, Deposed>();
  private readonly settings = new PastSettings();

  /** Checks ascending `commits`, and remembers them. */
  check(chain: Chain, commits: readonly Linked[]): void {
    for (const commit of commits) {
      this.checkOnce(chain, commit);
      this.checkRight(chain, commit);
      const deposed = this.deposed.get(commit.stream) ?? new Deposed();
      this.deposed.set(commit.stream, deposed);
      deposed.check(commit, chain.tenures[commit.header.tenure]?.key);
    }
  }

  /** The same for a page, which is also held to its stream's settings and the reader's floor. */
  checkPage(chain: Chain, shown: Shown): void {
    this.check(chain, shown.page);
    this.settings.check(chain, shown);
  }

  /** What a later run needs, to go on where this one has read to. Those who were demoted come first. */
  saved(): SavedDeposed {
    return [...this.deposed].flatMap(([stream, { last, users }]) => {
      const first = [...users].sort((one, other) => Number(other[1]) - Number(one[1])).slice(0, SAVED_MAX);
      return last && users.size > 0 ? [{ stream, ...last, users: first }] : [];
    });
  }

  /** Takes on each run of `saved` that goes further than its own. */
  recall(saved: SavedDeposed): void {
    for (const { stream, position, id, users } of saved)
      if ((this.deposed.get(stream)?.last?.position ?? -1n) < position)
        this.deposed.set(stream, new Deposed({ position, id }, new Map(users)));
  }

  /** For a stream that the reader has left. */
  leave(stream: Hash): void {
    this.rights.delete(stream);
    this.deposed.delete(stream);
  }

  /**
   * A server may have taken a copy with repeats, so it answers only for its own. Nor are its own entries retried:
   * two may be equal.
   */
  private checkOnce(chain: Chain, { header, entry, position }: Linked): void {
    if (header.tenure !== chain.current.number || (entry && isByAuthority(entry.content))) return;
    // A withheld slot stands only for the entry that has both hashes.
    const seen = `${header.tenure} ${header.entry} ${header.author}`;
    check((this.entries.get(seen) ?? position) === position, "Entry");
    this.entries.set(seen, position);
    this.entries.trim(REMEMBERED_MAX);
  }

  private checkRight(chain: Chain, { header, entry, stream, id }: Linked): void {
    if (header.position === 0n && !isChannel(stream) && !this.rights.has(stream))
      this.rights.set(stream, { last: header.previous, roles: new Map(), retentionS: null, rules: NO_RULES });
    const rights = this.rights.get(stream);
    if (rights?.last !== header.previous) return;
    if (entry) {
      const [genesis] = chain.records;
      const founder = stream === chain.group && genesis?.kind === "Genesis" ? genesis.charter.value.owner : undefined;
      const isTenures = entry.author === chain.tenures[header.tenure]?.key;
      check(allows(rights, entry, founder) || (isTenures && isHeir(rights, entry)), "Entry");
      apply(rights, entry);
    }
    rights.last = id;
    if (rights.roles.size > REMEMBERED_MAX) this.rights.delete(stream);
  }
}

/** Only `founder` may create the stream, if there is one. */
function allows({ roles, retentionS, rules }: Rights, { author, content }: Entry, founder: Key = author): boolean {
  if (content.kind === "Create") return author === founder;
  if (content.kind === "Expire") return content.retention_s === retentionS;
  if (content.kind === "Later") return true;
  if (refusalBy(rules, content, roles.get(author) ?? "Member")) return false;
  if (needsOwner(content)) return roles.get(author) === "Owner";
  return !needsModerator(content) || roles.has(author);
}

/** Whether it gives a stream with no owner to the one named, or else to a member of the highest role. */
function isHeir({ roles, rules }: Rights, { content }: Entry): boolean {
  if (content.kind !== "PassOwnership") return false;
  const isNext = rules.heir ? rules.heir === content.user : roles.size === 0 || roles.has(content.user);
  return ![...roles.values()].includes("Owner") && isNext;
}

function needsModerator(content: Content): boolean {
  if (content.kind === "Set") return content.value.kind !== "Key";
  if (content.kind === "Channel" || content.kind === "Timeout") return true;
  return ["Add", "Offer", "Kick", "Ban", "Unban", "Invite", "Revoke", "Purge", "PauseInvite", "RateInvite"].includes(
    content.kind,
  );
}

function apply(rights: Rights, entry: Entry): void {
  const [{ roles }, { author, content }, removed] = [rights, entry, removedBy(entry)];
  rights.rules = rulesAfter(rights.rules, entry);
  if (removed) roles.delete(removed);
  if (content.kind === "Create") roles.set(author, "Owner");
  if (content.kind === "SetRole" && content.role === "Member") roles.delete(content.user);
  else if (content.kind === "SetRole") roles.set(content.user, content.role);
  if (content.kind === "PassOwnership" && roles.has(author)) roles.set(author, "Moderator");
  if (content.kind === "PassOwnership") roles.set(content.user, "Owner");
  if (content.kind === "Loss" && content.owner) {
    for (const user of roles.keys()) roles.set(user, "Moderator");
    roles.set(content.owner.user, "Owner");
  }
  if (content.kind === "Set" && content.value.kind === "RetentionS") rights.retentionS = content.value.value;
}
