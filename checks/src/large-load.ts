// The large group's load: people come, write and go while the command line reads all of it.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Dice } from "./dice.js";
import { Founder } from "./founder.js";
import { LargeGroup } from "./large.js";
import type { Orders } from "./load.js";
import { noteEveryLie } from "./observe.js";
import { recorder } from "./record.js";

const orders: Orders = JSON.parse(process.argv[2] ?? "");
const note = recorder(orders.record);
noteEveryLie(note);
const dice = new Dice(orders.seed);
const large = new LargeGroup(await Founder.found(orders.profile, orders.first), dice, note);
await large.build(170);

let running = true;
async function repeat(pauseMs: number, action: () => Promise<unknown>): Promise<void> {
  for (; running; await dice.pause(pauseMs)) await action();
}

const lives = [
  repeat(40, () => large.grow(2)),
  repeat(1500, () => large.roster()),
  repeat(3000, () => large.exportSome()),
];
process.send?.(large.founder.id);
await once(process, "message");
running = false;
await Promise.all(lives);
await sleep(5000);
await large.readEverything();
process.exit(0);
