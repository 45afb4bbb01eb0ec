# K2060: after a loss, voters wait for a refill that no leader can give

**Fixed.** Found by CI, on every run of one schedule.

Three voters lose their disks, and the operator lets the log go on from a learner's. The learner names itself a fourth voter, and one empty voter passes its gate with it. If the other two judge only then, they see a running original and a peer that is catching up, and wait for that refill. Two of four elect no leader, so it never comes, and the log stays shut.

**Fix.** A peer that is recording a loss counts as being refilled only while a majority of the newest voters have passed their gates. Otherwise the late ones hold too, as they already did beside an original that was still starting. Never waiting for such a peer would be simpler, but would record a second loss where a leader is about to end the first.

**Tests.** `if_all_voters_lose_their_disks_the_log_goes_on_from_a_learners_and_records_the_loss`, which also passed once with 400 seeds in place of its 8, and the rows `ELER` and `ERL` of the verdict's table.
