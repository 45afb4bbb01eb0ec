# K760: a message goes ahead of a lost ban

**Closed** by [telling of losses](../decisions/after-a-loss-tell.md). A lost ban is no longer repeated unasked. Later writes fail until it is repeated or dismissed. What follows is the state before that.

**Found** by the tester of the stated limits, a model, with the case `limits/10`. After a restore the owner's client sent her message, and only then warned that her ban was lost. The banned user read it.

**Cause.** Only `lost --repeat` repeated anything.

**Fix.** Any other write first repeats the lost bans, kicks, purges, retractions and revocations. A client that has any names the epoch in its writes, so one that has not heard of the loss is refused, and signs anew in the same place. If the removals cannot be stored or sent, the write fails.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::lost_removals_land_ahead_…`. In TypeScript, `repeats.test.ts`.
