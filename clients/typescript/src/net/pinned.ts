// The Node transport.

import { lookup } from "node:dns/promises";
import { once } from "node:events";
import * as http2 from "node:http2";
import * as tls from "node:tls";
import { sleep } from "../client/timing.js";
import { splitAddress } from "../rules/link.js";
import { dial } from "./dial.js";
import { CALL_PATH, type Call, Crowded, type Server, type Transport, TransportClosed } from "./transport.js";

const ED25519_SPKI_PREFIX = "302a300506032b6570032100";
const CONNECT_LIMIT_MS = 5000;
/** A busy server says "wait" by sending the first bytes of its handshake singly. What each promises doubles. */
const WAIT = { bytes: 4, firstMs: 5000, marginMs: 1500 };
/** A caller who was turned away is to be in within 5 s of when there is room. A fifth is left for the try. */
const STAY_AWAY_MS = 4000;
const PING_LIMIT_MS = 5000;
const WINDOW_BYTES = 1 << 20;
/** No server allows fewer on one connection. Past its limit, a call would wait until a tail had ended. */
const CALLS_MAX = 100;
/** On connections that a server ends before it has seen the call, as it does after a burst. */
const TRIES_MAX = 3;
/** Node can stop writing to a connection that the server is ending. A call that has heard nothing by then is made again. */
const ENDING_LIMIT_MS = 3000;

class Unsent extends Error {}

interface Connection {
  readonly ready: Promise<http2.ClientHttp2Session>;
  /** Closes it, also while it is being made. */
  readonly closing: AbortController;
  readonly line: Line;
  /** Gives up each call that has heard nothing. */
  readonly unheard: Set<() => void>;
  calls: number;
  probing: boolean;
}

/** What a server has sent of a handshake that is not done. TLS owns the socket, so there is no event for it. */
class Line {
  socket: { readonly bytesRead: number } | null = null;
  private last = { bytes: 0, at: 0 };

  until(): number {
    const bytes = this.socket?.bytesRead ?? 0;
    if (bytes !== this.last.bytes) this.last = { bytes, at: performance.now() };
    return bytes > 0 && bytes <= WAIT.bytes ? this.last.at + WAIT.firstMs * 2 ** (bytes - 1) + WAIT.marginMs : 0;
  }
}

/** HTTP/2 over TLS that is pinned to each server's key. An idle connection does not keep the process alive. */
export class PinnedTransport implements Transport {
  private readonly connections = new Map<string, Connection>();

  /** A balancer's is listed once for each replica behind it. Each repeat is marked, so that it has connections of its own. */
  addresses({ addresses = [] }: Server): readonly string[] {
    return addresses.map((address, index) => (addresses.indexOf(address) < index ? `${address}#${index}` : address));
  }

  async *call(call: Call): AsyncIterable<Uint8Array> {
    for (let tries = 1; ; tries++) {
      call.signal.throwIfAborted();
      const connection = this.connection(call);
      try {
        return yield* this.callOn(connection, call);
      } catch (error) {
        const { reason } = connection.closing.signal;
        if (reason instanceof TransportClosed) throw reason;
        if (!(error instanceof Unsent) || tries === TRIES_MAX) throw error;
      }
    }
  }

  private async *callOn(connection: Connection, call: Call): AsyncIterable<Uint8Array> {
    // Tied to the call and its stream, and not to this generator, which a caller may abandon.
    const over = new AbortController();
    call.signal.addEventListener("abort", () => over.abort(), { signal: over.signal });
    over.signal.addEventListener("abort", () => connection.calls--);
    connection.calls++;
    const session = await connection.ready;
    call.signal.throwIfAborted();
    if (session.closed) throw new Unsent("the connection is closing");
    const stream = session.request({ ":method": "POST", ":path": CALL_PATH });
    let status: number | undefined;
    let ended = false;
    const abort = () => {
      stream.close(http2.constants.NGHTTP2_CANCEL);
      stream.destroy(new Error("the call was cancelled"));
    };
    session.ref();
    call.signal.addEventListener("abort", abort);
    const giveUp = () => void stream.destroy(new Unsent("the connection is closing"));
    connection.unheard.add(giveUp);
    stream.once("close", () => {
      connection.unheard.delete(giveUp);
      call.signal.removeEventListener("abort", abort);
      over.abort();
      if (connection.calls === 0 && session.closed) connection.closing.abort();
      else if (connection.calls === 0) session.unref();
      if (!ended) probe(connection, session);
    });
    stream.once("response", (headers) => {
      status = headers[":status"];
      connection.unheard.delete(giveUp);
    });
    stream.once("end", () => {
      ended = true;
    });
    // The loop below throws errors. One that comes after it, as a late cancel's does, must not end the process.
    stream.on("error", ignore);
    stream.end(call.body);
    try {
      for await (const chunk of stream) {
        if (status !== 200) break;
        yield chunk;
      }
    } catch (error) {
      // Node destroys the streams of a connection that the server has closed, also those whose answers have come whole.
      if (status === 200 && stream.rstCode === http2.constants.NGHTTP2_NO_ERROR && !call.signal.aborted) {
        for (let chunk = stream.read(); chunk !== null; chunk = stream.read()) yield chunk;
        return;
      }
      const isRefused = !status && stream.rstCode === http2.constants.NGHTTP2_REFUSED_STREAM;
      throw isRefused ? new Unsent("the server refused the call") : error;
    }
    if (status !== 200) throw new Error(status ? `HTTP status ${status}` : "the connection broke");
  }

