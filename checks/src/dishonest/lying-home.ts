// Every trick of a lying home, against both clients. What each user ends up with is set beside what the owner reads.

import { setMaxListeners } from "node:events";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseHint } from "guildhall";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { type Fact, now } from "../record.js";
import { message, newMark } from "../user.js";
import { Liar } from "./liar.js";
import { type Lodger, libraryLodger, shellLodger, shown, TIME_LIMIT_S } from "./lodgers.js";
import { inTurns, type Stage, shownIn } from "./stage.js";
import { FALSE_ANSWERS, FALSE_TAILS, STALLED_TAILS, STALLS, type Trick } from "./tricks.js";

/** A spot check's interval, a home's "wait" for it, the 10 s that a tail then has, and a busy machine. */
export const TAIL_LIMIT_S = { TypeScript: 2 + TIME_LIMIT_S + 10 + 6, "the command line": 120 + TIME_LIMIT_S + 10 + 10 };

export type Lodge = (root: string, home: string) => Promise<Lodger>;

interface Victim {
  trick: string;
  lodger: Lodger;
}

/** A group with a circle whose history is open, and users of `liar` in both: one for each trick. */
export async function settle(stage: Stage, liar: Liar, lodge: Lodge, tricks: Record<string, Trick>) {
  const founder = await Founder.found(join(stage.root, `owner-${stage.story}`), stage.keep.hint);
  liar.authority = parseHint(stage.keep.hint);
  const command = async (...words: string[]) =>
    JSON.parse(await must("--json", "--profile", founder.profile, ...words));
  await command("circle", "create", founder.id, "shelf", "--history", "full");
  const { link } = await command("invite", "create", founder.id, "--with", "shelf");
  const circle = (await founder.seenBy(founder.key).snapshot()).streams[1]?.state.head.stream ?? "";
  const victims = await inTurns(Object.keys(tricks), async (trick): Promise<Victim> => {
    const lodger = await lodge(stage.root, liar.hint);
    await lodger.join(link);
    return { trick, lodger };
  });
  const beginLying = () => {
    const byUser = new Map(victims.map(({ trick, lodger }) => [lodger.id, tricks[trick]]));
    liar.trickFor = (user) => byUser.get(user);
  };
  const noteOrdeal = ({ trick, lodger }: Victim, rest: Pick<Fact<"ordeal">, "act" | "got" | "error" | "truth">) =>
    stage.note({ kind: "ordeal", trick, client: lodger.client, played: liar.played.get(lodger.id) ?? 0, ...rest });
  return { founder, circle, victims, beginLying, noteOrdeal };
}

export async function attempt(act: Promise<string[]>): Promise<{ got: string[]; error: string | null }> {
  try {
    return { got: await act, error: null };
  } catch (error) {
    return { got: [], error: error instanceof Error ? `${error.constructor.name}: ${error.message}` : `${error}` };
  }
}

async function requests(stage: Stage, lodge: Lodge, tricks: Record<string, Trick>, isSlow: boolean): Promise<void> {
  const liar = await Liar.before(stage.den, stage.dice);
  const { founder, circle, victims, beginLying, noteOrdeal } = await settle(stage, liar, lodge, tricks);
  const annex = await Founder.found(join(stage.root, `owner-${stage.story}-annex`), stage.keep.hint);
  const [, doomed] = await founder.commit(Array.from({ length: 5 }, () => founder.sign(message(), circle)));
  // The home gets to see the text, and answers that it can replay once they are out of date.
  await inTurns(victims, async ({ lodger }, at) => {
    if (at > 1 && !/Answer$/.test(victims[at]?.trick ?? "")) return;
    await lodger.send(founder.id, founder.id, newMark());
    await Promise.all([lodger.history(founder.id, circle), lodger.roster(founder.id), lodger.circles(founder.id)]);
  });
  const start = doomed?.position ?? 0n;
  await founder.commit([
    founder.sign({ kind: "Purge", ranges: [{ start, end: start + 1n }] }, circle),
    founder.sign(message(), circle),
    founder.sign(message(), circle),
  ]);
  const roster = [founder.key.public, ...victims.map(({ lodger }) => lodger.id)].sort();
  beginLying();

  const suffer = async (victim: Victim) => {
    const [{ lodger }, mark] = [victim, newMark()];
    const [history, members, circles, sent, joined] = await Promise.all([
      attempt(lodger.history(founder.id, circle)),
      attempt(lodger.roster(founder.id)),
      attempt(lodger.circles(founder.id)),
      attempt(lodger.send(founder.id, founder.id, mark).then((receipt) => [`${receipt} ${mark}`])),
      attempt(lodger.join(annex.link).then(() => ["Join"])),
    ]);
    return { victim, mark, history, members, circles, sent, joined };
  };
  // On a busy machine a client may give up on the home before it has called, and meet no trick.
  const untilTricked = async (victim: Victim) => {
    for (let tries = 1; ; tries++) {
      const outcome = await suffer(victim);
      if (liar.played.has(victim.lodger.id) || tries === 3) return outcome;
    }
  };
  const outcomes = await inTurns(victims, untilTricked, isSlow ? victims.length : 4);
  const [shelf, hall] = [await shownIn(founder, circle), await shownIn(founder, founder.id)];
  const { page } = await annex.seenBy(annex.key).read(annex.id, { kind: "From", start: 0n, count: 4096 });
  for (const { victim, mark, history, members, circles, sent, joined } of outcomes) {
    const joins = page.flatMap(({ entry }) => (entry?.author === victim.lodger.id ? entry.content.kind : []));
    noteOrdeal(victim, { act: "history", ...history, truth: shelf });
    noteOrdeal(victim, { act: "roster", ...members, truth: roster });
    noteOrdeal(victim, { act: "circles", ...circles, truth: [circle] });
    noteOrdeal(victim, { act: "send", ...sent, truth: hall.filter((commit) => commit.endsWith(mark)) });
    noteOrdeal(victim, { act: "join", ...joined, truth: joins });
  }
}

