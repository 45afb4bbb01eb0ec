# K973: a kick is forgotten too early

**Found** by the reviewer of the clients, a model. It came with [the one record](../decisions/one-record-of-writes.md), and was never released. A lost kick was repeated before its user's lost join, found nobody, and was dropped.

**Cause.** `NoSuchTarget` counted as no need.

**Fix.** It stays listed, as in 0.5.0. It goes ahead of the next write once its user is back, by the fix of K978. So does a kick that was a lifted ban, which is not listed.

**Test.** `saved::repeats::a_lifted_ban_and_a_kick_…`. It was written with the fix, so only the reviewer's case was seen to fail.
TypeScript's is a story in `repeats.test.ts`, which fails when the fix is taken out.
