// An older build writes a group through its own command line, and is killed during a handoff. Today's opens its disks.

import { readFileSync } from "node:fs";
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { SecretKey } from "guildhall";
import { type Replica, restartAll, type Server, startServer } from "./cluster.js";
import type { Dice } from "./dice.js";
import { inTurns } from "./dishonest/stage.js";
import { Founder } from "./founder.js";
import { noteEveryLie } from "./observe.js";
import { must, run, useProgram } from "./program.js";
import { type Note, now } from "./record.js";
import { newMark } from "./user.js";

const SETTLE_LIMIT_MS = 45_000;
const MESSAGES = 1500;
/** So that a copy lasts long enough to be cut off. */
const PADDING = " ".repeat(24_000);

type Line = Record<string, string>;

async function settle(replicas: readonly Replica[]): Promise<void> {
  for (const limit = now() + SETTLE_LIMIT_MS; now() < limit; await sleep(100)) {
    if (!(await Promise.all(replicas.map((replica) => replica.isInHandoff()))).includes(true)) return;
  }
  throw new Error("the handoff that was cut off never ended");
}

/** Waits until the replica has so many commits of a copy, and gives the number that it has then. */
async function copied(replica: Replica, least: number, limitMs: number): Promise<number> {
  for (const limit = now() + limitMs; ; await sleep(2)) {
    const commits = Number((await replica.unsettled())[0]?.commits ?? 0);
    if (commits >= least || now() > limit) return commits;
  }
}

export async function upgrade(root: string, note: Note, dice: Dice, older: string): Promise<void> {
  noteEveryLie(note);
  useProgram(older);
  const [ember, frost] = [await startServer(root, "ember", 3, note), await startServer(root, "frost", 3, note)];
  const hearth = await startServer(root, "hearth", 1, note);
  const replicas = [...ember.replicas, ...frost.replicas];
  const words = (user: string, ...rest: string[]) => ["--json", "--profile", join(root, user), ...rest];
  const by = async (user: string, ...rest: string[]): Promise<Line[]> =>
    (await must(...words(user, ...rest))).split("\n").flatMap((line) => (line ? JSON.parse(line) : []));
  const keyOf = (user: string) => new SecretKey(readFileSync(join(root, user, "user.key"), "utf8")).public;
  const founder = await Founder.found(join(root, "owner"), frost.hint);
  const { id: group, link } = founder;
  const [study, order] = [`${group}/study`, ({ hint }: Server) => words("owner", "handoff", group, hint)];

  await by("owner", "circle", "create", group, "study");
  const users = ["lodger", "direct", "outsider", "banned"];
  await by("lodger", "register", hearth.hint, "lodger");
  for (const user of users) await by(user, "join", link, "--as", user);
  // Release 0.1.0 puts a member in a circle. Later ones offer them a place.
  const needsAccepting = (await run("accept", "--help")).code === 0;
  for (const user of ["lodger", "direct", "banned"]) {
    await by("owner", "add", study, keyOf(user));
    if (needsAccepting) await by(user, "accept", study);
  }
  await by("owner", "role", group, keyOf("banned"), "moderator");
  const [{ link: deadLink = "" } = {}] = await by("banned", "invite", "create", group);
  const chatter = (count: number) =>
    inTurns(
      Array.from({ length: count }, () => dice.pick(["owner", "lodger", "direct"])),
      (user) => by(user, "send", dice.pick([group, study]), newMark() + dice.pick(["", PADDING])),
    );
  await chatter(MESSAGES / 2);
  await by("owner", "ban", group, keyOf("banned"));
  await by("owner", "purge", study, "10-100");
  await must(...order(ember));
  await settle(replicas);
  await chatter(MESSAGES / 2);
  const [regretted] = await by("lodger", "send", group, newMark());
  await by("lodger", "retract", group, `${regretted?.position}`);

  const brief = ({ position, id, kind, author, text }: Line) => `${position} ${id} ${kind} ${author} ${text?.trim()}`;
  const read = async (user: string) => ({
    hall: (await by(user, "history", group)).map(brief),
    study: user === "outsider" ? [] : (await by(user, "history", study)).map(brief),
    roster: (await by(user, "roster", group)).map(({ user, role, name }) => `${user} ${role} ${name}`),
    bans: (await by(user, "bans", group)).map(({ user }) => `${user}`),
  });
  const readers = ["owner", "lodger", "direct", "outsider"];
  const before = await inTurns(readers, read);
  const compare = async (when: string) => {
    for (const [at, after] of (await inTurns(readers, read)).entries())
      for (const [what, rows] of Object.entries(before[at] ?? {}))
        note({
          kind: "kept",
          what: `${readers[at]}'s ${what}, ${when}`,
          before: rows,
          after: after[what as keyof typeof after],
        });
    for (const place of [group, study]) await by("owner", "audit", place);
  };

  const start = now();
  const cutOff = run(...order(frost));
  const target = frost.replicas[0] as Replica;
  const had = await copied(target, 1 + dice.below(MESSAGES / 2), SETTLE_LIMIT_MS);
  // The target starts alone, so what it holds can only have come from the older build's disks.
  await Promise.all([
    ...ember.replicas.map((replica) => replica.stop()),
    restartAll(frost.replicas, () => useProgram()),
  ]);
  const has = await copied(target, 0, 0);
  console.log(`The target had ${had} commits, and ${has} as soon as it served.`);
  if (has < had) note({ kind: "trouble", what: "the copy shrank" });
  if (had === 0) note({ kind: "trouble", what: "the kill met no copy" });
  await restartAll([...ember.replicas, ...hearth.replicas], () => {});
  note({ kind: "fault", what: "upgrade in a handoff", start, end: now() });
  await settle(replicas);
  console.log(`The order that was cut off ended with ${(await cutOff).code}.`);
  await compare("after the upgrade");

  const trial = async (setting: string, user: string, ...rest: string[]) =>
    note({ kind: "trial", story: "upgrade", setting, outcome: `exit ${(await run(...words(user, ...rest))).code}` });
  await trial("a banned moderator's old link", "intruder", "join", deadLink);
  await trial("a banned member's old profile", "banned", "history", group);
  await trial("an outsider's old profile", "outsider", "history", study);
  await trial("an old cursor", "lodger", "tail", group, "--resume", "--no-follow");
  await chatter(20);

  // What came through the upgrade must also be fit to refill a replica, and to be handed on.
  const { current } = await founder.seenBy(founder.key).locate();
  const [holder, other] = frost.hint.startsWith(current.server) ? [frost, ember] : [ember, frost];
  console.log(`The group is at ${holder.name}, in tenure ${current.number}.`);
  const wiped = dice.pick(holder.replicas);
  await restartAll([wiped], () => rm(wiped.data, { recursive: true }));
  await compare("after a refill");
  await must(...order(other));
  await compare("after one more handoff");
  await trial("an old link", "newcomer", "join", link);
  await Promise.all([...replicas, ...hearth.replicas].map((replica) => replica.stop()));
}
