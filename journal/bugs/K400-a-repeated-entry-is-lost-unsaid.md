# K400: an entry that was repeated is lost a second time, and its author is not told

**Closed** in both clients. Found by the simulation of restores, in one seed of 360.

**Cause.** `repeat` ended by dropping whatever the client kept at the lost position. Usually a receipt at a new position had replaced that. It had not in two cases:

- A later backup was restored during the call, and brought the commit back. The retry got its first receipt, at the same position, which was then dropped.
- Someone else had landed the same bytes, and the receipt had expired. The client found the commit in the stream, and kept nothing of it.

**Fix.** Whatever commit `repeat` finds takes the lost one's place, and only an entry with no commit is dropped.

The second case is a test in `server/tests/server/losses.rs`. The first needs a restore between two requests of one call: its seed failed before the fix and passed with it, and `losses_in_calls.rs` stages it at each moment of the call. `repeat` has been rewritten since, so that test was not seen to fail.
