// Asking every other source for the chain before an answer is believed. The server that answers may be a former
// authority, which would never tell of its successor.

import type { Way } from "../routing/step.js";
import { type Infer, struct, u32 } from "../wire/bcs.js";
import type { Key } from "../wire/state.js";
import type { Directory, User } from "./directory.js";
import { type Errand, type Link, runErrand } from "./link.js";
import { wallTime } from "./time.js";
import { never, within } from "./timing.js";

/** How long a source's word stands if only the authority's own server carries the answer, and if a home elsewhere does. */
const FRESH_MS = { alone: 10_000, relayed: 600_000 };
/** How long an answer waits for sources that have yet to speak. */
const PATIENCE_MS = 1000;
const QUESTION_LIMIT_MS = 10_000;
/** How long a silence is expected to go on. */
const EXPECTED_S = { least: 30, most: 3600 };

/** Since when a source counts as silent, and when an answer last waited for it in vain, by the user's clock. */
export const Silence = struct({ first: u32, last: u32 });
export type Silence = Infer<typeof Silence>;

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
  private readonly steadyMs = performance.now();
  private readonly wallMs = Date.now();

  get elapsedMs(): number {
    return Math.max(performance.now() - this.steadyMs, Math.abs(Date.now() - this.wallMs));
  }
}

/** The last question to one source. */
interface Asked {
  readonly server: Key;
  readonly at: Moment;
  isSilent: boolean;
  /** Null once no answer waits for it. */
  awaited: Promise<void> | null;
}

export class Corroboration {
  private readonly asked = new WeakMap<Link, Asked>();
  /** When an answer was last let through. */
  private answered: Moment | null = null;

  constructor(
    private readonly user: User,
    private readonly directory: Directory,
  ) {}

  /**
   * Asks each source whose word is too old for an answer that comes by `way`, and gives all whose word it needs. A whole
   * crowd makes a request that `isRoutine` at once, so for that only a client that has been away asks.
   */
  ask(way: Way, isRoutine: boolean): Asked[] {
    const { directory } = this;
    const [chain, home] = [directory.usable, this.user.home?.server ?? null];
    const isRelayed = way === "Home" && directory.isRelay(home);
    const hasBeenAway = !this.answered || this.answered.elapsedMs >= FRESH_MS.relayed;
    if (!chain || (isRoutine && !hasBeenAway)) return [];
    // The home speaks with its answer, and is checked by the router once it has been left. After a handoff the users
    // of all homes would call the former server at once.
    const spared = [home, ...(isRelayed ? chain.tenures : [chain.current]).map(({ server }) => server)];
    const sources = directory.sourceLinks().filter(({ server }) => !spared.includes(server));
    return sources.map((source) => {
      const last = this.asked.get(source);
      const isFresh = last && last.at.elapsedMs < FRESH_MS[isRelayed ? "relayed" : "alone"];
      const silence = directory.silences.get(source.server);
      return isFresh ? last : this.question(source, !last?.isSilent && !(silence && isExpected(silence)));
    });
  }

  /** Returns once no source is likely to show that an answer is a former authority's. It leaves half of `timeLeftMs`. */
  async wait(way: Way, isRoutine: boolean, timeLeftMs: number, signal: AbortSignal): Promise<void> {
    const open = this.ask(way, isRoutine).filter(({ awaited }) => awaited);
    if (open.length > 0)
      await within(Promise.all(open.map(({ awaited }) => awaited)), Math.min(PATIENCE_MS, timeLeftMs / 2), signal);
    const [{ silences }, last] = [this.directory, wallTime()];
    for (const asked of open.filter(({ awaited }) => awaited)) {
      asked.awaited = null;
      silences.set(asked.server, prolonged(silences.get(asked.server), last));
    }
    this.answered = new Moment();
  }

  private question(source: Link, isAwaited: boolean): Asked {
    const { directory } = this;
    const asked: Asked = { server: source.server, at: new Moment(), isSilent: true, awaited: null };
    const ask: Errand = (options) => directory.ask(source, { ...options, isErrand: false, isUrgent: true });
    const ended = runErrand(ask, QUESTION_LIMIT_MS, never(), source).then(({ outcome }) => {
      [asked.isSilent, asked.awaited] = [outcome === "Silent", null];
      if (outcome === "Answered") directory.silences.delete(source.server);
      if (source.server !== directory.chain?.current.server) source.disconnect();
    });
    if (isAwaited) asked.awaited = ended;
    this.asked.set(source, asked);
    return asked;
  }
}
