// Walking through a range of one stream, oldest first.

import type { Commit } from "../verify/slots.js";
import type { StreamView } from "../verify/snapshot.js";
import type { Window } from "../wire/requests.js";
import { smaller } from "./progress.js";

/** Small enough that checking a page's signatures does not hold up a browser for long. */
const PAGE_SLOTS = 1000;

/** How a read overlaps with its neighbours. */
export interface Overlap {
  /** Is told where the page ends, before its signatures are checked. */
  linked?(end: bigint): void;
  /** The answer is held to what the reader knows only after this, so that pages are in their order. */
  readonly turn?: Promise<void>;
}

type Read = (window: Window, signal: AbortSignal, overlap: Overlap) => Promise<StreamView>;

/** In a gap, the next page is fetched and linked while other threads check the signatures of this one. */
export async function* pagesOf(
  read: Read,
  [start, end]: readonly [bigint, bigint],
  signal: AbortSignal,
  { isGap = false, ofMessages = false },
): AsyncGenerator<readonly Commit[], void> {
  let stop = end;
  const open = new Set<AbortController>();
  const abort = () => {
    for (const call of open) call.abort(signal.reason);
  };

  interface Page {
    readonly start: bigint;
    take(): Promise<{ view: StreamView; ahead: Page | undefined }>;
  }
  const begin = (start: bigint): Page => {
    const [call, from] = [new AbortController(), { start, count: Math.min(Number(stop - start), PAGE_SLOTS) }];
    let ahead: Page | undefined;
    let giveTurn = () => {};
    const turn = new Promise<void>((resolve) => {
      giveTurn = resolve;
    });
    const linked = (next: bigint) =>
      void turn.then(() => {
        if (isGap && next < stop && !call.signal.aborted) ahead ??= begin(next);
      });
    open.add(call);
    const window: Window = ofMessages ? { kind: "MessagesFrom", ...from, end: stop } : { kind: "From", ...from };
    const reading = read(window, call.signal, { linked, turn }).finally(() => open.delete(call));
    reading.catch(() => {});
    return {
      start,
      take() {
        giveTurn();
        return reading.then((view) => ({ view, ahead }));
      },
    };
  };

  signal.addEventListener("abort", abort);
  try {
    for (let next = start, coming: Page | undefined; next < stop; ) {
      signal.throwIfAborted();
      // Only an answer that failed its checks can have pointed elsewhere.
      const { view, ahead } = await (coming?.start === next ? coming : begin(next)).take();
      stop = smaller(stop, view.numbering.position(view.state.head.position + 1n));
      const wanted = view.page.filter(({ position }) => position < stop);
      const last = wanted.at(-1);
      if (!last) return;
      yield wanted;
      [next, coming] = [last.position + 1n, ahead];
    }
  } finally {
    signal.removeEventListener("abort", abort);
    abort();
  }
}
