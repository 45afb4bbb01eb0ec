# K1821: a standby said "whole" before it could rescue

**Fixed.** Four scripts and the check of partitions name a standby, wait until `standby show` says that its copy is whole, and lose the server at once. The rescue then needed `--risk-fork`, since the standby had not stored a witness yet. It is also the open doubt of [a tester's run](../runs/features-mixed-with-faults.md#two-records).

**Cause.** A row that another server's round had changed was polled only by the timer, up to a second later. A small group's copy is whole long before that.

**Fix.** The round wakes the poller. And a standby that is about to have a witness waits up to 2 s for that before it tells its owner of a whole copy. To call the copy unfinished meanwhile would be false for good if the server died just then.

**What stays.** Nothing is waited for if the third server has not answered the authority yet. `standby show` then says that there is no witness.

**Test.** `a_standby_can_rescue_as_soon_as_it_says_that_its_copy_is_whole`, which fails without the fix.
