// A home that changes each field of what it relays in turn, in both directions, or swallows the end of a tail.

import { setTimeout as sleep } from "node:timers/promises";
import { now } from "../record.js";
import { message, newMark } from "../user.js";
import { Liar } from "./liar.js";
import { type Lodger, libraryLodger, shellLodger } from "./lodgers.js";
import { attempt, type Lodge, settle, TAIL_LIMIT_S } from "./lying-home.js";
import { mutants } from "./mutants.js";
import { type Stage, shownIn } from "./stage.js";
import { altering, STALLED_TAILS, spoiling, type Trick } from "./tricks.js";
import { Frame, Relayed } from "./wire.js";

/** For each direction. Each act waits up to half a second before it goes around the home. */
const USERS = 4;

/** Gives out the mutants of each kind of message in turn. */
class Turns {
  private readonly taken = new Map<string, number>();
  /** The users who have been given one, until they are taken out. */
  readonly hasLied = new Set<string>();

  next<T>(user: string, kind: string, all: readonly T[], truth: T): T {
    const turn = this.taken.get(kind) ?? 0;
    if (turn >= all.length) return truth;
    this.taken.set(kind, turn + 1);
    this.hasLied.add(user);
    return all[turn] as T;
  }
}

async function everyField(stage: Stage, lodge: Lodge): Promise<void> {
  const [liar, turns] = [await Liar.before(stage.den, stage.dice), new Turns()];
  const inAnswers = (user: string) =>
    altering((frame, { asked }) => turns.next(user, `${asked} ${frame.kind}`, mutants(Frame, frame), frame));
  const inRequests = (user: string): Trick => {
    return (scene) => spoiling((it) => turns.next(user, scene.asked, mutants(Relayed, it), it))(scene);
  };
  const names = [...Array(USERS).keys()].flatMap((at) => [`answers ${at}`, `requests ${at}`]);
  const honest: Trick = (scene) => scene.truth();
  const settled = await settle(stage, liar, lodge, Object.fromEntries(names.map((name) => [name, honest])));
  const { founder, circle, victims, noteOrdeal } = settled;
  const [doomed] = await founder.commit([message(), message()].map((it) => founder.sign(it, circle)));
  const start = doomed?.position ?? 0n;
  await founder.commit([founder.sign({ kind: "Purge", ranges: [{ start, end: start + 1n }] }, circle)]);
  const [shelf, roster] = [await shownIn(founder, circle), [founder.key.public, ...victims.map((it) => it.lodger.id)]];
  liar.trickFor = (user) => {
    const { trick = "" } = victims.find(({ lodger }) => lodger.id === user) ?? {};
    return trick.startsWith("answers") ? inAnswers(user) : inRequests(user);
  };

  const acts = {
    circles: async (lodger: Lodger) => ({ ...(await attempt(lodger.circles(founder.id))), truth: [circle] }),
    history: async (lodger: Lodger) => ({ ...(await attempt(lodger.history(founder.id, circle))), truth: shelf }),
    roster: async (lodger: Lodger) => ({ ...(await attempt(lodger.roster(founder.id))), truth: roster.sort() }),
    send: async (lodger: Lodger) => {
      const mark = newMark();
      const sent = await attempt(lodger.send(founder.id, founder.id, mark).then((receipt) => [`${receipt} ${mark}`]));
      return { ...sent, truth: (await shownIn(founder, founder.id)).filter((commit) => commit.endsWith(mark)) };
    },
  };
  const suffer = async (victim: (typeof victims)[number]) => {
    for (const act of ["circles", "history", "roster", "send"] as const) {
      for (let hasLied = true; hasLied; ) {
        const outcome = await acts[act](victim.lodger);
        hasLied = turns.hasLied.delete(victim.lodger.id);
        // A failure with no lie is noted too, and breaks the rule.
        if (hasLied || outcome.error !== null) noteOrdeal(victim, { act, ...outcome });
      }
    }
  };
  await Promise.all(victims.map(suffer));
}

/** The user is kicked from a circle and let in again. The home passes on the kick, and then says that all is quiet. */
async function swallowedRenew(stage: Stage, lodge: Lodge): Promise<void> {
  const liar = await Liar.before(stage.den, stage.dice);
  const tricks = { swallowsRenewAfterAReturn: STALLED_TAILS.tailHidesANewCircle };
  const { founder, circle, victims, beginLying, noteOrdeal } = await settle(stage, liar, lodge, tricks);
  beginLying();
  for (const victim of victims) {
    const [{ lodger }, closing, heard] = [victim, new AbortController(), [] as string[]];
    let error: string | null = null;
    const hear = (stream: string | null, commit: string) => {
      if (stream === null) error = commit;
      else if (stream === circle) heard.push(commit);
    };
    await lodger.tail(founder.id, hear, closing.signal);
    const untilHeard = async (limitS: number) => {
      const all = await shownIn(founder, circle);
      const last = all.at(-1) ?? "";
      for (const limit = now() + limitS * 1000; !heard.includes(last) && !error && now() < limit; ) await sleep(100);
      return all;
    };
    await founder.commit([founder.sign({ kind: "Kick", user: lodger.id }, circle)]);
    await untilHeard(TAIL_LIMIT_S.TypeScript);
    await founder.commit([
      ...founder.signPlace(circle, lodger.key, 1),
      ...[message(), message()].map((it) => founder.sign(it, circle)),
    ]);
    const truth = (await untilHeard(TAIL_LIMIT_S[lodger.client])).slice(-2);
    closing.abort();
    noteOrdeal(victim, { act: "tail", got: heard.filter((it) => truth.includes(it)), error, truth });
  }
}

export const FIELDS = {
  everyField: (stage: Stage) => everyField(stage, libraryLodger),
  swallowedRenew: (stage: Stage) => swallowedRenew(stage, libraryLodger),
  shellEveryField: (stage: Stage) => everyField(stage, shellLodger),
  shellSwallowedRenew: (stage: Stage) => swallowedRenew(stage, shellLodger),
};