  inLineUntil(server: string, address: string): number {
    return this.connections.get(`${server} ${address} live 0`)?.line.until() ?? 0;
  }

  disconnect(server: string, address: string): void {
    for (const [name, { calls, closing }] of this.connections)
      if (calls === 0 && name.startsWith(`${server} ${address} `)) closing.abort();
  }

  forgetConnections(): void {
    for (const { ready } of this.connections.values()) ready.then((session) => session.close(), ignore);
    this.connections.clear();
  }

  /** Closes every connection, which fails the calls on it. */
  close(): void {
    for (const { closing } of this.connections.values()) closing.abort(new TransportClosed("the transport was closed"));
  }

  private connection(call: Call, index = 0): Connection {
    const name = `${call.server} ${call.address} ${call.lane} ${index}`;
    const held = this.connections.get(name);
    if (held) return held.calls < CALLS_MAX ? held : this.connection(call, index + 1);
    const closing = new AbortController();
    const [line, unheard] = [new Line(), new Set<() => void>()];
    const connection = { ready: connect(call, closing, line), closing, line, unheard, calls: 0, probing: false };
    const forget = () => this.connections.get(name) === connection && this.connections.delete(name);
    closing.signal.addEventListener("abort", forget);
    const ending = () => {
      forget();
      setTimeout(() => [...unheard].map((giveUp) => giveUp()), ENDING_LIMIT_MS).unref();
    };
    connection.ready.then((session) => session.once("close", forget).once("goaway", ending), forget);
    this.connections.set(name, connection);
    return connection;
  }
}

function ignore(): void {}

async function connect({ server, address, lane, mark, connected }: Call, closing: AbortController, line: Line) {
  const target = splitAddress(address.replace(/#\d+$/, ""));
  if (!target) throw new Error("the address is not host:port");
  // The system's resolver has limits of its own. It takes 5 s to pass over a name server that is down.
  const found = await lookup(target.host, { all: true });
  const [{ signal }, servername] = [closing, `${mark ? `${mark()}.` : ""}${lane}.invalid`];
  const limit = setInterval(() => line.until() > performance.now() || closing.abort(), CONNECT_LIMIT_MS);
  try {
    const { socket: plain, tookMs } = await dial(found, target.port, signal);
    line.socket = plain;
    connected?.(tookMs);
    // The pin below takes the place of a certificate authority. TLS still proves that the server has the key.
    const socket = tls.connect({
      socket: plain,
      servername,
      // The only group that servers take. Where Node would offer another first, that costs a round trip.
      ecdhCurve: "X25519",
      ALPNProtocols: ["h2"],
      minVersion: "TLSv1.3",
      rejectUnauthorized: false,
    });
    let session: http2.ClientHttp2Session | undefined;
    signal.addEventListener("abort", () => (session ?? socket).destroy());
    await once(socket, "secureConnect", { signal });
    const key = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" }).toString("hex");
    if (key !== ED25519_SPKI_PREFIX + server) throw new Error("another server's key answers at this address");
    const settings = { initialWindowSize: WINDOW_BYTES };
    const made = http2.connect(`https://${lane}.invalid`, { createConnection: () => socket, settings });
    // Each call on a failed session gets the error itself.
    made.on("error", ignore).once("connect", () => made.destroyed || made.setLocalWindowSize(16 * WINDOW_BYTES));
    made.unref();
    session = made;
    return made;
  } catch (error) {
    // It has too many callers, and a crowd that dialled again at once would leave it no time for anything else.
    const isCrowded = line.socket?.bytesRead === WAIT.bytes;
    if (isCrowded) await sleep(STAY_AWAY_MS, signal);
    closing.abort();
    throw isCrowded ? new Crowded() : error;
  } finally {
    clearInterval(limit);
    line.socket = null;
  }
}

/** A call may have been given up because its peer vanished. Such a connection would otherwise be reused for minutes. */
function probe(connection: Connection, session: http2.ClientHttp2Session): void {
  if (connection.probing || session.destroyed || session.closed) return;
  connection.probing = true;
  // The answer may be queued behind another call's reply on a slow link.
  let read = session.socket.bytesRead;
  const timer = setTimeout(() => {
    if (session.destroyed) return;
    const before = read;
    read = session.socket.bytesRead;
    if (read > before) timer.refresh();
    // A session whose socket is stuck never reports its close.
    else connection.closing.abort();
  }, PING_LIMIT_MS).unref();
  session.ping(() => {
    clearTimeout(timer);
    connection.probing = false;
  });
}
