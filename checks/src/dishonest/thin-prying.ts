// A home that pries by what it claims to hold, and by the streams that an authority starts for it unasked.

import { randomBytes } from "node:crypto";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Addressed, parseHint, type SecretKey } from "guildhall";
import { Founder } from "../founder.js";
import { newMark } from "../user.js";
import { keyOf, Mock } from "./mock.js";
import { FLUSHED_MS, lodge, say } from "./nosy-home.js";
import { Spy, signAsk } from "./spy.js";
import type { Stage } from "./stage.js";
import type { Held } from "./wire.js";

const NEWEST = { kind: "Before", end: 2n ** 53n, count: 100 } as const;

const typed = (mark: string, content_type = "text/plain") =>
  ({ kind: "Message", content_type, body: Buffer.from(mark) }) as const;

export async function thinPrying({ root, keep, den, note }: Stage): Promise<void> {
  const [mock, founder] = [new Mock(keyOf(den)), await Founder.found(join(root, "owner-thin"), keep.hint)];
  const [group, [address = ""]] = [founder.id, parseHint(keep.hint).addresses];
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "prying", setting, outcome });
  const read = (spy: Spy, secrets: readonly string[]) => (secrets.some((it) => spy.loot.has(it)) ? "read" : "not read");
  const circleOf = async (...members: SecretKey[]) => {
    const profile = { name: "", home: null };
    const creation = founder.sign({ kind: "Create", name: "c", history: "SinceJoin", profile });
    await founder.commit([creation, ...members.flatMap((key) => founder.signPlace(creation.stream, key))]);
    return creation.stream;
  };
  const open = (user: SecretKey, streams: readonly string[]) => {
    const wants = streams.map((stream) => ({ stream, known: null, window: NEWEST }));
    return signAsk(
      user,
      { group, via: mock.key.public },
      { kind: "Open", joins: [], wants, tail: "Full", home: null, proof: null, channels: [] },
    );
  };

  // The spy never follows a stream, so all that its trunk brings was started by a snapshot.
  const cutOff = async (
    setting: string,
    entries: (user: SecretKey, circle: string, secret: Addressed) => Addressed[],
  ) => {
    const { key } = await lodge(founder, den.hint);
    const circle = await circleOf(key);
    const [spy, mark] = [new Spy(mock, address, group, [circle]), newMark()];
    await spy.passThin(0, open(key, [circle]), []);
    const early = await say(founder, circle);
    await sleep(FLUSHED_MS);
    trial("a stream that starts unasked", read(spy, [early]));
    await founder.commit(entries(key, circle, founder.sign(typed(mark), circle)));
    await spy.passThin(0, open(key, [circle]), []);
    await say(founder, circle);
    await sleep(FLUSHED_MS);
    trial(`a stream that starts unasked, ${setting}`, read(spy, [mark]));
    spy.hangUp();
  };
  const kick = (user: SecretKey, circle: string) => founder.sign({ kind: "Kick", user: user.public }, circle);
  await cutOff("past a kick", (user, circle, secret) => [kick(user, circle), secret]);
  await cutOff("past a ban from the group", (user, _, secret) => [
    founder.sign({ kind: "Ban", user: user.public }),
    secret,
  ]);
  await cutOff("past a move to another home", (user, _, secret) => [
    founder.sign({ kind: "SetProfile", value: { name: "", home: null } }, group, user),
    secret,
  ]);
  await cutOff("between a kick and a return", (user, circle, secret) => [
    kick(user, circle),
    secret,
    ...founder.signPlace(circle, user, 1),
  ]);

  // It knows the id of a circle that its member was in, and claims to hold it in every way.
  const { key } = await lodge(founder, den.hint);
  const [hidden, absent] = [await circleOf(key), randomBytes(32).toString("hex")];
  await founder.commit([kick(key, hidden)]);
  const secret = await say(founder, hidden);
  const spy = new Spy(mock, address, group, [hidden]);
  await spy.follow(0, [key.public], () => 0);
  await sleep(FLUSHED_MS);
  const request = open(key, [group, hidden, absent]);
  for (const end of [1n, 4n, 5n, 6n, 1000n]) {
    const lengthFor = async (stream: string) => {
      const held: Held["streams"] = [
        [
          stream,
          {
            runs: [[0n, end]],
            messages: [0n, 0n],
            purges_from: 0n,
            skips: [0n, 0n],
            is_flowing: true,
            settings: null,
            seal: null,
          },
        ],
      ];
      return (await spy.passThin(0, request, held)).length;
    };
    const [there, not] = [await lengthFor(hidden), await lengthFor(absent)];
    trial(
      "holding a hidden circle and an absent one",
      there === not && there > 1000 ? "the same" : `${there} and ${not}`,
    );
  }
  trial("a thin answer that names a circle of others' members", read(spy, [secret, hidden]));

  // The spy keeps the trunk's table from its own bytes alone. A value that only a hidden circle had put there, such as
  // this content type, would come as a number that it cannot look up, and that ends the story.
  await sleep(FLUSHED_MS);
  const [seen, mark] = [spy.flushes.length, newMark()];
  await founder.commit([founder.sign(typed(newMark(), "text/x-seldom"), hidden)]);
  await sleep(FLUSHED_MS);
  const more = spy.flushes.length - seen;
  await founder.commit([founder.sign(typed(mark, "text/x-seldom"))]);
  await sleep(FLUSHED_MS);
  const isSame = more === 0 && read(spy, [mark]) === "read";
  trial("a trunk's table, while a hidden circle is busy", isSame ? "the same" : `${more} more flushes`);
  spy.hangUp();
}
