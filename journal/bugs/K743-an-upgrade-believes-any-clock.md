# K743: the first start after an `upgrade` from 0.1.0 believes any clocks

**Fixed.** Found by the tester who followed up leads, a model, on real processes: the case `leads/07`.

**How it showed.** With two clocks 60 days ahead at that start, a message that was seconds old was purged, and the time stayed ahead.

**Cause.** 0.1.0 saved no time. A log then goes by its entries', but `upgrade` folds those into the checkpoint and writes an empty log.

**Fix.** `upgrade` saves in every log the latest time that any of them has reached. Its own would not do for a log with no entries, which would have taken the wrong time for groups that came later.

**Cost.** A server whose last write was long before the upgrade treats that as an outage.

**Test.** `legacy::tests::an_upgraded_log_does_not_believe_clocks_that_are_far_ahead`.
