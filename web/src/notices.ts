// The banners above the timeline. Each subject has one, until that is outdated or the user closes it.

import type { Chain } from "guildhall";
import type { Checks } from "./checks.js";
import { banner, byId } from "./dom.js";

export class Notices {
  private readonly lines = new Map<string, HTMLElement>();

  show(subject: string, ...words: (Node | string)[]): void {
    this.drop(subject);
    const line = banner(...words);
    this.lines.set(subject, line);
    // A small screen has room for only one.
    byId("notice").prepend(line);
  }

  drop(subject: string): void {
    this.lines.get(subject)?.remove();
    this.lines.delete(subject);
  }
}

/** The time of the copy that the group last went on from. */
export function lastCopied(chain: Chain | null): number | null {
  return chain?.tenures.findLast(({ copied }) => copied !== null)?.copied ?? null;
}

export function describeLoss(copied: number): string {
  return `The group has gone on from a copy. What was saved after ${new Date(copied * 1000).toLocaleString()} may be lost.`;
}

/** What a loss has taken is for `describeLoss`, if it has taken anything. */
export function describeMove({ current: { copied, server }, tenures }: Chain, checks: Checks): (Node | string)[] {
  const [name, isSame] = [checks.server(server), tenures.at(-2)?.server === server];
  if (copied !== null) return isSame ? [] : ["The group has gone on from a copy at ", name, "."];
  if (isSame) return ["The group's server, ", name, ", has a new key. The owner signed for it."];
  return ["The group was just handed to ", name, ". The owner and both servers signed for it."];
}
