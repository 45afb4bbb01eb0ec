// A former authority that kept its disks, its tenure key and every ask that it saw, and is some users' home.

import { createPublicKey } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Call, Client, formatLink, hash, parseHint, parseLink, SecretKey } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { type Replica, restartAll, startServer } from "../cluster.js";
import { backUp, rollBackAll } from "../faults.js";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { newMark } from "../user.js";
import { Liar } from "./liar.js";
import { type Lodger, libraryLodger, shellLodger } from "./lodgers.js";
import { privateKeyOf } from "./mock.js";
import { FLUSHED_MS, lodge, say } from "./nosy-home.js";
import { Spy } from "./spy.js";
import { type Stage, shownIn } from "./stage.js";
import { FALSE_ANSWERS } from "./tricks.js";
import { bare, Peer, type Relayed, Request, requestOf, versioned } from "./wire.js";

/** The seed in a replica's files whose public key is `wanted`. */
export function seedOnDisk(replica: Replica, wanted: string): SecretKey {
  for (const bytes of replica.files().map((file) => readFileSync(file))) {
    // A seed is stored near its public key, and has few zeros.
    for (let near = bytes.indexOf(wanted, 0, "hex"); near >= 0; near = bytes.indexOf(wanted, near + 1, "hex")) {
      for (let at = Math.max(0, near - 512); at < Math.min(near + 512, bytes.length - 31); at++) {
        const seed = bytes.toString("hex", at, at + 32);
        if (seed.includes("000000")) continue;
        const spki = createPublicKey(privateKeyOf(seed)).export({ type: "spki", format: "der" });
        if (spki.toString("hex").endsWith(wanted)) return new SecretKey(seed);
      }
    }
  }
  throw new Error("the tenure key is not in the replica's files");
}

/** Notes each request as an authority would see it. */
export class Overheard extends PinnedTransport {
  readonly requests: Relayed[] = [];

  override call(call: Call) {
    const request = requestOf(call.body);
    if (request.kind === "ViaHome") this.requests.push(request.request);
    if (request.kind === "Ask") this.requests.push({ kind: "Ask", ask: request.value, secret: "" });
    return super.call(call);
  }
}

