# K798: a cleared raid leaves a first screen with no message

**Fixed, up to 1,088 purges.** Found by the tester of the fronts, a model: the case `fronts/07`.

**Cause.** A screen counts withheld messages, since headers do. After 60 were purged, a newcomer got 50 withheld slots.

**Options.** The authority cannot leave them out, since a skip is proven by the count of messages. Reading on until 50 can be read would cost nearly every join a second round trip, for one retraction.

**Fix.** Both clients read on while fewer than half of the screen can be read, twice as far each time, and keep no more than was asked for. They stop at the floor, at 800 messages, or at an expired one.

**Costs.** Such a join makes up to four more requests, for a screen of 50. After a larger raid the screen is still empty, and the older messages must be paged.

**Tests.** `a_first_screen_reads_on_past_a_cleared_raid`, and its twin in `lost-stays.test.ts`.

## Beyond 800

The cure was thought to be a proven skip over purged ranges, which changes the wire. None is needed: a purge that the reader has verified *is* the proof that its ranges hold no text.
So both clients ask next for what lies before those ranges. If that is withheld too, they read up to 1,088 further purges in one request. The screen lacks the withheld slots that were passed over, and paging has them.

`a_first_screen_reads_on_past_a_large_cleared_raid` was the expected failure, in both clients. It now also has 12,000 messages under 12 purges, and 900 under 900.

**What no design closes.** A reader must check each purge that it relies on, and a raid can be cleared by any number of them. So either a join waits without bound, or its screen can end among withheld messages, with the older ones a page away.
The bound is now 800 withheld messages outside the unbroken runs that those purges name. Retractions are not passed over. The limit's test has 2,500 purges.
