// An honest home misses a handoff, and a former authority that is back on its old disks feeds it another history.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Group, parseHint, type SecretKey, type Transport } from "guildhall";
import { PinnedTransport } from "guildhall/node";
import { restartAll, startServer } from "../cluster.js";
import { backUp, rollBackAll } from "../faults.js";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { now } from "../record.js";
import { shown } from "./lodgers.js";
import { lodge, say } from "./nosy-home.js";
import { type Stage, shownIn } from "./stage.js";

const TAIL_LIMIT_MS = 20_000;

export async function staleHome({ root, note }: Stage): Promise<void> {
  const [ghost, heirs] = [await startServer(root, "ghost", 3, note), await startServer(root, "heirs", 3, note)];
  const cabin = await startServer(root, "cabin", 3, note);
  const founder = await Founder.found(join(root, "owner-ghost"), ghost.hint);
  const [fooled, wary] = [await lodge(founder, cabin.hint), await lodge(founder, cabin.hint)];
  await restartAll(ghost.replicas, () => Promise.all(ghost.replicas.map(backUp)));
  // After a start it serves only once its home has answered.
  await founder.seenBy(founder.key).snapshot();
  await Promise.all(cabin.replicas.map((replica) => replica.stop()));
  await must("--profile", founder.profile, "handoff", founder.id, heirs.hint);
  const heir = founder.at(heirs.hint);
  await say(heir, founder.id);
  await wary.group.snapshot();
  for (const replica of heirs.replicas) replica.signal("SIGSTOP");
  await rollBackAll(ghost.replicas, cabin.replicas);

  // These users cannot go around the home, so all that they get is its doing.
  const atHome = ({ key, group }: { key: SecretKey; group: Group }, replica: number) => {
    const [home, inner] = [parseHint(cabin.hint), new PinnedTransport()];
    const addresses = () => home.addresses.slice(replica, replica + 1);
    const transport: Transport = {
      addresses: (it) => (it.server === home.server ? addresses() : []),
      call: (it) => inner.call(it),
    };
    return new Client({ key, home, transport }).restore(group.save());
  };
  const follow = async (group: Group) => {
    const [session, heard] = [await group.resume(), { commits: [] as string[], breaks: [] as string[] }];
    const listen = async () => {
      for await (const event of session) {
        if (event.kind === "Commits") heard.commits.push(...event.commits.map(shown));
        if (event.kind === "Reconnecting") heard.breaks.push(`${event.cause}`);
      }
    };
    listen().catch((error) => heard.breaks.push(`${error}`));
    return heard;
  };
  const until = async (holds: () => boolean) => {
    for (const limit = now() + TAIL_LIMIT_MS; !holds() && now() < limit; ) await sleep(50);
    return holds();
  };
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "former", setting, outcome });

  // The false history runs on past the true head, and lies in every replica's feed and cache.
  const dupes = await Promise.all([0, 1, 2].map((replica) => follow(atHome(fooled, replica))));
  const impostor = founder.at(ghost.hint);
  let last = "";
  for (let left = 8; left > 0; left--) last = await say(impostor, founder.id);
  const isFed = await until(() => dupes.every(({ commits }) => commits.at(-1)?.endsWith(last)));
  for (const replica of [0, 1, 2])
    await atHome(fooled, replica).read(founder.id, { kind: "From", start: 0n, count: 100 });
  trial("an honest home that missed the handoff", isFed ? "is fed another history" : "is not fed");

  for (const replica of heirs.replicas) replica.signal("SIGCONT");
  const readers = await Promise.all([0, 1, 2].map((replica) => follow(atHome(wary, replica))));
  for (let left = 8; left > 0; left--) last = await say(heir, founder.id);
  const truth = await shownIn(heir, founder.id);
  const judge = (commits: readonly string[], breaks: readonly string[] = []) =>
    breaks[0] ??
    (commits.at(-1) === truth.at(-1) && commits.every((it) => truth.includes(it)) ? "the true history" : `${commits}`);
  await until(() => readers.every(({ commits }) => commits.at(-1)?.endsWith(last)));
  for (const [replica, { commits, breaks }] of readers.entries()) {
    trial("that home's tail, for a user who knows of the handoff", judge(commits, breaks));
    const { page } = await atHome(wary, replica).read(founder.id, { kind: "From", start: 0n, count: 100 });
    trial("that home's pages, for the same user", judge(page.map(shown)));
  }
  // Those who were fed must not be left on a tail that looks well.
  for (const dupe of dupes) {
    const isTold = await until(() => dupe.breaks.length > 0 || dupe.commits.at(-1) === truth.at(-1));
    trial("a tail that it had fed", isTold ? "does not stay in the old tenure" : "stays in the old tenure");
  }
  await Promise.all([ghost, heirs, cabin].flatMap(({ replicas }) => replicas.map((replica) => replica.stop())));
}
