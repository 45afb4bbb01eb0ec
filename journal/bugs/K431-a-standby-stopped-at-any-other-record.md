# K431: a standby stopped following at any other record

**Mended**, before any release. The test is `it_goes_on_following_after_a_record_that_is_not_about_it`.

A feed serves one chain, and the leader starts the next when it is woken by a change of phase. Only an appointment woke it. So after `key saved`, `owner` or `group standing-order`
the old feed failed for ever, until some other group of that log changed phase. A rescue would have lost everything since, and the standby never heard of the new owner or the recovery key.

It showed on real processes, where a new owner's key was refused a rescue that it should have got. Under writes, `standby show` then said 4, 7, 10 and 13 s, three seconds apart.
The one test with a change of owner had cut the standby off first.

Every longer chain passes through `View::learn`, so that now wakes the leader. It does so only for a group with a standby, since each waking walks all of the log's groups.
