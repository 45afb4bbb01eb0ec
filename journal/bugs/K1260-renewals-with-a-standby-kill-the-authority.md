# K1260: renewals with a standby kill a replica of the authority

**Fixed.** Found by the tester of homes, a model, on real processes. With 512 MiB, 6,944 circles and a standby, 47 to 58 renewals in a row ended a replica for lack of memory.

**Cause,** by reading. Each renewal ends the feed and begins another. The old one's search for a cut stayed queued, and held a whole view of the group. That search also kept a block of every stream in memory at once.

**Fix.** A copy's read that nobody awaits is freed at once, and the search keeps 32 streams' blocks. The two were not tried apart.

The machine was busy, so the tester's script got 400 s in place of 150. In one run each, the old release build lost a replica after 60 renewals, at 396 MiB resident. The new test build made 74, with a peak of 272 MiB. The standby still falls behind while renewals follow each other with no pause, and the lag shows it.

**Test.** `a_bulk_read_that_nobody_awaits_any_more_holds_nothing`, in `host`.
