// The Node transport. Only it and its dialler import from Node. It is exported as "guildhall/node".

import { once } from "node:events";
import * as http2 from "node:http2";
import * as tls from "node:tls";
import { splitAddress } from "../rules/link.js";
import { dial } from "./dial.js";
import { CALL_PATH, type Call, type Server, type Transport } from "./transport.js";

const ED25519_SPKI_PREFIX = "302a300506032b6570032100";
const CONNECT_LIMIT_MS = 5000;
const PING_LIMIT_MS = 5000;
const WINDOW_BYTES = 1 << 20;

interface Connection {
  readonly session: http2.ClientHttp2Session;
  calls: number;
  probing: boolean;
}

/** HTTP/2 over TLS that is pinned to each server's key. An idle connection does not keep the process alive. */
export class PinnedTransport implements Transport {
  private readonly connections = new Map<string, Promise<Connection>>();

  addresses(server: Server): readonly string[] {
    return server.addresses ?? [];
  }

  async *call(call: Call): AsyncIterable<Uint8Array> {
    const connection = await this.connection(call);
    call.signal.throwIfAborted();
    const { session } = connection;
    const stream = session.request({ ":method": "POST", ":path": CALL_PATH });
    let status: number | undefined;
    let ended = false;
    const abort = () => {
      stream.close(http2.constants.NGHTTP2_CANCEL);
      stream.destroy(new Error("the call was cancelled"));
    };
    if (connection.calls++ === 0) session.ref();
    call.signal.addEventListener("abort", abort);
    // Tied to the stream and not to this generator, which a caller may abandon.
    stream.once("close", () => {
      call.signal.removeEventListener("abort", abort);
      if (--connection.calls === 0) session.unref();
      if (!ended) probe(connection);
    });
    stream.once("response", (headers) => {
      status = headers[":status"];
    });
    stream.once("end", () => {
      ended = true;
    });
    // The loop below throws errors. One that comes after it, as a late cancel's does, must not end the process.
    stream.on("error", ignore);
    stream.end(call.body);
    for await (const chunk of stream) {
      if (status !== 200) break;
      yield chunk;
    }
    if (status !== 200) throw new Error(status ? `HTTP status ${status}` : "the connection broke");
  }

  forgetConnections(): void {
    for (const connection of this.connections.values()) connection.then(({ session }) => session.close(), ignore);
    this.connections.clear();
  }

  /** Closes every connection, which fails the calls on it. */
  close(): void {
    for (const connection of this.connections.values()) connection.then(({ session }) => session.destroy(), ignore);
  }

  private connection(call: Call): Promise<Connection> {
    const name = `${call.server} ${call.address} ${call.lane}`;
    const held = this.connections.get(name);
    if (held) return held;
    const connecting = connect(call);
    const forget = () => this.connections.get(name) === connecting && this.connections.delete(name);
    connecting.then(({ session }) => session.once("close", forget).once("goaway", forget), forget);
    this.connections.set(name, connecting);
    return connecting;
  }
}

function ignore(): void {}

async function connect({ server, address, lane }: Call): Promise<Connection> {
  const target = splitAddress(address);
  if (!target) throw new Error("the address is not host:port");
  const servername = `${lane}.invalid`;
  const signal = AbortSignal.timeout(CONNECT_LIMIT_MS);
  // The pin below takes the place of a certificate authority. TLS still proves that the server has the key.
  const socket = tls.connect({
    socket: await dial(target, signal),
    servername,
    // The only group that servers take. Where Node would offer another first, that costs a round trip.
    ecdhCurve: "X25519",
    ALPNProtocols: ["h2"],
    minVersion: "TLSv1.3",
    rejectUnauthorized: false,
  });
  try {
    await once(socket, "secureConnect", { signal });
    const key = socket.getPeerX509Certificate()?.publicKey.export({ type: "spki", format: "der" }).toString("hex");
    if (key !== ED25519_SPKI_PREFIX + server) throw new Error("another server's key answers at this address");
  } catch (error) {
    socket.destroy();
    throw error;
  }
  const settings = { initialWindowSize: WINDOW_BYTES };
  const session = http2.connect(`https://${servername}`, { createConnection: () => socket, settings });
  // Each call on a failed session gets the error itself.
  session.on("error", ignore).once("connect", () => session.destroyed || session.setLocalWindowSize(16 * WINDOW_BYTES));
  session.unref();
  return { session, calls: 0, probing: false };
}

/** A call may have been given up because its peer vanished. Such a connection would otherwise be reused for minutes. */
function probe(connection: Connection): void {
  const { session } = connection;
  if (connection.probing || session.destroyed || session.closed) return;
  connection.probing = true;
  const timer = setTimeout(() => session.destroy(), PING_LIMIT_MS).unref();
  session.ping(() => {
    clearTimeout(timer);
    connection.probing = false;
  });
}