async function tails(stage: Stage, lodge: Lodge, tricks: Record<string, Trick>): Promise<void> {
  const liar = await Liar.before(stage.den, stage.dice);
  const { founder, circle, victims, beginLying, noteOrdeal } = await settle(stage, liar, lodge, tricks);
  beginLying();
  const [closing, owner] = [new AbortController(), founder.seenBy(founder.key)];
  setMaxListeners(0, closing.signal);
  const sizes = new Map(
    (await owner.snapshot()).streams.map(({ state: { head } }) => [head.stream, head.position + 1n]),
  );
  const readers = await inTurns(victims, async (victim) => {
    const reader = {
      victim,
      got: new Map([...sizes.keys()].map((it) => [it, [] as string[]])),
      error: null as string | null,
    };
    const hear = (stream: string | null, commit: string) => {
      if (stream === null) reader.error = commit;
      else if (BigInt(Number.parseInt(commit, 10)) >= (sizes.get(stream) ?? 0n)) reader.got.get(stream)?.push(commit);
    };
    await victim.lodger.tail(founder.id, hear, closing.signal).catch((error) => hear(null, `${error}`));
    return reader;
  });
  for (let left = 5; left > 0; left--) {
    await founder.commit([founder.id, circle, circle].map((stream) => founder.sign(message(), stream)));
    await sleep(120);
  }
  const truth: string[] = [];
  for (const [stream, size] of sizes)
    for await (const page of owner.pages(stream, size)) truth.push(...page.map(shown));
  // It comes last, so that the new snapshot which it calls for is all that its one member lacks.
  const entrant = readers.find(({ victim }) => victim.trick === "tailHidesANewCircle");
  const late = founder.signCircle();
  entrant?.got.set(late.stream, []);
  // A tail owes them that circle from their own acceptance on.
  sizes.set(late.stream, 2n);
  if (entrant) await founder.commit([late, ...founder.signPlace(late.stream, entrant.victim.lodger.key)]);
  const withLate = entrant ? [...truth, ...(await shownIn(founder, late.stream)).slice(2)] : [];
  const start = now();
  await Promise.all(
    readers.map(async (reader) => {
      const limit = start + 1000 * TAIL_LIMIT_S[tricks === STALLED_TAILS ? reader.victim.lodger.client : "TypeScript"];
      const due = reader === entrant ? withLate : truth;
      const got = () => [...reader.got.values()].flat();
      while (got().length < due.length && reader.error === null && now() < limit) await sleep(100);
      // A frame that is delivered twice would follow at once.
      await sleep(300);
      const error = reader.error ?? (got().length < due.length ? `only ${got().length} commits came` : null);
      noteOrdeal(reader.victim, { act: "tail", got: got(), error, truth: due });
    }),
  );
  closing.abort();
}

export const LYING_HOME = {
  falseAnswers: (stage: Stage) => requests(stage, libraryLodger, FALSE_ANSWERS, false),
  stalls: (stage: Stage) => requests(stage, libraryLodger, STALLS, true),
  falseTails: (stage: Stage) => tails(stage, libraryLodger, FALSE_TAILS),
  stalledTails: (stage: Stage) => tails(stage, libraryLodger, STALLED_TAILS),
  shellFalseAnswers: (stage: Stage) => requests(stage, shellLodger, FALSE_ANSWERS, false),
  shellStalls: (stage: Stage) => requests(stage, shellLodger, STALLS, true),
  shellFalseTails: (stage: Stage) => tails(stage, shellLodger, FALSE_TAILS),
  shellStalledTails: (stage: Stage) => tails(stage, shellLodger, STALLED_TAILS),
};
