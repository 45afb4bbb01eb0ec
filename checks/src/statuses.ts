// What a home says while its user waits, and what an outsider can learn from that, read from the raw bytes.

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Call, Client, parseHint, parseLink, SecretKey, type Transport } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { startServer } from "./cluster.js";
import { Founder } from "./founder.js";
import { FrameHeads } from "./frames.js";
import { type Note, now } from "./record.js";
import { message } from "./user.js";

/** The promised second, and what a busy machine may add. */
const SILENCE_MS_MAX = 1000 + 1500;
const PAUSE_MS = 4000;

export async function statuses(root: string, note: Note): Promise<void> {
  const [keep, lodge] = [await startServer(root, "keep", 3, note), await startServer(root, "lodge", 1, note)];
  const [home, inner] = [parseHint(lodge.hint), new PinnedTransport()];

  /** A user who calls only the home. `heard` is each call since it was last emptied, with the frames that it got. */
  const lodger = async (handle: string) => {
    const [key, heard] = [new SecretKey(), [] as { call: Call; frames: string[] }[]];
    const transport: Transport = {
      addresses: (server) => inner.addresses(server).filter((it) => home.addresses.includes(it)),
      async *call(call) {
        const [heads, frames] = [new FrameHeads(), [] as string[]];
        heard.push({ call, frames });
        let last = now();
        for await (const chunk of inner.call(call)) {
          if (now() - last > SILENCE_MS_MAX) frames.push("silence");
          last = now();
          // A status has no room for a count: it is two bytes, or a `Check` with a key and a nonce, which means "down".
          for (const { status, problem, bytes } of heads.take(chunk)) {
            const isCheck = status === "Check" && bytes === 2 + 32 + 16;
            frames.push(isCheck ? "UpstreamDown" : (bytes === 2 && status) || problem || `${bytes} bytes`);
          }
          yield chunk;
        }
      },
    };
    const client = new Client({ key, home, transport, timeLimitMs: 30_000 });
    await client.register(handle);
    return { key, client, heard };
  };
  const [insider, outsider] = [await lodger("insider"), await lodger("outsider")];
  type Lodger = typeof insider;
  const settle = async (founder: Founder, { key, client }: Lodger) => {
    await founder.commit([founder.signJoin(key)]);
    const group = client.group(founder.id, parseLink(founder.link).hints);
    await group.write(founder.id, { kind: "SetHome", value: home.server });
    await group.snapshot();
    return group;
  };
  const founder = await Founder.found(join(root, "owner-secretive"), keep.hint);
  const plain = await Founder.found(join(root, "owner-plain"), keep.hint);
  const [group, outside] = [await settle(founder, insider), await settle(founder, outsider)];
  const plainOutside = await settle(plain, outsider);
  const creation = founder.signCircle();
  const circle = creation.stream;
  await founder.commit([creation, ...founder.signPlace(circle, insider.key)]);

  /** The frames of each call that `action` makes, in the order of the calls. */
  const listen = async ({ heard }: Lodger, action: () => Promise<unknown>) => {
    heard.length = 0;
    await action();
    return heard.map(({ frames }) => frames);
  };
  const isStatus = (frame: string) => frame === "Waiting" || frame === "UpstreamDown";
  const trial = (setting: string, calls: string[][]) => {
    const names = calls.flat().map((frame) => (frame.endsWith("bytes") ? "an answer" : frame));
    const outcome = calls.length === 1 ? names.filter((name, at) => name !== names[at - 1]).join(", ") : `${calls}`;
    note({ kind: "trial", story: "status", setting, outcome });
  };
  const pause = async () => {
    for (const replica of keep.replicas) replica.signal("SIGSTOP");
    await sleep(PAUSE_MS);
    for (const replica of keep.replicas) replica.signal("SIGCONT");
  };
  /** Pairs of requests that must look alike, made together, while the hidden circle is busy. */
  const pry = async (isPaused: boolean) => {
    const chatter = group.submit(Array.from({ length: 50 }, () => founder.sign(message(), circle, insider.key)));
    const paused = isPaused ? pause() : null;
    const read = (stream: string) => outside.read(stream, { kind: "From", start: 0n, count: 1 }).catch(() => {});
    const offers = (group: typeof outside) => group.offers()[Symbol.asyncIterator]().next();
    const absent = randomBytes(32).toString("hex");
    const calls = await listen(outsider, () =>
      Promise.all([read(circle), read(absent), offers(outside), offers(plainOutside)]),
    );
    // How many statuses come depends on the moment of the answer, and which come on the authority as a whole.
    const seen = calls.map((frames) => `${frames.filter((it) => !isStatus(it))}${isPaused && frames.some(isStatus)}`);
    const compare = (setting: string, at: number) => {
      const outcome = seen.length === 4 && seen[at] === seen[at + 1] ? "the same" : `${calls.join(" and ")}`;
      note({ kind: "trial", story: "secret", setting, outcome });
    };
    compare("a hidden circle's id and an absent one", 0);
    compare("a group with a busy hidden circle and one with none", 2);
    if ((await chatter).some((result) => typeof result === "string")) throw new Error("the circle took no message");
    await paused;
  };

  await pry(false);
  await pry(true);
  trial("a quick authority", await listen(insider, () => group.snapshot()));

  const { call } = insider.heard[0] as { call: Call };
  const malformed = {
    "no request": call.body.slice(0, 2),
    "a short request": call.body.slice(0, -1),
    "a byte too many": Uint8Array.of(...call.body, 0),
  };
  for (const [setting, body] of Object.entries(malformed)) {
    const [heads, frames] = [new FrameHeads(), [] as string[]];
    for await (const chunk of inner.call({ ...call, body, signal: AbortSignal.timeout(5000) }))
      frames.push(...heads.take(chunk).map(({ problem }) => `${problem}`));
    trial(setting, [frames]);
  }
  /** Whatever has come when `ms` are up. */
  const awaited = (user: Lodger, asked: typeof group, ms: number) =>
    listen(user, () => asked.resume({ signal: AbortSignal.timeout(ms) }).catch(() => {}));
  // A user of its own, whose client goes on asking the home about that group for a while.
  const lost = await lodger("lost");
  trial(
    "an unknown group",
    (await awaited(lost, lost.client.group(randomBytes(32).toString("hex")), 2000)).slice(0, 1),
  );
  trial("a paused authority", await listen(insider, () => Promise.all([pause(), group.snapshot()])));
  trial("a quick authority", await listen(insider, () => group.snapshot()));

  await Promise.all(keep.replicas.map((replica) => replica.stop()));
  trial("a dead authority", await awaited(insider, group, PAUSE_MS));
  await lodge.replicas[0]?.stop();
}
