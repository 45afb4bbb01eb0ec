// A stranger asks a home whether an authority is crowded, in bytes written from the protocol's tables.

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Hint, parseHint, parseLink, SecretKey, type Transport } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { startServer } from "./cluster.js";
import { Founder } from "./founder.js";
import { FrameHeads } from "./frames.js";
import type { Note } from "./record.js";
import { message } from "./user.js";

/** The version, and the variant. */
const CROWDED = "0207";
const WHOLE_ANSWERS = { Done: /^0100000006$/, Busy: /^060000000700(?!0{8}).{8}$/, UnknownGroup: /^020000000702$/ };

/** The whole response, in hex. */
async function ask({ server, addresses: [address = ""] }: Hint, id: string): Promise<string> {
  const [body, signal, chunks] = [Buffer.from(CROWDED + id, "hex"), AbortSignal.timeout(5000), [] as Uint8Array[]];
  for await (const chunk of new PinnedTransport().call({ server, address, lane: "live", body, signal }))
    chunks.push(chunk);
  return Buffer.concat(chunks).toString("hex");
}

function nameOf(answer: string): string {
  const [head] = new FrameHeads().take(Buffer.from(answer, "hex"));
  if (head?.problem === "BadRequest" && answer.length === 2 * (4 + head.bytes)) return head.problem;
  return Object.entries(WHOLE_ANSWERS).find(([, shape]) => shape.test(answer))?.[0] ?? answer;
}

export async function inquiries(root: string, note: Note): Promise<void> {
  const [keep, lodge] = [await startServer(root, "keep", 3, note), await startServer(root, "lodge", 1, note)];
  const [authority, home, key] = [parseHint(keep.hint), parseHint(lodge.hint), new SecretKey()];
  const inner = new PinnedTransport();
  let calls = 0;
  const transport: Transport = {
    addresses: (server) => inner.addresses(server).filter((it) => home.addresses.includes(it)),
    call(call) {
      calls++;
      return inner.call(call);
    },
  };
  const client = new Client({ key, home, transport, timeLimitMs: 5000 });
  await client.register("lodger");
  const settle = async (name: string) => {
    const founder = await Founder.found(join(root, `owner-${name}`), keep.hint);
    const profile = founder.sign({ kind: "SetProfile", value: { name: "", home: home.server } }, founder.id, key);
    await founder.commit([founder.signJoin(key)]);
    await founder.commit([profile]);
    const group = client.group(founder.id, parseLink(founder.link).hints);
    await group.snapshot();
    return { founder, group };
  };
  const [{ founder, group }, plain] = [await settle("secretive"), await settle("plain")];
  const creation = founder.signCircle();
  const circle = creation.stream;
  await founder.commit([creation, ...founder.signPlace(circle, key)]);

  const trial = async (setting: string, id = founder.id, server = home) =>
    note({ kind: "trial", story: "inquiry", setting, outcome: nameOf(await ask(server, id)) });
  const compare = async (setting: string, ...ids: string[]) => {
    for (const server of [home, authority]) {
      const answers = await Promise.all(ids.map((id) => ask(server, id)));
      const outcome =
        new Set(answers).size === 1 ? `the same ${nameOf(answers[0] ?? "")}` : answers.map(nameOf).join(" and ");
      note({ kind: "trial", story: "secret", setting, outcome });
    }
  };
  const pry = async () => {
    const chatter = group.submit(Array.from({ length: 50 }, () => founder.sign(message(), circle, key)));
    await compare("a hidden circle's id and an absent one", circle, randomBytes(32).toString("hex"));
    await compare("a group with a busy hidden circle and one with none", founder.id, plain.founder.id);
    if ((await chatter).some((result) => typeof result === "string")) throw new Error("the circle took no message");
  };

  await pry();
  await trial("a quick authority");
  await trial("the authority itself", founder.id, authority);
  await trial("an unknown group", randomBytes(32).toString("hex"));
  await trial("no id", "");
  await trial("a short id", founder.id.slice(2));
  await trial("a byte too many", `${founder.id}00`);

  const pause = async () => {
    for (const replica of keep.replicas) replica.signal("SIGSTOP");
    await sleep(700);
    for (const replica of keep.replicas) replica.signal("SIGCONT");
  };
  // A server may refuse as it wakes. The client then calls again, and that answer is not late.
  for (let tries = 0; tries === 0 || calls > 1; tries++) {
    if (tries === 20) throw new Error("no call outlasted a pause");
    await sleep(1500);
    calls = 0;
    await Promise.all([pause(), group.snapshot()]);
  }
  const [soon, later] = [sleep(3000), sleep(6000)];
  await trial("a late answer");
  await pry();
  await soon;
  await trial("3 s after a late answer");
  await later;
  await trial("6 s after a late answer");

  await Promise.all(keep.replicas.map((replica) => replica.stop()));
  await group.snapshot().catch(() => {});
  await trial("a dead authority");
  await lodge.replicas[0]?.stop();
}
