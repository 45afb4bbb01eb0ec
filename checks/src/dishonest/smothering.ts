// A home sends its user's old asks many times over, and reads none of the answers.

import { setMaxListeners } from "node:events";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, parseHint, parseLink } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { Founder } from "../founder.js";
import { message } from "../user.js";
import { Liar } from "./liar.js";
import { Mock } from "./mock.js";
import { lodge } from "./nosy-home.js";
import type { Stage } from "./stage.js";
import { bare, Up, versioned } from "./wire.js";

/** More than a reader may have of pages, or of snapshots of 1 MiB. */
const COPIES = 32;

export async function smothering({ root, keep, den, dice, note }: Stage): Promise<void> {
  const [liar, founder] = [await Liar.before(den, dice), await Founder.found(join(root, "owner-smother"), keep.hint)];
  const { key, group } = await lodge(founder, liar.hint);
  for (let left = 2; left > 0; left--)
    await founder.commit(Array.from({ length: 10 }, () => founder.sign(message(50_000))));
  const page = { kind: "From", start: 0n, count: 4 } as const;
  await group.read(founder.id, page);
  group.clearCursors();
  (await group.resume()).close();

  const [deaf, closing] = [new Mock(liar.mock.key, true), new AbortController()];
  setMaxListeners(0, closing.signal);
  const smother = async (kind: string) => {
    const ask = liar.requests.findLast((it) => it.kind === "Ask" && it.ask.value.operation.kind === kind);
    if (!ask) throw new Error(`the home has seen no ${kind}`);
    const body = versioned(Up, {
      kind: "Pass",
      tenure: 0,
      record: null,
      time_left_ms: 0xffff_ffff,
      request: bare(ask),
      held: null,
      opening: null,
      card: null,
      more: [],
    });
    for (let left = COPIES; left > 0; left--, await sleep(20))
      for (const address of parseHint(keep.hint).addresses)
        deaf
          .call(address, "trunk", body, closing.signal)
          .next()
          .catch(() => {});
    await sleep(500);
  };
  const direct = () =>
    new Client({ key, transport: new PinnedTransport(), timeLimitMs: 8000 }).group(
      founder.id,
      parseLink(founder.link).hints,
    );
  const trial = async (setting: string, act: Promise<unknown>) =>
    note({ kind: "trial", story: "smother", setting, outcome: await act.then(() => "served", String) });
  await smother("Open");
  await trial(
    "a large snapshot, direct",
    direct()
      .resume()
      .then((session) => session.close()),
  );
  await smother("Read");
  await trial("a page, direct", direct().read(founder.id, page));
  closing.abort();
}
