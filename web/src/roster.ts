// Who is in one stream. The page skips comings and goings, so it lists them.

import type { Group, Hash, Key, Role, StreamState } from "guildhall";
import { count, element } from "./dom.js";
import { CROWD_PAUSE_MS, Latest } from "./latest.js";
import type { People } from "./people.js";

/** One page. In a larger stream, those who are shown are the highest of a sample. */
const ROWS_MAX = 1000;
const LISTED_MAX = 40;
const RANK: Record<Role, number> = { Owner: 0, Moderator: 1, Member: 2 };

export class Roster {
  private roles = new Map<Key, Role>();
  private readonly listing: Latest<Hash | null, Map<Key, Role>>;
  /** By the stream's `edits`, which a change of role raises and a join does not. */
  private readonly own: Latest<bigint, Role | undefined>;

  constructor(
    private readonly group: Group,
    private readonly stream: Hash,
    private readonly people: People,
    me: Key,
    /** As of the state that the user's own row is from. */
    edits: bigint,
    onChange: () => void,
  ) {
    this.listing = new Latest<Hash | null, Map<Key, Role>>(
      null,
      () => this.list(),
      (roles) => {
        const own = roles.get(me) ?? this.roles.get(me);
        this.roles = own ? roles.set(me, own) : roles;
        for (const [key] of this.shown()) this.people.want(key);
        onChange();
      },
    );
    this.own = new Latest(
      edits,
      async () => (await group.members(stream, [me])).get(me)?.role,
      (role) => {
        if (role) this.roles.set(me, role);
        onChange();
      },
      CROWD_PAUSE_MS,
    );
  }

  /** Lists it, unless it is as it was the last time. */
  load({ tip }: StreamState): void {
    void this.listing.follow(tip.roots.roster);
  }

  /** Takes the stream's new state. A list that shows everyone is kept current, and of a sample only the user's role. */
  follow(state: StreamState): void {
    if (state.members <= LISTED_MAX) this.load(state);
    else void this.own.follow(state.edits);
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
