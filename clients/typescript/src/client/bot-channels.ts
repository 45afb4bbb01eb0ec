// What a reader of texts does about channels, so that it misses no message in any.

import { check } from "../lie.js";
import { channelPolicy, isChannel } from "../rules/channels.js";
import { LIMITS } from "../rules/limits.js";
import type { Snapshot, StreamState, StreamView } from "../verify/snapshot.js";
import { type Hash, ZERO } from "../wire/state.js";
import type { Cursors } from "./cursors.js";
import { positionAt } from "./dated.js";
import type { GroupReader } from "./reader.js";

const CHANNELS_AT_ONCE = 4;

export class BotChannels {
  /** The last list of channels, and its root. */
  private listed: { readonly root: Hash; readonly all: readonly Hash[] } = { root: ZERO, all: [] };

  constructor(
    private readonly reader: GroupReader,
    private readonly followsAll: boolean,
  ) {}

  /** The snapshot's streams. In each channel that has not been read, the user counts as admitted since they joined the group. */
  async fromJoin({ streams }: Snapshot, cursors: Cursors, signal: AbortSignal): Promise<readonly StreamView[]> {
    const admitted = async (view: StreamView): Promise<StreamView> => {
      const { stream } = view.state.head;
      if (!isChannel(stream) || cursors.progress(stream)) return view;
      // Under the other policy the floor is the join.
      const time = channelPolicy(stream) === "Full" ? (streams[0]?.member.joined_at ?? 0) : 0;
      return {
        ...view,
        firstJoined: await positionAt(view, time, (window) => this.reader.read(stream, window, signal)),
      };
    };
    const views: StreamView[] = [];
    for (let at = 0; at < streams.length; at += CHANNELS_AT_ONCE)
      views.push(...(await Promise.all(streams.slice(at, at + CHANNELS_AT_ONCE).map(admitted))));
    return views;
  }

  /** Says whether the group-wide state lists a channel that was not followed, and now is. */
  async followNew({ head, tip }: StreamState, signal: AbortSignal): Promise<boolean> {
    if (!this.followsAll) return false;
    if (tip.roots.channels !== this.listed.root) {
      const all: Hash[] = [];
      for await (const { rows } of this.reader.list(head.stream, "Channels", signal))
        check(all.push(...rows.map(([id]) => id)) <= LIMITS.channels, "Rows");
      this.listed = { root: tip.roots.channels, all };
    }
    // Another process may have unfollowed one.
    const { follows } = this.reader;
    const before = follows.channels.size;
    for (const id of this.listed.all) if (!follows.channels.has(id)) follows.choose(id, true);
    return follows.channels.size > before;
  }
}
