# K773: bans crowd out every message

**Found** by the tester of the apps, a model, with the case `apps/01`. After 256 bans, no lost message was listed or repeated.

**Cause.** All commits shared one bound, and messages made way first, even the newest.

**Fix.** Messages, removals and other commits each have their own room.
[One record of writes](../decisions/one-record-of-writes.md) has the options and the costs.

**Tests.** `saved::repeats::bans_crowd_no_message_out_…`. In TypeScript, `repeats.test.ts`.
