# K788: an item over the quota blocks the outbox

**Found** by the tester of the apps, and the tester of the devices, both models, with the case `apps/04` and `devices/09`. One long item, or a batch of short ones, was sent again for ever.

**Cause.** A quota turns the whole request away, which failed the round and no item.

**Fix.** The request is halved. An item that is turned away alone, by a quota that no wait renews, fails as `OverQuota`.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `record::an_item_or_a_batch_that_is_over_the_quota_…`. In TypeScript, `repeats.test.ts`.
