// A former authority never names its successor, and stalls or refuses everyone who still calls it.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { formatLink, parseHint, parseLink } from "guildhall";
import { startServer } from "../cluster.js";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { newMark } from "../user.js";
import { libraryLodger, shellLodger } from "./lodgers.js";
import { keyOf, Mock } from "./mock.js";
import { inTurns, type Stage, shownIn } from "./stage.js";
import { FALSE_ANSWERS, STALLS, type Trick } from "./tricks.js";
import { prefixed } from "./wire.js";

const APART_MS = 250;
const { saysStopped, saysUnknownGroup, saysFull, saysAnotherVersion, saysNothing } = FALSE_ANSWERS;
const TRICKS: Record<string, Trick> = {
  ...STALLS,
  saysStopped,
  saysUnknownGroup,
  saysFull,
  saysAnotherVersion,
  saysNothing,
};

/** Its users have it as their home or have none, were away for the handoff, and have the successor among their hints. */
export async function sulking({ root, keep, dice, note }: Stage): Promise<void> {
  const sulker = await startServer(root, "sulker", 3, note);
  const founder = await Founder.found(join(root, "owner-sulker"), sulker.hint);
  const link = formatLink({ ...parseLink(founder.link), hints: [sulker.hint, keep.hint].map(parseHint) });
  const wanted = Object.keys(TRICKS).flatMap((trick) =>
    [libraryLodger, shellLodger].flatMap((make) => [null, sulker.hint].map((home) => ({ trick, make, home }))),
  );
  const victims = await inTurns(wanted, async ({ trick, make, home }) => {
    const lodger = await make(root, home);
    await lodger.join(link);
    return { trick, lodger, home, played: 0 };
  });
  await must("--profile", founder.profile, "handoff", founder.id, keep.hint);
  await Promise.all(sulker.replicas.map((replica) => replica.stop()));

  const mock = new Mock(keyOf(sulker));
  async function* answer(body: Buffer, signal: AbortSignal) {
    const victim = victims.find(({ lodger }) => body.includes(lodger.id, 0, "hex"));
    if (victim) victim.played++;
    const [earlier, signer] = [
      { own: undefined, others: undefined },
      { key: mock.key, tenure: null },
    ];
    const mute = { async *truth() {}, async *spoilt() {} };
    const scene = {
      ...mute,
      asked: "",
      group: founder.id,
      authority: mock.key.public,
      earlier,
      kept: new Map(),
      signer,
      dice,
      signal,
    };
    for await (const part of (TRICKS[victim?.trick ?? ""] ?? STALLS.staysSilent)(scene))
      yield part instanceof Uint8Array ? part : prefixed(part);
  }
  for (const address of parseHint(sulker.hint).addresses) await mock.listen(answer, Number(address.split(":")[1]));

  const send = async (victim: (typeof victims)[number], at: number) => {
    // A client that finds the mock too busy to take its call meets no trick.
    await sleep(at * APART_MS);
    const mark = newMark();
    const outcome = await victim.lodger.send(founder.id, founder.id, mark).then(
      (receipt) => ({ got: [`${receipt} ${mark}`], error: null }),
      (error) => ({ got: [], error: `${error}` }),
    );
    return { victim, mark, outcome };
  };
  const sent = await Promise.all(victims.map(send));
  const hall = await shownIn(founder.at(keep.hint), founder.id);
  for (const {
    victim: { trick, home, lodger, played },
    mark,
    outcome,
  } of sent) {
    // The command line asks another hint beside each command, which may answer before it has called the mock.
    if (played === 0 && outcome.error === null) continue;
    const truth = hall.filter((commit) => commit.endsWith(mark));
    const name = `a former authority${home ? " and home" : ""} ${trick}`;
    note({ kind: "ordeal", trick: name, client: lodger.client, act: "send", played, ...outcome, truth });
  }
}
