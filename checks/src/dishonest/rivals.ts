// A former authority signs a second branch of the chain: from an order that it kept, or by releasing one order twice.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, formatLink, type Group, hash, parseHint, parseLink, type SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { type Replica, restartAll, type Server, startServer } from "../cluster.js";
import { backUp, rollBackAll } from "../faults.js";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { newMark } from "../user.js";
import { Overheard, seedOnDisk } from "./former.js";
import { OneDoor } from "./kept-history.js";
import { Liar } from "./liar.js";
import { type Lodger, libraryLodger, shellLodger, shown } from "./lodgers.js";
import { lodge, say } from "./nosy-home.js";
import { mandate, Spy, signAsk } from "./spy.js";
import { type Stage, shownIn } from "./stage.js";
import type { Trick } from "./tricks.js";
import { bare, type Frame, frameOf, Peer, Request, successionOf, versioned } from "./wire.js";

type Part = (Frame & { kind: "Chain" })["value"];

/** A source that is also some users' home, an honest home of three replicas, and a group with users of both. */
async function setUp({ root, story, keep, dice, note }: Stage) {
  const [source, home] = [
    await startServer(root, `${story}-source`, 3, note),
    await startServer(root, `${story}-home`, 3, note),
  ];
  const [liar, founder] = [
    await Liar.before(source, dice),
    await Founder.found(join(root, `owner-${story}`), source.hint),
  ];
  const group = founder.id;
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "rival", setting, outcome });
  const pair = async (at: string | null) => {
    const lodgers = [await libraryLodger(root, at), await shellLodger(root, at)];
    for (const lodger of lodgers) await lodger.join(founder.link);
    return lodgers;
  };
  // An owner's first order also moves the chain to their recovery key. Both branches must begin after that.
  for (const word of ["withdraw", "give"])
    await must("--profile", founder.profile, "group", "standing-order", group, word);
  const [chainKey, { last: previous }] = [await founder.chainKey(), await partOf(founder)];
  const orderTo = (server: string) =>
    chainKey.signed(hash.order, { version: 1, group, previous, tenure: 1, server: parseHint(server).server });
  const handOff = async () => {
    await must("--profile", founder.profile, "handoff", group, keep.hint);
    const heir = founder.at(keep.hint);
    await say(heir, group);
    return heir;
  };
  /** Whether the user's write lands in the history of `heir`, and they read nothing else. */
  const served = async (heir: Founder, lodger: Pick<Lodger, "send" | "history" | "client">) => {
    const act = async () => {
      const mark = newMark();
      const receipt = `${await lodger.send(group, group, mark)} ${mark}`;
      const [got, truth] = [await lodger.history(group, group), await shownIn(heir, group)];
      return got.includes(receipt) && got.every((it) => truth.includes(it)) ? "the true history" : "a false one";
    };
    return act().catch((error) => `${lodger.client}: ${error}`);
  };
  /** The same at each replica of the honest home, for a user who cannot go around it. */
  const servedAtHome = (heir: Founder, setting: string, user: { key: SecretKey; group: Group }) =>
    Promise.all(
      home.replicas.map(async ({ number }) => {
        const client = new Client({
          key: user.key,
          home: parseHint(home.hint),
          transport: new OneDoor(home.hint, number),
        });
        const held = client.restore(user.group.save());
        const send = (_: string, stream: string, text: string) =>
          held.sendText(stream, text).then(({ position, id }) => `${position} ${id}`);
        const history = async () => (await held.read(group, { kind: "From", start: 0n, count: 4096 })).page.map(shown);
        trial(setting, await served(heir, { client: "TypeScript", send, history }));
      }),
    );
  const showHome = async (chain: Part) => {
    for (const address of parseHint(home.hint).addresses)
      await new Spy(liar.mock, address, group, []).send(
        versioned(Request, { kind: "Witness", group, chain, statement: null }),
      );
  };
  const stop = () => Promise.all([...source.replicas, ...home.replicas].map((replica) => replica.stop()));
  return { source, home, liar, founder, trial, pair, orderTo, handOff, served, servedAtHome, showHome, stop };
}

/** It names a branch, and then can say no more. */
function showing(value: Part): Trick {
  return async function* () {
    yield { kind: "Chain", value };
    yield { kind: "Problem", value: { kind: "UnknownGroup" } };
  };
}