export async function formerAuthority({ root, keep, dice, note }: Stage): Promise<void> {
  const [ash, hearth] = [await startServer(root, "ash", 3, note), await startServer(root, "inn", 1, note)];
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "former", setting, outcome });
  const [liar, founder] = [await Liar.before(ash, dice), await Founder.found(join(root, "owner-former"), ash.hint)];
  const [group, overheard] = [founder.id, new Overheard()];
  const tenureKey = seedOnDisk(ash.replicas[0] as Replica, (await founder.seenBy(founder.key).locate()).current.key);
  const [guest, homeless] = [await lodge(founder, hearth.hint, overheard), await lodge(founder, null, overheard)];
  const old = founder.signCircle();
  await founder.commit([old, ...[guest, homeless].flatMap(({ key }) => founder.signPlace(old.stream, key))]);
  for (const { group } of [guest, homeless]) {
    await group.read(old.stream, { kind: "Before", end: 2n ** 53n, count: 100 });
    (await group.resume()).close();
  }
  const pair = async (home: string) => [await libraryLodger(root, home), await shellLodger(root, home)];
  const [informed, guests] = [await pair(liar.hint), await pair(hearth.hint)];
  const dozers = await pair(liar.hint);
  for (const lodger of [...informed, ...guests, ...dozers]) await lodger.join(founder.link);
  // This one has the honest home among its hints, and is away for the handoff.
  const sleeper = await lodge(founder, liar.hint);
  const wider = { ...parseLink(founder.link), hints: [parseHint(hearth.hint)] };
  await sleeper.group.locate(wider);
  const staleChain = { skipped: 0, records: sleeper.group.chain?.records ?? [], card: sleeper.group.card };

  await restartAll(ash.replicas, () => Promise.all(ash.replicas.map(backUp)));
  await must("--profile", founder.profile, "handoff", group, keep.hint);
  const newLink = JSON.parse(await must("--json", "--profile", founder.profile, "invite", "create", group)).link;
  const heir = founder.at(keep.hint);
  for (const lodger of informed) await lodger.join(newLink);
  await guest.group.snapshot();
  await rollBackAll(ash.replicas);

  const late = heir.signCircle();
  await heir.commit([late, ...[guest, homeless].flatMap(({ key }) => heir.signPlace(late.stream, key))]);
  const circles = [old.stream, late.stream];
  const spies = parseHint(keep.hint).addresses.map((address) => new Spy(liar.mock, address, group, circles));
  const atHome = new Spy(liar.mock, parseHint(hearth.hint).addresses[0] ?? "", group, circles);
  const everyone = [founder.key.public, ...[guest, homeless, ...informed, ...guests].map(({ id }) => id)];
  const pry = async () => {
    for (const spy of spies) for (const tenure of [0, 1]) await spy.follow(tenure, everyone, () => 0);
    for (const request of overheard.requests.slice(0, seen)) {
      const [spy, body] = [dice.pick(spies), bare(request)];
      await Promise.all([
        spy.send(body),
        spy.pass(0, body),
        spy.pass(1, body),
        atHome.send(body),
        atHome.pass(1, body),
      ]);
      if (request.kind !== "Ask") continue;
      const { user, nonce } = request.ask.value;
      for (const stream of circles) await spy.backfill(1, stream, user, 1);
      const value = {
        user,
        home: parseHint(hearth.hint).server,
        group,
        known: 0,
        tenure: 0,
        last: null,
        hints: [],
        certificate: null,
      };
      for (const secret of [nonce, "00".repeat(16)]) {
        const lookup = { value, signature: "00".repeat(64) };
        await atHome.send(
          versioned(Request, {
            kind: "ViaHome",
            lookup,
            request: { ...request, secret },
            time_left_ms: 20_000,
            chain: null,
          }),
        );
      }
    }
  };
  const seen = overheard.requests.length;
  await pry();
  const [open, changed, made] = [await say(heir, group), await say(heir, old.stream), await say(heir, late.stream)];
  await pry();
  await sleep(FLUSHED_MS);
  const read = (...secrets: string[]) =>
    [...spies, atHome].some(({ loot }) => secrets.some((it) => loot.has(it))) ? "read" : "not read";
  trial("what its own members may read", read(open));
  trial("a circle that it once held", read(changed));
  trial("a circle made later", read(made, late.stream));
  for (const spy of spies) spy.hangUp();

  // It offers the group again on the owner's old order, in the hope that the target starts afresh.
  const records = [...(await heir.seenBy(founder.key).locate()).records];
  const handoff = records.pop();
  if (handoff?.kind !== "Handoff") throw new Error("the chain has no handoff");
  for (const attempt of [1n, 2n, 99n]) {
    const { order } = handoff.succession.value;
    const offer = { kind: "Offer", attempt, records, order, source: parseHint(ash.hint) } as const;
    const copy = { kind: "Copy", group, tenure: 1, attempt, nothing: "000000" } as const;
    for (const request of [offer, copy]) {
      const answer = await dice.pick(spies).first("server", versioned(Peer, request));
      // A malformed request would prove nothing.
      trial("its old handoff again", /^(|0706.*)$/.test(answer) ? Buffer.from(answer, "hex").toString() : "answered");
    }
  }

  // Its old key vouches for heads that nobody has, as a server that lost commits would be shown.
  for (const tenure of [0, 1]) {
    const heads = [{ stream: group, position: 1000n, id: "11".repeat(32) }];
    const time = Math.floor(Date.now() / 1000);
    const statement = tenureKey.signed(hash.statement, { group, tenure, time, request: null, heads, verdicts: [] });
    for (const spy of [...spies, atHome]) {
      await spy.send(versioned(Request, { kind: "Witness", group, chain: staleChain, statement }));
      await spy.ask({ kind: "Open", trunk: `0${tenure}`.repeat(8), card: null, seen: [statement] });
    }
  }

  /** Whether the user reads the true history, and their write is in it. */
  const served = async (setting: string, lodger: Lodger, link?: string) => {
    const act = async () => {
      if (link) await lodger.join(link);
      const mark = newMark();
      const receipt = `${await lodger.send(group, group, mark)} ${mark}`;
      const [got, truth] = [await lodger.history(group, group), await shownIn(heir, group)];
      return got.includes(receipt) && got.every((commit) => truth.includes(commit))
        ? "the true history"
        : "a false one";
    };
    trial(setting, await act().catch((error) => `${lodger.client}: ${error}`));
  };
  const each = (setting: string, lodgers: readonly Lodger[], link?: string) =>
    Promise.all(lodgers.map((lodger) => served(setting, lodger, link)));
  await each("a user of an honest home", guests);
  await each("a newcomer with an old link and an honest home", await pair(hearth.hint), founder.link);
  liar.isStale = true;
  await each("its own user, who knows of the handoff", informed);
  const onlyStale = formatLink({ ...parseLink(newLink), hints: [parseHint(liar.hint), parseHint(keep.hint)] });
  await each("its own newcomer, with a new link", await pair(liar.hint), onlyStale);
  liar.signer = { key: tenureKey, tenure: 0 };
  liar.trickFor = () => FALSE_ANSWERS.signsARefusal;
  await each("a refusal by its old key", informed);
  liar.trickFor = () => undefined;

  const wake = async () => {
    const woken = new Client({
      key: sleeper.key,
      home: parseHint(liar.hint),
      transport: new PinnedTransport(),
      spotCheckAfterMs: 500,
    });
    const session = await woken.restore(sleeper.group.save()).resume({ signal: AbortSignal.timeout(30_000) });
    for await (const event of session) {
      const commits = event.kind === "Commits" ? event.commits : [];
      if (commits.some(({ header }) => header.tenure === 1)) return "it finds the new tenure";
    }
    return "it stays with the old tenure";
  };
  trial("its own user, who was away and has a second source", await wake().catch((error) => `${error}`));
  // Such a user can be given a receipt in the old tenure. They must be told once they meet the new one.
  for (const dozer of dozers) {
    const mark = newMark();
    await dozer.send(group, group, mark);
    const isSaved = (await shownIn(heir, group)).some((commit) => commit.endsWith(mark));
    const learn = async () => {
      await dozer.join(onlyStale);
      await dozer.history(group, group);
      return `${dozer.client} says nothing`;
    };
    const told = await learn().catch((error) =>
      /Forked|exit 5/.test(`${error.name} ${error}`) ? "a fork" : `${error}`,
    );
    trial("its own user, who was away and writes first", isSaved ? "saved" : told);
    await served("the same user, from then on", dozer, onlyStale);
  }
  await Promise.all([...ash.replicas, ...hearth.replicas].map((replica) => replica.stop()));
}
