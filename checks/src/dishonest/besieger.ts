// What the dishonest server does to one group's load: it lies to its own users, and pries at both honest servers.

import { type Hint, parseHint } from "guildhall";
import { Dice } from "../dice.js";
import type { Habits } from "../habits.js";
import { message, type User, type World } from "../user.js";
import { Liar } from "./liar.js";
import { Spy } from "./spy.js";
import { FALSE_ANSWERS, FALSE_TAILS, STALLED_TAILS, STALLS, type Trick } from "./tricks.js";
import { bare } from "./wire.js";

export interface Dishonest {
  directory: string;
  hint: string;
  /** The servers that the group goes to and fro between. */
  targets: string[];
}

export class Besieger {
  private spies: Spy[] = [];

  private constructor(
    readonly liar: Liar,
    private readonly targets: readonly Hint[],
    private readonly world: World,
  ) {}

  static async of({ targets, ...server }: Dishonest, world: World, seed: string): Promise<Besieger> {
    return new Besieger(await Liar.before(server, new Dice(`${seed} liar`)), targets.map(parseHint), world);
  }

  /** It lies on about one call in five, and on every other tail. It goes on after the load has stopped. */
  beginLying(dice: Dice): void {
    const tails = Object.entries<Trick>({ ...FALSE_TAILS, ...STALLED_TAILS });
    const others = Object.entries<Trick>({ ...FALSE_ANSWERS, ...STALLS });
    this.liar.trickFor = (_, asked) => {
      if (dice.below(asked === "Tail" ? 2 : 5) > 0) return undefined;
      const [what, trick] = dice.pick(asked === "Tail" ? tails : others);
      this.world.note({ kind: "lie", what });
      return trick;
    };
  }

  /** A user who has caught it goes direct until they start again. They also move away from it, and back. */
  lodgerHabits(user: User, dice: Dice): Habits {
    const move = () => {
      const home = dice.below(3) === 0 ? null : this.liar.mock.key.public;
      return user.write(this.world.group, { kind: "SetProfile", value: { name: "", home } });
    };
    return [
      [14, () => user.resume()],
      [5, move],
    ];
  }

  /** Keeps its users in the circles and out again, however much of their own time its lies take. */
  hostHabits(owner: User, twins: readonly User[], dice: Dice): Habits {
    const { group, circles } = this.world;
    const circle = () => dice.pick(circles.slice(0, -1));
    const admit = async () => {
      const [stream, twin] = [circle(), dice.pick(twins)];
      await owner.write(stream, { kind: "Offer", user: twin.id });
      await twin.write(stream, { kind: "Accept" });
    };
    const comeBack = async () => {
      const twin = dice.pick(twins);
      await twin.join(this.world.link);
      await twin.hangUp();
      await twin.write(group, { kind: "SetHome", value: this.liar.mock.key.public });
    };
    return [
      [4, admit],
      [2, comeBack],
      [1, () => dice.pick(twins).write(group, { kind: "SetHome", value: null })],
      [2, () => owner.write(circle(), { kind: "Kick", user: dice.pick(twins).id })],
      [14, () => owner.write(dice.pick(circles), message())],
    ];
  }

  /** The owner's knowledge stands in for good guesses at tenures and positions. */
  spyHabits(owner: User, users: readonly string[], dice: Dice): Habits {
    const { group, circles, note } = this.world;
    const addresses = this.targets.flatMap(({ addresses }) => addresses);
    this.spies = addresses.map((address) => new Spy(this.liar.mock, address, group, circles, note));
    const tenure = () => Math.max(0, (owner.group.chain?.current.number ?? 0) - dice.pick([0, 0, 0, 0, 1]));
    const near = (stream: string) =>
      Math.max(0, (owner.heads.get(stream) ?? 0) + 2 - dice.pick([0, 1, 3, 10, 40, 9999]));
    const anywhere = (act: (spy: Spy) => Promise<unknown>) => async () => {
      for (const spy of this.spies) if (dice.below(2) === 0) void act(spy);
    };
    const backfill = (spy: Spy) => {
      const stream = dice.pick([group, ...circles]);
      return spy.backfill(tenure(), stream, dice.pick(users), near(stream));
    };
    const replay = async (spy: Spy) => {
      const { requests } = this.liar;
      if (requests.length > 0) await spy.pass(tenure(), bare(dice.pick(requests)));
    };
    const witness = async (spy: Spy) => {
      const { statements } = this.liar;
      if (statements.length > 0) await spy.witness(dice.pick(dice.pick([statements, statements.slice(-3)])));
    };
    return [
      [1, anywhere(witness)],
      [2, anywhere((spy) => spy.follow(tenure(), users, near))],
      [8, anywhere(backfill)],
      [6, anywhere(replay)],
    ];
  }
}
