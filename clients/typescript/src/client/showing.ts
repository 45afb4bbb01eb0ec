// Shows the authority what it has signed and may have lost. An honest one on old disks then stops the group.

import type { Head } from "../wire/entries.js";
import type { Statement } from "../wire/frames.js";
import type { Signed } from "../wire/state.js";
import type { Directory } from "./directory.js";
import type { Held } from "./receipts.js";

const SHOWN_MAX = 8;

/** The latest come first, since a rollback takes those. */
export function statementsOf(held: readonly Held[]): Signed<Statement>[] {
  return held.flatMap(({ statement }) => statement ?? []).sort((one, other) => other.value.time - one.value.time);
}

/** Of `held`, which an answer with `heads` does not continue. Those that it cannot have come first. */
export function disowned(held: readonly Held[], heads: readonly Head[]): Signed<Statement>[] {
  const signed = new Map(heads.map((head) => [head.stream, head]));
  const isLost = ({ stream, position, id }: Held) => {
    const head = signed.get(stream);
    return head !== undefined && head.position <= position && head.id !== id;
  };
  return [...statementsOf(held.filter(isLost)), ...statementsOf(held.filter(({ stream }) => signed.has(stream)))];
}

export class Showing {
  private underWay: Promise<unknown> | null = null;

  constructor(private readonly directory: Directory) {}

  /** It never fails. Only the present tenure can have lost any. */
  async show(statements: readonly Signed<Statement>[]): Promise<void> {
    const { authority, tenure } = this.directory;
    const due = [...new Set(statements)].filter(({ value }) => value.tenure === tenure).slice(0, SHOWN_MAX);
    if (!authority || due.length === 0) return;
    const calls = Promise.all([this.underWay, ...due.map((it) => this.directory.show(authority, it))]);
    this.underWay = calls;
    await calls;
    if (this.underWay === calls) this.underWay = null;
  }

  /** A program may end with the call that has failed. */
  async finish(): Promise<void> {
    await this.underWay;
  }
}
