// Members write through outboxes and under replaced keys, at the default quotas, while settings are set and undone. What
// is due must expire, and every reader and replay must take the history. Each habit has a group of its own.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Content, type Group, parseHint, Refused, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { admit } from "./apps/users.js";
import { type Server, startServer } from "./cluster.js";
import { erase, nameStandby, wholeAsOf } from "./faults.js";
import { Founder } from "./founder.js";
import { noteEveryLie } from "./observe.js";
import { must } from "./program.js";
import { now, recorder } from "./record.js";
import { newMark } from "./user.js";

const RETENTION_S = 2;
/** The retention, the promised 5 s and 35 s, and time to rewrite files. */
const ERASURE_MS = 52_000;
const LIMIT_MS = 30_000;
/** Enough joins to fill a block, wherever they begin. */
const CROWD = 128;

const { root, record } = JSON.parse(process.argv[2] ?? "");
const note = recorder(record);
noteEveryLie(note);

const start = (name: string) => startServer(root, name, 3, note);
const [ember, frost, tower] = [await start("ember"), await start("frost"), await start("tower")];
const order = ({ directory }: Server, ...words: string[]) =>
  must(...words, "--config", join(directory, "guildhall.toml"));

async function trial(setting: string, action: () => Promise<unknown>): Promise<void> {
  note({ kind: "trial", story: "habits", setting, outcome: await action().then(() => "done", String) });
}

async function until(what: string, holds: () => Promise<boolean>): Promise<void> {
  for (const limit = now() + LIMIT_MS; !(await holds()); await sleep(500))
    if (now() > limit) throw new Error(`not within ${LIMIT_MS} ms: ${what}`);
}

interface Play {
  founder: Founder;
  owner: Group;
  member: Awaited<ReturnType<typeof admit>>;
  /** The owner's command, for this group. */
  command(verb: string, ...words: string[]): Promise<string>;
}

const retain = (owner: Group, value: number | null) => owner.set(owner.id, { kind: "RetentionS", value });

/** Each gives the marks of the messages that must expire. */
const HABITS: Record<string, (play: Play) => Promise<string[]>> = {
  async outbox({ owner, member: { group } }) {
    const mark = newMark();
    await retain(owner, RETENTION_S);
    await group.outbox.addText("one", group.id, mark);
    await group.outbox.landed("one");
    return [mark];
  },
  async replacedKey({ owner, member: { client, group } }) {
    const [mark, { groups }] = [newMark(), await client.replacement([group])];
    await retain(owner, RETENTION_S);
    for (const replaced of groups) await replaced.sendText(group.id, mark);
    return [mark];
  },
  async undoneRetention({ founder, owner, command }) {
    const crowd = () => founder.commit(Array.from({ length: CROWD }, () => founder.signJoin(new SecretKey())));
    const mark = newMark();
    await owner.sendText(owner.id, mark);
    await crowd();
    await retain(owner, RETENTION_S);
    await until("it expires", async () => !(await command("history")).includes(mark));
    await retain(owner, null);
    await crowd();
    return [mark];
  },
  async slowModeAcrossAHandoff({ member: { group }, command }) {
    await command("settings", "--slow", "1h");
    const { position } = await group.sendText(group.id, newMark());
    await sleep(2000);
    await group.retract(group.id, position);
    await command("handoff", frost.hint);
    const outcome = await group.sendText(group.id, newMark()).catch((error: unknown) => error);
    if (!(outcome instanceof Refused)) throw new Error("a retraction and a handoff have ended slow mode's wait");
    await command("handoff", ember.hint);
    return [];
  },
  async purgesByAFormerOwner({ founder, owner, member: { key, group } }) {
    const circle = await owner.createCircle("circle", "Full");
    const commit = (contents: Content[]) => founder.commit(contents.map((it) => founder.sign(it, circle)));
    await commit(Array.from({ length: 200 }, () => ({ kind: "Offer", user: key.public })));
    await group.accept(circle);
    const purges = Array.from({ length: 6 }, (): Content => ({ kind: "Purge", ranges: [{ start: 1n, end: 201n }] }));
    await commit([{ kind: "PassOwnership", user: key.public, record: null }, ...purges]);
    return [];
  },
};

async function begin([setting, habit]: [string, (typeof HABITS)[string]]) {
  const founder = await Founder.found(join(root, setting), ember.hint, "full");
  const [{ id, link, profile }, owner] = [founder, founder.seenBy(founder.keyring)];
  const command = (verb: string, ...words: string[]) => must("--profile", profile, verb, id, ...words);
  await nameStandby({ group: id, profile }, tower, note);
  await wholeAsOf({ group: id, profile });
  const member = await admit({ founder, link, circles: [] }, frost.hint);
  await trial(`${setting}: the habit`, async () => {
    note({ kind: "due", setting, marks: await habit({ founder, owner, member, command }) });
  });
  return {
    async read() {
      const reader = ["--profile", join(root, `${setting} reader`)];
      await trial(`${setting}: the command line`, async () => {
        await must(...reader, "join", link, "--as", "reader");
        note({ kind: "served", setting, text: await must(...reader, "history", id) });
      });
      for (const mode of ["Full", "Messages", "Heads"] as const) {
        const client = new Client({ key: new SecretKey(), transport: new PinnedTransport() });
        await trial(`${setting}: a join in mode ${mode}`, async () =>
          (await client.join(link, { mode })).session.close(),
        );
      }
    },
    async move() {
      const since = now();
      const hasAll = async () => ((await wholeAsOf({ group: id, profile })) ?? 0) > since;
      await sleep(2000);
      await owner.sendText(id, "The lag goes by this stream.");
      await trial(`${setting}: the standby`, () => until("it catches up", hasAll));
      await trial(`${setting}: a handoff`, () => owner.moveTo(parseHint(frost.hint)));
      await trial(`${setting}: an audit`, () => command("audit"));
    },
  };
}

const plays = await Promise.all(Object.entries(HABITS).map(begin));
await sleep(ERASURE_MS);
for (const server of [ember, frost, tower])
  for (const replica of server.replicas)
    note({ kind: "search", setting: "all", server: replica.name, isAway: false, marks: await replica.marks() });
await Promise.all(plays.map((play) => play.read()));
await trial("a backup", () => order(ember, "backup", join(root, "backup")));
for (const replica of ember.replicas.slice(2)) {
  await replica.stop();
  await erase(replica.data);
  replica.start();
}
await trial("a refill", () => order(ember, "status", "--wait", "30s"));
for (const server of [ember, frost, tower]) await trial(`the status of ${server.name}`, () => order(server, "status"));
for (const play of plays) await play.move();
process.exit(0);
