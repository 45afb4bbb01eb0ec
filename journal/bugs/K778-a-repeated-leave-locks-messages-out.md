# K778: a repeated leave locks messages out

**Found** by the tester who played a league's season, a model, with the case `season/03`. The lost leave landed first, and the lost message was then refused.

**Cause.** Messages were sorted behind all else.

**Fix.** Only removals go ahead. All else keeps its order.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::bans_crowd_no_message_out_and_a_leave_…`. In TypeScript, `repeats.test.ts`.
