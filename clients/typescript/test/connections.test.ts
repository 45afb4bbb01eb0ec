// Connections of the Node transport that end under their calls, against a real server.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { X509Certificate } from "node:crypto";
import { once } from "node:events";
import { createSecureServer, type ServerHttp2Stream } from "node:http2";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Link } from "../src/client/link.js";
import { parseHint } from "../src/index.js";
import { PinnedTransport } from "../src/net/pinned.js";
import { cluster } from "./running.js";

const limit = { timeout: 120_000 };
const ATTEST = { kind: "Attest", value: "00".repeat(16) } as const;

function hearth() {
  const { server, addresses } = parseHint(cluster.hearth);
  return { server, address: addresses[0] as string };
}

test("a connection that dies just after one more reply is given up", limit, async (context) => {
  const [{ server, address }, transport] = [hearth(), new PinnedTransport()];
  const far = connect(Number(address.split(":")[1]), address.split(":")[0]).on("error", () => {});
  const relay = createServer().listen(0, "127.0.0.1");
  context.after(() => [transport.close(), far.destroy(), relay.close()]);
  await once(relay, "listening");
  const link = new Link(transport, server, [`127.0.0.1:${(relay.address() as AddressInfo).port}`]);
  const first = link.call(ATTEST, { signal: context.signal });
  const [near] = (await once(relay, "connection")) as [Socket];
  near
    .on("error", () => {})
    .pipe(far)
    .pipe(near);
  await (await first).next(
    60_000,
    () => new Promise(() => {}),
    () => new Promise(() => {}),
  );

  // The next reply is held until its call has been given up, and nothing passes after it.
  const given = new AbortController();
  const second = assert.rejects(link.call(ATTEST, { signal: given.signal }));
  const [held] = await once(far.unpipe(near).resume(), "data");
  near.unpipe(far).resume();
  given.abort();
  await second;
  await once(near, "data");
  near.write(held);
  await once(near, "close", { signal: context.signal });
});

test("a server that renews a busy connection fails none of its calls", limit, async (context) => {
  const [{ server, address }, transport] = [hearth(), new PinnedTransport()];
  context.after(() => transport.close());
  const link = new Link(transport, server, [address]);
  const callOften = async () => {
    for (let count = 0; count < 60; count++) {
      const own = new AbortController();
      await link.call(ATTEST, { signal: own.signal });
      own.abort();
    }
  };
  await Promise.all(Array.from({ length: 64 }, callOften));
});

/** A call to a mock that has `answer` deal with each stream. */
async function mocked(context: TestContext, answer: (stream: ServerHttp2Stream) => unknown) {
  const words = "req -x509 -newkey ed25519 -nodes -subj /CN=mock -keyout - -out -".split(" ");
  const pem = execFileSync("openssl", words, { stdio: "pipe" });
  const server = new X509Certificate(pem).publicKey.export({ type: "spki", format: "der" }).toString("hex").slice(-64);
  const [mock, transport] = [createSecureServer({ key: pem, cert: pem }), new PinnedTransport()];
  context.after(() => [transport.close(), mock.close()]);
  mock.on("stream", (stream) => answer(stream.on("error", () => {}).resume()));
  await once(mock.listen(0, "127.0.0.1"), "listening");
  const address = `127.0.0.1:${(mock.address() as AddressInfo).port}`;
  const call = transport.call({ server, address, lane: "live", body: new Uint8Array(1), signal: context.signal });
  return call[Symbol.asyncIterator]();
}

test("an answer is read whole although its connection has closed first", limit, async (context) => {
  const streams: ServerHttp2Stream[] = [];
  const call = await mocked(context, (stream) => {
    stream.respond();
    stream.write("first");
    streams.push(stream);
  });
  assert.equal(`${(await call.next()).value}`, "first");
  const [stream] = streams as [ServerHttp2Stream];
  const session = stream.session ?? assert.fail();
  stream.end("last");
  session.close();
  await Promise.race([once(session, "close"), setTimeout(1000)]);
  session.destroy();
  await setTimeout(200);
  assert.equal(`${(await call.next()).value}`, "last");
});

test("a call that hears nothing on an ending connection is made again", { timeout: 60_000 }, async (context) => {
  let calls = 0;
  const call = await mocked(context, (stream) => {
    if (calls++ === 0) return stream.session?.goaway(0, stream.id);
    stream.respond();
    stream.end("answer");
  });
  assert.equal(`${(await call.next()).value}`, "answer");
});
