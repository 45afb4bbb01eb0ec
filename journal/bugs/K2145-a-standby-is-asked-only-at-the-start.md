# K2145: a standby that was cut off at the start never showed a short rollback

**Fixed.** Found by a tester, a model, on real processes.

All disks go back within one tick. The server asks its standby for the last heads that it had signed, but only as it starts. If the standby was out of reach then, the server went on giving receipts on the second history, while its feed failed.

**Fix.** After an unclean start, each feed asks too, once the standby has answered and before its first cut, whose heads would replace the proof. A group whose copy is level has no feed, so it costs nothing.

**Test.** `rollback_signs::a_standby_that_was_cut_off_at_the_start_shows_such_a_rollback_once_it_is_back`.
