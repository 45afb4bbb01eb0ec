// The users of apps, whose processes are killed and paused at any moment.

import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Keyring, parseHint } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import type { Dice } from "../dice.js";
import type { Founder } from "../founder.js";
import type { Habits } from "../habits.js";
import { type Fact, now } from "../record.js";
import { newMark, type World } from "../user.js";
import type { Settings } from "./app.js";
import { Device, LANGUAGES } from "./device.js";

/** An outbox's longest pause, and then two requests' time limits. */
const SENDING_LIMIT_MS = 70_000;

export interface Scene extends World {
  root: string;
  founder: Founder;
  streams: string[];
}

export interface Actor {
  pauseMs: number;
  habits(dice: Dice): Habits;
  /** Once the servers are well. */
  finish?(): Promise<void>;
}

type Language = (typeof LANGUAGES)[number];
type Traits = Pick<Settings, "home" | "follows" | "counts">;
type Absence = (dice: Dice) => Promise<unknown>;
type Items = Fact<"outbox">["items"];

const upTo = (mostMs: number) => (dice: Dice) => dice.pause(mostMs);

/** A new user with a phrase, who is in every stream. */
export async function admit(
  { founder, link, circles }: Pick<Scene, "founder" | "link" | "circles">,
  home: string | undefined,
) {
  const key = Keyring.generate();
  const client = new Client({ key, transport: new PinnedTransport(), ...(home ? { home: parseHint(home) } : {}) });
  const handle = key.public.slice(0, 12);
  if (home) await client.register(handle);
  const { group, session } = await client.join(link);
  session.close();
  await client.deposit(handle, [group]);
  for (const circle of circles) {
    await founder.commit([founder.sign({ kind: "Offer", user: key.public }, circle)]);
    await group.accept(circle);
  }
  return { key, client, group };
}

async function install(scene: Scene, key: Keyring, language: Language, name: string, traits: Traits) {
  const store = join(scene.root, `${language} ${name}`);
  const device = new Device(language, { keyring: key.export(), store, link: scene.link, ...traits }, scene.note);
  await device.ask({ kind: "items" });
  return device;
}

function mishaps({ note }: Scene, devices: readonly Device[], dice: Dice, absence: Absence) {
  return {
    async kill(device = dice.pick(devices)) {
      const start = now();
      await device.kill();
      await absence(dice);
      device.start();
      note({ kind: "fault", what: "kill of an app", start, end: now() });
    },
    async pause(device = dice.pick(devices)) {
      const start = now();
      device.signal("SIGSTOP");
      await absence(dice);
      device.signal("SIGCONT");
      note({ kind: "fault", what: "pause of an app", start, end: now() });
    },
  };
}

/** Processes that share one store, and add to its outbox. One with no session first meets a loss with a write. */
export async function senders(
  scene: Scene,
  language: Language,
  name: string,
  processes: Traits[],
  absence: Absence = upTo(4000),
): Promise<Actor[]> {
  const { key } = await admit(scene, processes[0]?.home);
  const devices: Device[] = [];
  for (const traits of processes) devices.push(await install(scene, key, language, name, traits));
  return devices.map((device) => {
    const add = async (stream: string, meanwhile?: () => Promise<void>) => {
      const [command, start] = [{ kind: "add", stream, mark: newMark() } as const, now()];
      await Promise.all([device.ask(command), meanwhile?.()]);
      // An app cannot know how far it had come.
      if (meanwhile) await device.ask(command);
      scene.note({ ...command, kind: "queued", store: device.name, start, end: now() });
    };
    return {
      pauseMs: 300 * devices.length,
      habits(dice) {
        const { kill, pause } = mishaps(scene, [device], dice, absence);
        return [
          [40, () => add(dice.pick(scene.streams))],
          [2, () => add(dice.pick(scene.streams), () => dice.pause(30).then(() => kill()))],
          [1, () => add(dice.pick(scene.streams), () => dice.pause(30).then(() => pause()))],
        ];
      },
      async finish() {
        // An outbox with no session hears of a loss only when it calls.
        await add(scene.group);
        await sleep(3000);
        let items: Items = [];
        for (const limit = now() + SENDING_LIMIT_MS; now() < limit; await sleep(500)) {
          items = (await device.ask<Items>({ kind: "items" })) ?? [];
          if (items.every(({ status }) => status !== "Waiting")) break;
        }
        scene.note({ kind: "outbox", store: device.name, items });
      },
    };
  });
}

/** It is often away for so long that its gap does not come with the snapshot. */
export async function reader(scene: Scene, language: Language, name: string, traits: Traits): Promise<Actor> {
  const device = await install(scene, (await admit(scene, traits.home)).key, language, name, traits);
  scene.note({ kind: "lastApp", reader: device.name, isLight: traits.follows === "Messages" });
  return {
    pauseMs: 8000,
    habits(dice) {
      const { kill, pause } = mishaps(scene, [device], dice, upTo(14_000));
      /** As an app that saves only every few seconds, and with each drop. */
      const killUnsaved = async () => {
        const [saved, { drops }] = [readFileSync(join(scene.root, device.name)), device];
        await dice.pause(3000);
        await device.kill();
        if (device.drops === drops) writeFileSync(join(scene.root, device.name), saved);
        await kill();
      };
      return [
        [1, kill],
        [2, killUnsaved],
        [1, pause],
      ];
    },
  };
}

/** One user with a device in each language, who marks what is near the `heads` as read. */
export async function counter(scene: Scene, name: string, home: string, heads: Map<string, number>): Promise<Actor> {
  const { key } = await admit(scene, home);
  const devices = await Promise.all(LANGUAGES.map((it) => install(scene, key, it, name, { home, counts: true })));
  scene.note({ kind: "inbox", user: key.public, readers: devices.map((device) => device.name) });
  const mark = async (device: Device, stream: string, near: number) => {
    const position = await device.ask<number | null>({ kind: "mark", stream, position: Math.max(near, 0) });
    if (typeof position === "number") scene.note({ kind: "marked", user: key.public, stream, position });
  };
  return {
    pauseMs: 5000,
    habits(dice) {
      const { kill, pause } = mishaps(scene, devices, dice, upTo(6000));
      const markNear = (stream: string) => mark(dice.pick(devices), stream, (heads.get(stream) ?? 0) - dice.below(200));
      return [
        [4, () => markNear(dice.pick(scene.streams))],
        [1, kill],
        [1, pause],
      ];
    },
  };
}
