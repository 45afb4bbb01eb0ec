# K975: a repeated command ends the bot

**Found** by the reviewer of the clients, a model. It came with [the one record](../decisions/one-record-of-writes.md), and was never released. `createCircle` failed at each start for a circle that was lost and not made again.

**Cause.** A repeated command has the same id, and that item had failed as `Lost`.

**Fix.** The call gives the circle that it made. One that the bot has left, or that is past the record's bounds, is not made again.

**Test.** `saved::repeats::a_bot_can_answer_again_…`. It was written with the fix, so only the reviewer's case was seen to fail.
TypeScript's is a story in `repeats.test.ts`, which fails when the fix is taken out.
