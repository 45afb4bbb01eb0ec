// Gets the word of each source that the rule names before an answer is believed: from the vouches that come with it,
// or else by asking.

import { ageOfVouch, type Due, dueOf, type Purpose, type Source } from "../routing/sources.js";
import type { Way } from "../routing/step.js";
import { allHold } from "../rules/keys.js";
import { claimOf } from "../verify/vouch.js";
import type { Key } from "../wire/state.js";
import { type Staples, WANTED_VOUCHES_MAX, type Wanted } from "../wire/vouches.js";
import type { Directory, User } from "./directory.js";
import { type Errand, type Link, runErrand } from "./link.js";
import type { Silence } from "./silence.js";
import { wallTime } from "./time.js";
import { never, within } from "./timing.js";

/** How long an answer waits for sources that have yet to speak. */
const PATIENCE_MS = 1000;
const WANTED: readonly Due[] = ["Soon", "One", "Now"];
const QUESTION_LIMIT_MS = 10_000;
/** How long a silence is expected to go on. */
const EXPECTED_S = { least: 30, most: 3600 };

function spanS({ first, last }: Silence): number {
  return Math.min(Math.max(last - first, EXPECTED_S.least), EXPECTED_S.most);
}

/** After a vain wait at `last`. It at most doubles, since nobody knows what the source did while it was not asked. */
function prolonged(silence: Silence | undefined, last: number): Silence {
  return { first: silence ? Math.max(silence.first, last - 2 * spanS(silence)) : last, last };
}

/**
 * It is expected to last as long again. Then the source is waited for once more, since a short run would never hear one
 * that is back and slower than the authority.
 */
function isExpected(silence: Silence): boolean {
  const sinceS = wallTime() - silence.last;
  return sinceS >= 0 && sinceS < spanS(silence);
}

/** A moment by each of the machine's clocks. The steady one stands still in a suspend. */
class Moment {
  private readonly steadyMs: number;
  private readonly wallMs: number;

  constructor(agoMs = 0) {
    [this.steadyMs, this.wallMs] = [performance.now() - agoMs, Date.now() - agoMs];
  }

  get elapsedMs(): number {
    return Math.max(performance.now() - this.steadyMs, Math.abs(Date.now() - this.wallMs));
  }
}

/** The last question to one source, or its last vouch. */
interface Asked {
  readonly at: Moment;
  isSilent: boolean;
  /** The first of the questions in a row that have brought no chain. */
  failingSince: Moment | null;
  /** Null once no answer waits for it. */
  awaited: Promise<void> | null;
}

export class Corroboration {
  /** Whether an answer has rested on a vouch, which is some seconds older than a question would be. */
  hasTakenVouch = false;
  private readonly asked = new WeakMap<Link, Asked>();
  /** When an answer was last let through. */
  private answered: Moment | null = null;

  constructor(
    private readonly user: User,
    private readonly directory: Directory,
  ) {}

  /** What a request that goes by `way` would have stapled to its answer, if anything. */
  wanted(way: Way, purpose: Purpose): Wanted | null {
    const { card, held } = this.directory;
    const sources = this.user.vouches ? this.sourcesDue(way, purpose, WANTED) : [];
    const witnesses = sources.map(({ server }) => server).slice(0, WANTED_VOUCHES_MAX);
    if (way === "Direct") return { witnesses, held: [held.known, card?.value.serial ?? 0n] };
    return witnesses.length > 0 ? { witnesses, held: null } : null;
  }

  /** A client that takes no vouches need not wait for the answer to know whom it must ask. */
  askAhead(way: Way, purpose: Purpose): void {
    if (!this.user.vouches) this.ask(way, purpose);
  }

