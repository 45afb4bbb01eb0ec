# K774: an interrupted repeat lands twice

**Found** by the tester of the apps, a model, with the case `apps/02`. Of 40 lost messages, 43 landed after eight interruptions, and 80 when two commands ran at once.

**Cause.** `repeat` signed with a new salt, and sent before that was stored.

**Fix.** It goes by the courier, which keeps the salt, and sends only the signing that stands in the store.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::repeats_that_are_cut_short_or_overlap_…`, and `saved::writers`. In TypeScript, `writers.test.ts`.
