// A cluster and a browser for one file of tests, and what a user does on the page.

import assert from "node:assert/strict";
import { after, before, type TestContext } from "node:test";
import type { Browser, BrowserContextOptions, Page, Route } from "playwright-core";
import { decodeMessage, encode } from "../../clients/typescript/src/wire/bcs.js";
import { Frame, type Problem } from "../../clients/typescript/src/wire/frames.js";
import { Request } from "../../clients/typescript/src/wire/requests.js";
import { type Cluster, startCluster } from "../../clients/typescript/test/cluster.js";
import { launch } from "./browser.js";

export let cluster: Cluster;
let browser: Browser;

before(async () => {
  browser = await launch();
  cluster = await startCluster();
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
});

/** A page in a browser that has never been here. The test fails if the page throws or opens a dialog. */
export async function newcomer(context: TestContext, options?: BrowserContextOptions): Promise<Page> {
  const page = await (await browser.newContext(options)).newPage();
  page.setDefaultTimeout(60_000);
  const surprises: string[] = [];
  page.on("pageerror", (error) => surprises.push(error.message));
  page.on("dialog", (dialog) => surprises.push(dialog.message()));
  context.after(async () => {
    await page.context().close();
    assert.deepEqual(surprises, []);
  });
  return page;
}

/** A member is asked for no `name`. */
export async function join(page: Page, link: string, name: string | null = "Wren"): Promise<void> {
  await page.goto(link.startsWith("http") ? link : `${new URL(cluster.web).origin}/#${link}`);
  if (name !== null) await page.getByLabel("Your name").fill(name);
  await page.getByRole("button", { name: "Join" }).click();
}

export async function type(page: Page, text: string): Promise<void> {
  await page.getByLabel("Message").fill(text);
  await page.getByLabel("Message").press("Enter");
}

export async function say(page: Page, text: string): Promise<void> {
  await type(page, text);
  await sees(page, ".text", text);
  assert.equal(await page.getByLabel("Message").inputValue(), "");
}

export function press(page: Page, name: string): Promise<void> {
  return page.getByRole("button", { name, exact: true }).click();
}

export function sees(page: Page, selector: string, hasText: string | RegExp = ""): Promise<void> {
  return page.locator(`${selector}:visible`, { hasText }).first().waitFor();
}

/** The texts of a stream's messages, as its owner reads them. */
export async function messages(place: string): Promise<string[]> {
  return (await cluster.lines("owner", "history", place)).flatMap(({ text }) => text ?? []);
}

/** A server's whole answer, if that is `value`. */
export function problemBody(value: Problem): Buffer {
  const frame = encode(Frame, { kind: "Problem", value });
  const body = Buffer.concat([Buffer.alloc(4), frame]);
  body.writeUInt32LE(frame.length);
  return body;
}

/** Holds each `Submit` back until `handle` lets it go on, whether it goes through the home or direct. */
export function interceptWrites(page: Page, handle: (route: Route) => Promise<void>) {
  return page.route("**/v1/client", (route) => {
    const request = decodeMessage(Request, route.request().postDataBuffer()?.subarray(1) ?? assert.fail());
    return (request.kind === "ViaHome" ? request.request : request).kind === "Submit"
      ? handle(route)
      : route.continue();
  });
}

/** A page that has joined a new group, and caught up. */
export async function member(
  context: TestContext,
  group: string,
  prepare?: (page: Page) => Promise<unknown>,
): Promise<Page> {
  const page = await newcomer(context);
  await prepare?.(page);
  await join(page, await cluster.found(group));
  await sees(page, "#check-tail.passed");
  return page;
}

/**
 * Gives the page `holdTails()` and `releaseTails()`. In between, the responses that were open at the first stand still,
 * as behind a home that has frozen, and new requests are answered.
 */
export function holdTails(page: Page): Promise<unknown> {
  return page.addInitScript(`{
    const realFetch = fetch;
    let gate = { held: null };
    window.holdTails = () => {
      gate.held = new Promise((resolve) => { window.releaseTails = resolve; });
      gate = { held: null };
    };
    window.fetch = async (...call) => {
      const [mine, response] = [gate, await realFetch(...call)];
      const transform = async (chunk, out) => { await mine.held; out.enqueue(chunk); };
      return new Response(response.body.pipeThrough(new TransformStream({ transform })), response);
    };
  }`);
}

/** The owner makes a circle, and the page's user accepts a place in it and opens it. */
export async function enterCircle(page: Page, group: string, circle: string): Promise<void> {
  await cluster.owner("circle", "create", group, circle);
  await cluster.owner("add", `${group}/${circle}`, "Wren");
  await page.getByRole("button", { name: "Accept" }).click();
  await page.locator("#streams").getByRole("button", { name: circle }).click();
}
