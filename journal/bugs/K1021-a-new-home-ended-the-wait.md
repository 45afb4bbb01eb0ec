# K1021: a new home ended the wait after a start

**Fixed.** Found on real processes by the tester of [the start rule and the lease](../decisions/the-start-rule-and-the-lease.md), a model, before any release had it.

Reverted disks forked while their witness was down, once a user of an unknown home had joined another group. That home had no tick, but counted as a witness. Now only those count that were witnesses at the start.

The test is `a_home_that_joins_another_group_after_the_start_ends_no_wait` in `one_history/starts.rs`. It was written with the fix.
