// The page in headless Chromium, as the `guildhall` program serves it.

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseLink } from "guildhall";
import { decodeMessage } from "../../clients/typescript/src/wire/bcs.js";
import { Request } from "../../clients/typescript/src/wire/requests.js";
import { cluster, interceptWrites, join, messages, newcomer, say, sees } from "./stage.js";

test("the demo's address joins, verifies, and pages back to the floor", async (context) => {
  const page = await newcomer(context);
  const sent: string[] = [];
  page.on("request", (request) =>
    sent.push(
      request.url().split("#")[0] + JSON.stringify(request.headers()) + request.postDataBuffer()?.toString("hex"),
    ),
  );
  await join(page, cluster.web);
  await sees(page, "#check-tail.passed");
  assert.equal(await page.locator("#checks .passed").count(), 5);
  await sees(page, "#tenures .current", /ember.*Tenure 2/);
  await sees(page, ".floor", /not yours to read/);
  await sees(page, "#members li", /the owner.*owner/);
  assert.deepEqual(await page.locator("#streams button").allTextContents(), ["Lanterns", "Plans"]);

  await page.getByRole("button", { name: "Plans" }).click();
  while (!(await page.locator(".floor:visible").count())) {
    await page.getByRole("button", { name: "Load older" }).click();
    await page.locator(".older:disabled").waitFor({ state: "detached" });
  }
  await sees(page, ".floor", "Your floor is #0");
  await sees(page, ".withheld");
  const stamps = await page.locator(".stamp:visible").allTextContents();
  const history = await cluster.lines("owner", "history", "Lanterns/Plans");
  // The last is the page's own join.
  const shown = history.filter((commit) => !["join", "invite"].includes(commit.kind) || commit === history.at(-1));
  assert.ok(stamps.length > 50);
  assert.deepEqual(
    stamps.map((stamp) => Number(stamp.split("#")[1])),
    shown.map(({ position }) => position),
  );

  const digits = cluster.web.split("guildhall:")[1] ?? "";
  const secrets = [digits, ...parseLink(cluster.web).invites.map(([, seed]) => seed)];
  assert.ok(sent.length > 0 && !sent.some((request) => secrets.some((secret) => request.includes(secret))));
  assert.ok(!page.url().includes(digits));
  assert.ok(!(await page.evaluate(() => JSON.stringify(localStorage))).includes(digits));
});

test("markup stays text, in messages, names and topics", async (context) => {
  const markup = '<img src=x onerror="alert(1)"><script>alert(2)</script>';
  const page = await newcomer(context);
  await join(page, await cluster.found("<b>Markup"), "<i>Wren</i>");
  await say(page, markup);
  await cluster.owner("settings", "<b>Markup", "--topic", markup);
  await cluster.owner("send", "<b>Markup", "--type", "text/html", "<a href=x>link</a>");
  await sees(page, ".text", "<a href=x>link</a>");
  await sees(page, "#subtitle", markup);
  await sees(page, "#title", "<b>Markup");
  await sees(page, ".message .who", "<i>Wren</i>");
  assert.equal(await page.locator(":is(#hall, aside, #streams, #me) :is(img, script, a, b, i)").count(), 0);
  assert.equal(await page.locator("main :is(img:not(#welcome > img), script, b, i, a:not([href^='#']))").count(), 0);
});

test("a handoff and a purge show as they happen, and a reload returns as the same member", async (context) => {
  const page = await newcomer(context);
  await join(page, await cluster.found("Moving"));
  await say(page, "before the move");
  await sees(page, "#tenures .current", "ember");

  await cluster.owner("handoff", "Moving", cluster.frost);
  await sees(page, "#notice", "handed to frost");
  await sees(page, ".seal", /Tenure 0 sealed.*frost/);
  await sees(page, "#tenures .current", /frost.*Tenure 1/);
  await say(page, "after the move");

  await page.locator(".message", { hasText: "before the move" }).getByRole("button", { name: "Retract" }).click();
  await sees(page, ".withheld");
  assert.equal(await page.getByText("before the move").count(), 0);

  const me = await page.locator("#me code").getAttribute("title");
  await page.reload();
  await sees(page, ".text", "after the move");
  await sees(page, ".withheld");
  await sees(page, "#subtitle", "2 members");

  await cluster.owner("kick", "Moving", me ?? "");
  await sees(page, "#notice", "no longer a member");
});

test("a draft stays with its stream, and goes nowhere once the user is removed from it", async (context) => {
  const page = await newcomer(context);
  const draft = page.getByLabel("Message");
  await join(page, await cluster.found("Drafts"));
  await sees(page, "#check-tail.passed");
  await cluster.owner("circle", "create", "Drafts", "Secret");
  const { link } = await cluster.owner("invite", "create", "Drafts", "--with", "Secret");
  await page.goto("about:blank");
  await join(page, link, null);

  await page.getByRole("button", { name: "Secret" }).click();
  await draft.fill("for the circle");
  await page.getByRole("button", { name: "Drafts" }).click();
  assert.equal(await draft.inputValue(), "");
  await draft.fill("for the group");
  await page.getByRole("button", { name: "Secret" }).click();
  assert.equal(await draft.inputValue(), "for the circle");

  await draft.press("End");
  await cluster.owner("kick", "Drafts/Secret", "Wren");
  await sees(page, "#notice", "no longer in Secret");
  await page.keyboard.type(" only\n");
  await sees(page, "#problem", "not a member here");
  assert.equal(await draft.inputValue(), "for the circle only");

  await page.getByRole("button", { name: "Drafts" }).click();
  await draft.press("Enter");
  await sees(page, ".text", "for the group");
  assert.deepEqual(await messages("Drafts"), ["for the group"]);
});

