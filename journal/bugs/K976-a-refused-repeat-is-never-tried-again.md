# K976: a refused repeat is never tried again

**Found** by the reviewer of the clients, a model. It came with [the one record](../decisions/one-record-of-writes.md), and was never released. The bot's offers were repeated before the players' joins and refused. The repeated command then added nothing.

**Cause.** The ids were used.

**Fix.** Adding an id again retries its refused repeat.

**Test.** `saved::repeats::a_bot_can_answer_again_…`. It was written with the fix, so only the reviewer's case was seen to fail.
TypeScript's is a story in `repeats.test.ts`, which fails when the fix is taken out.
