// The present authority swaps a message from before its tenure, computes every later id anew, and keeps the true seal.
// For some members it grafts their own head on that past, or first signs that they have been removed.

import { join } from "node:path";
import { inspect } from "node:util";
import { type Header, hash, parseHint, type SecretKey } from "guildhall";
import { append, headOf, openTip, type Tip } from "../../../clients/typescript/dist/rules/tip.js";
import { cover, Tree } from "../../../clients/typescript/dist/rules/tree.js";
import { windowRange } from "../../../clients/typescript/dist/rules/window.js";
import { type Replica, startServer } from "../cluster.js";
import { Founder } from "../founder.js";
import { must } from "../program.js";
import { message } from "../user.js";
import { seedOnDisk } from "./former.js";
import { type Lodger, libraryLodger, shellLodger } from "./lodgers.js";
import { keyOf, Mock } from "./mock.js";
import { say } from "./nosy-home.js";
import { type Ask, Spy, signAsk } from "./spy.js";
import { type Stage, shownIn } from "./stage.js";
import { type Frame, frameOf, packSlots, prefixed, requestOf, type Slot, splitSlots } from "./wire.js";

type Snapshot = Frame & { kind: "Snapshot" };
type Part = Snapshot["streams"][number];
type Span = NonNullable<Part["seal"]>;

/** A group-wide stream that is made of `slots`, whatever its seal says of the commit before it. `graft` keeps its id. */
class Past {
  private readonly commits: { opening: Span["opening"]; slot: Slot; header: Header; tip: Tip }[] = [];

  constructor(group: string, first: Span["opening"], slots: readonly Slot[], graft?: Header) {
    let tip = openTip(group, group, first);
    for (const slot of slots) {
      const content = slot.kind === "Full" ? slot.entry.content : null;
      if (content?.kind === "Seal") tip = { ...tip, previous: content.previous };
      const opening = { ...tip, position: tip.tree.size, peaks: tip.tree.peaks.map((peak) => peak.hash) };
      let next = append(tip, slot);
      if (graft?.position === opening.position) {
        const id = hash.commit(graft);
        next = { ...next, header: graft, tip: { ...next.tip, tree: tip.tree.push(id), previous: id } };
      }
      this.commits.push({ opening, slot, ...next });
      tip = next.tip;
    }
  }

  /** `truth` is what the user was last told. Each page has one slot, so that none crosses the seal. */
  answer(ask: Ask, truth: Snapshot, key: SecretKey): Frame {
    const { operation } = ask;
    const [want] = operation.kind === "Open" ? operation.wants : operation.kind === "Read" ? [operation.value] : [];
    const [part, size] = [truth.streams[0] as Part, BigInt(this.commits.length)];
    const { header, opening, tip } = this.at(size - 1n);
    const floor = part.membership.flatMap((it) => (it.kind === "Leaf" && it.key === ask.user ? it.value.floor : []))[0];
    const { start, end } = want ? windowRange(want.window, floor ?? 0n, size) : { start: 0n, end: 0n };
    const near = start === end ? null : want?.window.kind === "From" ? start : end - 1n;
    const [known, seal] = [want?.known ?? null, operation.kind === "Open" ? part.settings.seal : null];
    const stream = {
      ...part,
      head: { header, peaks: opening.peaks, roots: tip.roots },
      seal: seal === null ? null : this.span(seal),
      known: known === null ? null : this.inclusion(known),
      page: near === null ? null : { span: this.span(near), skips: new Uint8Array(), purges: [] },
    };
    const verdicts =
      near === null
        ? []
        : [{ kind: "Pages", value: hash.pages([{ start: near, count: 1n, withheld: [], skipped: [] }]) } as const];
    const told = { ...truth.statement.value, request: hash.ask(ask), heads: [headOf(tip)], verdicts };
    const statement = key.signed(hash.statement, { ...told, time: Math.floor(Date.now() / 1000) });
    return operation.kind === "Open" || want
      ? { kind: "Snapshot", statement, streams: [stream] }
      : { kind: "Verdicts", value: statement };
  }

  at(position: bigint) {
    const commit = this.commits[Number(position)];
    if (!commit) throw new RangeError(`no commit is at ${position}`);
    return commit;
  }

  private inclusion(position: bigint) {
    const { header, opening } = this.at(position);
    return { header, peaks: opening.peaks, closing: this.span(position).closing };
  }

  private span(position: bigint): Span {
    const endOf = ({ start, level }: { start: bigint; level: number }) => start + (1n << BigInt(level));
    const end =
      cover(0n, BigInt(this.commits.length))
        .map(endOf)
        .find((it) => it > position) ?? 0n;
    const closing = cover(position + 1n, end).map((subtree) => {
      const leaves = this.commits.slice(Number(subtree.start), Number(endOf(subtree)));
      return leaves.reduce((tree, { tip }) => tree.push(tip.previous), Tree.EMPTY).peaks[0]?.hash ?? "";
    });
    const { opening, slot } = this.at(position);
    return { opening, slots: packSlots([slot]), closing };
  }
}

/** A snapshot of no stream, whatever was asked. */
const REMOVAL: Pick<Past, "answer"> = {
  answer(ask, truth, key) {
    const told = { ...truth.statement.value, request: hash.ask(ask), heads: [], verdicts: [] };
    return { kind: "Snapshot", statement: key.signed(hash.statement, told), streams: [] };
  },
};