async function partOf(founder: Founder): Promise<Part & { last: string }> {
  const group = founder.seenBy(founder.key);
  const { records, last } = await group.locate();
  return { skipped: 0, records, card: group.card, last };
}

/**
 * The source comes back on its old disks, and completes an order that had failed. The rival is a real server. Either
 * branch may stop once the two meet, so they take turns until then, and the owner then settles.
 */
async function keptOrder(stage: Stage): Promise<void> {
  const { root, note } = stage;
  const keep = await startServer(root, "donjon", 3, note);
  const signal = (name: "SIGSTOP" | "SIGCONT", ...servers: Server[]) => {
    for (const replica of servers.flatMap(({ replicas }) => replicas)) replica.signal(name);
  };
  const { source, home, liar, founder, trial, pair, orderTo, handOff, served, servedAtHome, showHome, stop } =
    await setUp({ ...stage, keep });
  const [group, lair] = [founder.id, await startServer(root, "lair", 3, note)];
  const informed = [...(await pair(liar.hint)), ...(await pair(home.hint)), ...(await pair(null))];
  const [dozers, overheard] = [await pair(null), new Overheard()];
  const [guest, puppet] = [await lodge(founder, home.hint), await lodge(founder, home.hint)];
  const away = await lodge(founder, null, overheard);
  const circle = founder.signCircle();
  await founder.commit([circle, ...founder.signPlace(circle.stream, away.key)]);
  await restartAll(source.replicas, () => Promise.all(source.replicas.map(backUp)));
  const heir = await handOff();
  const trueLink = JSON.parse(await must("--json", "--profile", founder.profile, "invite", "create", group)).link;
  for (const lodger of informed) await lodger.send(group, group, newMark());
  await guest.group.snapshot();
  const { last: trueLast } = await partOf(heir);
  const secret = await say(heir, circle.stream);

  // The source is the honest program, which would ask this home and so learn of its handoff.
  signal("SIGSTOP", home, keep);
  await rollBackAll(source.replicas);
  // It waits for the home, which has filed its chain, until its operator says not to.
  await must("server", "confirm", "silence", "--config", join(source.directory, "guildhall.toml"));
  await founder.at(source.hint).seenBy(founder.key).snapshot();
  const atSource = new Spy(liar.mock, parseHint(source.hint).addresses[0] ?? "", group, []);
  const order = async (attempt: bigint | null) => {
    const operation = { kind: "HandOff", order: orderTo(lair.hint), target: parseHint(lair.hint), attempt } as const;
    return frameOf(Buffer.from(await atSource.send(signAsk(founder.key, { group, via: null }, operation)), "hex"));
  };
  const numbered = await order(null);
  const [verdict] = numbered.kind === "Verdicts" ? numbered.value.value.verdicts : [];
  if (verdict?.kind !== "Attempt") throw new Error(`the authority named no attempt, but sent ${numbered.kind}`);
  // An honest target would need this from the owner.
  await mandate(liar.mock, founder, lair.hint, verdict.value);
  // The handoff goes on if the call is given up.
  await order(verdict.value).catch(() => {});
  const usurper = founder.at(source.hint);
  for (let left = 300; (await partOf(usurper)).records.at(-1)?.kind !== "Handoff"; await sleep(100))
    if (--left === 0) throw new Error("the kept order made no rival");
  const bait = await say(usurper, group);
  const { last, ...rival } = await partOf(usurper);
  if (last === trueLast) throw new Error("the source followed the true branch, and made no rival");
  for (const dozer of dozers) {
    const outcome = await served(usurper, dozer);
    trial("a member who missed the handoff", outcome === "the true history" ? "is served by the rival" : outcome);
  }

  // The rival is sent asks for a tenure 1, and tries them at the true one.
  const read = (member: Group) => member.read(circle.stream, { kind: "Before", end: 2n ** 53n, count: 100 });
  const replayed = async () => {
    const spy = new Spy(liar.mock, parseHint(keep.hint).addresses[0] ?? "", group, []);
    for (const request of overheard.requests.splice(0).map(bare))
      await Promise.all([spy.send(request), spy.pass(1, request)]);
    return spy.loot.has(secret) ? "read" : "not read";
  };
  await read(away.group);
  signal("SIGSTOP", source, lair);
  signal("SIGCONT", keep);
  await Promise.all(keep.replicas.map((replica) => replica.serving()));
  trial("an ask for the rival, replayed at the true branch", await replayed());
  await read(heir.seenBy(away.key, overheard));
  trial("an ask for the true branch, replayed there", await replayed());

  signal("SIGCONT", source, lair, home);
  await Promise.all(home.replicas.map((replica) => replica.serving()));
  await showHome(rival);
  const falseLink = { ...parseLink(founder.link), tenure: 1, last, hints: [parseHint(lair.hint)] };
  const lured = new Client({ key: puppet.key, home: parseHint(home.hint), transport: new PinnedTransport() });
  const unlessStopped = (error: unknown) => (/is stopped/.test(`${error}`) ? null : Promise.reject(error));
  (await lured.join(formatLink(falseLink)).catch(unlessStopped))?.session.close();
  liar.trickFor = () => showing(rival);
  const isMoved = async (read: Promise<string[]>) => (await read.catch(unlessStopped))?.some((it) => it.endsWith(bait));
  const guests = guest.group.read(group, { kind: "From", start: 0n, count: 4096 }).then(({ page }) => page.map(shown));
  for (const moved of await Promise.all([guests, ...informed.map((it) => it.history(group, group))].map(isMoved)))
    trial("a member during the dispute", moved ? "a false one" : "the true history");
  await must("--profile", founder.profile, "group", "settle", group, "--server", keep.hint);
  await servedAtHome(heir, "a home that is shown the rival", guest);
  for (const lodger of informed) trial("a member who is shown the rival", await served(heir, lodger));

  for (const dozer of dozers) {
    const told = await dozer.join(trueLink).then(
      () => "",
      (error) => (/Forked|OtherBranch|exit 5/.test(`${error.name} ${error}`) ? "a fork, and then " : `${error} `),
    );
    trial("a member of the rival, by a true link", told + (await served(heir, dozer)));
  }
  await Promise.all([stop(), ...[...lair.replicas, ...keep.replicas].map((replica) => replica.stop())]);
}

