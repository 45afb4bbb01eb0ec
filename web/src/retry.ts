import { Unreachable } from "guildhall";
import { lieIn } from "./problems.js";

/** Tries begin at least this far apart. */
const PAUSE_MS = 2000;

/** Runs `ask` until some server answers it. One that lies ends that, since the user should know. */
export async function outlast<T>(ask: () => Promise<T>, onOutage = () => {}): Promise<T> {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, PAUSE_MS * (1 + Math.random())));
    try {
      return await ask();
    } catch (error) {
      if (!(error instanceof Unreachable) || lieIn(error)) throw error;
      onOutage();
      await pause;
    }
  }
}
