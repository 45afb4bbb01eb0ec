# K1250 to K1254: repeats after a loss gave access back

**Fixed** in both libraries. Found by the tester of the homes, a model, on real processes.

| Id | What the loss took | After the repeats |
|---|---|---|
| K1250 | A kick and a return | She had her old role and circles. |
| K1251 | A link, an offer, and the replacement of their key | The new key signed both again. |
| K1252 | `since_join`, a message, `full` | Newcomers read all from position 0. |
| K1253 | A demotion and a promotion | Her dead links worked. |
| K1254 | An outbox's offer and its revocation | The offer was back. |

**Cause.** The record took each decision for a value that the next on its subject replaces. But some end things that no later one gives back, and some are ended by decisions on another subject.

**Fix.** A kick, a demotion or a tightening is dropped only for a decision that stands while it does not. If the loss took both, both are repeated in their order.
An invite or an offer is dropped for its revocation, its maker's removal or demotion in that stream, or a later key. A lost return that was refused as needless is listed again once its user is out.

**What failed.** At first such a kick stayed a removal, which any write repeats unasked. It then put out a member whom the same moderator had let in again, and the tests of K771 failed. It now waits for `lost --repeat` like the decision after it.

**Costs.** Until the moderator repeats, the member keeps what they had in the copy. Afterwards they are out until they repeat their own return. A promotion that is repeated ahead of its demotion drops that, and the links stay alive.
A user's own lost leave and return still leave them their old role.

**Tests.** `saved/lost_endings.rs` and `lost-endings.test.ts`, all seen to fail, and `vectors/outbox.json`.
