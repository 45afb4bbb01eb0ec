// Reading the commit that admitted the user, where their row alone would be the authority's word.

import { check } from "../lie.js";
import type { Chain } from "../verify/chain.js";
import { admitterOf, type Commit } from "../verify/slots.js";
import { type StreamView, verifySnapshot } from "../verify/snapshot.js";
import type { Frame } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Key } from "../wire/state.js";
import { Refused } from "./errors.js";
import type { Requester } from "./requester.js";

/**
 * Who signed the entry that admitted the user to the stream. It is read under the view's head, unless its page has it.
 * Throws `NoAccess` if the chain has crossed a loss since the view's `breaks`.
 */
export async function admitterTo(
  view: StreamView,
  breaks: number,
  requester: Requester,
  signal: AbortSignal,
): Promise<Key> {
  const [{ head }, { joined }] = [view.state, view.storedMember];
  const find = (page: readonly Commit[]) => page.find(({ index }) => index === joined);
  const [paged, { stream }] = [find(view.page), head];
  const known = paged && admitterOf(paged, requester.userKey);
  if (known) return known;
  const verify = async (chain: Chain, ask: Ask, frame: Frame) => {
    const { statement, streams } = await verifySnapshot(
      chain,
      ask,
      new Map(breaks === requester.breaks ? [[stream, head]] : []),
      frame,
    );
    const commit = breaks === requester.breaks ? find(streams[0]?.page ?? []) : undefined;
    const admitter = commit && admitterOf(commit, ask.user);
    check(admitter !== null, "Membership");
    return { statement, admitter };
  };
  const want = { stream, known: head.position, window: { kind: "From", start: joined, count: 1 } } as const;
  const { value, hangUp } = await requester.ask({ kind: "Read", value: want }, verify, { signal });
  hangUp();
  // Only leaving and coming back meanwhile moves a floor past it.
  if (!value.answer.admitter) throw new Refused("NoAccess");
  return value.answer.admitter;
}
