// A request that only one server can answer, and that therefore has no route.

import { Lie } from "../lie.js";
import { PAUSE_MAX } from "../routing/step.js";
import type { Frame } from "../wire/frames.js";
import type { Request } from "../wire/requests.js";
import { CallFailed, causes, Declined, errorOf, Incompatible, isDeclined, Unreachable } from "./errors.js";
import type { Link } from "./link.js";
import { backoffMs, never, race, sleep } from "./timing.js";

function unlessElecting(error: unknown): Frame {
  if (!(error instanceof Unreachable && causes(error.errors).some((it) => isDeclined(it, "Unavailable")))) throw error;
  return { kind: "Problem", value: { kind: "Busy", retry_after_ms: 0 } };
}

/** The answer, which is of that `kind`. Only a server that is busy or electing is asked again. Throws `Declined` if it says no. */
export async function soleCall<Kind extends Frame["kind"]>(
  link: Link,
  request: Request,
  kind: Kind,
  limitMs: number,
): Promise<Extract<Frame, { kind: Kind }>> {
  // A second replica might carry the order out after the first has said that it could not.
  const isErrand = request.kind === "Reopen";
  let cause: unknown = "no answer";
  const ask = async (signal: AbortSignal): Promise<Frame | null> => {
    for (let failures = 1; ; failures++) {
      const first = await link.call(request, { signal, isErrand }).then(({ first }) => first, unlessElecting);
      if (first.kind === kind) return first;
      cause = first.kind === "Problem" ? errorOf(first.value) : new Lie("Shape");
      if (first.kind !== "Problem" || first.value.kind !== "Busy") return null;
      await sleep(Math.min(first.value.retry_after_ms, PAUSE_MAX) + backoffMs(failures), signal);
    }
  };
  const answer = await race((signal) => [ask(signal)], limitMs, never());
  if (answer) return answer as Extract<Frame, { kind: Kind }>;
  if (cause instanceof Declined || cause instanceof Incompatible) throw cause;
  throw new Unreachable([new CallFailed(link.addresses.join(), cause)]);
}

/** How many places one change of an account tries. */
const PLACES_MAX = 8;

/** Only a call that still waits learns a later place, so a copy that arrives after it has ended undoes nothing. */
export async function changeAccount(home: Link, request: (place: bigint) => Request, limitMs: number): Promise<void> {
  for (let place = 0n, tries = 1; ; tries++) {
    try {
      return void (await soleCall(home, request(place), "Done", limitMs));
    } catch (error) {
      if (!(error instanceof Declined && error.problem.kind === "Overtaken" && tries < PLACES_MAX)) throw error;
      place = error.problem.place;
    }
  }
}
