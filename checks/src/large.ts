// A group so large that its copies come in many runs, and its exports and rosters in many parts.

import { type Addressed, type Content, SecretKey } from "guildhall";
import type { Dice } from "./dice.js";
import type { Founder } from "./founder.js";
import { jumpsIn } from "./indexes.js";
import { tapped } from "./observe.js";
import { run } from "./program.js";
import { type Fact, type Note, now, short } from "./record.js";

/** More than the server copies at once. */
const CIRCLES = 12;
const SAMPLES = 20;
const SAMPLE_SLOTS = 100;

interface Line {
  position: number;
  id: string;
  kind: string;
  author: string;
}

export class LargeGroup {
  private readonly members: SecretKey[] = [];
  private readonly circles: string[] = [];
  /** Those of its receipts in the group-wide stream. */
  private readonly positions: number[] = [];

  constructor(
    readonly founder: Founder,
    private readonly dice: Dice,
    private readonly note: Note,
  ) {}

  /** Each round adds 192 commits to the group-wide stream, 48 of them joins, and 48 to circles. */
  async build(rounds: number): Promise<void> {
    const creations = Array.from({ length: CIRCLES }, () => this.founder.signCircle());
    await this.commit(creations);
    this.circles.push(...creations.map(({ stream }) => stream));
    for (let left = rounds; left > 0; left--) await this.grow(48);
  }

  async grow(joins: number): Promise<void> {
    const { founder, dice } = this;
    const bodyBytes = dice.pick([20, 100, 1000]);
    const message: Content = { kind: "Message", content_type: "text/plain", body: Buffer.alloc(bodyBytes, "x") };
    const newcomers = Array.from({ length: joins }, () => new SecretKey());
    const entries = newcomers.flatMap((user) => [
      founder.signJoin(user),
      ...Array.from({ length: 3 }, () => founder.sign(message, founder.id, user)),
      founder.sign(message, dice.pick(this.circles)),
    ]);
    for (const leaver of this.members.splice(dice.below(this.members.length + 1), 2))
      entries.push(founder.sign({ kind: "Leave" }, founder.id, leaver));
    if (this.positions.length > 0 && dice.below(8) === 0) {
      const some = this.positions.slice(dice.below(this.positions.length)).slice(0, 1 + dice.below(100));
      const start = Math.min(...some);
      // A range may not cross a jump.
      const end = Math.max(...some.filter((it) => it < start + 1000)) + 1;
      entries.push(founder.sign({ kind: "Purge", ranges: [{ start: BigInt(start), end: BigInt(end) }] }));
    }
    await this.commit(entries);
    this.members.push(...newcomers);
  }

  /** Through the command line. Gives null if faults left it unanswered. */
  async export(from = 0): Promise<Line[] | null> {
    const start = now();
    const lines = await this.command<Line>("history", this.founder.id, "--from", `${from}`);
    if (lines) this.noteExport(start, from, null, lines);
    return lines;
  }

  async exportSome(): Promise<void> {
    await this.export(this.dice.pick(this.positions));
  }

  async roster(): Promise<boolean> {
    const start = now();
    const rows = await this.command<{ user: string }>("roster", this.founder.id);
    if (rows) this.note({ kind: "members", start, end: now(), users: rows.map(({ user }) => short(user)).join("") });
    return rows !== null;
  }

  /** Reads all of it from servers that are well, audits it, and samples each replica on its own. */
  async readEverything(): Promise<void> {
    const { founder, note } = this;
    for (const replica of [0, 1, 2]) await this.sample(replica);
    const lines = await this.export();
    let answered = lines !== null && (await this.roster());
    for (const place of [founder.id, ...this.circles.map((circle) => `${founder.id}/${circle}`)])
      answered &&= (await this.command("audit", place)) !== null;
    if (!answered) note({ kind: "trouble", what: "servers that were well left the large group unanswered" });
    const moves = (lines ?? []).flatMap(({ position, kind, author }): Fact<"moves">["moves"] =>
      ["create", "join", "leave"].includes(kind) ? [[position, short(author), kind === "leave" ? -1 : 1]] : [],
    );
    const jumps = jumpsIn((lines ?? []).map(({ position, kind }) => ({ position, isJump: kind === "jump" })));
    note({ kind: "moves", moves, jumps });
  }

  private async sample(replica: number): Promise<void> {
    const { key, id } = this.founder;
    const group = this.founder.seenBy(key, tapped(key.public, [], this.note, replica));
    for (let left = SAMPLES; left > 0; left--) {
      const [start, at] = [now(), this.dice.below(this.positions.length - SAMPLE_SLOTS)];
      const [from = 0, to = 0] = [this.positions[at], this.positions[at + SAMPLE_SLOTS]];
      const lines: Line[] = [];
      for await (const page of group.pages(id, BigInt(from), BigInt(to)))
        for (const { position, id, entry } of page)
          lines.push({ position: Number(position), id, kind: entry ? "shown" : "withheld", author: "" });
      this.noteExport(start, from, to - from, lines);
    }
  }

  private noteExport(start: number, from: number, count: number | null, lines: readonly Line[]): void {
    const runs: [number, number][] = [];
    for (const { position } of lines) {
      const last = runs.at(-1);
      if (last?.[1] === position) last[1]++;
      else runs.push([position, position + 1]);
    }
    const ids = lines.map(({ id }) => short(id)).join("");
    const withheld = lines.filter(({ kind }) => kind === "withheld").map(({ position }) => position);
    this.note({ kind: "export", start, end: now(), from, count, runs, ids, withheld });
  }

  private async commit(entries: readonly Addressed[]): Promise<void> {
    const start = now();
    const all = await this.founder.commit(entries);
    const mine = all.flatMap((receipt, at) => {
      const { stream, entry } = entries[at] as Addressed;
      return stream === this.founder.id
        ? [{ ...entry.content, position: Number(receipt.position), id: receipt.id }]
        : [];
    });
    const positions = mine.map(({ position }) => position);
    this.positions.push(...positions);
    this.note({
      kind: "batch",
      start,
      end: now(),
      positions,
      ids: mine.map(({ id }) => short(id)).join(""),
      messages: mine.filter(({ kind }) => kind === "Message").map(({ position }) => position),
      purges: mine
        .flatMap((commit) => (commit.kind === "Purge" ? commit.ranges : []))
        .map(({ start, end }) => [Number(start), Number(end)]),
    });
  }

  private async command<Row>(...words: string[]): Promise<Row[] | null> {
    const { code, output, errors } = await run("--json", "--profile", this.founder.profile, ...words);
    const isTrouble = ![0, 3].includes(code) || /lie|verif|fork/i.test(errors);
    if (code !== 0 || errors)
      this.note({ kind: isTrouble ? "trouble" : "unanswered", what: `${words[0]}: ${code} ${errors}` });
    return code === 0 ? output.split("\n").map((line) => JSON.parse(line)) : null;
  }
}
