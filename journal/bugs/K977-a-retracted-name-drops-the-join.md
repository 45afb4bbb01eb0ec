# K977: a retracted name drops the join

**Found** by the reviewer of the clients, a model. It came with [the one record](../decisions/one-record-of-writes.md), and was never released. A lost join whose name had been retracted was neither listed nor repeated.

**Cause.** The whole entry went with its text.

**Fix.** The join is kept with no name.

**Test.** `saved::repeats::a_bot_can_answer_again_…`. It was written with the fix, so only the reviewer's case was seen to fail.
TypeScript's is a story in `repeats.test.ts`, which fails when the fix is taken out.
