# K1101: a standby that was named after the backup is passed over, and erases its copy

**Fixed.** Found by the tester of the fixes for rescues, a model. A server went on from a backup that lacked the standby's naming, took some writes and was stopped. A plain `group reopen` then went through, and the standby erased the only copy of a message (the case `r2-rescues/05`).

**Causes.** The check of [K927](K927-a-reopening-erases-the-standbys-newer-copy.md) compared sizes, which say nothing across branches. And a standby kept its copy only if the loss continued its own chain, while this one overruled it.

**Fix.** The standby names its last commit of a member's, and the stopped server looks for that in its own copy. A server that the group has left is told only that there is more. An overruled standby keeps its copy as stopped, under a number that the new branch cannot need. The successor finds it among the overruled records, and so tells it what to purge.

**Tests.** `no_reopening_passes_over_a_standby_on_another_branch_...` and `a_standby_whose_branch_is_overruled_...` in `saved/kept_copies.rs`, both seen to fail without the fix.

## A standby of a branch that was settled away

It erased its copy, since the kept chain has no record of it and would tell it of no purge. That may be the last copy, if the branch's own server is dead.

Now every whole copy of a beaten branch is kept. Its holder shows its branch with `PurgedIn`, and the successor answers if that branch verifies, has lost, and names the caller. A copy was also erased if a stopped tenure had its number, and now takes a free one. That part has no test.
A kept copy with a number above the winning chain's could not have gone on, so its chain now gives the number.

**Test.** `a_standby_of_a_branch_that_is_settled_away_...`, seen to fail first.
