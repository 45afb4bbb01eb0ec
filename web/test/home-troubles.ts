// When a page's home first gave it cause to call another server, by what the page itself received.

import type { Page } from "puppeteer-core";
import { LIMITS } from "../../clients/typescript/src/rules/limits.js";
import { decodeMessage } from "../../clients/typescript/src/wire/bcs.js";
import { Frame } from "../../clients/typescript/src/wire/frames.js";

/** A page waits half a second more than it is promised. Its timer and this record may differ a little. */
const LATE_MS = 400;

interface Call {
  readonly began: number;
  readonly ended?: number;
  readonly chunks: readonly (readonly [number, number[]])[];
}

/** Call it before the page loads. */
export function recordHomeCalls(page: Page): Promise<unknown> {
  return page.evaluateOnNewDocument(`{
    const realFetch = fetch;
    window.homeCalls = [];
    window.fetch = async (url, options) => {
      if (String(url) !== location.origin + "/v1/client") return realFetch(url, options);
      const call = { began: performance.now(), chunks: [] };
      const end = () => { call.ended ??= performance.now(); };
      homeCalls.push(call);
      options.signal?.addEventListener("abort", end);
      const response = await realFetch(url, options);
      const transform = (chunk, out) => { call.chunks.push([performance.now(), [...chunk]]); out.enqueue(chunk); };
      return new Response(response.body.pipeThrough(new TransformStream({ transform, flush: end })), response);
    };
  }`);
}

/** By the page's clock, when its home was first late with a frame or said that it cannot serve. Else `Infinity`. */
export async function firstTrouble(page: Page): Promise<number> {
  const [calls, now] = (await page.evaluate("[homeCalls, performance.now()]")) as [Call[], number];
  return Math.min(...calls.map((call) => troubleIn(call, now)));
}

function troubleIn({ began, ended, chunks }: Call, now: number): number {
  let [bytes, dueAt] = [Buffer.alloc(0), began + LIMITS.statusPeriodMs + LATE_MS];
  for (const [at, chunk] of chunks) {
    if (at > dueAt) return dueAt;
    bytes = Buffer.concat([bytes, Buffer.from(chunk)]);
    let isIdle = false;
    while (bytes.length >= 4 && bytes.length >= 4 + bytes.readUInt32LE()) {
      const frame = decodeMessage(Frame, bytes.subarray(4, 4 + bytes.readUInt32LE()));
      bytes = bytes.subarray(4 + bytes.readUInt32LE());
      const said = frame.kind === "Status" || frame.kind === "Problem" ? frame.value.kind : "";
      if (["UpstreamDown", "Check", "CutOff", "Congested", "Unavailable"].includes(said)) return at;
      isIdle = said === "Idle";
    }
    dueAt = at + (isIdle ? LIMITS.idleStatusPeriodMs : LIMITS.statusPeriodMs) + LATE_MS;
  }
  return (ended ?? now) > dueAt ? dueAt : Infinity;
}
