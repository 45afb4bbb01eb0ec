import { Lie, Stopped, Unreachable } from "guildhall";

/** Tries begin at least this far apart. */
const PAUSE_MS = 2000;

export function lieIn(error: unknown): Lie | undefined {
  const causes = error instanceof Unreachable ? error.errors.map(({ cause }) => cause) : [error];
  return causes.find((cause) => cause instanceof Lie);
}

/** Runs `ask` until some server answers it, through a hold too, which a reopening ends. One that lies ends that, since the user should know. */
export async function outlast<T>(ask: () => Promise<T>, onOutage = (_: Error) => {}): Promise<T> {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, PAUSE_MS * (1 + Math.random())));
    try {
      return await ask();
    } catch (error) {
      if (!(error instanceof Unreachable || error instanceof Stopped) || lieIn(error)) throw error;
      onOutage(error);
      await pause;
    }
  }
}
