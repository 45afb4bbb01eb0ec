# K972: a lifted ban leaves its user in

**Found** by the reviewer of the clients, a model. It came with [the one record](../decisions/one-record-of-writes.md), and was never released. A ban and its lifting were both lost. Neither was repeated, so the user kept their role and circles.

**Cause.** An unban made the ban moot, although it does not undo the removal.

**Fix.** An overruled ban becomes a kick, which a return overrules in its turn.

**Test.** `saved::repeats::a_lifted_ban_and_a_kick_…`. It was written with the fix, so only the reviewer's case was seen to fail.
TypeScript's is a story in `repeats.test.ts`, which fails when the fix is taken out.