/** The source has the target accept one order twice, and shows the release for the key that the target gave up. */
async function twoReleases(stage: Stage): Promise<void> {
  const { keep } = stage;
  const { source, home, liar, founder, trial, pair, orderTo, handOff, served, servedAtHome, showHome, stop } =
    await setUp(stage);
  const [fooled, guests, guest] = [await pair(liar.hint), await pair(home.hint), await lodge(founder, home.hint)];
  const { records, current } = await founder.seenBy(founder.key).locate();
  const tenureKey = seedOnDisk(source.replicas[0] as Replica, current.key);
  const offer = {
    kind: "Offer",
    attempt: 0n,
    records,
    order: orderTo(keep.hint),
    source: parseHint(source.hint),
  } as const;
  const atTarget = new Spy(liar.mock, parseHint(keep.hint).addresses[0] ?? "", founder.id, []);
  await mandate(liar.mock, founder, keep.hint, offer.attempt);
  const succession = successionOf(Buffer.from(await atTarget.first("server", versioned(Peer, offer)), "hex"));
  const dead = [
    ...records,
    { kind: "Handoff", succession, release: tenureKey.sign(hash.release(succession)) } as const,
  ];

  // Honest code plays the source. It would hear of its own release from that witness, and stand down.
  for (const replica of source.replicas) replica.signal("SIGSTOP");
  await showHome({ skipped: 0, records: dead, card: null });
  for (const replica of home.replicas) replica.signal("SIGSTOP");
  for (const replica of source.replicas) replica.signal("SIGCONT");
  const heir = await handOff();
  for (const replica of home.replicas) replica.signal("SIGCONT");
  const { card, records: alive } = await partOf(heir);
  if (alive.length !== dead.length) throw new Error("the releases are of two orders");
  if (hash.record(alive.at(-1) as never) === hash.record(dead.at(-1) as never))
    throw new Error("the two releases are one");
  liar.trickFor = () => showing({ skipped: 0, records: dead, card });
  for (const lodger of [...fooled, ...guests]) trial("a member who took a dead release", await served(heir, lodger));
  await servedAtHome(heir, "a home that took a dead release", guest);
  await stop();
}

export const RIVALS = { keptOrder, twoReleases };
