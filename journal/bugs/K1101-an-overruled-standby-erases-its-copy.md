# K1101: a standby that was named after the backup is passed over, and erases its copy

**Fixed.** Found by the tester of the fixes for rescues, a model. A server went on from a backup that lacked the standby's naming, took some writes and was stopped. A plain `group reopen` then went through, and the standby erased the only copy of a message (the case `r2-rescues/05`).

**Causes.** The check of [K927](K927-a-reopening-erases-the-standbys-newer-copy.md) compared sizes, which say nothing across branches. And a standby kept its copy only if the loss continued its own chain, while this one overruled it.

**Fix.** The standby names its last commit of a member's, and the stopped server looks for that in its own copy. A server that the group has left is told only that there is more. An overruled standby keeps its copy as stopped, under a number that the new branch cannot need. The successor finds it among the overruled records, and so tells it what to purge.

**What stays.** A standby that was named only on a branch which a *settlement* leaves still erases its copy. The kept chain has no record of it, so it would be told of no purge. That branch's own server keeps its copy.

**Tests.** `no_reopening_passes_over_a_standby_on_another_branch_...` and `a_standby_whose_branch_is_overruled_...` in `saved/kept_copies.rs`, both seen to fail without the fix.