test("typing goes on while a receipt is awaited, and messages keep their order", async (context) => {
  const page = await newcomer(context);
  await join(page, await cluster.found("Typing"));
  await sees(page, "#check-tail.passed");
  let release = () => {};
  const released = new Promise<void>((resolve) => {
    release = resolve;
  });
  await interceptWrites(page, (route) => released.then(() => route.continue()));
  await page.keyboard.type("ok\ndon't come at 5\ncome at");
  assert.deepEqual(await page.locator("#outbox .unsent").allTextContents(), ["ok", "don't come at 5"]);
  release();
  await sees(page, ".text", "don't come at 5");
  await page.locator("#outbox li").waitFor({ state: "detached" });
  assert.equal(await page.getByLabel("Message").inputValue(), "come at");
  assert.deepEqual(await messages("Typing"), ["ok", "don't come at 5"]);
});

test("a send that fails keeps its text and the next draft, and is repeated unasked", async (context) => {
  const page = await newcomer(context);
  await page.clock.install();
  await join(page, await cluster.found("Failing"));
  await sees(page, "#check-tail.passed");
  let failing = true;
  await interceptWrites(page, async (route) => {
    if (!failing) return route.continue();
    // Takes the request past its time limit.
    await page.clock.fastForward(5000);
    await route.abort();
  });
  await page.keyboard.type("first\nsecond");
  await sees(page, "#outbox .held", /first.*No receipt has come yet/);
  assert.equal(await page.getByLabel("Message").inputValue(), "second");
  failing = false;
  await sees(page, ".text", "first");
  await page.locator("#outbox li").waitFor({ state: "detached" });
  assert.deepEqual(await messages("Failing"), ["first"]);
});

test("a damaged or revoked invite is explained", async (context) => {
  const link = await cluster.found("Closed");
  await cluster.owner("invite", "revoke", "Closed", link);
  const page = await newcomer(context);
  await page.goto(cluster.web.slice(0, -9));
  await sees(page, "#problem", "cut short");
  await page.getByLabel("Invite link").fill(` ${link}\r\n`);
  await page.getByLabel("Your name").fill("Wren");
  await page.getByRole("button", { name: "Join" }).click();
  await sees(page, "#problem", "Ask for a new one");
  await sees(page, "#check-snapshot.failed");
});

test("a false answer from the home is thrown away, and the page goes to the authority", async (context) => {
  const page = await newcomer(context);
  const link = await cluster.found("Honest");
  // The home is played by this route: it gives chains truly, and answers every `ViaHome` with a false `Done`.
  let lies = 0;
  await page.route(`${new URL(cluster.web).origin}/v1/client`, (route) => {
    if (route.request().postDataBuffer()?.[1] !== 7) return route.continue();
    lies++;
    return route.fulfill({ body: Buffer.from("0100000006", "hex") });
  });
  await join(page, link);
  await say(page, "straight to ember");
  assert.ok(lies > 0);
});

test("a circle appears only once its offer is accepted", async (context) => {
  const page = await newcomer(context);
  await join(page, await cluster.found("Asking"));
  await sees(page, "#check-tail.passed");
  for (const circle of ["Wanted", "Unwanted"]) {
    await cluster.owner("circle", "create", "Asking", circle);
    await cluster.owner("add", `Asking/${circle}`, "Wren");
  }
  const offer = (name: string) => page.locator("#offers li", { hasText: `a place in ${name}` });
  await offer("Unwanted").getByRole("button", { name: "Decline" }).click();
  await offer("Unwanted").waitFor({ state: "detached" });
  assert.deepEqual(await page.locator("#streams button").allTextContents(), ["Asking"]);
  await offer("Wanted").getByRole("button", { name: "Accept" }).click();
  await sees(page, "#streams button", "Wanted");
});

test("the page says when its group cannot be reached, and when it can again", async (context) => {
  const page = await newcomer(context);
  await join(page, await cluster.found("Outage"));
  await sees(page, "#check-tail.passed");
  for (const replica of cluster.emberProcesses) process.kill(replica, "SIGSTOP");
  try {
    await page.keyboard.type("held at home\n");
    await sees(page, "#outage", "cannot be reached");
  } finally {
    for (const replica of cluster.emberProcesses) process.kill(replica, "SIGCONT");
  }
  await page.locator("#outage").waitFor({ state: "hidden" });
  await sees(page, ".text", "held at home");
});

test("the page opens its tail again when it comes back online or into view", async (context) => {
  const page = await newcomer(context);
  await join(page, await cluster.found("Waking"));
  for (const [target, name] of [
    ["window", "online"],
    ["document", "visibilitychange"],
  ]) {
    await sees(page, "#check-tail.passed");
    const opened = page.waitForRequest((sent) => {
      const request = decodeMessage(Request, sent.postDataBuffer()?.subarray(1) ?? assert.fail());
      const ask = request.kind === "ViaHome" && request.request.kind === "Ask" && request.request.ask.value;
      return ask && ask.operation.kind === "Open" && ask.operation.tail !== null;
    });
    await page.evaluate(`${target}.dispatchEvent(new Event("${name}"))`);
    await opened;
    await say(page, `after ${name}`);
  }
});

test("the first call travels on a connection that brought the page", async (context) => {
  const page = await newcomer(context);
  const devtools = await page.context().newCDPSession(page);
  const reused: boolean[] = [];
  devtools.on("Network.responseReceived", ({ response }) => {
    if (response.url.endsWith("/v1/client")) reused.push(response.connectionReused);
  });
  await devtools.send("Network.enable");
  await join(page, await cluster.found("Reusing"));
  await sees(page, "#check-tail.passed");
  assert.equal(reused[0], true);
});
