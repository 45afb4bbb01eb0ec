# K56: an outage is noticed late

**Partly fixed.** Found by a model that read the manual, and in other ways by testers, models too, with their scripts `record/3`, `older/46`, `47` and `51`.

## Fixed: a home's second outage

It took 13 s to notice, where the first took 2. The home first dialled the authority's spare replicas during the first outage, and took the wait for its end as their round trip. A replica that falls
silent before it has any estimate now starts from a fellow's. One that really is much farther learns that from its pings.

The test is `replicas_that_were_first_called_in_an_outage_do_not_hide_the_next`, in `trunk/src/home_end/tests.rs`, and fails without the fix. In one run of `record/3` the second cut took 1.6 s.

Its control, a single cut, took 2.2 to 2.5 s in eight runs of nine, and **17 s in one**, on a machine with about three times as many runnable threads as cores. The cause was not found. The released program took 2.1 to 2.4 s in
five runs of six, and 6.6 s in one.

## Open: no fix has been tried

The replica that has an idle direct tail freezes. The other two save a message, which has not reached the reader 20 s later. Release 0.1.0 took 10 s. An idle tail is promised a frame only every 30 s, so the client
takes that much silence for normal.

The expected failure is `an_idle_tail_soon_leaves_a_replica_that_freezes`, in `crates/server/tests/known/lost_replicas.rs`. If another replica freezes, the message comes.

No test shows a read on a dead connection: the scripts `older/46` and `47` still fail. `older/51`, a tail that does not return to its home after a split, passed in one run, but
nothing here was aimed at it.
