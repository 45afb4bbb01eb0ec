// Why an invite does or does not lead to the authority.

import type { InviteLink } from "../rules/link.js";
import type { Chain, Tenure } from "../verify/chain.js";
import type { Key } from "../wire/state.js";
import { Directory, type User } from "./directory.js";
import { errorFor } from "./errors.js";
import { Group } from "./group.js";
import type { Link } from "./link.js";

/** Where an invite leads. Whether it still admits anyone shows only by using it. */
export interface Diagnosis {
  /** The user's home, and then each of the link's addresses that the transport can call. */
  readonly sources: readonly SourceReport[];
  /** The longest chain verified, after any redirects. */
  readonly chain: Chain | null;
  /** The time that the authority signed, or why it could not be had. */
  readonly authority: number | Error;
}

export interface SourceReport {
  readonly server: Key;
  readonly addresses: readonly string[];
  readonly isHome: boolean;
  readonly elapsedMs: number;
  /** The last tenure of its chain, which verified and is no older than the invite. */
  readonly tenure: Tenure | Error;
}

export async function diagnose(user: User, link: InviteLink): Promise<Diagnosis> {
  const group = new Group(user, link.group, link.hints, link);
  const unasked = () => {
    const directory = new Directory(user, link.group);
    directory.expect(0, link.hints);
    directory.want(link);
    return directory;
  };
  const examine = async (source: Link): Promise<SourceReport> => {
    const [alone, began, { server, addresses }] = [unasked(), performance.now(), source];
    const errors = await alone.askOnce(source);
    if (alone.chain && !group.chain?.rival(alone.known)) group.learn(alone.known);
    const tenure = alone.usable?.current ?? errorFor(errors);
    return { server, addresses, isHome: source === user.home, elapsedMs: performance.now() - began, tenure };
  };
  const others = unasked()
    .searchLinks()
    .filter(({ addresses }) => `${addresses}` !== `${user.home?.addresses}`);
  const sources = await Promise.all([...(user.home ? [user.home] : []), ...others].map(examine));
  const errors = sources.map(({ tenure }) => tenure).filter((tenure) => tenure instanceof Error);
  const authority =
    errors.length < sources.length ? await group.time().catch((error: Error) => error) : errorFor(errors);
  return { sources, chain: group.chain, authority };
}
