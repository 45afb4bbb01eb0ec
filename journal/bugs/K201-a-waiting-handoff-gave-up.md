# K201: a waiting `handoff` gave up when its source restarted

**Fixed.** Found by the tester of the clients, a model, on real processes.

**How it showed.** The two servers lost contact at the release, and the source was down for 4 s. The command exited 7, and nobody served the group until it was repeated.

**Cause.** The wait for the source's outcome ended at the `outage_limit` of 2 s, which also ended the carrying.

**Fix.** After such an outage the client asks the target. If that has promised to take the group, and so may need the owner, the source is asked again, for outages of `time_limit` in all.
After that the outcome is unknown, as before, and repeating the command finishes it.

| Option | Why not |
|---|---|
| Always ask the source again | Tried. Any dead source took 20 s to report, and `an_order_that_meets_an_outage_has_an_unknown_outcome` failed. |
| Wait with no limit | A source that is gone would hang the command. |

**Test.** `a_waiting_owner_still_carries_after_a_restart_of_the_source` in `crates/server/tests/server/parcels.rs` failed before. The tester's script and its control pass.

**Cost.** A source that dies after the promise is reported after at least `time_limit`. If the target is silent too, the report takes 5 s more.
