# K776: a repeat lands twice after a later backup

**Found** by the tester of the stated limits, a model, with the case `limits/11`. After an older backup, a repeat and then a newer backup, the message was listed and landed twice.

**Cause.** The repeat's place replaced the original's.

**Fix.** An item keeps all its places, and is lost only if all are.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::repeats_that_are_cut_short_or_overlap_…`, and both seeded tests.
