# K782: a late leave undoes a join

**Found** by the tester of the stated limits, a model, with the case `limits/16`. A `leave` that had timed out landed after a later `join` had succeeded.

**Cause.** A join that finds a member commits nothing, and so ends no turn.

**Fix.** The leave is stored before it leaves. A join that finds one unanswered first writes a `SetHome`. In a circle it sends the leave first, and then really joins. A join from another device does not know of the leave, which can still land within its two minutes.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::a_leave_with_no_answer_…`. In TypeScript, `repeats.test.ts`.

**Open across devices,** as an expected failure in `known/late_leaves.rs`. Every repeated join would have to commit, and in a circle no entry but a leave ends a turn. That was not built.
