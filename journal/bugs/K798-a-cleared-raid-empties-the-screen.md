# K798: a cleared raid leaves a first screen with no message

**Fixed** for up to 800 withheld messages. Found by the tester of the fronts, a model: the case `fronts/07`.

**Cause.** A screen counts withheld messages, since headers do. After 60 were purged, a newcomer got 50 withheld slots.

**Options.** The authority cannot leave them out, since a skip is proven by the count of messages. Reading on until 50 can be read would cost nearly every join a second round trip, for one retraction.

**Fix.** Both clients read on while fewer than half of the screen can be read, twice as far each time, and keep no more than was asked for. They stop at the floor, at 800 messages, or at an expired one.

**Costs.** Such a join makes up to four more requests, for a screen of 50. After a larger raid the screen is still empty, and the older messages must be paged.

**Tests.** `a_first_screen_reads_on_past_a_cleared_raid`, and its twin in `lost-stays.test.ts`.

**Open beyond 800.** A join waits for its first screen, and must fetch every withheld header on the way back. Without a bound, one large raid would stall every later join, and a higher bound only moves the fault. So neither was built.
The cure is a proven skip over purged ranges, which changes the wire. The expected failures are `a_first_screen_reads_on_past_a_large_cleared_raid`, in `known/purges.rs`, and its twin in `lost-stays.test.ts`.
