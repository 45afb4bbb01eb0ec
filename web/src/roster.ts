// Who is in one stream: as listed once, and then as its commits change that.

import { type Commit, type Group, type Hash, type Key, Refused, type Role } from "guildhall";
import { count, element } from "./dom.js";
import type { People } from "./people.js";
import { showProblem } from "./problems.js";
import { outlast } from "./retry.js";

/** In a larger group, the rest are named once they join or rename themselves on screen, and else by their keys. */
const ROWS_MAX = 5000;
const LISTED_MAX = 40;
const RANK: Record<Role, number> = { Owner: 0, Moderator: 1, Member: 2 };

export class Roster {
  private roles = new Map<Key, Role>();
  /** `roles` holds everything up to here. Null until the roster has been listed. */
  private listedAt: bigint | null = null;
  /** The commits that came during the listing. Null unless one is under way. */
  private early: Commit[] | null = null;

  constructor(
    private readonly group: Group,
    private readonly stream: Hash,
    private readonly people: People,
    private readonly onChange: () => void,
  ) {}

  /** Lists it, unless that is done or under way. The stream has reached `position`. */
  async load(position: bigint): Promise<void> {
    if (this.listedAt !== null || this.early) return;
    const early: Commit[] = [];
    this.early = early;
    try {
      this.roles = await outlast(() => this.list(position));
      this.listedAt = position;
      for (const commit of early) this.apply(commit);
      this.onChange();
    } catch (error) {
      // The tail tells of a removal.
      if (!(error instanceof Refused)) showProblem(error);
    }
    this.early = null;
  }

  /** Takes the stream's new commits. */
  learn(commits: readonly Commit[]): void {
    const changes = commits.filter(({ header }) => header.class === "State");
    this.early?.push(...changes);
    for (const commit of changes) this.apply(commit);
    if (changes.length > 0) this.onChange();
  }

  rows(members: bigint): HTMLElement[] {
    const listed = [...this.roles].sort(([, a], [, b]) => RANK[a] - RANK[b]).slice(0, LISTED_MAX);
    const rows = listed.map(([key, role]) =>
      element("li", "", this.people.label(key), role === "Member" ? "" : element("small", "", role.toLowerCase())),
    );
    const rest = members - BigInt(listed.length);
    return rest > 0n && listed.length > 0 ? [...rows, element("li", "more", `and ${count(rest, "other")}`)] : rows;
  }

  private async list(position: bigint): Promise<Map<Key, Role>> {
    const roles = new Map<Key, Role>();
    for await (const [key, { role, profile }] of this.group.list(this.stream, "Roster")) {
      if (this.stream === this.group.id) this.people.setName(key, profile.name, position);
      if (roles.set(key, role).size >= ROWS_MAX) break;
    }
    return roles;
  }

  private apply({ entry, position }: Commit): void {
    if (!entry || this.listedAt === null || position <= this.listedAt) return;
    const { author, content } = entry;
    this.listedAt = position;
    if (content.kind === "Join" || content.kind === "Accept") this.roles.set(author, "Member");
    if (content.kind === "Add") this.roles.set(content.user, "Member");
    if (content.kind === "Leave") this.roles.delete(author);
    if (content.kind === "Kick" || content.kind === "Ban" || content.kind === "Removal")
      this.roles.delete(content.user);
    if (content.kind === "SetRole") this.roles.set(content.user, content.role);
    // The authority does that for an owner who has gone.
    if (content.kind === "PassOwnership" && this.roles.has(author)) this.roles.set(author, "Moderator");
    if (content.kind === "PassOwnership") this.roles.set(content.user, "Owner");
  }
}
