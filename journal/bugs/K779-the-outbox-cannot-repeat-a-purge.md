# K779: the outbox cannot repeat a purge

**Found** by the tester of the devices, a model, with the case `devices/06`. A lost purge that reached past the copy failed as `NoSuchTarget`, and its text was public again.

**Cause.** Only plain purges were cut to the surviving positions.

**Fix.** The courier cuts it at each signing, and keeps the whole for a later backup.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::a_purge_that_a_loss_cuts_short_…`. In TypeScript, `repeats.test.ts`.
