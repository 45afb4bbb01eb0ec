# K973: a kick is forgotten too early

**Found** by the reviewer of the clients, a model. It came with [the one record](../decisions/one-record-of-writes.md), and was never released. A lost kick was repeated before its user's lost join, found nobody, and was dropped.

**Cause.** `NoSuchTarget` counted as no need.

**Fix.** It stays listed, as in 0.5.0. A kick that was a lifted ban is still dropped then.

**Test.** `saved::repeats::a_lifted_ban_and_a_kick_…`. It was written with the fix, so only the reviewer's case was seen to fail.
