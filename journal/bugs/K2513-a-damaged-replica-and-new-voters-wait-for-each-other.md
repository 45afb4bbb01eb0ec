# K2513: a damaged replica and new voters wait for each other

**Fixed.** Found by the simulation, with seed 71001162 of 0.7.0. A model traced it. The server served nobody, for good.

A server grows to five. The newcomers vote in the first log, and have not fetched the second. All five lose power, and one of the old three has a damaged store.

**Cause.** A damaged replica opens no log until all voters have said that they are whole. A replica said that only if *all* its logs were. The newcomers' second log could not begin without the damaged replica.

**Fix.** Only the logs in which a replica votes count, and the one that it is asked about.

**Test.** `a_damaged_replica_is_refilled_although_new_voters_have_only_some_of_the_logs`. The seed replays only on 0.7.0, so the fix was also put into that, to act once the faults have ended. Seed 71001162 then passed, and without it gave the same trace as before.