  /**
   * Counts each vouch that is wanted and fresh as a question that its witness answered at its time. Anyone on the way
   * can spoil or drop them, so a bad one only costs the questions.
   */
  async takeStaples(link: Link, way: Way, purpose: Purpose, staples: Staples): Promise<void> {
    const { directory } = this;
    try {
      if (staples.chain && way === "Direct") directory.learn(staples.chain, link.server);
    } catch {}
    const { chain } = directory;
    if (!chain || !this.user.vouches) return;
    const vouched = this.sourcesDue(way, purpose, WANTED).flatMap((source) => {
      const staple = staples.vouches.find(({ witness }) => witness === source.server);
      const ageMs = staple ? ageOfVouch(staple.time, Date.now()) : null;
      if (!staple || ageMs === null || ageMs >= (this.asked.get(source)?.at.elapsedMs ?? Infinity)) return [];
      const claim = claimOf(staple, chain);
      return claim ? [{ source, ageMs, claim }] : [];
    });
    if (vouched.length === 0 || !(await allHold(vouched.map(({ claim }) => claim)))) return;
    for (const { source, ageMs } of vouched) this.heard(source, ageMs);
    this.hasTakenVouch = true;
  }

  /** Returns once no source is likely to show that an answer is a former authority's. It leaves half of `timeLeftMs`. */
  async wait(way: Way, purpose: Purpose, timeLeftMs: number, signal: AbortSignal): Promise<void> {
    this.ask(way, purpose);
    const open = this.directory.sourceLinks().flatMap((source) => {
      const asked = this.asked.get(source);
      return asked?.awaited ? [{ server: source.server, asked }] : [];
    });
    if (open.length > 0)
      await within(Promise.all(open.map(({ asked }) => asked.awaited)), Math.min(PATIENCE_MS, timeLeftMs / 2), signal);
    const [{ silences }, last] = [this.directory, wallTime()];
    for (const { server, asked } of open.filter(({ asked }) => asked.awaited)) {
      asked.awaited = null;
      silences.set(server, prolonged(silences.get(server), last));
    }
    this.answered = new Moment();
  }

  /** Notes that `source` had nothing beyond the chain that is known, `agoMs` ago. */
  heard(source: Link, agoMs: number): void {
    this.asked.set(source, { at: new Moment(agoMs), isSilent: false, failingSince: null, awaited: null });
    this.directory.silences.delete(source.server);
  }

  private sourcesDue(way: Way, purpose: Purpose, due: readonly Due[]): Link[] {
    const { directory } = this;
    const [chain, home] = [directory.usable, this.user.home?.server ?? null];
    const is_relayed = way === "Home" && directory.isRelay(home);
    const occasion = { purpose, is_relayed, answered_ago: this.answered?.elapsedMs ?? null };
    const standingOf = (server: Key): Source["standing"] => {
      if (server === home) return "Home";
      if (server === chain?.current.server) return "Authority";
      return chain?.tenures.some((tenure) => tenure.server === server) ? "Former" : "Other";
    };
    return [...new Set(directory.sourceLinks())].filter((source) => {
      const last = this.asked.get(source);
      const failing_for = last?.failingSince ? last.failingSince.elapsedMs - last.at.elapsedMs : null;
      const asked_ago = last?.at.elapsedMs ?? null;
      return due.includes(dueOf(occasion, { standing: standingOf(source.server), asked_ago, failing_for }));
    });
  }

  /** Asks each source whose word is too old. Without a chain it is not known who need not be asked. */
  private ask(way: Way, purpose: Purpose): void {
    if (!this.directory.usable) return;
    const some = this.sourcesDue(way, purpose, ["One"]);
    const drawn = some.splice(Math.floor(Math.random() * some.length), 1);
    for (const source of [...this.sourcesDue(way, purpose, ["Now"]), ...drawn]) this.question(source);
  }

  /** Answers wait for it, unless it is likely to meet silence. */
  private question(source: Link): void {
    const { directory } = this;
    const [last, silence] = [this.asked.get(source), directory.silences.get(source.server)];
    const asked: Asked = { at: new Moment(), isSilent: true, failingSince: last?.failingSince ?? null, awaited: null };
    const ask: Errand = (options) => directory.ask(source, { ...options, isErrand: false, isUrgent: true });
    const ended = runErrand(ask, QUESTION_LIMIT_MS, never(), source).then(({ outcome }) => {
      [asked.isSilent, asked.awaited] = [outcome === "Silent", null];
      asked.failingSince = outcome === "Answered" ? null : (asked.failingSince ?? asked.at);
      if (outcome === "Answered") directory.silences.delete(source.server);
      if (source.server !== directory.chain?.current.server) source.disconnect();
    });
    if (!last?.isSilent && !(silence && isExpected(silence))) asked.awaited = ended;
    this.asked.set(source, asked);
  }
}
