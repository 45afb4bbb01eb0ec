// Wake-ups against real servers, and a push service on loopback.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createPublicKey, verify } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Client, parseHint, SecretKey } from "../src/index.js";
import { pinned } from "./resident.js";
import { startServers } from "./servers.js";

test("a device is woken once, by an empty push under its home's key", { timeout: 180_000 }, async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "guildhall-push-"));
  const request =
    "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem -subj /CN=127.0.0.1 " +
    "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
  execFileSync("openssl", request.split(" "), { cwd: directory, stdio: "pipe" });
  const [key, cert] = ["key.pem", "cert.pem"].map((name) => readFileSync(join(directory, name)));
  const service = createServer({ key, cert }, (_, response) => response.writeHead(201).end());
  await once(service.listen(0, "127.0.0.1"), "listening");
  const [host, servers] = [`127.0.0.1:${(service.address() as AddressInfo).port}`, startServers()];
  context.after(async () => {
    await servers.stop();
    service.close().closeAllConnections();
    rmSync(directory, { recursive: true });
  });
  const site = await servers.serve("ember", 3, {
    tables: `[push]\nhosts = ["${host}"]\ncontact = "mailto:operator@example.org"\n`,
    env: { SSL_CERT_FILE: join(directory, "cert.pem") },
  });
  await servers.owner("group", "create", "Guild", "--server", site.hint);
  const client = new Client({ key: new SecretKey(), transport: pinned, name: "bob", home: parseHint(site.hint) });
  await client.register("bob");
  const { group, session } = await client.join((await servers.owner("invite", "create", "Guild")).link);
  session.close();

  await assert.rejects(client.wakeFor(`http://${host}/phone`, [await group.watch()]), /NotAllowed/);
  await assert.rejects(group.watch(["07".repeat(32)]), { refusal: "NoAccess" });
  const point = Buffer.from(await client.pushKey());
  for (const [device, news] of [
    ["phone", ["send", "Guild", "hello"]],
    ["tablet", ["add", "Guild/Scouts", "bob"]],
    ["desk", ["send", "Guild", "again"]],
  ] as const) {
    if (device === "tablet") await servers.owner("circle", "create", "Guild", "Scouts");
    await client.wakeFor(`https://${host}/off`, [await group.watch()]);
    await client.wakeFor(`https://${host}/off`, []);
    // The offer that it knows by then wakes nobody.
    if (device === "desk") await client.wakeFor(`https://${host}/vain`, [await group.watch([])]);
    await client.wakeFor(`https://${host}/${device}`, [await group.watch()]);
    const pushed = once(service, "request");
    await servers.owner(...news);
    const [{ url, headers }] = (await pushed) as [IncomingMessage];
    assert.deepEqual([url, headers["content-length"]], [`/${device}`, "0"]);
    const [, signed = "", signature = ""] = /^vapid t=(.+)\.([\w-]+), k=/.exec(headers.authorization ?? "") ?? [];
    const [x = "", y = ""] = [point.subarray(1, 33), point.subarray(33)].map((it) => it.toString("base64url"));
    const signer = createPublicKey({ format: "jwk", key: { kty: "EC", crv: "P-256", x, y } });
    assert.ok(
      verify(
        "sha256",
        Buffer.from(signed),
        { key: signer, dsaEncoding: "ieee-p1363" },
        Buffer.from(signature, "base64url"),
      ),
    );
  }
  const [, watched] = [await group.createCircle("left out"), await group.createCircle("watched")];
  const { heads } = (await group.watch([watched])).heads.value;
  assert.deepEqual(
    heads.map(({ stream }) => stream),
    [group.id, watched],
  );
});
