# K917: `status --replica` passed with the only front down

Found by the tester of the operator's tools, a model. On three hosts only that form of `status` can pass, and it exited 0 while the server's only public address was dead.

**Cause.** Fronts were excused whenever one replica was named, so that its restart would wait for none.

**Fix.** They are excused only with `--wait` too, which is how a restart asks.

**Test.** The end of `members_homes_and_handoffs_all_come_through_fronts_and_one_drains_unnoticed`, which failed first.
