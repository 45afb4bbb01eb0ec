# K777: a repeat undoes a later decision

**Found** by the tester who played a league's season, a model, with the case `season/04`. `lost --repeat` banned a player who had since been unbanned, and put an old name back.

**Cause.** Nothing compared a lost entry with later ones.

**Fix.** A later commit on the same subject, by anyone, makes the item moot. The search before a repeat reads all since the loss. The item stays listed until `repeat` says that there is no need.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::a_repeat_undoes_no_later_decision_…`, and the vectors. In TypeScript, `repeats.test.ts`.
