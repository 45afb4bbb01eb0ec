import { Stopped, Unreachable } from "guildhall";
import { lieIn } from "./problems.js";

/** Tries begin at least this far apart. */
const PAUSE_MS = 2000;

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
