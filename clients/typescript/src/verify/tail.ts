import { check } from "../lie.js";
import { checkUnderstood, laterInStatement } from "../rules/later.js";
import { LIMITS } from "../rules/limits.js";
import { firstPosition, Numbering } from "../rules/positions.js";
import { settingsAfter } from "../rules/settings.js";
import { isWhole, settingsHash } from "../rules/text.js";
import { headOf, sameHead } from "../rules/tip.js";
import type { Frame } from "../wire/frames.js";
import type { TailMode } from "../wire/requests.js";
import type { Hash } from "../wire/state.js";
import type { Chain } from "./chain.js";
import { Hindsight } from "./hindsight.js";
import {
  applyPurges,
  type Commit,
  checkExpiry,
  checkMissing,
  checkWithheld,
  type Linked,
  Linker,
  withPurge,
} from "./slots.js";
import { type StreamState, streamState } from "./snapshot.js";
import { type Answer, verifySigned } from "./statement.js";
import { type Verified, verified } from "./verified.js";

export type TailUpdate = Verified<Answer & { readonly commits: readonly Commit[]; readonly state: StreamState }>;

/** Checks a frame of a tail against the streams that are followed. The caller keeps the new state. */
export async function verifyTail(
  chain: Chain,
  mode: TailMode,
  followed: ReadonlyMap<Hash, StreamState>,
  frame: Frame,
): Promise<TailUpdate> {
  check(frame.kind === "Tail", "Shape");
  const { heads, request, tenure } = frame.statement.value;
  const before = heads[0] && followed.get(heads[0].stream);
  check(before, "Shape");
  const statement = verifySigned(chain, frame.statement);
  check(request === null, "OtherRequest");

  const linker = new Linker(chain, before.settings.jumps);
  const commits: Linked[] = [];
  let { tip, settings, numbering } = before;
  let lastTenure = tip.tenure;
  for (const step of frame.steps) {
    if (step.kind === "Slots") {
      const linked = linker.link(tip, step.value, LIMITS.slots - commits.length);
      for (const commit of linker.isBeyond ? [] : linked.commits) {
        checkExpiry(commit, settings);
        checkMissing(commit, settings);
        if (commit.entry) settings = settingsAfter(settings, commit.entry, commit.index);
        lastTenure = commit.header.tenure;
        if (settings.jumps !== numbering.jumps || settings.losses !== numbering.losses)
          numbering = new Numbering(
            settings.losses,
            firstPosition(chain.tenures[lastTenure] ?? chain.current),
            settings.jumps,
          );
        commits.push(commit);
      }
      tip = linked.tip;
    } else tip = linker.skip(tip, step.value, mode);
    check(linker.isBeyond || settingsHash(settings) === tip.roots.settings, "Settings");
  }
  check(!linker.isOwedASlot, "Skipped");
  check(heads.length === 1 && sameHead(headOf(tip), heads[0]), "Head");
  check(tenure >= lastTenure, "Tenure");
  linker.checkUnderstood();
  checkUnderstood(laterInStatement(statement.value));
  checkWithheld(commits);
  check(isWhole(...settings.namings), "Settings");
  new Hindsight().check(chain, commits);
  linker.warrant(tip.stream, null, commits, frame.warrants);
  const pass = await linker.finish();
  // A relay may join frames, and in mode `Heads` it could deliver a message and skip its purge.
  const delivered = applyPurges(commits.map((it) => withPurge(it, numbering))).filter(
    ({ header }) => mode !== "Heads" || header.class !== "Message",
  );
  return verified({ statement, commits: delivered.map(pass), state: streamState(tip, settings, numbering) });
}
