// A group as it is shown to someone who has yet to join it.

import { check } from "../lie.js";
import { hash, previewedState } from "../rules/hashes.js";
import { knownVerdicts } from "../rules/later.js";
import { strip } from "../rules/text.js";
import { headNamedBy, sameHead } from "../rules/tip.js";
import type { Frame, PreviewTexts } from "../wire/frames.js";
import type { Ask } from "../wire/requests.js";
import type { Chain } from "./chain.js";
import { type Answer, verifyAnswers } from "./statement.js";
import { type Verified, verified } from "./verified.js";

/** What the current authority's signed head says of the group. The name is a label, and not unique. */
export type Preview = Verified<Answer & { readonly name: string; readonly topic: string; readonly members: bigint }>;

export function verifyPreview(chain: Chain, ask: Ask, frame: Frame): Preview {
  check(frame.kind === "Verdicts", "Shape");
  const statement = verifyAnswers(chain, hash.ask(ask), frame.value);
  const [{ heads }, verdicts] = [statement.value, knownVerdicts(statement)];
  check(ask.operation.kind === "Preview" && verdicts.length === 1 && verdicts[0]?.kind === "Preview", "Shape");
  const { header, texts, ...roots } = verdicts[0].value;
  check(heads.length === 1 && sameHead(headNamedBy(header), heads[0]) && header.stream === ask.group, "Head");
  check(header.tenure + Number(header.class === "Seal") === chain.current.number, "Tenure");
  const stripped = ([text, cover]: PreviewTexts[0]) => (cover ? strip(text, cover) : ([text, null] as const));
  const preview = hash.preview([stripped(texts[0]), stripped(texts[1])]);
  const isWhole = texts.every(([, cover]) => cover?.kind !== "Hash");
  check(isWhole && previewedState({ ...roots, preview }) === header.state, "Settings");
  return verified({ statement, name: texts[0][0], topic: texts[1][0], members: roots.members });
}
