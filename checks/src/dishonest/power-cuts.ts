// All three replicas lose power at once, and their logs end untidily.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, parseLink } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { type Replica, restartAll, startServer } from "../cluster.js";
import { TEARS, tear } from "../faults.js";
import { Founder } from "../founder.js";
import { say } from "./nosy-home.js";
import { type Stage, shownIn } from "./stage.js";

export async function powerCuts({ root, dice, note }: Stage): Promise<void> {
  const { hint, replicas } = await startServer(root, "flicker", 3, note);
  const [founder, marks] = [await Founder.found(join(root, "owner-flicker"), hint), [] as string[]];
  const write = async () => {
    for (let left = 10; left > 0; left--) marks.push(await say(founder, founder.id));
  };
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "cut", setting, outcome });
  const whole = async () => {
    const commits = await shownIn(founder, founder.id);
    return marks.every((mark) => commits.some((commit) => commit.endsWith(mark))) ? "whole" : "commits are lost";
  };
  for (const name of Object.keys(TEARS) as (keyof typeof TEARS)[]) {
    await write();
    await restartAll(replicas, () => Promise.all(replicas.map((replica) => tear(replica, dice, name))));
    trial("an untidy end of all three logs", await whole().catch((error) => `${name}: ${error}`));
  }

  /** Zeroes a file from the newest message on, which was acknowledged. */
  const spoil = (replica: Replica) => {
    const mark = marks.at(-1) ?? "";
    const files = replica.files().map((file) => ({ file, bytes: readFileSync(file) }));
    const holding = files.filter(({ bytes }) => bytes.includes(mark));
    for (const { file, bytes } of holding) writeFileSync(file, Buffer.from(bytes).fill(0, bytes.indexOf(mark)));
    if (holding.length === 0) throw new Error("the message is in no file");
  };
  const [first, second] = dice.shuffled(replicas) as [Replica, Replica];
  const writeEverywhere = async () => {
    await write();
    await sleep(1000);
  };
  await writeEverywhere();
  await restartAll(replicas, () => spoil(first));
  trial("one log has lost its acknowledged end", await whole().catch((error) => `${error}`));

  await writeEverywhere();
  await Promise.all(replicas.map((replica) => replica.stop()));
  for (const replica of [first, second]) spoil(replica);
  for (const replica of replicas) replica.start();
  const client = new Client({ key: founder.key, transport: new PinnedTransport(), timeLimitMs: 5000 });
  const answered = client.group(founder.id, parseLink(founder.link).hints).snapshot();
  trial("two logs have lost their acknowledged end", await answered.then(whole, () => "shut"));
  await Promise.all(replicas.map((replica) => replica.stop()));
}
