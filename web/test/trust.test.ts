// The page as `guildhall page` writes it, on a host of static files that is not its home.

import assert from "node:assert/strict";
import { mkdtempSync, readFile, rmSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { extname, join as joinPath } from "node:path";
import { type TestContext, test } from "node:test";
import { Keyring } from "guildhall";
import { frozen } from "../../clients/typescript/test/cluster.js";
import { listening } from "../../clients/typescript/test/ports.js";
import { cluster, join, member, messages, newcomer, press, say, sees } from "./stage.js";

const TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };

/** The page's address, which is below the host's root. */
async function hostApart(context: TestContext): Promise<string> {
  const root = mkdtempSync(joinPath(tmpdir(), "guildhall-page-"));
  await cluster.owner("page", joinPath(root, "chat"), "--home", cluster.hearth, "--url", new URL(cluster.web).origin);
  const host = createServer(({ url = "" }, response) => {
    const path = joinPath(root, joinPath("/", url.replace(/\/$/, "/index.html")));
    const headers = { "content-type": TYPES[extname(path)] ?? "application/octet-stream" };
    readFile(path, (error, body) => response.writeHead(error ? 404 : 200, headers).end(body));
  });
  context.after(() => {
    host.close().closeAllConnections();
    rmSync(root, { recursive: true });
  });
  return `http://127.0.0.1:${await listening(host)}/chat/`;
}

test("a home cannot take its user's key", async (context) => {
  const [page, home] = [await newcomer(context), new URL(cluster.web).origin];
  const [paths, sent] = [new Set<string>(), [] as string[]];
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== home) return;
    paths.add(`${request.resourceType()} ${new URL(request.url()).pathname}`);
    sent.push(`${request.postDataBuffer()?.toString("hex")} ${request.postData()}`);
  });
  await join(page, `${await hostApart(context)}#${await cluster.found("Taken")}`);
  await say(page, "hello");
  await page.reload();
  await sees(page, ".text", "hello");
  const { keyring, unsaved } = JSON.parse(await page.evaluate<string>(`localStorage.getItem("guildhall.keys")`));
  assert.deepEqual([...paths], ["fetch /v1/client"]);
  for (const secret of [Keyring.import(keyring).first.exportSeed(), unsaved]) assert.ok(!sent.join().includes(secret));

  // The user is lured to a page of the home's own.
  await page.route(`${home}/`, (route) => route.fulfill({ contentType: "text/html", body: "" }));
  await page.goto(home);
  assert.equal(await page.evaluate("localStorage.length"), 0);
});

test("a home cannot show a message that nobody wrote as checked", async (context) => {
  const page = await newcomer(context);
  await join(page, `${await hostApart(context)}#${await cluster.found("Forged")}`);
  await say(page, "meet at dusk");
  // Stands in for the home: it changes that word in each of the home's answers.
  await page.addInitScript(`{
    const realFetch = fetch;
    window.fetch = async (url, options) => {
      const response = await realFetch(url, options);
      if (!url.startsWith("${new URL(cluster.web).origin}/")) return response;
      const transform = (chunk, out) => {
        const at = new TextDecoder("latin1").decode(chunk).indexOf("dusk");
        if (at >= 0) chunk.set(new TextEncoder().encode("dawn"), at), (window.wasForged = true);
        out.enqueue(chunk);
      };
      return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
    };
  }`);
  await page.reload();
  await sees(page, ".text", "meet at");
  assert.deepEqual(await page.locator(".text").allTextContents(), ["meet at dusk"]);
  assert.equal(await page.evaluate("window.wasForged"), true);
});

test("a newcomer joins while their home is frozen, and is registered once it is back", async (context) => {
  const [page, address, link] = [await newcomer(context), await hostApart(context), await cluster.found("Frozen")];
  await frozen([cluster.hearthProcess], async () => {
    await join(page, `${address}#${link}`);
    await say(page, "without a home");
  });
  const allowed = [address, cluster.web].map((url) => new URL(url).origin);
  await page.route(
    ({ origin }) => !allowed.includes(origin),
    (route) => route.abort(),
  );
  await page.reload();
  await say(page, "through the home");
  assert.deepEqual(await messages("Frozen"), ["without a home", "through the home"]);
});

test("the phrase is written down with the home's name, and not the site's", async (context) => {
  const page = await newcomer(context);
  await page.goto(await hostApart(context));
  await press(page, "Your account");
  await sees(page, "#dialog", new URL(cluster.web).host);
});

test("a copy keeps its content security policy, and runs in no frame", async (context) => {
  const [page, address] = [await newcomer(context), await hostApart(context)];
  await page.goto(address);
  await assert.rejects(page.addScriptTag({ content: "window.hasRun = true" }), /Content Security Policy/);
  await page.route("**/outer", (route) =>
    route.fulfill({ contentType: "text/html", body: `<iframe src="./"></iframe>` }),
  );
  await page.goto(`${address}outer`);
  await page.frameLocator("iframe").getByText("does not run inside another").waitFor();
});

test("the limit: whoever does serve the page can take the key", async (context) => {
  const page = await member(context, "Served");
  await page.route("**/app.js", (route) =>
    route.fulfill({ contentType: "text/javascript", body: `document.title = localStorage.getItem("guildhall.keys")` }),
  );
  await page.reload();
  assert.match(await page.title(), /"keyring"/);
});
