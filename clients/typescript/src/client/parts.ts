// The parts of a group that its session, its courier and its calls are all built on.

import type { Commit } from "../verify/slots.js";
import type { StreamView } from "../verify/snapshot.js";
import type { Offer } from "../wire/frames.js";
import type { Position } from "../wire/numbers.js";
import type { Window } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import type { Directory, User } from "./directory.js";
import type { GroupReader } from "./reader.js";
import type { Requester } from "./requester.js";
import type { Keeper } from "./store.js";

export interface ReadingParts {
  readonly user: User;
  readonly directory: Directory;
  readonly requester: Requester;
  readonly reader: GroupReader;
  readonly keeper: Keeper;
}

/** The reads of a `Group`, which describes them. */
export interface GroupReads {
  readonly id: Hash;
  read(stream: Hash, window: Window): Promise<StreamView>;
  pages(stream: Hash, start?: Position, end?: Position): AsyncIterable<readonly Commit[]>;
  own(stream: Hash, from: bigint): Promise<readonly (readonly [bigint, Hash])[]>;
  offers(): AsyncIterable<Offer>;
}
