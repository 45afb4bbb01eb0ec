// Who is in one stream. The page skips comings and goings, so it lists them.

import { type Group, type Hash, type Key, Refused, type Role, type StreamState } from "guildhall";
import { count, element } from "./dom.js";
import type { People } from "./people.js";
import { showProblem } from "./problems.js";
import { outlast } from "./retry.js";

/** One page. In a larger stream, those who are shown are the highest of a sample. */
const ROWS_MAX = 1000;
const LISTED_MAX = 40;
const RANK: Record<Role, number> = { Owner: 0, Moderator: 1, Member: 2 };

export class Roster {
  private roles = new Map<Key, Role>();
  /** The roster's root as the tail had it when the last listing began, and as it is to be shown. */
  private listed: Hash | null = null;
  private wanted: Hash | null = null;
  private isListing = false;

  constructor(
    private readonly group: Group,
    private readonly stream: Hash,
    private readonly people: People,
    private readonly onChange: () => void,
  ) {}

  /** Lists it, unless it is as it was the last time. */
  async load({ tip }: StreamState): Promise<void> {
    this.wanted = tip.roots.roster;
    if (this.isListing) return;
    this.isListing = true;
    try {
      while (this.listed !== this.wanted) {
        const root: Hash | null = this.wanted;
        this.roles = await outlast(() => this.list());
        this.listed = root;
        for (const [key] of this.shown()) this.people.want(key);
        this.onChange();
      }
    } catch (error) {
      // The tail tells of a removal.
      if (!(error instanceof Refused)) showProblem(error);
    }
    this.isListing = false;
  }

  /** Takes the stream's new state. A list that shows everyone is kept current, and a sample is not. */
  follow(state: StreamState): void {
    if (state.members <= LISTED_MAX) void this.load(state);
  }

  roleOf(user: Key): Role | undefined {
    return this.roles.get(user);
  }

  rows(members: bigint): HTMLElement[] {
    const listed = this.shown();
    const rows = listed.map(([key, role]) =>
      element(
        "li",
        "",
        this.people.avatar(key),
        this.people.knownLabel(key),
        this.people.keyTag(key, 0, "new key"),
        role === "Member" ? "" : element("small", "role", role.toLowerCase()),
      ),
    );
    const rest = members - BigInt(listed.length);
    return rest > 0n && listed.length > 0 ? [...rows, element("li", "more", `and ${count(rest, "other")}`)] : rows;
  }

  private shown(): [Key, Role][] {
    return [...this.roles].sort(([, a], [, b]) => RANK[a] - RANK[b]).slice(0, LISTED_MAX);
  }

  private async list(): Promise<Map<Key, Role>> {
    const roles = new Map<Key, Role>();
    for await (const [key, row] of this.group.list(this.stream, "Roster")) {
      if (this.stream === this.group.id) this.people.setRow(key, row);
      if (roles.set(key, row.role).size >= ROWS_MAX) break;
    }
    return roles;
  }
}
