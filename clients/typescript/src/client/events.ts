// What a session tells its application.

import type { Chain } from "../verify/chain.js";
import type { Commit } from "../verify/slots.js";
import type { Snapshot, StreamState } from "../verify/snapshot.js";
import type { Position } from "../wire/numbers.js";
import type { Hash } from "../wire/state.js";

export type Event =
  /** First, and after each reconnect: all of the user's streams. */
  | { readonly kind: "Snapshot"; readonly snapshot: Snapshot }
  /** A first screen, a gap or the tail. Each position comes once and in order. */
  | {
      readonly kind: "Commits";
      readonly stream: Hash;
      readonly commits: readonly Commit[];
      /**
       * In a light session, the changes of settings and the user's removal that follow a skip. They are
       * not in `commits`, since a later full session delivers them in their turn.
       */
      readonly notices: readonly Commit[];
      /** The position after the last that the session has now passed. */
      readonly end: Position;
      readonly state: StreamState;
    }
  /** With `newestFirst`, the newest messages of a long gap, ahead of it. They come again as `Commits`, in their turn. */
  | { readonly kind: "Newest"; readonly stream: Hash; readonly commits: readonly Commit[] }
  /** Everything up to the last snapshot has been delivered. */
  | { readonly kind: "CaughtUp" }
  /** The user has left it or no longer follows it, or the next snapshot has it as `disputed`. */
  | { readonly kind: "StreamRemoved"; readonly stream: Hash }
  /**
   * The group has gone on from a copy, by a declared loss. Whatever this stream has delivered in `start..end`, if
   * anything, is no longer part of it. `Group.lost()` lists the user's own. Every loss is told, even one that took
   * nothing. Unless it `isCertain`, the user is out of the stream, and cannot learn which of those are saved.
   */
  | {
      readonly kind: "Lost";
      readonly stream: Hash;
      readonly start: Position;
      readonly end: Position;
      readonly isCertain: boolean;
    }
  /** The group has a new authority: `chain.current`. */
  | { readonly kind: "Handoff"; readonly chain: Chain }
  /** The authority cannot be reached, by the home's word or for a spot check, or can again. The tail stays open. */
  | { readonly kind: "Reachable"; readonly isReachable: boolean }
  /** The user's `offers()` have changed, or they had some at the last snapshot. */
  | { readonly kind: "Offers" }
  /** The list of channels has changed since the session last showed the group's state. See `listChannels`. */
  | { readonly kind: "Channels" }
  /** The tail broke, or could not be opened. It is being tried again. */
  | { readonly kind: "Reconnecting"; readonly cause: unknown };
