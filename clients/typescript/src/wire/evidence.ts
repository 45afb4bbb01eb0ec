// Portable proof that an authority signed two histories.

import { type Infer, list, struct, variants } from "./bcs.js";
import { Addressed } from "./entries.js";
import { Past, Statement } from "./frames.js";
import { ChainRecord } from "./records.js";
import { Ask } from "./requests.js";
import { Hash, Salt, Signature, signed } from "./state.js";

const statement = signed(Statement);

/**
 * Signatures that a reader held when it made an ask. Nobody can guess one, so a nonce that is derived from them proves
 * the answer to be later, whatever its date.
 */
export const Precedents = struct({ salt: Salt, signatures: list(Signature) });
export type Precedents = Infer<typeof Precedents>;

export const Evidence = variants({
  Fork: { group: Hash, records: list(ChainRecord), first: statement, second: statement },
  BeyondSeal: { group: Hash, records: list(ChainRecord), statement, seal: Addressed },
  Branches: { group: Hash, records: list(ChainRecord), first: ChainRecord, second: ChainRecord },
  OtherPast: { group: Hash, records: list(ChainRecord), first: statement, second: statement, past: Past },
  Rollback: {
    group: Hash,
    records: list(ChainRecord),
    first: statement,
    second: statement,
    ask: Ask,
    precedents: Precedents,
  },
});
export type Evidence = Infer<typeof Evidence>;
