// One member, and then a server with a fresh key, take all that they can. Others must not notice.

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Addressed, type Content, parseHint, SecretKey } from "guildhall";
import { liftQuotas, restartAll, startServer } from "../cluster.js";
import { Founder } from "../founder.js";
import { now } from "../record.js";
import { message } from "../user.js";
import { Mock } from "./mock.js";
import { Spy } from "./spy.js";
import { inTurns, type Stage } from "./stage.js";

const BATCH = 256;
const MESSAGES = 400 * BATCH;
const PURGES = 80 * BATCH;
const ALLOWANCE = 1024;
/** Enough to have one on each log, almost surely. */
const BYSTANDERS = 8;
/** Long enough for a purge to reach the files. */
const CHECKPOINT_MS = 36_000;

const randomId = () => randomBytes(32).toString("hex");
const times = <T>(length: number, make: () => T) => Array.from({ length }, make);

export async function greed({ root, note }: Stage): Promise<void> {
  const { hint, replicas } = await startServer(root, "commons", 3, note, liftQuotas);
  const found = (name: string) => Founder.found(join(root, `owner-greed-${name}`), hint);
  const [founder, bystanders] = [
    await found("hall"),
    await inTurns([...Array(BYSTANDERS).keys()], (at) => found(`${at}`)),
  ];
  const [glutton, victim] = [new SecretKey(), new SecretKey()];
  await founder.commit([glutton, victim].map((key) => founder.signJoin(key)));
  const carrier = founder.seenBy(glutton);
  const sign = (content: Content, stream: string, author = glutton) => founder.sign(content, stream, author);
  const circle = (author = glutton) =>
    sign({ kind: "Create", name: "mine", history: "Full", profile: { name: "", home: null } }, founder.id, author);
  const taken = async (entries: Addressed[]) =>
    (await carrier.submit(entries)).filter((it) => typeof it !== "string").length;

  /** `act` gives what it came to. */
  const watched = async (what: string, act: () => Promise<string>) => {
    let [isOver, worstMs] = [false, 0];
    const write = async (bystander: Founder) => {
      for (; !isOver; await sleep(250)) {
        const start = now();
        await bystander.commit([bystander.sign(message())]);
        worstMs = Math.max(worstMs, now() - start);
      }
    };
    const writing = Promise.all([founder, ...bystanders].map(write));
    const outcome = await act();
    isOver = true;
    await writing;
    note({ kind: "greed", what, outcome, worstMs, peakMiB: Math.max(...replicas.map((it) => it.peakMiB())) });
  };

  const own = circle();
  await watched("purging the same messages again and again", async () => {
    await taken([own]);
    const byte: Content = { kind: "Message", content_type: "", body: Uint8Array.of(0) };
    const purge: Content = { kind: "Purge", ranges: [{ start: 0n, end: BigInt(MESSAGES) }] };
    const batches = (count: number, content: Content) =>
      inTurns(Array(count / BATCH).fill(0), () => taken(times(BATCH, () => sign(content, own.stream))), 2);
    const counts = [...(await batches(MESSAGES, byte)), ...(await batches(PURGES, purge))];
    await sleep(CHECKPOINT_MS);
    return counts.every((count) => count === BATCH) ? "all taken" : `${counts}`;
  });
  await restartAll(replicas, () => {});
  await watched("a restart after that", async () => {
    const { page } = await carrier.read(own.stream, { kind: "From", start: 1n, count: 100 });
    return page.length > 0 && page.every(({ entry }) => !entry) ? "withheld" : "shown";
  });
  await watched("making circles, and offering each to a victim", async () => {
    let made = 1;
    for (let left = 16; left > 0; left--) {
      const creations = times(BATCH / 2, circle.bind(null, glutton));
      made += await taken(creations);
      await taken(creations.map(({ stream }) => sign({ kind: "Offer", user: victim.public }, stream)));
    }
    const { streams } = await founder.seenBy(victim).snapshot();
    return `${made === ALLOWANCE ? "its allowance" : made}, the victim is in ${streams.length - 1} and makes ${await taken([circle(victim)])}`;
  });
  await watched("leaving them all to make more", async () => {
    await founder.commit([sign({ kind: "Leave" }, founder.id), founder.signJoin(glutton, 1)]);
    return `${await taken(times(BATCH, () => circle()))} more`;
  });
  await watched("trunks of fresh keys that follow made-up streams", async () => {
    const [address = ""] = parseHint(hint).addresses;
    const pry = async () => {
      const mock = new Mock(new SecretKey());
      for (let trunks = 8; trunks > 0; trunks--) {
        const spy = new Spy(mock, address, founder.id, times(1000, randomId));
        for (let left = 3; left > 0; left--) await spy.follow(0, times(3000, randomId), () => 0);
      }
    };
    await Promise.all(times(8, pry));
    return "done";
  });
  await Promise.all(replicas.map((replica) => replica.stop()));
}
