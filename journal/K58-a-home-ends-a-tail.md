# K58: a home ended a tail that should stay open

**Partly fixed.** Found by the tester of the record, a model, with their checker.

**How it showed.** A released group took 8 s to be activated. The tail through a home was ended and had to be opened again. No commit was missed.

**Cause.** The target let a trunk's subscription wait 5 s for an arriving group, and then ended it with `Renew`.

**Fix.** It waits for as long as the copy is promised or ready (`tail/src/trunks.rs`).

**Test.** `a_tail_through_a_home_stays_open_while_a_target_takes_long_to_activate`, in `server/released_groups.rs`, was the expected failure. The tester's checker was not run again.

**Still open.** Once 4,096 changes wait on a trunk, it takes no more for any group. So a home with that many readers of the group still gets `Renew` after 5 s. To end that, the wire needs a way to say "state them again later".
The expected failure is `a_large_homes_subscriptions_wait_for_a_target_that_takes_long_to_activate`, in `crates/server/tests/known/stranded_groups.rs`. With one reader fewer it passes.

The tester also saw `Renew` at times when the authority lost a leader. That was not looked into, and no test shows it.
