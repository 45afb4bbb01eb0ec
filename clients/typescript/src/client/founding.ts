// Having a server begin a group's chain.

import { check } from "../lie.js";
import type { Server } from "../net/transport.js";
import { marked } from "../rules/entry.js";
import { hash } from "../rules/hashes.js";
import { randomHex } from "../rules/keys.js";
import { STANDING_CHARTER_VERSION } from "../verify/chain.js";
import { encode } from "../wire/bcs.js";
import type { ChainPart, Charter } from "../wire/records.js";
import { type Hash, type Key, Policy, type Signed } from "../wire/state.js";
import type { User } from "./directory.js";
import { soleCall } from "./sole-call.js";

export function charterFor({ key }: User, server: Key, history: Policy): Signed<Charter> {
  encode(Policy, history);
  const salt = marked(randomHex(16), history);
  return key.first.signed(hash.charter, { version: STANDING_CHARTER_VERSION, owner: key.public, server, salt });
}

/** The id of the group that `charter` founds, and its chain, which is yet to be verified against that id. */
export async function genesisAt(
  { links, timeLimitMs }: User,
  server: Server,
  charter: Signed<Charter>,
): Promise<{ id: Hash; part: ChainPart }> {
  const link = links.to(server.server, [server]);
  const { value: part } = await soleCall(link, { kind: "Found", value: charter }, "Chain", timeLimitMs);
  const [genesis] = part.records;
  check(genesis?.kind === "Genesis", "Shape");
  check(hash.charter(genesis.charter.value) === hash.charter(charter.value), "OtherRequest");
  return { id: hash.record(genesis), part };
}
