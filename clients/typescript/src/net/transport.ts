import { check, Outdated } from "../lie.js";
import { laterInFrame } from "../rules/later.js";
import { LIMITS } from "../rules/limits.js";
import { decode, decodeWithAdditions, Reader } from "../wire/bcs.js";
import { isCritical } from "../wire/extensions.js";
import { Frame } from "../wire/frames.js";
import type { Key } from "../wire/state.js";
import { STAPLES_ADDITION, Staples } from "../wire/vouches.js";

export const CALL_PATH = "/v1/client";

/** A server, with the addresses of its pinned listeners, the URL of its web listener, or both. */
export interface Server {
  readonly server: Key;
  readonly addresses?: readonly string[];
  readonly web?: string | null;
}

export type Lane = "live" | "history";

export interface Call {
  readonly server: Key;
  readonly address: string;
  readonly lane: Lane;
  readonly body: Uint8Array<ArrayBuffer>;
  /** Makes the label that a new connection to a pinned listener puts before its lane's name. */
  readonly mark?: (() => string) | undefined;
  /** Ends the call, also in the middle of the response. */
  readonly signal: AbortSignal;
  /** A transport that had to connect may tell how long the first round trip took. */
  connected?(roundTripMs: number): void;
}

/** The application has closed the transport under a call, so no other replica is tried in its place. */
export class TransportClosed extends Error {}

/** A server has turned the connection away. A crowd that went on to its other replicas would make three calls of one. */
export class Crowded extends Error {
  constructor() {
    super("the server has too many callers");
  }
}

/** Carries bytes to a server and back. */
export interface Transport {
  /** Those of the server's addresses that this transport can call. */
  addresses(server: Server): readonly string[];
  /** The response's body. It throws unless the status is 200. */
  call(call: Call): AsyncIterable<Uint8Array>;
  /** If that address is busy and has said to wait for a handshake, by when it will speak again. Otherwise 0. */
  inLineUntil?(server: Key, address: string): number;
  /** Closes the connections to that address which carry no call. */
  disconnect?(server: Key, address: string): void;
  /** Makes later calls use new connections. */
  forgetConnections?(): void;
}

export type Stapled = Frame & { readonly staples?: Staples };
export type Frames = AsyncGenerator<Stapled, void>;

/** Anyone on the way could as well have dropped staples that do not decode. */
function decodeStapled(bytes: Uint8Array): Stapled {
  const { value, additions } = decodeWithAdditions(Frame, bytes);
  const added = additions.get(STAPLES_ADDITION);
  try {
    return added ? { ...value, staples: decode(Staples, added) } : value;
  } catch {
    return value;
  }
}

/** Passes over the frames of later releases that allow it. `flowed` is told of each chunk. */
export async function* framesOf(body: AsyncIterable<Uint8Array>, flowed?: (bytes: number) => void): Frames {
  let chunks: Uint8Array[] = [];
  let buffered = 0;
  let length: number | null = null;
  for await (const chunk of body) {
    flowed?.(chunk.length);
    chunks.push(chunk);
    buffered += chunk.length;
    // Chunks are joined only once they hold what is awaited, so a large frame is not copied for each of them.
    if (buffered < (length ?? 4)) continue;
    const reader = new Reader(join(chunks, buffered));
    while (reader.left >= (length ?? 4)) {
      if (length === null) {
        length = reader.number(4);
        check(length <= LIMITS.frameBytes, "Malformed");
      } else {
        const frame = decodeStapled(reader.take(length));
        const later = laterInFrame(frame);
        if (!later) yield frame;
        else if (isCritical(later)) throw new Outdated(false);
        length = null;
      }
    }
    buffered = reader.left;
    chunks = [reader.take(buffered)];
  }
  if (length !== null || buffered > 0) throw new Error("the response ended inside a frame");
}

function join(chunks: readonly Uint8Array[], size: number): Uint8Array {
  const joined = new Uint8Array(size);
  let offset = 0;
  for (const chunk of chunks) {
    joined.set(chunk, offset);
    offset += chunk.length;
  }
  return joined;
}
