# K1081: a promise on a beaten branch stayed for good

**Fixed.** Found by the simulation's `Partitions`, once faults struck in the middle of a step. It was not shown on real processes.

**How it showed.** On one side the owner amended the chain and began a handoff, whose target promised. She rescued the group on the other side, and settled for that. The target kept its copy, and as the next standby it was never fed.

**Cause.** A promised copy goes when its source says so, or when a chain goes on from the copy's without it. This chain parted before the amendment, and so counted for nothing.

**Fix.** A chain that has beaten the copy's branch ends it too. A mere rival still does not. No other option was tried, and it has no known cost.

**Test.** `a_promise_on_a_branch_that_was_settled_away_is_dropped_and_blocks_no_standby`, which fails without it.

`Takedowns` hung in the same run. That was the story's fault: a source now keeps the last copy of a group that was deleted as it arrived. Its operator adds `--anyway` in just that case.
