# K2761: a change of leader woke every sleeper of a busy group

**Fixed.** A tester, which was a model, found it (`limits7/06`). After 66,000 commits that were no news, a restart of the home's leading replica woke all its sleepers.

**Cause.** The next leader began at the heads that the device had given, and no tail catches up over 65,536 commits.

**Fix.** A watch stores its heads whenever one has moved by 16,384 (`SleepStep::Advance`, in set 3). To begin an unwatched stream at its present head would not help one that is watched and has only joins.

**Cost.** One command for each sleeper and 16,384 commits of a stream that it follows. A home that is down for more than about 49,000 commits still wakes them, since it cannot tell.

**Test.** `a_new_leader_wakes_nobody_for_more_commits_than_a_tail_can_catch_up_on`.
