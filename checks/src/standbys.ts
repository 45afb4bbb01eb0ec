// Circles are emptied while their group's standby is away for longer than an empty circle is kept, or before it goes back
// to older data. The standby must catch up, erase just those circles, and then serve all the others.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Group, parseHint, parseLink, Refused } from "guildhall";
import { admit } from "./apps/users.js";
import { liftQuotas, restartAll, type Server, startServer } from "./cluster.js";
import { backUp, erase, handOff, nameStandby, rollBackAll, wholeAsOf } from "./faults.js";
import { Founder } from "./founder.js";
import { noteEveryLie, slotOf } from "./observe.js";
import { must, run } from "./program.js";
import { type Fact, now, recorder } from "./record.js";
import { newMark } from "./user.js";

/** The promised 35 s, with time to rewrite files. */
const ERASURE_MS = 45_000;
const EMPTY_CIRCLE_MS = 310_000;
const CATCH_UP_LIMIT_MS = 90_000;
/** So many messages of 32 KiB are more than a standby keeps between two cuts. */
const HEAVY = 320;

const { root, record } = JSON.parse(process.argv[2] ?? "");
const note = recorder(record);
noteEveryLie(note);
const start = (name: string) => startServer(root, name, 3, note, liftQuotas);
const [ember, tower, hearth] = [await start("ember"), await start("tower"), await startServer(root, "hearth", 1, note)];
const [away, restored, rolledBack] = [await start("away"), await start("restored"), await start("rolled-back")];

interface Plot {
  standby: Server;
  end: "rescue" | "handoff";
  /** When the group is handed to a third server. */
  moves?: "early" | "late";
  /** A message is purged so long afterwards that the standby needs a second copy. */
  isHeavy?: boolean;
}
const PLOTS: Plot[] = (["rescue", "handoff"] as const).flatMap((end): Plot[] => [
  ...[away, restored, rolledBack].map((standby) => ({ standby, end })),
  { standby: away, end, moves: "early" },
  { standby: away, end, moves: "late" },
  { standby: restored, end, moves: "late" },
  { standby: end === "rescue" ? away : restored, end, isHeavy: true },
]);

