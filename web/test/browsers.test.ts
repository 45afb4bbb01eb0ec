// One whole visit in each browser, over HTTPS, through a front. Puppeteer drives them, since Playwright needs a patched Firefox.

import assert from "node:assert/strict";
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { launch, type Page } from "puppeteer-core";
import { type Cluster, findProgram, startCluster } from "../../clients/typescript/test/cluster.js";
import { reservePort } from "../../clients/typescript/test/ports.js";
import { findBrowser } from "./browser.js";
import { firstTrouble, recordHomeCalls } from "./home-troubles.js";

const directory = mkdtempSync(join(tmpdir(), "guildhall-front-"));
const config = ["--config", join(directory, "guildhall.toml")] as const;
const servers: ChildProcess[] = [];
let cluster: Cluster;
let url: string;

before(async () => {
  cluster = await startCluster();
  const [replica, operator, front, frontOperator, web] = await Promise.all(Array.from({ length: 5 }, reservePort));
  url = `https://127.0.0.1:${web}`;
  const init = `--name porch --replicas 127.0.0.1:${replica} --operator-port ${operator}`;
  await cluster.owner("server", "init", directory, ...init.split(" "));
  const request = "req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out chain.pem -subj /CN=127.0.0.1";
  execFileSync("openssl", request.split(" "), { cwd: directory, stdio: "pipe" });
  appendFileSync(
    config[1],
    `web = "127.0.0.1:${await reservePort()}"
    [web]
    url = "${url}"
    certificate_file = "chain.pem"
    key_file = "key.pem"
    [[front]]
    address = "127.0.0.1:${front}"
    operator = "127.0.0.1:${frontOperator}"
    web = "127.0.0.1:${web}"`,
  );
  for (const role of ["--replica", "--front"])
    servers.push(spawn(findProgram(), ["serve", ...config, role, "0"], { stdio: "ignore" }));
  await cluster.owner("status", ...config, "--wait", "60s");
});

after(async () => {
  await Promise.all(servers.map((server) => server.kill("SIGKILL") && once(server, "exit")));
  await cluster?.stop();
  rmSync(directory, { recursive: true });
});

const sees = (page: Page, selector: string, text: string) => page.locator(`${selector} ::-p-text(${text})`).wait();

for (const [browser, variable] of [
  ["chrome", "CHROMIUM"],
  ["firefox", "FIREFOX"],
] as const) {
  test(`${browser}: a token, a join, messages, a handoff, a retraction, a restart and a second group`, async (context) => {
    const visit = async (address: string) => {
      const running = await launch({
        browser,
        executablePath: findBrowser(variable),
        userDataDir: join(directory, browser),
        acceptInsecureCerts: true,
        defaultViewport: { width: 1200, height: 760 },
        args: browser === "chrome" ? ["--no-sandbox", "--disable-gpu"] : [],
      });
      context.after(() => running.close());
      const page = await running.newPage();
      page.setDefaultTimeout(60_000);
      page.on("pageerror", (error) => errors.push(error));
      await recordHomeCalls(page);
      await page.goto(address);
      return page;
    };
    const errors: unknown[] = [];
    const page = await visit(`${url}/#${await cluster.found(browser)}`);
    await page.locator("#name").fill("Wren");
    await page.locator("#join-button").click();
    await page.locator("dialog input").fill("0".repeat(32));
    await page.keyboard.press("Enter");
    await sees(page, "dialog", "not valid");
    await page.locator("dialog input").fill(` ${(await cluster.owner("admin", "token", "create", ...config)).token} `);
    await page.keyboard.press("Enter");
    await page.locator("#check-tail.passed").wait();
    await sees(page, "#me", "porch");
    assert.equal(await page.evaluate(`performance.getEntriesByType("navigation")[0].nextHopProtocol`), "h2");
    await page.keyboard.type("a mistake\nkept\n");
    await sees(page, ".timeline", "kept");
    await cluster.owner("handoff", browser, cluster.frost);
    await cluster.owner("send", browser, "from frost");
    await sees(page, ".timeline", "from frost");
    await page.locator(".retract").click();
    await page.locator(".withheld").wait();
    const called = await page.evaluate(() => performance.getEntriesByType("resource").map((entry) => entry.toJSON()));
    const calls = called.map((it) => `${it.name} from ${it.startTime | 0} ms, first byte at ${it.responseStart | 0}`);
    // A page goes around a home that is late or cut off, as a busy machine can make it. Until then it calls nobody else.
    const trouble = await firstTrouble(page);
    const unexcused = called.filter(({ name, startTime }) => startTime < trouble || !name.endsWith("/v1/client"));
    assert.deepEqual([...new Set(unexcused.map(({ name }) => new URL(name).origin))], [url], calls.join("\n"));

    const bookmark = await page.evaluate(() => location.href);
    await page.browser().close();
    const later = await visit(bookmark);
    await later.locator("#check-tail.passed").wait();
    await later.keyboard.type("back again\n");
    await sees(later, ".timeline", "back again");
    const shown = await later.$$eval(".text", (all) => all.map(({ textContent }) => textContent));
    assert.deepEqual(shown, ["kept", "from frost", "back again"]);
    await sees(later, "header", "2 members");

    await later.goto("about:blank");
    await later.goto(`${url}/#${await cluster.found(`${browser} too`)}`);
    await later.locator("#join-button").click();
    await later.locator("#check-tail.passed").wait();
    for (const text of ["one", "two", "three"]) await cluster.owner("send", browser, text);
    await later.waitForFunction(`document.querySelector("#others .unread")?.textContent === "3"`);
    assert.deepEqual(errors, []);
  });
}
