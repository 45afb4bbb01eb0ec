// What a new connection costs, against listeners on loopback.

import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer, Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { Link } from "../src/client/link.js";
import { Client, SecretKey } from "../src/index.js";
import { firstToConnect } from "../src/net/dial.js";
import { PinnedTransport } from "../src/net/pinned.js";

/** Attempts that connect, fail or hang after so many milliseconds. Gives the winner's index, and when it won. */
async function race(context: TestContext, ...fates: [number, "connect" | "error" | "hang"][]) {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const sockets: Socket[] = [];
  const attempts = fates.map(([ms, fate]) => () => {
    const socket = new Socket();
    setTimeout(() => socket.destroyed || socket.emit(fate, new Error("refused")), ms);
    sockets.push(socket);
    return socket;
  });
  const outcomes: (number | string)[] = [];
  firstToConnect(attempts, new AbortController().signal).then(
    (winner) => outcomes.push(sockets.indexOf(winner.socket)),
    (error) => outcomes.push(error.message),
  );
  for (await new Promise(setImmediate); outcomes.length === 0; await new Promise(setImmediate))
    context.mock.timers.tick(10);
  return { outcome: outcomes[0], atMs: Date.now(), open: sockets.map(({ destroyed }) => !destroyed) };
}

test("a near address is the only one tried", async (context) => {
  assert.deepEqual(await race(context, [80, "connect"], [10, "connect"]), { outcome: 0, atMs: 80, open: [true] });
});

test("a far address is not given up for the next", async (context) => {
  assert.deepEqual(await race(context, [300, "connect"], [10, "error"]), {
    outcome: 0,
    atMs: 300,
    open: [true, false],
  });
});

test("a dead address costs its head start, and one that refuses costs nothing", async (context) => {
  const raced = await race(context, [0, "hang"], [10, "error"], [80, "connect"]);
  assert.deepEqual(raced, { outcome: 2, atMs: 340, open: [false, false, true] });
});

test("a lone address is dialled again if it is silent, but not if it refuses", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const sockets: Socket[] = [];
  const dial = () => firstToConnect([() => sockets[sockets.push(new Socket()) - 1] as Socket], context.signal);
  const dialled = dial();
  context.mock.timers.tick(150);
  await new Promise(setImmediate);
  assert.equal(sockets.length, 2);
  sockets[1]?.emit("connect");
  assert.equal((await dialled).socket, sockets[1]);
  assert.ok(sockets[0]?.destroyed);

  const refused = dial();
  sockets[2]?.emit("error", new Error("refused"));
  await assert.rejects(refused, /refused/);
  assert.equal(sockets.length, 3);
});

test("addresses that all refuse fail with the first reason", async (context) => {
  assert.deepEqual(await race(context, [10, "error"], [10, "error"]), {
    outcome: "refused",
    atMs: 20,
    open: [false, false],
  });
});

test("the first hello has a key share for X25519, so that no server asks for another", async () => {
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  const call = {
    server: "",
    address,
    lane: "live",
    body: new Uint8Array(),
    signal: new AbortController().signal,
  } as const;
  const failed = assert.rejects(new PinnedTransport().call(call)[Symbol.asyncIterator]().next());
  const [socket] = await once(listener, "connection");
  const [hello] = await once(socket, "data");
  socket.destroy();
  listener.close();
  await failed;
  // The extension `key_share` with one entry: group 0x001d, of 32 bytes.
  assert.match(hello.toString("hex"), /003300260024001d0020/);
});

test("a replica that says to wait is the only one dialled", async () => {
  const sockets: Socket[] = [];
  const listener = createServer((socket) => {
    sockets.push(socket.once("data", () => socket.write(Uint8Array.of(0x16))));
  }).listen(0, "127.0.0.1");
  await once(listener, "listening");
  const [address, transport] = [`127.0.0.1:${(listener.address() as AddressInfo).port}`, new PinnedTransport()];
  const link = new Link(transport, "", transport.addresses({ server: "", addresses: [address, address, address] }));
  await assert.rejects(link.call({ kind: "Attest", value: "00".repeat(16) }, { signal: AbortSignal.timeout(5500) }));
  const open = sockets.map(({ readableEnded }) => !readableEnded);
  transport.close();
  for (const it of sockets) it.destroy();
  listener.close();
  assert.deepEqual(open, [true]);
});

test("a caller who is turned away has a second left to be in within five", async ({ mock }) => {
  const listener = createServer((socket) => socket.once("data", () => socket.end(Uint8Array.of(0x16, 3, 3, 0))));
  await once(listener.listen(0, "127.0.0.1"), "listening");
  const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  const waits = mock.method(globalThis, "setTimeout", (wake: () => void, _ms: number) => setImmediate(wake));
  const call = {
    server: "",
    address,
    lane: "live",
    body: new Uint8Array(),
    signal: new AbortController().signal,
  } as const;
  await assert.rejects(new PinnedTransport().call(call)[Symbol.asyncIterator]().next());
  listener.close();
  assert.equal(waits.mock.calls.at(-1)?.arguments[1], 4000);
});

test("a balancer's address gives one connection for each time that it is listed", async () => {
  const sockets: Socket[] = [];
  const listener = createServer((socket) => {
    if (sockets.push(socket) === 3) for (const it of sockets) it.destroy();
  }).listen(0, "127.0.0.1");
  await once(listener, "listening");
  const [balancer, transport] = [`127.0.0.1:${(listener.address() as AddressInfo).port}`, new PinnedTransport()];
  const ways = transport.addresses({ server: "", addresses: [balancer, balancer, balancer] });
  const call = { server: "", lane: "live", body: new Uint8Array(), signal: new AbortController().signal } as const;
  await Promise.all(
    ways.map((address) =>
      assert.rejects(
        transport
          .call({ ...call, address })
          [Symbol.asyncIterator]()
          .next(),
      ),
    ),
  );
  for (const it of sockets) it.destroy();
  listener.close();
  assert.equal(sockets.length, 3);
});

test("a request that runs out of time in a search names the silent server", async (context) => {
  const listener = createServer((socket) => context.after(() => socket.destroy())).listen(0, "127.0.0.1");
  context.after(() => listener.close());
  await once(listener, "listening");
  const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  const client = new Client({ key: new SecretKey(), transport: new PinnedTransport(), timeLimitMs: 1500 });
  const group = client.group("1".repeat(64), [{ server: new SecretKey().public, addresses: [address] }]);
  await assert.rejects(group.snapshot(), { message: `no server gave a true answer: ${address}: no answer` });
});
