// Strangers take twice as many connections as a server has room for, and then leave.

import { setMaxListeners } from "node:events";
import * as http2 from "node:http2";
import { connect } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import * as tls from "node:tls";
import { Client, parseHint, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { restartAll, startServer } from "../cluster.js";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { now } from "../record.js";
import type { Stage } from "./stage.js";

/** That leaves a replica room for 112 callers. */
const FILES_MAX = 400;
const STRANGERS = 224;
const USERS = 6;

/** Keeps a bare socket, or a call whose request never ends, and comes back whenever that is closed. */
async function stranger(address: string, isBare: boolean, signal: AbortSignal): Promise<void> {
  const [host = "", port] = address.split(":");
  for (; !signal.aborted; await sleep(250)) {
    const to = { host, port: Number(port) };
    const socket = isBare
      ? connect(to).resume()
      : tls.connect({ ...to, servername: "live.invalid", ALPNProtocols: ["h2"], rejectUnauthorized: false });
    const end = () => socket.destroy();
    socket.once("secureConnect", () => {
      const session = http2.connect(`https://${address}`, { createConnection: () => socket }).on("error", end);
      session.request({ ":method": "POST", ":path": "/v1/client" }).on("error", end).on("response", end).write("x");
    });
    signal.addEventListener("abort", end);
    await new Promise((closed) => socket.on("error", () => {}).once("close", closed));
    signal.removeEventListener("abort", end);
  }
}

export async function strangers({ root, note }: Stage): Promise<void> {
  const { hint, replicas } = await startServer(root, "narrow", 3, note);
  for (const replica of replicas) replica.filesMax = FILES_MAX;
  await restartAll(replicas, () => {});
  const { link } = await Founder.found(join(root, "owner-narrow"), hint);
  let profiles = 0;
  const joins = {
    TypeScript: async () => {
      const client = new Client({ key: new SecretKey(), transport: new PinnedTransport() });
      (await client.join(link)).session.close();
    },
    "the command line": () => must("--profile", join(root, `newcomer-${profiles++}`), "join", link),
  };
  /** When a user with the default options got in, who begins again after each failure. */
  const getIn = async (act: () => Promise<unknown>): Promise<number> => {
    const limit = now() + 60_000;
    while (
      now() < limit &&
      (await act().then(
        () => false,
        () => true,
      ))
    )
      await sleep(100);
    return now();
  };
  const everyone = (when: string) =>
    Object.entries(joins).map(async ([client, act]) => {
      const times = await Promise.all(Array.from({ length: USERS }, () => getIn(act)));
      return { who: `${client}, ${when}`, at: Math.max(...times) };
    });

  for (const stayMs of [2000, 6000, 15_000]) {
    const leaving = new AbortController();
    setMaxListeners(0, leaving.signal);
    for (const address of parseHint(hint).addresses)
      for (let at = 0; at < STRANGERS; at++) void stranger(address, at % 4 === 0, leaving.signal);
    await sleep(3000);
    const waiting = everyone(`after trying for ${stayMs / 1000} s`);
    await sleep(stayMs);
    leaving.abort();
    const left = now();
    for (const { who, at } of await Promise.all([...waiting, ...everyone("as they leave")]))
      note({ kind: "admitted", who, afterMs: Math.round(at - left) });
  }
  await Promise.all(replicas.map((replica) => replica.stop()));
}
