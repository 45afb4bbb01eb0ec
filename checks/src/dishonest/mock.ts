// A server's key in this process's hands: it takes calls and makes them over pinned TLS, on loopback only.

import { createPrivateKey, createPublicKey, sign } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import * as http2 from "node:http2";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { SecretKey } from "guildhall";
import type { Server } from "../cluster.js";
import { bodiesOf } from "./wire.js";

const PRIVATE_KEY_PREFIX = "302e020100300506032b657004220420";
const LOOPBACK = "127.0.0.1";

export type Route = "client" | "trunk" | "server";
export type Handler = (body: Buffer, signal: AbortSignal) => AsyncIterable<Uint8Array>;

function der(tag: number, ...parts: Uint8Array[]): Buffer {
  const body = Buffer.concat(parts);
  return Buffer.concat([Uint8Array.of(tag, ...(body.length < 128 ? [] : [0x81]), body.length), body]);
}

export function privateKeyOf(seed: string) {
  return createPrivateKey({ key: Buffer.from(PRIVATE_KEY_PREFIX + seed, "hex"), format: "der", type: "pkcs8" });
}

/** Self-signed, and with no name: a peer looks only at the key. */
function certify(seed: string): { key: string; cert: string } {
  const key = privateKeyOf(seed);
  const [ed25519, nobody] = [Buffer.from("300506032b6570", "hex"), der(0x30)];
  const dates = ["200101000000Z", "491231000000Z"].map((date) => der(0x17, Buffer.from(date)));
  const spki = createPublicKey(key).export({ type: "spki", format: "der" });
  const fields = der(0x30, Buffer.from("a003020102020101", "hex"), ed25519, nobody, der(0x30, ...dates), nobody, spki);
  const whole = der(0x30, fields, ed25519, der(0x03, Uint8Array.of(0), sign(null, fields, key)));
  return {
    key: key.export({ type: "pkcs8", format: "pem" }).toString(),
    cert: `-----BEGIN CERTIFICATE-----\n${whole.toString("base64")}\n-----END CERTIFICATE-----\n`,
  };
}

export function keyOf({ directory }: Pick<Server, "directory">): SecretKey {
  return new SecretKey(readFileSync(join(directory, "server.key"), "utf8"));
}

export class Mock {
  private readonly tls: { key: string; cert: string };
  private readonly sessions = new Map<string, http2.ClientHttp2Session>();

  /** A deaf one grants no window, so every answer to it stays with its sender. */
  constructor(
    readonly key: SecretKey,
    private readonly isDeaf = false,
  ) {
    this.tls = certify(key.exportSeed());
  }

  /** Gives its hint. A handler that throws breaks off the response. */
  async listen(handler: Handler, port = 0): Promise<string> {
    const server = http2.createSecureServer({ ...this.tls, minVersion: "TLSv1.3" });
    server.on("stream", async (stream) => {
      const closed = new AbortController();
      stream.on("error", () => {}).once("close", () => closed.abort());
      try {
        const body = await buffer(stream.iterator({ destroyOnReturn: false }));
        stream.respond({ ":status": 200 });
        for await (const chunk of handler(body, closed.signal)) {
          closed.signal.throwIfAborted();
          stream.write(chunk);
        }
        stream.end();
      } catch {
        stream.close(http2.constants.NGHTTP2_INTERNAL_ERROR);
      }
    });
    await once(server.listen(port, LOOPBACK), "listening");
    return `${this.key.public}@${LOOPBACK}:${(server.address() as AddressInfo).port}`;
  }

  /** The bodies of the answer's frames. It throws if the call breaks or is not taken. */
  async *call(address: string, route: Route, body: Uint8Array, signal: AbortSignal): AsyncGenerator<Buffer> {
    const stream = this.session(address).request({ ":method": "POST", ":path": `/v1/${route}` }, { signal });
    stream.on("error", () => {}).end(body);
    const [{ ":status": status }] = await once(stream, "response", { signal });
    if (status !== 200) throw new Error(`HTTP status ${status}`);
    yield* bodiesOf(stream);
  }

  private session(address: string): http2.ClientHttp2Session {
    if (!address.startsWith(`${LOOPBACK}:`)) throw new RangeError(`${address} is not on loopback`);
    const held = this.sessions.get(address);
    if (held && !held.destroyed && !held.closed) return held;
    const options = {
      ...this.tls,
      servername: "server.live.invalid",
      rejectUnauthorized: false,
      settings: this.isDeaf ? { initialWindowSize: 0 } : {},
    };
    const session = http2.connect(`https://${address}`, options).on("error", () => {});
    this.sessions.set(address, session);
    return session;
  }
}