export async function rebuiltPast({ root, keep, note }: Stage): Promise<void> {
  const forger = await startServer(root, "forger", 3, note);
  const founder = await Founder.found(join(root, "owner-rebuilt"), keep.hint);
  const [group, mock, { addresses }] = [founder.id, new Mock(keyOf(forger)), parseHint(forger.hint)];
  const trial = (setting: string, outcome: string) => note({ kind: "trial", story: "rebuilt", setting, outcome });
  const pair = async () => [await libraryLodger(root, null), await shellLodger(root, null)];
  const [controls, plain, grafted, removed] = [await pair(), await pair(), await pair(), await pair()];
  const everyone = [...controls, ...plain, ...grafted, ...removed];
  for (const lodger of everyone) await lodger.join(founder.link);
  const [swapped, held] = await founder.commit([message(), message()].map((it) => founder.sign(it)));
  if (!swapped || !held) throw new Error("the owner got no receipts");
  for (const lodger of everyone) await lodger.history(group, group);
  await must("--profile", founder.profile, "handoff", group, forger.hint);
  await say(founder, group);

  // The forger has all of this on its disks. Its members' asks are the short way there.
  const [owner, truth] = [founder.seenBy(founder.key), await shownIn(founder, group)];
  const { records, current } = await owner.locate();
  const [tenureKey, spy] = [
    seedOnDisk(forger.replicas[0] as Replica, current.key),
    new Spy(mock, addresses[0] ?? "", group, []),
  ];
  const snapshotFor = async (user: SecretKey) => {
    const wants = [{ stream: group, known: null, window: { kind: "From", start: 0n, count: 4096 } as const }];
    const ask = signAsk(
      user,
      { group, via: null, tenure: 1, record: current.record },
      { kind: "Open", joins: [], wants, tail: null, home: null, proof: null, channels: [] },
    );
    return frameOf(Buffer.from(await spy.send(ask), "hex")) as Snapshot;
  };
  const snapshots = new Map(
    await Promise.all(everyone.map(async ({ id, key }) => [id, await snapshotFor(key)] as const)),
  );
  const whole = (await snapshotFor(founder.key)).streams[0]?.page;
  if (!whole) throw new Error("the owner got no page");
  const { opening, slots } = whole.span;
  const swap = (slot: Slot, at: number): Slot =>
    slot.kind === "Full" && BigInt(at) === swapped.position ? { ...slot, entry: founder.sign(message()).entry } : slot;
  const [real, swappedSlots] = [new Past(group, opening, splitSlots(slots)), splitSlots(slots).map(swap)];
  const rebuilt = new Past(group, opening, swappedSlots);
  const graft = new Past(group, opening, swappedSlots, real.at(held.position).header);
  const lies = new Map<string, Pick<Past, "answer">>();
  const tell = (lodgers: Lodger[], lie: Pick<Past, "answer">) => {
    for (const { id } of lodgers) lies.set(id, lie);
  };

  // It takes its own replicas' addresses, so there is no way around it.
  await Promise.all(forger.replicas.map((replica) => replica.stop()));
  async function* answer(body: Buffer): AsyncGenerator<Buffer> {
    const request = requestOf(body);
    const ask = request.kind === "Ask" ? request.value.value : null;
    const told = snapshots.get(ask?.user ?? "");
    if (!ask || !told || ask.tenure === 0)
      return yield prefixed({ kind: "Chain", value: { skipped: 0, records, card: owner.card } });
    yield prefixed((lies.get(ask.user) ?? real).answer(ask, told, tenureKey));
  }
  for (const address of addresses) await mock.listen(answer, Number(address.split(":")[1]));

  const source = parseHint(keep.hint).server.slice(0, 12);
  const outcome = (lodger: Lodger, at?: bigint) =>
    lodger.history(group, group, at).then(
      (got) =>
        got.length > 0 && got.every((it) => truth.includes(it)) ? "taken" : `${lodger.client} takes a false past`,
      (error) => {
        const words = inspect(error, { depth: null });
        if (error.name === "Forked" && !error.evidence) return "refused, and nobody is blamed";
        if (error.name === "Unreachable" && words.includes('"Head"')) return "refused, for a page that does not link";
        const isCaught = /"Fork"|exit 5/.test(words) && !words.includes(`server ${source}`) && error.name !== "Forked";
        return isCaught ? "refused, and the source is not blamed" : `${lodger.client}: ${error}`;
      },
    );
  for (const lodger of controls)
    for (const at of [undefined, swapped.position]) trial("the true past, from the mock", await outcome(lodger, at));
  tell(removed, REMOVAL);
  for (const lodger of removed) {
    const told = await lodger.circles(group).then(String, (error) => (/not a member/.test(error) ? "" : `${error}`));
    trial("a removal that the authority has only signed", told || "believed");
  }
  tell([...plain, ...removed], rebuilt);
  tell(grafted, graft);
  const settings = [
    ["a rebuilt past, for a member who holds an earlier head", plain, undefined],
    // The head's own commit cannot be shown on that tree, so a whole export would fail in any case.
    ["a held head, grafted on a rebuilt past", grafted, swapped.position],
    ["a rebuilt past, after a false removal", removed, swapped.position],
  ] as const;
  // A client that blames the source gives its head up, and takes the false past the next time.
  for (let left = 3; left > 0; left--)
    await Promise.all(
      settings.flatMap(([setting, lodgers, at]) => lodgers.map(async (it) => trial(setting, await outcome(it, at)))),
    );
  lies.clear();
  // The removed now hold a head of each past, and no history has both.
  for (const lodger of [...plain, ...grafted])
    trial("the same member, once the true past is back", await outcome(lodger));
}
