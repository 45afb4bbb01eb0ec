import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

/** Seeded choices. Real processes keep their own time, so a seed repeats a plan and not a run. */
export class Dice {
  private throws = 0;

  constructor(private readonly seed: string) {}

  below(limit: number): number {
    return (
      createHash("sha256")
        .update(`${this.seed} ${this.throws++}`)
        .digest()
        .readUInt32BE() % limit
    );
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)] as T;
  }

  shuffled<T>(items: readonly T[]): T[] {
    const left = [...items];
    return items.flatMap(() => left.splice(this.below(left.length), 1));
  }

  weighted<T>(choices: readonly (readonly [weight: number, T])[]): T {
    return this.pick(choices.flatMap(([weight, choice]) => Array<T>(weight).fill(choice)));
  }

  pause(mostMs: number): Promise<void> {
    return sleep(this.below(mostMs));
  }
}
