// What the owner and the members do, over and over. Much of it is meant to be refused.

import { createHash, randomBytes } from "node:crypto";
import type { Addressed, Content } from "guildhall";
import type { Dice } from "./dice.js";
import { message, newMark, type User, type World } from "./user.js";

export type Habits = [weight: number, () => Promise<unknown>][];

/** Well within an entry's two minutes, so that a repeat must get the first answer. */
const REPEAT_WITHIN_MS = 60_000;

function saltHash(salt: string): string {
  return createHash("sha256").update(`03${salt}`, "hex").digest("hex");
}

function retraction({ entry }: Addressed, position: bigint): Content {
  return { kind: "Retract", position, salt_hash: saltHash(entry.salt) };
}

/** Sets a name or a topic, and at times takes it back while it is in use. */
async function setText(user: User, stream: string, content: Content, dice: Dice): Promise<void> {
  const signed = await user.group.sign(stream, content);
  const [result] = await user.submit([signed]);
  if (typeof result !== "object" || dice.below(3) > 0) return;
  await dice.pause(400);
  await user.write(stream, retraction(signed, result.position));
}

function readingAndWriting(user: User, world: World, dice: Dice): Habits {
  const sent: { at: number; entries: Addressed[] }[] = [];
  const retractable: { stream: string; content: Content }[] = [];
  const absent = randomBytes(32).toString("hex");
  const anywhere = () => dice.pick([world.group, absent, ...world.circles]);
  const somewhere = () => (dice.below(8) === 0 ? anywhere() : dice.pick([world.group, ...user.heads.keys()]));
  const send = async (copies: number) => {
    const entries: Addressed[] = [];
    for (let left = 1 + dice.below(3); left > 0; left--)
      entries.push(await user.group.sign(somewhere(), message(dice.pick([0, 0, 200, 4000]))));
    sent.push({ at: Date.now(), entries });
    const [results] = await Promise.all(Array.from({ length: copies }, () => user.submit(entries)));
    entries.forEach((signed, at) => {
      const result = results?.[at];
      if (typeof result === "object")
        retractable.push({ stream: signed.stream, content: retraction(signed, result.position) });
    });
  };
  const repeat = async () => {
    const recent = sent.filter(({ at }) => Date.now() - at < REPEAT_WITHIN_MS);
    if (recent.length > 0) await user.submit(dice.pick(recent).entries);
  };
  const retract = async () => {
    const last = retractable.pop();
    if (last) await user.write(last.stream, last.content);
  };
  const page = () => {
    const stream = somewhere();
    const head = user.heads.get(stream) ?? 0;
    return user.page(stream, dice.pick([dice.below(head + 1), Math.max(0, head - dice.below(30))]), 8);
  };
  return [
    [24, () => send(1)],
    [4, () => send(2)],
    [10, repeat],
    [4, retract],
    [14, page],
    [12, () => user.snapshot()],
    [4, () => user.roster(somewhere())],
    [2, () => user.bans(somewhere())],
  ];
}

export function memberHabits(user: User, others: readonly string[], world: World, dice: Dice): Habits {
  const somewhere = () => dice.pick([world.group, ...user.heads.keys()]);
  const other = () => dice.pick(others.filter((id) => id !== user.id));
  const accept = async () => {
    // Most circles have made no offer, and must then look like any absent one.
    for (const circle of world.circles) if (!user.heads.has(circle)) await user.write(circle, { kind: "Accept" });
  };
  const rename = () => setText(user, world.group, { kind: "SetName", value: newMark() }, dice);
  /** As if a relay had kept the entry back until its turn was over. */
  const leaveLate = async () => {
    const kept = await user.group.sign(world.group, { kind: "Leave" });
    await rename();
    await user.submit([kept]);
  };
  const leaveBeforeKnocking = async () => {
    const kept = await user.group.sign(world.group, { kind: "Leave" });
    await user.join(world.link);
    await user.submit([kept]);
  };
  return [
    ...readingAndWriting(user, world, dice),
    [2, rename],
    [2, leaveLate],
    [1, leaveBeforeKnocking],
    [10, async () => user.isFollowing || user.join(world.link)],
    [12, accept],
    [3, () => user.resume()],
    [8, () => user.glance(somewhere())],
    [1, () => user.write(somewhere(), { kind: "Leave" })],
    [1, () => user.write(somewhere(), { kind: "Kick", user: other() })],
  ];
}

/** The last circle stays the owner's alone. */
export function ownerHabits(owner: User, members: readonly string[], world: World, dice: Dice): Habits {
  const shared = world.circles.slice(0, -1);
  const place = () => dice.pick([world.group, world.group, ...shared]);
  const write = (content: Content) => owner.write(place(), content);
  const ban = async () => {
    const [stream, user] = [dice.pick([world.group, ...shared]), dice.pick(members)];
    await owner.write(stream, { kind: "Ban", user });
    await dice.pause(600);
    await owner.write(stream, { kind: "Unban", user });
  };
  const purge = () => {
    const stream = dice.pick([world.group, ...world.circles]);
    // Most positions of a stream that has jumped were skipped.
    const head = owner.heads.get(stream) ?? 0;
    const end = 1 + head - dice.below(Math.min(head + 1, dice.pick([100, 1000])));
    return owner.write(stream, { kind: "Purge", ranges: [{ start: BigInt(Math.max(0, end - 4)), end: BigInt(end) }] });
  };
  return [
    ...readingAndWriting(owner, world, dice),
    [20, () => owner.write(dice.pick(shared), { kind: "Offer", user: dice.pick(members) })],
    [6, () => write({ kind: "Kick", user: dice.pick(members) })],
    [3, ban],
    [8, purge],
    [4, () => write({ kind: "SetRole", user: dice.pick(members), role: dice.pick(["Member", "Moderator"]) })],
    [6, () => write({ kind: "Set", value: { kind: "History", value: dice.pick(["Full", "SinceJoin"]) } })],
    [6, () => setText(owner, place(), { kind: "Set", value: { kind: "Topic", value: newMark() } }, dice)],
  ];
}
