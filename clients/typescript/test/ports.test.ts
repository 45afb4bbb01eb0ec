import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";
import { listening, reservePort } from "./ports.js";

test("a reserved port is given to nobody else, and can be listened on again and again", async () => {
  // Enough that, among the system's ports, some would come up twice.
  const ports = [];
  for (let count = 0; count < 100; count++) ports.push(await reservePort());
  const reserved = new Set(ports);
  assert.equal(reserved.size, ports.length);
  for (let count = 0; count < 3000; count++) {
    const other = createServer();
    const port = await listening(other);
    await once(other.close(), "close");
    assert.ok(!reserved.has(port), `${port} was given out`);
  }
  for (const port of [...ports, ...ports]) {
    const server = createServer().listen(port, "127.0.0.1");
    await once(server, "listening");
    await once(server.close(), "close");
  }
});
