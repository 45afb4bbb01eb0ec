// A request as the router is given it, and what the router's own parts may ask of it.

import type { Lane } from "../net/transport.js";
import type { Purpose } from "../routing/sources.js";
import type { Event, Kind } from "../routing/step.js";
import type { Frame } from "../wire/frames.js";
import type { Request } from "../wire/requests.js";
import type { Key } from "../wire/state.js";
import type { Corroboration } from "./corroboration.js";
import type { Directory, User } from "./directory.js";
import type { Link } from "./link.js";

/** One try at a request. `accept` throws for a false answer, and gives null if the group has moved on meanwhile. */
export type Attempt<T> = (
  via: Key | null,
  timeLeftMs: number,
) => { request: Request; accept(first: Frame): Promise<T | null> };

export interface Terms {
  readonly signal: AbortSignal;
  readonly kind?: Kind;
  /** In place of the client's time limit. */
  readonly limitMs?: number;
  /** It is history that a session reads by itself, as a whole crowd does after an outage. */
  readonly isGap?: boolean;
  /** Given if it is made for the library's own sake, as a spot check is. */
  readonly purpose?: Purpose;
  /** Told when the server is silent, or the home cannot reach the authority. */
  troubled?(): void;
  /** Told of the bytes that arrive for it. */
  heard?(bytes: number): void;
  /** Told that a join has taken effect, whose snapshot is still to come. */
  joined?(): void;
}

/** An answer. Its call stays open until `hangUp` or `end`. */
export interface Won<T> {
  readonly value: T;
  readonly isViaHome: boolean;
  /** A tail's next frame, which was promised within `periodMs`. Null at its end, and `Renew` if it has a better way. */
  next(periodMs: number, fellSilent: () => void): Promise<Frame | null>;
  /** The server has ended the tail, or failed it with `cause`. */
  end(cause?: unknown): void;
  hangUp(): void;
}

/** See `GroupRouter`. */
export interface Routing {
  readonly user: User;
  readonly directory: Directory;
  readonly corroboration: Corroboration;
  readonly askTime: Attempt<unknown>;
  readonly guessTime: () => number;
  readonly carryIfUnserved: () => Promise<void>;
  readonly authority: Link | null;
  readonly isDirect: boolean;
  exchange<T>(lane: Lane, terms: Terms, attempt: Attempt<T>): Promise<Won<T>>;
  end(request: number): void;
  timeLeftMs(request: number): number;
  tell(event: Event): void;
  failHopeless(isHopeless: (atHome: readonly Error[]) => boolean): void;
}