async function begin(plot: Plot) {
  const setting = Object.values({ ...plot, standby: plot.standby.name }).join(" ");
  const founder = await Founder.found(join(root, setting), ember.hint);
  const [{ id, link, profile }, owner] = [founder, founder.seenBy(founder.key)];
  const member = () => admit({ founder, link, circles: [] }, hearth.hint);
  const [stayer, moderator, banned, kicked] = await Promise.all([member(), member(), member(), member()]);
  await owner.setRole(id, moderator.key.public, "Moderator");
  const circles: [Group, Fact<"circle">][] = [];
  const circle = async (group: Group, fate: Fact<"circle">["fate"]) => {
    const [name, topic, messages] = [newMark(), newMark(), [] as string[]];
    const stream = await group.createCircle(name, "Full");
    await group.set(stream, { kind: "Topic", value: topic });
    circles.push([group, { kind: "circle", setting, stream, fate, messages, texts: [name, topic] }]);
    const say = async (padding = 0, mark = newMark()) => {
      await group.sendText(stream, mark + " ".repeat(padding));
      messages.push(mark);
    };
    await say();
    return { stream, say };
  };
  const [live, left] = [await circle(stayer.group, "live"), await circle(stayer.group, "emptied")];
  await Promise.all([circle(banned.group, "emptied"), circle(kicked.group, "dormant")]);
  const owned = { group: id, profile };
  await nameStandby(owned, plot.standby, note);

  const trial = (what: string, outcome: string) =>
    note({ kind: "trial", story: "standbys", setting: `${setting}: ${what}`, outcome });
  let authority = ember;
  return {
    async catchUp() {
      const since = now();
      let isWhole = false;
      for (; !isWhole && now() < since + CATCH_UP_LIMIT_MS; await sleep(1000))
        isWhole = ((await wholeAsOf(owned)) ?? 0) > since;
      trial("the standby catches up", isWhole ? "done" : "it stays behind");
    },
    async empty() {
      const { position } = await stayer.group.sendText(live.stream, newMark());
      for (let count = plot.isHeavy ? HEAVY : 1; count > 0; count--) await live.say(32 << 10);
      await sleep(2000);
      await stayer.group.retract(live.stream, position);
      await left.say();
      for (const { stream } of [left, await circle(stayer.group, "emptied")]) await stayer.group.leave(stream);
      await circle(stayer.group, "live");
      await owner.ban(id, banned.key.public);
      await moderator.group.kick(id, kicked.key.public);
    },
    async move(when: Plot["moves"]) {
      if (plot.moves !== when) return;
      if (await handOff(owned, tower, note)) authority = tower;
      trial("a handoff to a third server", authority === tower ? "done" : "failed");
    },
    noteSearch(found: Map<Server, string[][]>, isOver: boolean) {
      const isAway = plot.standby === away && !isOver;
      for (const server of isAway ? [authority] : [authority, plot.standby])
        for (const marks of found.get(server) ?? [])
          note({ kind: "search", setting, server: server.name, isAway, marks });
    },
    async end() {
      const order = plot.end === "rescue" ? ["rescue", id] : ["handoff", id, plot.standby.hint];
      const { errors } = await run("--profile", profile, ...order);
      const { current } = await founder.at(plot.standby.hint).seenBy(founder.key).locate();
      trial(plot.end, current.server === parseHint(plot.standby.hint).server ? "done" : errors);
      await sleep(3000);
      await owner.unban(id, banned.key.public);
      for (const { group } of [banned, kicked]) (await group.join(parseLink(link))).close();
      for (const [group, fact] of circles) {
        note(fact);
        note({ kind: "reread", stream: fact.stream, messages: await messagesIn(group, fact.stream) });
      }
    },
  };
}

async function messagesIn(group: Group, stream: string): Promise<string[] | null> {
  const marks: string[] = [];
  try {
    for await (const page of group.pages(stream))
      marks.push(...page.flatMap((it) => slotOf(it).entry?.deed.mark ?? []));
  } catch (error) {
    if (error instanceof Refused) return null;
    throw error;
  }
  return marks;
}

const plays = await Promise.all(PLOTS.map(begin));
const each = (step: (play: (typeof plays)[number]) => Promise<void>) => Promise.all(plays.map(step));

async function search(servers: readonly Server[], isOver: boolean): Promise<void> {
  const found = new Map<Server, string[][]>();
  for (const server of servers)
    for (const replica of server.replicas) found.set(server, [...(found.get(server) ?? []), await replica.marks()]);
  for (const play of plays) play.noteSearch(found, isOver);
}

await each((play) => play.catchUp());
const [backup, config] = [join(root, "backup"), ["--config", join(restored.directory, "guildhall.toml")]];
await must("backup", backup, ...config);
await restartAll(rolledBack.replicas, () => Promise.all(rolledBack.replicas.map(backUp)));
const gone = now();
await restartAll(away.replicas, async () => {
  await each((play) => play.empty());
  await each((play) => play.move("early"));
  await sleep(EMPTY_CIRCLE_MS + ERASURE_MS);
  await search([ember, tower, restored, rolledBack], false);
  await restartAll(ember.replicas, () => erase(ember.replicas[0]?.data ?? ""));
  await each((play) => play.move("late"));
});
await rollBackAll(rolledBack.replicas);
await restartAll(restored.replicas, async () => {
  await Promise.all(restored.replicas.map(({ data }) => erase(data)));
  await must("restore", backup, ...config, "--replica", "0");
});
note({ kind: "fault", what: "long absence, restore and rollback of standbys", start: gone, end: now() });
await each((play) => play.catchUp());
await sleep(ERASURE_MS);
await search([ember, tower, away, restored, rolledBack], true);
await each((play) => play.end());
process.exit(0);
